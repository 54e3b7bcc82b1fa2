package operator

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/prometheus/procfs"
)

// searching keeps strangers from making a node spend more than one core on the table of sockets.
var searching sync.Mutex

// The columns of /proc/net/tcp.
const localColumn, remoteColumn, userColumn, inodeColumn = 1, 2, 7, 9

// IsOwnNode reports whether a node of the token's owner holds the socket of this machine that has these addresses.
// Without a remote one, that is the socket which listens there. Such a process could read the token anyway.
func (t *Token) IsOwnNode(local, remote netip.AddrPort) bool {
	searching.Lock()
	defer searching.Unlock()
	file, err := os.Stat(t.File)
	if err != nil {
		return false
	}
	owner := strconv.Itoa(int(file.Sys().(*syscall.Stat_t).Uid))
	locals, remotes := spell(local.Addr(), local.Port()), spell(remote.Addr(), remote.Port())
	if !remote.IsValid() {
		locals = append(locals, spell(netip.Addr{}, local.Port())...)
	}
	sockets := slices.Concat(findSockets("/proc/net/tcp", locals, remotes), findSockets("/proc/net/tcp6", locals, remotes))
	return len(sockets) > 0 && !slices.ContainsFunc(sockets, func(row []string) bool {
		return row[userColumn] != owner || !isHeldByNode(row[inodeColumn])
	})
}

// spell returns how the tables of IPv6 and of IPv4 write an address. The zero one means any.
func spell(ip netip.Addr, port uint16) []string {
	bytes, text := ip.As16(), ""
	for word := range slices.Chunk(bytes[:], 4) {
		text += fmt.Sprintf("%08X", binary.NativeEndian.Uint32(word))
	}
	if text += fmt.Sprintf(":%04X", port); ip.Unmap().Is6() {
		return []string{text}
	}
	return []string{text, text[3*8:]}
}

func findSockets(table string, locals, remotes []string) (rows [][]string) {
	file, err := os.Open(table)
	if err != nil { // a machine may lack either
		return nil
	}
	defer file.Close()
	for lines := bufio.NewScanner(file); lines.Scan(); {
		row := strings.Fields(lines.Text())
		if len(row) > inodeColumn && slices.Contains(locals, row[localColumn]) && slices.Contains(remotes, row[remoteColumn]) {
			rows = append(rows, row)
		}
	}
	return rows
}

func isHeldByNode(inode string) bool {
	processes, _ := procfs.AllProcs() // here and below, what cannot be read is no node
	return slices.ContainsFunc(processes, func(p procfs.Proc) bool {
		if args, _ := p.CmdLine(); len(args) < 2 || args[1] != "query" && args[1] != "storage" {
			return false
		}
		files, _ := p.FileDescriptorTargets()
		return slices.Contains(files, "socket:["+inode+"]")
	})
}
