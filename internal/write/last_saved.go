package write

import (
	"cmp"
	"context"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const (
	// inquiryDelay is how long a root gathers replicas' questions. Thousands start at once, and
	// an inquiry for each would take millions of calls.
	inquiryDelay = 100 * time.Millisecond
	// inquiryTimeout leaves the root time to answer, since a replica waits 2 s.
	inquiryTimeout = time.Second
)

// inquiries lets the questions that come at about the same time share one inquiry.
type inquiries struct {
	mu sync.Mutex
	// next asks the mids and leaves, once. It is nil after it has begun to, since their answers could be older than a question.
	next func() map[int]wire.Position
}

// answerLastSaved answers wire.LastSaved. If two disks of a shard go back in time, and the third had missed
// what they lose, only the servers that were told of those writes still know of them.
func (c *Coordinator) answerLastSaved(from *topology.Node, req wire.LastSavedRequest) (wire.Position, error) {
	shard := *cmp.Or(req.Shard, &from.Shard)
	if shard < 0 {
		return wire.Position{}, fault.New(fault.BadRequest, "%s is no replica", from.Name)
	}
	last := c.confirmedBelow()[shard]
	if known := c.table.Load().shards; shard < len(known) && last.Less(known[shard].shard.lastSaved()) {
		last = known[shard].shard.lastSaved()
	}
	return last, nil
}

func (s *shard) lastSaved() wire.Position {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.saved
}

// confirmedBelow returns the last write of each shard that a mid or a leaf has confirmed.
func (c *Coordinator) confirmedBelow() map[int]wire.Position {
	if c.cfg.Topology.Snapshot().Height() == 1 {
		return nil
	}
	q := &c.inquiries
	q.mu.Lock()
	if q.next == nil {
		q.next = sync.OnceValue(func() map[int]wire.Position {
			timing.Sleep(c.ctx, inquiryDelay)
			q.mu.Lock()
			q.next = nil
			q.mu.Unlock()
			return c.inquire()
		})
	}
	inquiry := q.next
	q.mu.Unlock()
	return inquiry()
}

// inquire does without the servers that do not answer.
func (c *Coordinator) inquire() map[int]wire.Position {
	ctx, cancel := context.WithTimeout(c.ctx, inquiryTimeout)
	defer cancel()
	var (
		calls sync.WaitGroup
		mu    sync.Mutex
		last  = make(map[int]wire.Position)
	)
	t := c.cfg.Topology.Snapshot()
	for tier := 1; tier < t.Height(); tier++ {
		for _, server := range t.Tier(tier) {
			calls.Go(func() {
				saved, _ := wire.CallJSON[map[int]wire.Position](ctx, c.cfg.Network, server, wire.Confirmed, struct{}{})
				mu.Lock()
				defer mu.Unlock()
				for shard, position := range saved {
					if last[shard].Less(position) {
						last[shard] = position
					}
				}
			})
		}
	}
	calls.Wait()
	return last
}
