package status

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const (
	method = "status"
	// answerLimit is how long a node may take to report on itself.
	answerLimit = 1500 * time.Millisecond
	// A report lists a server's oldest queries, and the start of each one's text.
	maxQueries   = 1000
	maxTextRunes = 300
)

// A Network carries calls between nodes.
type Network interface {
	Handle(method string, h transport.CallHandler)
	Call(ctx context.Context, to *topology.Node, method string, request []byte) ([]byte, error)
}

// Config describes a Service.
type Config struct {
	Topology *topology.Topology
	Self     *topology.Node
	Network  Network
	// Report returns this node's state.
	Report func() Report
	// Cancel ends the query with that id, if it runs here. It is nil on storage nodes.
	Cancel func(id string) bool
	// ProbeWrites takes an empty write through every shard. It is nil on storage nodes.
	ProbeWrites func(context.Context) error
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
	// Cancel is the id of a query to end. Only query servers are asked then.
	Cancel string `json:"cancel,omitempty"`
}

// Gather returns the state of the whole cluster.
func (s *Service) Gather(ctx context.Context) *Cluster {
	t := s.cfg.Topology
	return summarise(t, s.cfg.Self, s.gather(ctx, t.Tier(t.Height()), ""))
}

// Cancel ends a query on whichever server runs it, and returns that server's name.
func (s *Service) Cancel(ctx context.Context, id string) (string, error) {
	t, silent := s.cfg.Topology, 0
	if s.cfg.Cancel(id) {
		// The others are told too, as the query's client may ask any of them for the rest.
		go s.gather(context.WithoutCancel(ctx), t.Tier(t.Height()), id)
		return s.cfg.Self.Name, nil
	}
	for _, r := range s.gather(ctx, t.Tier(t.Height()), id) {
		if r.Cancelled {
			return r.Node.Name, nil
		}
		if r.Node.State == Unreachable {
			silent++
		}
	}
	err := fault.New(fault.BadRequest, "no running query has the id %.100q", id)
	if silent > 0 {
		err.Message += fmt.Sprintf(", unless it is on one of the %d query servers that did not answer", silent)
	}
	return "", err
}

// gather returns the reports of nodes and all their descendants.
func (s *Service) gather(ctx context.Context, nodes []*topology.Node, cancel string) []Report {
	reports := make([][]Report, len(nodes))
	var group sync.WaitGroup
	for i, n := range nodes {
		if cancel == "" || n.Role != topology.Storage {
			group.Go(func() { reports[i] = s.gatherTree(ctx, n, cancel) })
		}
	}
	group.Wait()
	return slices.Concat(reports...)
}

func (s *Service) gatherTree(ctx context.Context, n *topology.Node, cancel string) []Report {
	own, err := s.ask(ctx, n, question{Cancel: cancel}, answerLimit)
	if err != nil {
		reason := strings.TrimPrefix(fault.From(err).Message, string(Unreachable)+": ")
		own = []Report{{Node: Node{Name: n.Name, State: Unreachable, Reason: reason}}}
	} else if n.Role != topology.Storage {
		below, err := s.ask(ctx, n, question{Below: true, Cancel: cancel}, time.Duration(n.Tier+1)*answerLimit)
		if err == nil {
			return append(own, below...)
		}
	}
	return append(own, s.gather(ctx, children(s.cfg.Topology, n), cancel)...)
}

func (s *Service) ask(ctx context.Context, n *topology.Node, q question, limit time.Duration) ([]Report, error) {
	if n == s.cfg.Self {
		return s.answer(ctx, q), nil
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
		return s.gather(ctx, children(s.cfg.Topology, s.cfg.Self), q.Cancel)
	}
	if q.Cancel != "" {
		return []Report{{Node: Node{Name: s.cfg.Self.Name}, Cancelled: s.cfg.Cancel != nil && s.cfg.Cancel(q.Cancel)}}
	}
	r := s.cfg.Report()
	r.Node.Name = s.cfg.Self.Name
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
	return []Report{r}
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
	index := slices.Index(tier, n)
	var nodes []*topology.Node
	if n.Tier == 1 {
		for shard := range t.Shards {
			if replicas := t.Replicas(shard); t.Owner(1, shard) == index {
				nodes = append(nodes, replicas[:]...)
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
