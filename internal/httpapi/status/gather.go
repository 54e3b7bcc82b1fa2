package status

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/httpapi/export"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/placer"
)

const (
	method = "status"
	// answerLimit is how long a node may take to report on itself.
	answerLimit = 1500 * time.Millisecond
	// heartbeat is how often a server is asked about itself while it gathers its descendants' reports.
	heartbeat = 400 * time.Millisecond
	// A report lists a server's oldest queries, and the start of each one's text.
	maxQueries   = 1000
	maxTextRunes = 300
)

// A Network carries calls between nodes.
type Network interface {
	Handle(method string, h transport.CallHandler)
	Call(ctx context.Context, to *topology.Node, method string, request []byte) ([]byte, error)
	LinkedRoots() []*topology.Node
}

// Config describes a Service.
type Config struct {
	Topology *topology.Holder
	Self     *topology.Node
	Network  Network
	// Report returns this node's state.
	Report func() Report
	// Cancel ends the query with that id, if it runs here. It is nil on storage nodes.
	Cancel func(id string) bool
	// Cancelled is where the node remembers cancellations. It may be nil if only the Service needs it.
	Cancelled *export.Cancellations
	// ProbeWrites takes an empty write through every shard. It is nil on storage nodes.
	ProbeWrites func(context.Context) error
	// IsInSilentSite, if set, reports whether a node's whole site has stopped answering this server.
	IsInSilentSite func(*topology.Node) bool
	// LookAtMap is nil on storage nodes.
	LookAtMap func(context.Context) (placer.View, error)
}

// A Service is one node's part in gathering the status of the cluster.
//
// A request for reports travels down the default tree, on links that queries use anyway, so no
// server talks to thousands of nodes. The children of a server that doesn't answer
// are asked directly: frozen nodes cost one answerLimit a tier, however many they are.
type Service struct {
	cfg       Config
	gathering chan struct{} // bounds the memory of the status requests that this server answers
}

// New returns a Service that answers other nodes from now on.
func New(cfg Config) *Service {
	cfg.Cancelled = cmp.Or(cfg.Cancelled, new(export.Cancellations))
	if cfg.IsInSilentSite == nil {
		cfg.IsInSilentSite = func(*topology.Node) bool { return false }
	}
	s := &Service{cfg: cfg, gathering: make(chan struct{}, 2)}
	cfg.Network.Handle(method, func(ctx context.Context, _ *topology.Node, request []byte) ([]byte, error) {
		var q question
		if err := json.Unmarshal(request, &q); err != nil {
			return nil, err
		}
		return json.Marshal(s.answer(ctx, q))
	})
	return s
}

type question struct {
	// Below asks about the node's descendants instead of the node.
	Below bool `json:"below,omitempty"`
	// Nodes asks about those nodes instead.
	Nodes []string `json:"nodes,omitempty"`
	// Cancel is the id of a query to end.
	Cancel string `json:"cancel,omitempty"`
	// Seeking says that no server is known to run that query, so its id is not yet worth remembering.
	Seeking bool `json:"seeking,omitempty"`
	// ListCancelled asks only for those ids.
	ListCancelled bool `json:"list_cancelled,omitempty"`
	// Roots names those in the topology of the server that began the gathering.
	Roots []string `json:"roots,omitempty"`
	// Limit, if set, replaces answerLimit for a node's report on itself.
	Limit time.Duration `json:"limit_ns,omitempty"`
}

func (q question) limit() time.Duration { return cmp.Or(q.Limit, answerLimit) }

// Gather returns the state of the whole cluster.
func (s *Service) Gather(ctx context.Context) *Cluster {
	var (
		looking sync.WaitGroup
		view    placer.View
		err     error
	)
	looking.Go(func() { view, err = s.cfg.LookAtMap(ctx) })
	t := s.cfg.Topology.Snapshot()
	reports, added := s.gatherAll(ctx, t, question{})
	s.askOtherRoots(ctx, t, reports)
	c := summarise(t, added, s.cfg.Self, reports)
	if looking.Wait(); err == nil {
		c.Map = new(stateOf(view))
	} else if fork, ok := errors.AsType[*placer.ForkError](err); ok {
		c.Map = &MapState{Placers: []string{}, Lines: fork.Lines}
	}
	c.addMachines(t, &view.Map, c.Time)
	c.addSites(t, &view)
	c.Remedy = c.remedy()
	return c
}

func (s *Service) gatherNodes(ctx context.Context, t *topology.Topology) *Cluster {
	reports, added := s.gatherAll(ctx, t, question{})
	return summarise(t, added, s.cfg.Self, reports)
}

// gatherAll asks the nodes of this server's topology, and then the roots that were added after it started.
// A root that runs a query has a link to one of the former, which reports it.
func (s *Service) gatherAll(ctx context.Context, t *topology.Topology, q question) (reports []Report, added []*topology.Node) {
	roots := t.Tier(t.Height())
	for _, root := range roots {
		q.Roots = append(q.Roots, root.Name)
	}
	reports = s.gather(ctx, t, roots, q)
	// While the tree is being changed, the servers' topologies differ, and some nodes are nobody's children.
	asked := make(map[string]bool, len(reports))
	for _, r := range reports {
		asked[r.Node.Name] = true
	}
	missed := slices.DeleteFunc(slices.Clone(t.Nodes), func(n *topology.Node) bool { return asked[n.Name] })
	reports = append(reports, s.askDirectly(ctx, missed, q)...)
	for _, r := range reports {
		added = append(added, r.AddedRoots...)
	}
	added = distinct(added)
	return append(reports, s.askDirectly(ctx, added, question{Cancel: q.Cancel, Seeking: q.Seeking})...), added
}

// askDirectly returns the nodes' own reports, without their descendants'.
func (s *Service) askDirectly(ctx context.Context, nodes []*topology.Node, q question) []Report {
	return askEach(nodes, func(n *topology.Node) []Report {
		own, _ := s.askAboutItself(ctx, n, q)
		return own
	})
}

// distinct sorts nodes by name, and keeps one of each.
func distinct(nodes []*topology.Node) []*topology.Node {
	slices.SortFunc(nodes, func(a, b *topology.Node) int { return strings.Compare(a.Name, b.Name) })
	return slices.CompactFunc(nodes, (*topology.Node).Is)
}

// askEach asks all nodes at once.
func askEach(nodes []*topology.Node, ask func(*topology.Node) []Report) []Report {
	reports := make([][]Report, len(nodes))
	var group sync.WaitGroup
	for i, n := range nodes {
		group.Go(func() { reports[i] = ask(n) })
	}
	group.Wait()
	return slices.Concat(reports...)
}

// gather returns the reports of nodes and all their descendants.
func (s *Service) gather(ctx context.Context, t *topology.Topology, nodes []*topology.Node, q question) []Report {
	return askEach(nodes, func(n *topology.Node) []Report {
		own, answered := s.askAboutItself(ctx, n, q)
		if answered && n.Role != topology.Storage {
			if below, err := s.askBelow(ctx, n, q); err == nil {
				return append(own, s.recheck(ctx, t, n, below, q)...)
			}
		}
		return append(own, s.gather(ctx, t, children(t, n), q)...)
	})
}

// askBelow returns a server's reports of its descendants. Those may take long, since the server waits for the silent
// ones. So it is asked about itself meanwhile, and is given up as soon as it no longer answers that.
func (s *Service) askBelow(ctx context.Context, server *topology.Node, q question) ([]Report, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for answers := true; answers && timing.Sleep(ctx, heartbeat); {
			_, answers = s.askAboutItself(ctx, server, question{Limit: max(q.limit(), heartbeat)})
		}
	}()
	down := q
	down.Below = true
	return s.ask(ctx, server, down, time.Duration(server.Tier+1)*answerLimit)
}

// recheck returns what a server has reported of its descendants. One that misses all of its children, or enough to cost a
// shard its quorum, may itself be cut off. So this server then asks those too, and has the last word on the nodes that were missed.
func (s *Service) recheck(ctx context.Context, t *topology.Topology, server *topology.Node, below []Report, q question) []Report {
	missed := make(map[string]int)
	for i, r := range below {
		if r.Node.State == Unreachable {
			missed[r.Node.Name] = i
		}
	}
	all := children(t, server)
	doubted := slices.DeleteFunc(slices.Clone(all), func(n *topology.Node) bool {
		_, isMissed := missed[n.Name]
		return !isMissed
	})
	if server.Is(s.cfg.Self) || len(doubted) < min(2, len(all)) {
		return below
	}
	for _, r := range s.gather(ctx, t, doubted, q) {
		if i, isMissed := missed[r.Node.Name]; isMissed {
			below[i] = r
		}
	}
	return below
}

// askAboutItself returns a node's report, or else one that says why there is none.
func (s *Service) askAboutItself(ctx context.Context, n *topology.Node, q question) (_ []Report, answered bool) {
	q.Below = false
	own, err := s.ask(ctx, n, q, q.limit())
	if err != nil {
		reason := strings.TrimPrefix(fault.From(err).Message, string(Unreachable)+": ")
		own = []Report{{Node: Node{Name: n.Name, Role: n.Role, State: Unreachable, Reason: reason}}}
	}
	return own, err == nil
}

func (s *Service) ask(ctx context.Context, n *topology.Node, q question, limit time.Duration) ([]Report, error) {
	if n.Is(s.cfg.Self) {
		return s.answer(ctx, q), nil
	}
	if q.Limit == lineageLimit && s.cfg.IsInSilentSite(n) { // or every export would wait on each tier
		return nil, fault.New(fault.Unavailable, "its site is silent")
	}
	request, err := json.Marshal(q)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	reply, err := s.cfg.Network.Call(ctx, n, method, request)
	if err != nil {
		if ctx.Err() != nil {
			return nil, fmt.Errorf("no answer within %v", limit)
		}
		return nil, err
	}
	var reports []Report
	err = json.Unmarshal(reply, &reports)
	return reports, err
}

func (s *Service) answer(ctx context.Context, q question) []Report {
	if q.Below {
		t := s.cfg.Topology.Snapshot()
		return s.gather(ctx, t, children(t, s.cfg.Self), q)
	}
	if len(q.Nodes) > 0 {
		return s.askNamed(ctx, q.Nodes)
	}
	var r Report
	switch {
	case q.ListCancelled:
		r.CancelledIDs = s.cfg.Cancelled.IDs()
	case q.Cancel != "":
		r.Cancelled = s.cancelHere(q)
	default:
		r = s.report()
	}
	r.Node.Name = s.cfg.Self.Name
	if len(q.Roots) > 0 {
		isKnown := func(root *topology.Node) bool { return slices.Contains(q.Roots, root.Name) }
		r.AddedRoots = distinct(slices.DeleteFunc(s.cfg.Network.LinkedRoots(), isKnown))
	}
	return []Report{r}
}

// report returns this node's state, cut to a size that can travel.
func (s *Service) report() Report {
	r := s.cfg.Report()
	r.Settings = s.cfg.Topology.Snapshot().SharedSettings()
	slices.SortStableFunc(r.Queries, oldestFirst)
	r.MoreQueries = max(0, len(r.Queries)-maxQueries)
	r.Queries = r.Queries[:len(r.Queries)-r.MoreQueries]
	for i := range r.Queries {
		q := &r.Queries[i]
		q.Server, q.Selectors, q.Position = s.cfg.Self.Name, clip(q.Selectors, maxTextRunes),
			clip(q.Position, maxTextRunes)
	}
	for i := range r.Suspects {
		r.Suspects[i].By = s.cfg.Self.Name
	}
	return r
}

// clip cuts text after the given number of characters.
func clip(text string, runes int) string {
	for i := range text {
		runes--
		if runes < 0 {
			return text[:i] + "…"
		}
	}
	return text
}

// children returns the nodes below n in the default tree. Every node but a root
// is the child of exactly one.
func children(t *topology.Topology, n *topology.Node) []*topology.Node {
	if n.Role == topology.Storage {
		return nil
	}
	tier := t.Tier(n.Tier)
	index := slices.IndexFunc(tier, n.Is)
	var nodes []*topology.Node
	if n.Tier == 1 {
		for shard := range t.Shards {
			if replicas := t.Replicas(shard); t.Owner(1, shard) == index {
				if nodes = append(nodes, replicas[:]...); t.Learner(shard) != nil {
					nodes = append(nodes, t.Learner(shard))
				}
				nodes = append(nodes, t.Heirs(t.NextChild(shard))...)
			}
		}
		for i, other := range slices.Concat(t.Spares(), t.Workers()) {
			if i%len(tier) == index {
				nodes = append(nodes, other)
			}
		}
		return nodes
	}
	below := t.Tier(n.Tier - 1)
	for i, child := range below {
		if i*len(tier)/len(below) == index {
			nodes = append(nodes, child)
		}
	}
	return nodes
}
