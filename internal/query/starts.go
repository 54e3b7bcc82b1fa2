package query

import (
	"context"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
)

const (
	// A machine is kept busy by starting streams on so many of its storage nodes.
	startsPerMachine = 8192
	// startBurst times as many queries as that allows may start together.
	startBurst = 4
	// startTime ends a turn whose query waits for something other than cores.
	startTime = time.Second
)

// starts paces the starts of a root's queries. Each wakes every node, so where a
// machine runs hundreds of nodes, a crowd of exports that start together would keep
// writes and small queries from its cores for seconds.
//
// A query's size is not known in advance. So up to a burst start at once, and the
// rest queue. A query that proves small passes its turn on. One that proves large
// does so only if the machines would otherwise idle, which keeps turns free for newcomers.
type starts struct {
	enough int // to keep the fullest machine busy

	mu      sync.Mutex
	running int
	queue   []chan struct{}
}

func newStarts(t *topology.Topology) *starts {
	most, nodes := 1, make(map[string]int)
	for _, node := range t.Nodes {
		if node.Role == topology.Storage {
			nodes[node.Host()]++
			most = max(most, nodes[node.Host()])
		}
	}
	return &starts{enough: max(1, startsPerMachine/most)}
}

// A turn is the right to start a query.
type turn struct {
	starts *starts
	timer  *time.Timer
}

// await returns a turn, unless ctx ends first.
func (s *starts) await(ctx context.Context) (*turn, error) {
	come := make(chan struct{})
	s.mu.Lock()
	if s.running < startBurst*s.enough {
		s.running++
		close(come)
	} else {
		s.queue = append(s.queue, come)
	}
	s.mu.Unlock()

	select {
	case <-come:
		return &turn{s, time.AfterFunc(startTime, func() { s.release(false) })}, nil
	case <-ctx.Done():
		if !s.leave(come) {
			s.release(false)
		}
		return nil, context.Cause(ctx)
	}
}

// leave reports whether come was still in the queue.
func (s *starts) leave(come chan struct{}) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.Index(s.queue, come)
	if i >= 0 {
		s.queue = slices.Delete(s.queue, i, i+1)
	}
	return i >= 0
}

func (s *starts) release(large bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queue) == 0 || large && s.running > s.enough {
		s.running--
		return
	}
	close(s.queue[0])
	s.queue = slices.Delete(s.queue, 0, 1)
}

// end gives the turn up. Only the first call counts.
func (t *turn) end(large bool) {
	if t.timer.Stop() {
		t.starts.release(large)
	}
}
