package confirmed

import (
	"context"
	"sync"
	"time"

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
	next func() map[int]wire.Remembered
}

// answerLastSaved answers wire.LastSaved. If two disks of a shard go back in time, and the third had missed
// what they lose, only the servers that were told of those writes still know of them.
func (k *Keeper) answerLastSaved(_ *topology.Node, req wire.LastSavedRequest) (wire.Remembered, error) {
	return latest(k.confirmedBelow()[req.Shard], k.remembered(req.Shard)), nil
}

func (k *Keeper) remembered(shard int) wire.Remembered {
	return wire.Remembered{Position: wire.Position(k.floorOf(shard))}
}

func latest(a, b wire.Remembered) wire.Remembered {
	if a.Last().Less(b.Last()) {
		return wire.Remembered{Position: b.Last()}
	}
	return wire.Remembered{Position: a.Last()}
}

// answerConfirmed answers wire.Confirmed, with the floor of every shard that has one.
func (k *Keeper) answerConfirmed(*topology.Node, struct{}) (map[int]wire.Remembered, error) {
	floors := make(map[int]wire.Remembered)
	for shard := range k.knownShards() {
		if k.floorOf(shard).Index > 0 {
			floors[shard] = k.remembered(shard)
		}
	}
	return floors, nil
}

// knownShards returns a count above every shard that the server may have written to. The topology alone
// will not do: after a restart it lacks the shards of a growth until the storage nodes have answered.
func (k *Keeper) knownShards() int {
	shards := k.cfg.Topology.Snapshot().Shards
	k.mu.Lock()
	defer k.mu.Unlock()
	for residue := range k.floors.All() {
		shards = max(shards, residue.Remainder+1)
	}
	return shards
}

// confirmedBelow returns the last write of each shard that a mid or a leaf has confirmed.
func (k *Keeper) confirmedBelow() map[int]wire.Remembered {
	if k.cfg.Topology.Snapshot().Height() == 1 {
		return nil
	}
	q := &k.inquiries
	q.mu.Lock()
	if q.next == nil {
		q.next = sync.OnceValue(func() map[int]wire.Remembered {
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
func (k *Keeper) inquire() map[int]wire.Remembered {
	ctx, cancel := context.WithTimeout(k.ctx, inquiryTimeout)
	defer cancel()
	var (
		calls sync.WaitGroup
		mu    sync.Mutex
		last  = make(map[int]wire.Remembered)
	)
	t := k.cfg.Topology.Snapshot()
	for tier := 1; tier < t.Height(); tier++ {
		for _, server := range t.Tier(tier) {
			calls.Go(func() {
				saved, _ := wire.CallJSON[map[int]wire.Remembered](ctx, k.cfg.Network, server, wire.Confirmed, struct{}{})
				mu.Lock()
				defer mu.Unlock()
				for shard, remembered := range saved {
					last[shard] = latest(last[shard], remembered)
				}
			})
		}
	}
	calls.Wait()
	return last
}
