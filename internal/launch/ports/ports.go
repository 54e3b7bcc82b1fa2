// Package ports finds loopback addresses for processes that may stop and start again.
//
// They lie outside the range that the OS gives to outgoing connections, and are shared in
// blocks, with no registry: a block is taken only if all of it is free. So one listener holds
// a block for its stopped neighbours. Where there may be none, a guard on its first port does that.
//
//	var guard ports.Guard
//	defer guard.Release()
//	addresses, err := guard.Claim(19)
package ports

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"strconv"
)

// Host is the host of every address.
const Host = "127.0.0.1"

const (
	// lowestPort keeps clear of most ports that services have by convention.
	lowestPort = 10_240
	blockPorts = 32
)

// A Guard keeps Claim, in any process, away from some blocks. The zero value guards none.
type Guard struct {
	blocks map[int]net.Listener
	starts startMarks
}

// Claim returns free addresses, and guards them.
func (g *Guard) Claim(count int) ([]string, error) {
	low, high := ephemeralPorts()
	var free []int
	for base := lowestPort; base+blockPorts <= math.MaxUint16; base += blockPorts {
		if base+blockPorts <= low || base > high {
			free = append(free, base)
		}
	}
	rand.Shuffle(len(free), func(i, j int) { free[i], free[j] = free[j], free[i] })

	var bases []int
	for ; len(bases)*(blockPorts-1) < count; free = free[1:] {
		if len(free) == 0 {
			return nil, fmt.Errorf("there are not %d free ports on %s outside the ephemeral range, %d to %d", count,
				Host, low, high)
		}
		if g.claimBlock(free[0]) {
			bases = append(bases, free[0])
		}
	}
	// Dealing the ports out leaves no block with a lone listener.
	addresses := make([]string, count)
	for i := range addresses {
		addresses[i] = address(bases[i%len(bases)] + 1 + i/len(bases))
	}
	return addresses, nil
}

// Keep guards addresses from an earlier Claim. It reports false if another Guard has one of their blocks.
func (g *Guard) Keep(addresses []string) bool {
	all := true
	for _, base := range blocksOf(addresses) {
		if g.blocks[base] == nil && !g.listen(base) {
			all = false
		}
	}
	return all
}

// Start says that processes are about to listen on addresses, which look free until they do. It marks all their
// blocks, or none and reports false if another Guard has marked one. The mark is the block's first port in UDP,
// since a Guard that only keeps the block for a stopped cluster has it in TCP.
func (g *Guard) Start(addresses []string) bool {
	marks := make(startMarks)
	for _, base := range blocksOf(addresses) {
		if g.starts[base] == nil && marks[base] == nil {
			mark, err := net.ListenPacket("udp", address(base))
			if err != nil {
				marks.release()
				return false
			}
			marks[base] = mark
		}
	}
	maps.Copy(marks, g.starts)
	g.starts = marks
	return true
}

// startMarks are by the first port of their blocks.
type startMarks map[int]net.PacketConn

func (m startMarks) release() {
	for _, mark := range m {
		mark.Close()
	}
	clear(m)
}

// blocksOf returns the first port of each address's block, unless Claim cannot have chosen it.
func blocksOf(addresses []string) (bases []int) {
	for _, text := range addresses {
		at, err := netip.ParseAddrPort(text)
		if port := int(at.Port()); err == nil && port >= lowestPort && port%blockPorts != 0 {
			bases = append(bases, port-port%blockPorts)
		}
	}
	return bases
}

// Release ends the guard of every block.
func (g *Guard) Release() {
	for base := range g.blocks {
		g.release(base)
	}
	g.starts.release()
}

func (g *Guard) claimBlock(base int) bool {
	if !g.listen(base) {
		return false
	}
	for port := base + 1; port < base+blockPorts; port++ {
		if Probe(address(port)) != nil {
			g.release(base)
			return false
		}
	}
	return true
}

func (g *Guard) listen(base int) bool {
	l, err := net.Listen("tcp", address(base))
	if err != nil {
		return false
	}
	if g.blocks == nil {
		g.blocks = make(map[int]net.Listener)
	}
	g.blocks[base] = l
	return true
}

func (g *Guard) release(base int) {
	g.blocks[base].Close()
	delete(g.blocks, base)
}

// Probe returns the error that a process would get from listening on address.
func Probe(address string) error {
	l, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return l.Close()
}

func address(port int) string { return net.JoinHostPort(Host, strconv.Itoa(port)) }

func ephemeralPorts() (low, high int) {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(text), &low, &high); err != nil {
		return 49152, math.MaxUint16 // IANA's range, which macOS follows
	}
	return low, high
}
