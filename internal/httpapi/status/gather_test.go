package status

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/placer"
)

// A fakeCluster runs a Service for every node of a topology, in this process.
type fakeCluster struct {
	services map[string]*Service
	handlers map[string]transport.CallHandler
	frozen   map[string]bool
	dead     map[string]bool
	view     placer.View
	// cutOff names a server that reaches no node below its tier.
	cutOff string
	// isCut, if set, reports whether the link between two nodes is cut.
	isCut func(from, to *topology.Node) bool

	mu      sync.Mutex
	reports map[string]Report
	peers   map[string]map[string]bool // whom each node has called
}

type fakeNetwork struct {
	*fakeCluster
	self *topology.Node
}

func (n fakeNetwork) Handle(_ string, h transport.CallHandler) { n.handlers[n.self.Name] = h }

func (n fakeNetwork) LinkedRoots() []*topology.Node { return nil }

func (n fakeNetwork) Call(ctx context.Context, to *topology.Node, _ string, request []byte) ([]byte, error) {
	n.mu.Lock()
	n.peers[n.self.Name][to.Name] = true
	n.mu.Unlock()
	if n.frozen[to.Name] || n.cutOff == n.self.Name && to.Tier < n.self.Tier || n.isCut != nil && n.isCut(n.self, to) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if n.dead[to.Name] {
		return nil, fault.New(fault.Unavailable, "connection refused")
	}
	return n.handlers[to.Name](ctx, n.self, request)
}

func newFakeCluster(shards int, tiers ...int) *fakeCluster {
	t := topology.New(topology.Shape{Shards: shards, Tiers: tiers})
	c := &fakeCluster{
		services: map[string]*Service{}, handlers: map[string]transport.CallHandler{}, frozen: map[string]bool{}, dead: map[string]bool{},
		reports: map[string]Report{}, peers: map[string]map[string]bool{},
		view: placer.View{Revision: 7, Placers: []string{"storage-0-a", "storage-0-b", "storage-0-c", "root-0"}},
	}
	for _, n := range t.Nodes {
		n.Memory = 2 << 30
		c.reports[n.Name], c.peers[n.Name] = Report{Node: Node{State: Ready}}, map[string]bool{}
		c.services[n.Name] = New(Config{
			Topology: topology.Hold(t), Self: n, Network: fakeNetwork{c, n},
			Report: func() Report {
				c.mu.Lock()
				defer c.mu.Unlock()
				r := c.reports[n.Name]
				r.Queries, r.Suspects = slices.Clone(r.Queries), slices.Clone(r.Suspects)
				return r
			},
			LookAtMap: func(context.Context) (placer.View, error) { return c.view, nil },
			Cancel: func(id string) bool {
				c.mu.Lock()
				defer c.mu.Unlock()
				r := c.reports[n.Name]
				before := len(r.Queries)
				r.Queries = slices.DeleteFunc(r.Queries, func(q Query) bool { return q.ID == id })
				c.reports[n.Name] = r
				return len(r.Queries) < before
			},
		})
	}
	return c
}

const hostileText = "{feeder=\"</td><img src=x onerror=alert(1)>\x1b[2J\t\n\"}"

// trouble gives shard 2 no quorum, shard 0 a dead replica, and root-0 two queries.
func (c *fakeCluster) trouble() {
	c.dead["storage-2-a"], c.dead["storage-0-c"] = true, true
	c.reports["storage-2-b"] = Report{Node: Node{State: CatchingUp, Reason: "waits for storage-2-a", IsBlocked: true}}
	c.reports["storage-0-a"] = Report{Node: Node{State: Ready, Version: "v1.2.3", Disk: &Disk{
		Series: 1_900_000, OldestSample: new(time.Date(2026, 10, 8, 6, 0, 0, 0, time.UTC)),
		RetentionCutoff: new(time.Date(2026, 10, 7, 0, 0, 0, 0, time.UTC)), UsedBytes: 400 << 30, FreeBytes: 600 << 30,
	}}}
	c.reports["leaf-1"] = Report{Node: Node{State: Ready}, Suspects: []Suspect{{Node: "storage-1-b", Reason: "slow"}}}
	c.reports["root-0"] = Report{Node: Node{State: Ready, Streams: 2, ReservedBytes: 3 << 20}, Queries: []Query{
		{ID: "q2", Purpose: "export", Selectors: hostileText, Started: time.Now(), WaitsFor: "client"},
		{ID: "q1", Purpose: "export", Selectors: `{plan="p07"}`, Started: time.Now().Add(-time.Minute), Series: 1234567, WaitsFor: "storage-2-b"},
	}}
}

func TestGatherReachesEveryNodeOfAnyShape(t *testing.T) {
	for _, shape := range [][]int{{1, 1}, {4, 4, 2, 1}, {2, 5, 3, 2}, {7, 2, 3, 4}, {9, 5, 3, 2, 1}} {
		for server, s := range newFakeCluster(shape[0], shape[1:]...).services {
			if strings.HasPrefix(server, "storage") {
				continue
			}
			for _, n := range s.Gather(t.Context()).Nodes {
				if n.State != Ready || (n.Parent == "") != (n.Role == topology.Root) {
					t.Errorf("shape %v, asked at %s: %+v", shape, server, n)
				}
			}
		}
	}
}

func TestFrozenNodesCostOneLimitATier(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(800, 400, 40, 1)
		for _, name := range []string{"mid-3", "mid-9", "leaf-30", "leaf-31", "leaf-200", "storage-60-a", "storage-60-b", "storage-700-c"} {
			c.frozen[name] = true
		}
		start := time.Now()
		cluster := c.services["root-0"].Gather(t.Context())
		if took := time.Since(start); took != 3*answerLimit {
			t.Errorf("took %v on the simulated clock, want %v", took, 3*answerLimit)
		}
		for _, n := range cluster.Nodes {
			if (n.State == Unreachable) != c.frozen[n.Name] {
				t.Errorf("%s is %s", n.Name, n.Describe())
			}
		}
		const want = "[{60 false [storage-60-a is unreachable: no answer within 1.5s storage-60-b is unreachable: no answer within 1.5s]}" +
			" {700 true [storage-700-c is unreachable: no answer within 1.5s]}]"
		if got := fmt.Sprint(cluster.Degraded); got != want {
			t.Errorf("degraded shards: %s", got)
		}
		if got := len(c.peers["root-0"]); got != 40+2*10+2*6 {
			t.Errorf("the root called %d nodes, want only its children and those of frozen servers", got)
		}
	})
}

func TestAServerThatIsCutOffFromItsChildrenHidesNone(t *testing.T) {
	for _, cutOff := range []string{"leaf-0", "mid-1", "root-1"} {
		synctest.Test(t, func(t *testing.T) {
			c := newFakeCluster(8, 4, 2, 2)
			c.cutOff, c.dead["storage-0-a"] = cutOff, true
			for _, n := range c.services["root-0"].Gather(t.Context()).Nodes {
				if (n.State == Unreachable) != c.dead[n.Name] {
					t.Errorf("with %s cut off, %s is %s", cutOff, n.Name, n.Describe())
				}
			}
		})
	}
}

func TestCancelFindsTheServer(t *testing.T) {
	c := newFakeCluster(4, 4, 2, 1)
	c.trouble()
	c.dead["mid-0"] = true
	if server, err := c.services["leaf-3"].Cancel(t.Context(), "q1"); server != "root-0" || err != nil {
		t.Errorf("got %q, %v", server, err)
	}
	if _, err := c.services["leaf-3"].Cancel(t.Context(), "q1"); !fault.Is(err, fault.BadRequest) || !strings.Contains(err.Error(), "1 query servers that did not answer") {
		t.Errorf("cancelling it again: %v", err)
	}
	c.mu.Lock() // the other servers are still being told
	defer c.mu.Unlock()
	if left := c.reports["root-0"].Queries; len(left) != 1 || left[0].ID != "q2" {
		t.Errorf("left running: %v", left)
	}
}

func TestText(t *testing.T) {
	var out strings.Builder
	synctest.Test(t, func(t *testing.T) { // so that ages are exact
		c := newFakeCluster(800, 400, 40, 1)
		c.trouble()
		if err := c.services["root-0"].Gather(t.Context()).WriteText(&out, false); err != nil {
			t.Fatal(err)
		}
	})
	text := strings.Join(strings.Fields(out.String()), " ")
	for _, want := range []string{
		"storage 2397/2400. Shards with a quorum: 799/800.",
		"2 storage-2-a is unreachable: connection refused; storage-2-b is catching up: waits for storage-2-a",
		"QUERY q1 storage-2-b 1m0s 1,234,567", "q2 client", "storage-1-b leaf-1 slow", "Nodes that need attention: 3",
		"The map has a quorum. Placers: storage-0-a, storage-0-b, storage-0-c, root-0.", "Start storage-2-a, to free 1 shard with no loss.",
	} {
		if !strings.Contains(text, want) {
			t.Errorf("no %q in:\n%s", want, &out)
		}
	}
	if lines := strings.Count(out.String(), "\n"); lines != 26 || strings.ContainsAny(out.String(), "\x1b\t") {
		t.Errorf("want 26 lines without control characters, got %d:\n%s", lines, &out)
	}
}

func TestADeadMachineTakesOneRow(t *testing.T) {
	c := newFakeCluster(40, 20, 4, 1)
	dead := []Suspect{{Node: "storage-1-b", Reason: "slow"}}
	for _, n := range c.services["root-0"].cfg.Topology.Snapshot().Nodes {
		if n.Address = "sound:1"; n.Role == topology.Storage && n.Replica == 2 && n.Shard > 20 {
			n.Address, c.dead[n.Name], dead = "db9:1", true, append(dead, Suspect{Node: n.Name, Reason: "silent"})
		}
	}
	for leaf := range 20 {
		c.reports[fmt.Sprint("leaf-", leaf)] = Report{Node: Node{State: Ready}, Suspects: dead}
	}
	var out strings.Builder
	if err := c.services["root-0"].Gather(t.Context()).WriteText(&out, false); err != nil {
		t.Fatal(err)
	}
	text := strings.Join(strings.Fields(out.String()), " ")
	if !strings.Contains(text, "db9 - 19 0 unreachable") || !strings.Contains(text, "and 19 more slow") || strings.Contains(text, "storage-30-c") {
		t.Error(&out)
	}
}

// Every export to a file asks for the lineage, so this is a pause of the night.
func TestAServerThatIsLostWhileItGathersIsNotWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, calls := newFakeCluster(4, 2, 2, 1), atomic.Int64{}
		c.isCut = func(_, to *topology.Node) bool { return to.Name == "mid-1" && calls.Add(1) > 1 } // after its own report
		began, s := time.Now(), c.services["root-0"]
		cluster := s.cfg.Topology.Snapshot()
		reports := s.gather(t.Context(), cluster, cluster.Tier(cluster.Height()), question{Limit: lineageLimit})
		if took := time.Since(began); took > time.Second || len(reports) != len(cluster.Nodes) {
			t.Errorf("%d reports of %d nodes took %v", len(reports), len(cluster.Nodes), took)
		}
	})
}
