package placer

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/model/token"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// onThreeMachines returns a cluster whose root shares the first machine.
func onThreeMachines(shards int) *topology.Topology {
	cluster := topology.New(topology.Shape{Shards: shards, Tiers: []int{1}})
	for i, n := range cluster.Nodes {
		n.Address = fmt.Sprintf("db%d:%d", n.Replica, 9400+i)
	}
	return cluster
}

// With disks of two shards, one empty disk in each would leave the map only one.
func TestOnThreeMachinesOneShardKeepsTheMap(t *testing.T) {
	cluster := onThreeMachines(4)
	want := founders(cluster)
	for _, current := range [][]string{want, {"storage-0-a", "storage-0-b"}, {"storage-0-a", "storage-1-b", "storage-2-c"}} {
		if got := choose(cluster, current, func(string) bool { return true }); !slices.Equal(got, want) {
			t.Errorf("the map moves from %v to %v, want %v", current, got, want)
		}
	}
}

// Until the map has done that, a restart on another machine can leave it without a quorum.
func TestTheMapLeavesADeadMachineThatHasManyNodes(t *testing.T) {
	waits := map[string]func(first *Placer){
		"in time":       func(*Placer) { time.Sleep(pairAfter + 4*callTimeout) },
		"before a stop": (*Placer).Leave,
	}
	for name, wait := range waits {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := onThreeMachines(12)
				site, placers := startPlacers(t, cluster)
				time.Sleep(moveAfter)
				site.dead.Store("db1", true)
				first := placers["storage-0-a"]
				wait(first)
				v, _ := first.member.Accepted()
				if slices.ContainsFunc(v.Everyone(), func(name string) bool { return cluster.Node(name).Host() == "db1" }) {
					t.Errorf("the placers are %v", v.Everyone())
				}
			})
		})
	}
}

func TestAFirstPlacerWhoseDiskHangsHoldsUpNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := onThreeMachines(1)
		cluster.Node("root-0").Address = "db3:9400"
		site, placers := startPlacers(t, cluster)
		time.Sleep(moveAfter)
		// The disk hangs in the last step of a round, which cannot do without it, since another placer has just ended.
		resumed, writes := make(chan struct{}), 0
		defer close(resumed)
		site.onWrite.Store("storage-0-a", func() {
			if writes++; writes > 1 {
				<-resumed
			}
		})
		site.refusing.Store("storage-0-b", true)
		go func() { _, _ = placers["storage-0-c"].Do(t.Context(), Request{}) }() // it may fail
		synctest.Wait()
		site.refusing.Delete("storage-0-b")
		ctx, cancel := context.WithTimeout(t.Context(), 3*callTimeout)
		defer cancel()
		if _, err := placers["storage-0-b"].Do(ctx, Request{}); err != nil {
			t.Error(err)
		}
	})
}

// A round without a quorum takes as long as its calls to the dead, and each node that is asked makes one.
func TestARebuildWaitsForNoNodeAfterAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := onThreeMachines(1)
		cluster.Node("root-0").Address = "db3:9400"
		site, placers := startPlacers(t, cluster)
		time.Sleep(moveAfter)
		site.dead.Store("db1", true)
		site.dead.Store("db2", true)
		began := time.Now()
		waited, err := placers["root-0"].Rebuild(t.Context(), "", func() ([]Request, error) { return nil, nil })
		if took := time.Since(began); err != nil || waited == "" || took > 2*dialTimeout+3*callTimeout {
			t.Errorf("after %v, it has waited for %q: %v", took, waited, err)
		}
	})
}

// A pair would stop with either's disk, and could lose the map with both.
func TestAPlacerThatWasCutOffDropsNobodyWhoAnswersLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := onThreeMachines(1)
		cluster.Node("root-0").Address = "db3:9400"
		site, placers := startPlacers(t, cluster)
		time.Sleep(moveAfter)
		site.dead.Store("db0", true)
		time.Sleep(2 * moveAfter)
		for _, name := range []string{"storage-0-c", "root-0"} {
			site.onCall.Store(name, func(ctx context.Context) { timing.Sleep(ctx, callTimeout*11/10) })
		}
		site.dead.Delete("db0")
		time.Sleep(moveAfter - callTimeout)
		if v, _ := placers["storage-0-a"].member.Accepted(); len(v.Members) != 4 {
			t.Errorf("the placers are %v", v.Members)
		}
	})
}

func TestFoundersWaitForNodesThatAreOffOrStarting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, s := onThreeMachines(3), &site{disks: map[string]*vfs.MemFS{}}
		var started []*Placer
		for _, n := range cluster.Replicas(0) {
			started = append(started, s.start(t, cluster, n, vfs.NewCrashableMem()))
		}
		time.Sleep(moveAfter)
		if _, err := started[0].Change(t.Context(), nil); err == nil {
			t.Fatal("three of nine nodes have founded a map")
		}
		if started[0].LacksMap() {
			t.Error("the first founder takes the map to have a quorum")
		}
		for _, n := range cluster.Nodes {
			s.starting.Store(n.Name, true)
		}
		time.Sleep(moveAfter)
		if _, err := started[0].Change(t.Context(), nil); err == nil {
			t.Error("nodes that answer no call of the map count as having none")
		}
	})
}

// dialTimeout ends a call to a dead machine.
const dialTimeout = 5 * time.Second

// A site is a network in memory, on which a dead machine is silent.
type site struct {
	handlers, dead sync.Map
	// onWrite holds what a write to a node's disk calls first.
	onWrite sync.Map
	// refusing holds the nodes whose processes have ended.
	refusing sync.Map
	// starting holds those that do not answer the map's calls yet.
	starting sync.Map
	// emptied holds those whose disks count as used, so that one without a map has lost it.
	emptied sync.Map
	// onCall holds what a call to a node calls first.
	onCall sync.Map
	// onAnyCall is told of each call that is made.
	onAnyCall atomic.Pointer[func(from, to *topology.Node, method string)]
	apart     atomic.Pointer[[]string]
	// cutLinks holds pairs of racks that do not reach each other.
	cutLinks sync.Map
	// barredCalls holds pairs of racks of which the first cannot call the second, as behind a firewall.
	barredCalls sync.Map
	disks       map[string]*vfs.MemFS
}

func startPlacers(t *testing.T, cluster *topology.Topology) (*site, map[string]*Placer) {
	t.Helper()
	t.Cleanup(func() { time.Sleep(requestTimeout) }) // calls to the dead outlast their rounds
	s, placers := &site{disks: map[string]*vfs.MemFS{}}, map[string]*Placer{}
	for _, n := range cluster.Nodes {
		placers[n.Name] = s.start(t, cluster, n, vfs.NewCrashableMem())
	}
	return s, placers
}

func (s *site) start(t *testing.T, cluster *topology.Topology, n *topology.Node, disk *vfs.MemFS) *Placer {
	t.Helper()
	inject := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if hook, ok := s.onWrite.Load(n.Name); ok && op.Kind == errorfs.OpFileWriteAt {
			hook.(func())()
		}
		return nil
	})
	client := &Client{Tokens: token.NewRegistry(), Topology: topology.Hold(cluster), Network: outlet{s, n}, Self: n}
	_, isEmptied := s.emptied.Load(n.Name)
	p, err := Open(Config{
		Client: client, Self: n, Log: slog.New(slog.DiscardHandler), IsUnused: func() bool { return !isEmptied }, FS: errorfs.Wrap(disk, inject),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Close)
	s.disks[n.Name] = disk
	return p
}

// cutOff lets some nodes reach only each other, and ends any earlier such cut.
func (s *site) cutOff(names []string) { s.apart.Store(&names) }

func (s *site) separates(a, b *topology.Node) bool {
	apart := s.apart.Load()
	_, isCut := s.cutLinks.Load([2]string{min(a.Rack, b.Rack), max(a.Rack, b.Rack)})
	_, isBarred := s.barredCalls.Load([2]string{a.Rack, b.Rack})
	return isCut || isBarred || apart != nil && slices.Contains(*apart, a.Name) != slices.Contains(*apart, b.Name)
}

// An outlet is one node's end of a site.
type outlet struct {
	*site
	self *topology.Node
}

func (o outlet) Handle(method string, h transport.CallHandler) {
	o.handlers.Store(o.self.Name+" "+method, h)
}

func (o outlet) Call(ctx context.Context, to *topology.Node, method string, request []byte) ([]byte, error) {
	if hook := o.onAnyCall.Load(); hook != nil {
		(*hook)(o.self, to, method)
	}
	_, isMute := o.dead.Load(o.self.Host())
	if _, isDeaf := o.dead.Load(to.Host()); isMute || isDeaf || o.separates(o.self, to) {
		timing.Sleep(ctx, dialTimeout)
		return nil, fault.New(fault.Unavailable, "%s does not answer", to.Name)
	}
	if hook, ok := o.onCall.Load(to.Name); ok {
		hook.(func(context.Context))(ctx)
	}
	_, refuses := o.refusing.Load(to.Name)
	h, _ := o.handlers.Load(to.Name + " " + method)
	if handler, ok := h.(transport.CallHandler); ok && !refuses {
		return await(ctx, func() ([]byte, error) { return handler(ctx, o.self, request) })
	}
	if _, isStarting := o.starting.Load(to.Name); isStarting {
		return nil, fault.New(fault.Unavailable, "nothing serves that here").Because(fault.Unserved)
	}
	return nil, fault.New(fault.Unavailable, "%s does not listen", to.Name)
}

// await stops waiting for a handler when ctx ends, as a link does.
func await(ctx context.Context, handle func() ([]byte, error)) ([]byte, error) {
	var (
		reply []byte
		done  = make(chan error, 1)
	)
	go func() {
		var err error
		reply, err = handle()
		done <- err
	}()
	select {
	case err := <-done:
		return reply, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
