package cluster

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
)

const (
	loopback = "127.0.0.1"
	// lowestPort keeps clear of most ports that services have by convention.
	lowestPort = 10_240
	blockPorts = 32
)

// A portClaim is a set of loopback addresses that are kept for one cluster.
//
// They lie outside the range that the OS gives to outgoing connections, so that a
// node's port is still free when it restarts. Clusters share the rest in blocks,
// with no registry: a block is taken only if all of it is free, so one live node
// holds it for its stopped neighbours. Until the nodes listen, a guard on the
// block's first port does that.
type portClaim struct {
	addresses []string
	guards    []io.Closer
}

func claimPorts(count int) (*portClaim, error) {
	low, high := ephemeralPorts()
	var free []int
	for base := lowestPort; base+blockPorts <= math.MaxUint16; base += blockPorts {
		if base+blockPorts <= low || base > high {
			free = append(free, base)
		}
	}
	rand.Shuffle(len(free), func(i, j int) { free[i], free[j] = free[j], free[i] })

	claim := new(portClaim)
	var bases []int
	for len(bases)*(blockPorts-1) < count {
		if len(free) == 0 {
			claim.release()
			return nil, fmt.Errorf("there are not %d free ports on %s outside the ephemeral range, %d to %d", count,
				loopback, low, high)
		}
		if guard := guardBlock(free[0]); guard != nil {
			claim.guards, bases = append(claim.guards, guard), append(bases, free[0])
		}
		free = free[1:]
	}
	// Dealing the ports out leaves no block with a lone node.
	for i := range count {
		claim.addresses = append(claim.addresses, loopbackAddress(bases[i%len(bases)]+1+i/len(bases)))
	}
	return claim, nil
}

func (c *portClaim) release() {
	for _, guard := range c.guards {
		guard.Close()
	}
}

// guardBlock listens on the first port of a block, or returns nil if any of it is in use.
func guardBlock(base int) io.Closer {
	guard, err := net.Listen("tcp", loopbackAddress(base))
	if err != nil {
		return nil
	}
	for port := base + 1; port < base+blockPorts; port++ {
		if probeAddress(loopbackAddress(port)) != nil {
			guard.Close()
			return nil
		}
	}
	return guard
}

// probeAddress returns the error that a node would get from listening on address.
func probeAddress(address string) error {
	l, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return l.Close()
}

func loopbackAddress(port int) string { return net.JoinHostPort(loopback, strconv.Itoa(port)) }

func ephemeralPorts() (low, high int) {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(text), &low, &high); err != nil {
		return 49152, math.MaxUint16 // IANA's range, which macOS follows
	}
	return low, high
}
