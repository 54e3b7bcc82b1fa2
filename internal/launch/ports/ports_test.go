package ports

import (
	"net"
	"net/netip"
	"strconv"
	"sync"
	"testing"
)

func TestAGuardHoldsABlockInWhichNothingListens(t *testing.T) {
	var first, second Guard
	defer first.Release()
	defer second.Release()
	addresses, err := first.Claim(3)
	if err != nil {
		t.Fatal(err)
	}
	base := int(netip.MustParseAddrPort(addresses[0]).Port()) - 1
	if second.claimBlock(base) || second.Keep(addresses) {
		t.Errorf("the block of %v has two guards", addresses)
	}
	if !first.Keep(addresses) {
		t.Error("a guard cannot keep what it has claimed")
	}
}

func TestClaimsNeitherOverlapNorUseEphemeralPorts(t *testing.T) {
	guards, claims := make([]Guard, 20), make([][]string, 20)
	var wg sync.WaitGroup
	for i := range claims {
		wg.Go(func() {
			var err error
			if claims[i], err = guards[i].Claim(70); err != nil {
				t.Error(err)
			}
		})
	}
	wg.Wait()
	low, high := ephemeralPorts()
	seen := make(map[int]bool)
	for i, claim := range claims {
		guards[i].Release()
		for _, address := range claim {
			_, text, _ := net.SplitHostPort(address)
			port, _ := strconv.Atoi(text)
			if seen[port] || port >= low && port <= high {
				t.Errorf("port %d is given twice, or is ephemeral", port)
			}
			seen[port] = true
		}
	}
	if len(seen) != 20*70 {
		t.Errorf("got %d ports, want %d", len(seen), 20*70)
	}
}

func TestOneLiveNodeHoldsItsBlock(t *testing.T) {
	var own, other Guard
	defer other.Release()
	addresses, err := own.Claim(5)
	if err != nil {
		t.Fatal(err)
	}
	node, err := net.Listen("tcp", addresses[4])
	own.Release()
	if err != nil {
		t.Fatal(err)
	}
	defer node.Close()
	if other.claimBlock(node.Addr().(*net.TCPAddr).Port - 5) {
		t.Error("another cluster could take the ports of this one's stopped nodes")
	}
}
