package hedge

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// A Route lists the nodes that can serve an input, the default first.
type Route struct {
	Tier  int // 0 for a shard's replicas
	Shard int // for a subtree, its first
	Nodes []*topology.Node
	// Self is the parent, if it is among Nodes only to do the subtree's job as a last resort.
	Self *topology.Node
	// HasSites says that the last Nodes are in other sites. Self is preferred to those.
	HasSites bool
}

// Preferring returns r with node as its default.
func (r Route) Preferring(node *topology.Node) Route {
	if first := slices.IndexFunc(r.Nodes, node.Is); first > 0 {
		r.Nodes = slices.Concat(r.Nodes[first:], r.Nodes[:first])
	}
	return r
}

func (r Route) String() string {
	if r.Tier == 0 {
		return fmt.Sprintf("a quorum of shard %d", r.Shard)
	}
	return r.Nodes[0].Name + " or a spare"
}

// A rank says how promising a node is. Lower is better.
type rank int

const (
	healthy rank = iota
	failed       // it says no at once, so asking again costs next to nothing
	slow
	standIn // with sites: the parent itself, or a server in another site
	stuck   // it answers, but does not do its work
	lastResort
	silent // asking costs a timeout
)

// suspectFor is how long a slow, stuck or silent node is avoided.
const suspectFor = 30 * time.Second

// A Suspect is a node that new streams avoid for a while.
type Suspect struct {
	Node, Reason string
	node         *topology.Node
	until        time.Time
	rank         rank
}

// Health is what all inputs of one server share: the suspects, and the budgets for spares.
type Health struct {
	// Switches counts inputs that moved to another node, and Races spares opened beside a primary.
	Switches, Races atomic.Int64

	// Overload makes every node look bad. Without budgets, the spares would add to it.
	silenceBudget, trialBudget, returnBudget *rate.Limiter
	announce                                 func(Suspect)

	mu       sync.Mutex
	suspects map[string]Suspect
	sites    map[string]Site // the other ones
	// siteHeard is when a storage node of each has last answered, and cleared when an answer has last cleared each suspect.
	siteHeard, cleared map[string]time.Time
	lateness           lateness
}

// NewHealth returns a Health that calls announce with each new suspect.
func NewHealth(announce func(Suspect)) *Health {
	return &Health{
		silenceBudget: rate.NewLimiter(4, 16), trialBudget: rate.NewLimiter(0.5, 8), returnBudget: rate.NewLimiter(4, 16),
		announce: announce, suspects: make(map[string]Suspect), siteHeard: make(map[string]time.Time), cleared: make(map[string]time.Time),
	}
}

// Silent records that node has left a cancellation or a roll call unanswered.
func (h *Health) Silent(now time.Time, node *topology.Node) {
	h.blame(now, node, silent, "it does not answer")
}

// Stuck records that node answers, but has left undone what another could do, or has not let go of a stream.
func (h *Health) Stuck(now time.Time, node *topology.Node) {
	h.blame(now, node, stuck, "it answers, but delivers nothing")
}

// Failed records that node has broken a stream.
func (h *Health) Failed(now time.Time, node *topology.Node, reason string) {
	h.blame(now, node, failed, reason)
}

// IsSilent reports whether a node, or its whole site, is known not to answer.
func (h *Health) IsSilent(now time.Time, node *topology.Node) bool {
	return h.rank(now, node) == silent
}

// IsDown reports whether a node is silent, or has just failed a stream.
func (h *Health) IsDown(now time.Time, node *topology.Node) bool {
	rank := h.rank(now, node)
	return rank == failed || rank == silent
}

// SilentNodes returns the nodes that are avoided now for their silence.
func (h *Health) SilentNodes(now time.Time) (nodes []*topology.Node) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, suspect := range h.suspects {
		if suspect.rank == silent && now.Before(suspect.until) {
			nodes = append(nodes, suspect.node)
		}
	}
	return nodes
}

func (h *Health) blame(now time.Time, node *topology.Node, rank rank, reason string) {
	suspect := Suspect{Node: node.Name, Reason: reason, node: node, until: now.Add(suspectFor), rank: rank}
	if rank == failed {
		suspect.until = now.Add(2 * time.Second)
	}
	h.mu.Lock()
	old := h.suspects[node.Name]
	isNew := !now.Before(old.until)
	if isNew || rank >= old.rank {
		h.suspects[node.Name] = suspect
	}
	h.mu.Unlock()
	if isNew {
		h.announce(suspect)
	}
}

// HeardFrom clears a node that has answered, unless it is slow or stuck, which an answer does not disprove.
func (h *Health) HeardFrom(node *topology.Node) { h.clear(node, failed, silent) }

// delivered clears a node that has sent a stream's first frame, unless it is slow.
func (h *Health) delivered(node *topology.Node) { h.clear(node, failed, silent, stuck) }

func (h *Health) clear(node *topology.Node, ranks ...rank) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if slices.Contains(ranks, h.suspects[node.Name].rank) {
		delete(h.suspects, node.Name)
	}
}

func (h *Health) rank(now time.Time, node *topology.Node) rank {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.sites[node.Rack].IsSilent {
		return silent
	}
	if suspect := h.suspects[node.Name]; now.Before(suspect.until) {
		return suspect.rank
	}
	return healthy
}

// Suspects returns the nodes that are avoided now, by name.
func (h *Health) Suspects(now time.Time) (current []Suspect) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, suspect := range h.suspects {
		if now.Before(suspect.until) {
			current = append(current, suspect)
		}
	}
	slices.SortFunc(current, func(a, b Suspect) int { return cmp.Compare(a.Node, b.Node) })
	return current
}
