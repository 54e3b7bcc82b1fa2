package operator

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"

	"github.com/prometheus/procfs"
)

// searching bounds the memory that strangers can make a node spend on the table of sockets.
var searching sync.Mutex

// IsOwnNode reports whether a node of the token's owner holds the far end of a connection within this machine.
// That process could read the token anyway. It is how the nodes of earlier releases are known, which prove nothing.
func (t *Token) IsOwnNode(near, far netip.AddrPort) bool {
	searching.Lock()
	defer searching.Unlock()
	file, err := os.Stat(t.File)
	if err != nil {
		return false
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return false
	}
	v4, _ := proc.NetTCP() // a machine may lack either
	v6, _ := proc.NetTCP6()
	for _, s := range slices.Concat(v4, v6) {
		if is(far, s.LocalAddr, s.LocalPort) && is(near, s.RemAddr, s.RemPort) {
			return s.UID == uint64(file.Sys().(*syscall.Stat_t).Uid) && isHeldByNode(proc, s.Inode)
		}
	}
	return false
}

func is(address netip.AddrPort, ip net.IP, port uint64) bool {
	return uint64(address.Port()) == port && ip.Equal(address.Addr().AsSlice())
}

func isHeldByNode(proc procfs.FS, inode uint64) bool {
	processes, _ := proc.AllProcs() // here and below, what cannot be read is no node
	return slices.ContainsFunc(processes, func(p procfs.Proc) bool {
		if args, _ := p.CmdLine(); len(args) < 2 || args[1] != "query" && args[1] != "storage" {
			return false
		}
		files, _ := p.FileDescriptorTargets()
		return slices.Contains(files, fmt.Sprintf("socket:[%d]", inode))
	})
}
