package transport

import (
	"context"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// manyNetworks returns those of 100 shards and a root, by name. Their method "wait" returns once answer is closed.
func manyNetworks(t *testing.T, answer <-chan struct{}) (*topology.Topology, map[string]*Network) {
	topo, networks := topology.New(topology.Shape{Shards: 100, Tiers: []int{1}}), map[string]*Network{}
	for _, node := range topo.Nodes {
		n := newTestNetwork(t, topo, node.Name)
		n.cfg.Dial = func(_ context.Context, to *topology.Node) (net.Conn, error) {
			near, far := net.Pipe()
			go networks[to.Name].Accept(far)
			return near, nil
		}
		n.Handle("wait", func(context.Context, *topology.Node, []byte) ([]byte, error) {
			<-answer
			return nil, nil
		})
		networks[node.Name] = n
	}
	return topo, networks
}

// A server's share of memory need only hold a link for each shard, though it has once asked every replica.
func TestLinksToLeadersPushOutThoseToFollowers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answer := make(chan struct{})
		close(answer)
		topo, networks := manyNetworks(t, answer)
		root, dials := networks["root-0"], 0
		dial := root.cfg.Dial
		root.cfg.Dial = func(ctx context.Context, to *topology.Node) (net.Conn, error) {
			dials++
			return dial(ctx, to)
		}
		callEach := func(replica int) {
			for shard := range min(topo.Shards, root.keptLinks()*4/5) {
				if _, err := root.Call(t.Context(), topo.Replicas(shard)[replica], "wait", nil); err != nil {
					t.Fatal(err)
				}
			}
		}
		for replica := range topology.Replicas {
			callEach(replica)
		}
		if dials < 2*root.keptLinks() {
			t.Fatalf("%d links are too few to fill the share", dials)
		}
		for range 100 {
			dials = 0
			callEach(0)
		}
		if dials > 0 {
			t.Errorf("a period still dials %d leaders", dials)
		}
	})
}

func TestLinksBeyondTheShareAreRentedAndThenClosed(t *testing.T) {
	for _, direction := range []string{"dialled", "accepted"} {
		t.Run(direction, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				answer := make(chan struct{})
				topo, networks := manyNetworks(t, answer)
				hub := networks["root-0"]
				links := func() int {
					hub.mu.Lock()
					defer hub.mu.Unlock()
					return len(hub.dialled) + len(hub.accepted)
				}

				var calls sync.WaitGroup
				for _, node := range topo.Nodes[1:] {
					from, to := hub, node
					if direction == "accepted" {
						from, to = networks[node.Name], hub.cfg.Self
					}
					calls.Go(func() {
						// A writer waits for a replica that is busy, and not for one that is unreachable.
						if _, err := from.Call(t.Context(), to, "wait", nil); err != nil && !fault.Is(err, fault.MemoryBudget) {
							t.Errorf("a call beyond the ledger got %v", err)
						}
					})
					synctest.Wait() // or all links could be rented before any call, and leave the calls no memory
				}
				rented, reserved := links()-hub.keptLinks(), hub.cfg.Ledger.Reserved()
				if rented <= 0 || reserved < int64(rented*linkBytes) {
					t.Errorf("%d links are beyond the share, and %d bytes reserved", rented, reserved)
				}

				close(answer)
				calls.Wait()
				synctest.Wait()
				if open, reserved := links(), hub.cfg.Ledger.Reserved(); open > hub.keptLinks() || reserved > 0 {
					t.Errorf("%d links are left, and %d bytes reserved", open, reserved)
				}
			})
		})
	}
}

func TestRentedLinksStayOpenFromOneWriteToTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const period = 100 * time.Millisecond
		answer := make(chan struct{})
		close(answer)
		topo, networks := manyNetworks(t, answer)
		root, dials := networks["root-0"], 0
		root.cfg.Ledger = flow.NewLedger(flow.Capacity(topology.MinMemory))
		dial := root.cfg.Dial
		root.cfg.Dial = func(ctx context.Context, to *topology.Node) (net.Conn, error) {
			dials++
			return dial(ctx, to)
		}
		for range 3 {
			dials = 0
			for _, node := range topo.Nodes[1:] { // thrice the share
				if _, err := root.Call(ForWrite(t.Context(), period), node, "wait", nil); err != nil {
					t.Fatal(err)
				}
			}
			time.Sleep(period)
		}
		time.Sleep(period)
		synctest.Wait()
		if reserved := root.cfg.Ledger.Reserved(); dials > 0 || reserved > 0 {
			t.Errorf("a period still dials %d leaders, and %d bytes stay reserved after the last", dials, reserved)
		}
	})
}

func TestACrowdOfCallersLeavesRoomForTheNodesOwnWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answer := make(chan struct{})
		topo, networks := manyNetworks(t, answer)
		hub, fellow, crowd := networks["root-0"], networks[topo.Nodes[1].Name], topo.Nodes[2:]
		hub.Favor(func() []*topology.Node { return []*topology.Node{fellow.cfg.Self} })
		for _, n := range networks {
			n.Handle("ping", func(context.Context, *topology.Node, []byte) ([]byte, error) { return nil, nil })
		}
		var calls sync.WaitGroup
		refused := 0
		for _, node := range crowd {
			calls.Go(func() {
				if _, err := networks[node.Name].Call(t.Context(), hub.cfg.Self, "wait", nil); err != nil {
					refused++
				}
			})
			synctest.Wait()
		}
		if refused == 0 {
			t.Error("the crowd is too small to fill the hub")
		}
		if _, err := fellow.Call(t.Context(), hub.cfg.Self, "ping", nil); err != nil {
			t.Errorf("a favored node cannot call the hub: %v", err)
		}
		for _, node := range crowd[:hub.keptLinks()+10] { // so many at once that the hub must rent some links
			calls.Go(func() {
				if _, err := hub.Call(t.Context(), node, "wait", nil); err != nil {
					t.Errorf("the hub cannot call %s: %v", node.Name, err)
				}
			})
			synctest.Wait()
		}
		close(answer)
		calls.Wait()
	})
}

func TestCallsToManyNodesDoNotPushOutTheLinkToAFavoredOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answer := make(chan struct{})
		close(answer)
		topo, networks := manyNetworks(t, answer)
		hub, fellow, dials := networks["root-0"], topo.Nodes[1], 0
		hub.Favor(func() []*topology.Node { return []*topology.Node{fellow} })
		dial := hub.cfg.Dial
		hub.cfg.Dial = func(ctx context.Context, to *topology.Node) (net.Conn, error) {
			if to.Is(fellow) {
				dials++
			}
			return dial(ctx, to)
		}
		for range 10 {
			for _, node := range topo.Nodes[1:] {
				if _, err := hub.Call(t.Context(), node, "wait", nil); err != nil {
					t.Fatal(err)
				}
			}
		}
		if dials != 1 {
			t.Errorf("the favored node was dialled %d times", dials)
		}
	})
}
