package query

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// A Suspect is a node that new streams avoid for a while.
type Suspect struct {
	Node   string
	Reason string
	until  time.Time
	rank   rank
}

// suspects remembers which nodes let an input down. It only orders the
// candidates, so a mistake here costs time and never an answer.
type suspects struct {
	mu    sync.Mutex
	nodes map[*topology.Node]Suspect
}

// blame records a fault, and reports whether that is news.
func (s *suspects) blame(node *topology.Node, rank rank, reason string) bool {
	memory := 30 * time.Second
	if rank == failed {
		memory = 2 * time.Second
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.nodes == nil {
		s.nodes = make(map[*topology.Node]Suspect)
	}
	now, old := time.Now(), s.nodes[node]
	known := now.Before(old.until)
	if !known || rank >= old.rank {
		s.nodes[node] = Suspect{node.Name, reason, now.Add(memory), rank}
	}
	return !known
}

// heardFrom clears a node that has answered. That does not show it to be fast.
func (s *suspects) heardFrom(node *topology.Node) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.nodes[node].rank != slow {
		delete(s.nodes, node)
	}
}

func (s *suspects) rank(node *topology.Node) rank {
	s.mu.Lock()
	defer s.mu.Unlock()
	if suspect, ok := s.nodes[node]; ok && time.Now().Before(suspect.until) {
		return suspect.rank
	}
	return healthy
}

func (e *Engine) blame(node *topology.Node, rank rank, reason string) {
	if e.suspects.blame(node, rank, reason) {
		e.cfg.Log.Warn("routing around a node", "suspect", node.Name, "reason", reason)
	}
}

// Suspects returns the nodes that this server routes around.
func (e *Engine) Suspects() []Suspect {
	e.suspects.mu.Lock()
	defer e.suspects.mu.Unlock()
	var current []Suspect
	for _, suspect := range e.suspects.nodes {
		if time.Now().Before(suspect.until) {
			current = append(current, suspect)
		}
	}
	slices.SortFunc(current, func(a, b Suspect) int { return cmp.Compare(a.Node, b.Node) })
	return current
}
