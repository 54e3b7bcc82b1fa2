package floor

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
func (k *Keeper) answerLastSaved(from *topology.Node, req wire.LastSavedRequest) (wire.Position, error) {
	shard := *cmp.Or(req.Shard, &from.Shard)
	if shard < 0 {
		return wire.Position{}, fault.New(fault.BadRequest, "%s is no replica", from.Name)
	}
	last := k.confirmedBelow()[shard]
	if own := k.of(shard); last.Less(own) {
		last = own
	}
	return last, nil
}

// answerConfirmed answers wire.Confirmed.
func (k *Keeper) answerConfirmed(*topology.Node, struct{}) (map[int]wire.Position, error) {
	floors := make(map[int]wire.Position)
	for shard := range k.cfg.Topology.Snapshot().Shards {
		if floor := k.of(shard); floor != (wire.Position{}) {
			floors[shard] = floor
		}
	}
	return floors, nil
}

// confirmedBelow returns the last write of each shard that a mid or a leaf has confirmed.
func (k *Keeper) confirmedBelow() map[int]wire.Position {
	if k.cfg.Topology.Snapshot().Height() == 1 {
		return nil
	}
	q := &k.inquiries
	q.mu.Lock()
	if q.next == nil {
		q.next = sync.OnceValue(func() map[int]wire.Position {
			timing.Sleep(k.ctx, inquiryDelay)
			q.mu.Lock()
			q.next = nil
			q.mu.Unlock()
			return k.inquire()
		})
	}
	inquiry := q.next
	q.mu.Unlock()
	return inquiry()
}

// inquire does without the servers that do not answer.
func (k *Keeper) inquire() map[int]wire.Position {
	ctx, cancel := context.WithTimeout(k.ctx, inquiryTimeout)
	defer cancel()
	var (
		calls sync.WaitGroup
		mu    sync.Mutex
		last  = make(map[int]wire.Position)
	)
	t := k.cfg.Topology.Snapshot()
	for tier := 1; tier < t.Height(); tier++ {
		for _, server := range t.Tier(tier) {
			calls.Go(func() {
				saved, _ := wire.CallJSON[map[int]wire.Position](ctx, k.cfg.Network, server, wire.Confirmed, struct{}{})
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
