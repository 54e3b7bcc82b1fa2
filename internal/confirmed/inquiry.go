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
	// inquiryTimeout is how long the mids and leaves get to answer.
	inquiryTimeout = time.Second
	// rootTimeout leaves a root time for its inquiry.
	rootTimeout = 2 * inquiryTimeout
)

// LastSaved returns the last entry of a shard that any query server within reach has confirmed. A replica calls it as it starts.
//
// One root's answer covers all mids and leaves, so a replica asks those itself only if no root answers.
// The answers can only reveal a loss, which takes two bad disks, so it does not wait for servers that stay silent.
func LastSaved(ctx context.Context, network wire.Network, t *topology.Topology, shard int) wire.Position {
	ask := func(servers []*topology.Node, timeout time.Duration, req wire.LastSavedRequest) []wire.Remembered {
		return askAll[wire.Remembered](ctx, network, servers, timeout, wire.LastSaved, req)
	}
	answers := ask(t.Tier(t.Height()), rootTimeout, wire.LastSavedRequest{Shard: shard})
	if len(answers) == 0 {
		answers = ask(belowRoots(t), inquiryTimeout, wire.LastSavedRequest{Shard: shard, OwnOnly: true})
	}
	var last wire.Remembered
	for _, answer := range answers {
		last = latest(last, answer)
	}
	return last.Position
}

// inquiries lets the questions that come at about the same time share one inquiry.
type inquiries struct {
	mu sync.Mutex
	// next asks the mids and leaves, once. It is nil after it has begun to, since their answers could be older than a question.
	next func() map[int]wire.Remembered
}

// answerLastSaved answers wire.LastSaved. If two disks of a shard go back in time, and the third had missed
// what they lose, only the servers that were told of those writes still know of them.
func (k *Keeper) answerLastSaved(_ *topology.Node, req wire.LastSavedRequest) (wire.Remembered, error) {
	if req.OwnOnly {
		return k.remembered(req.Shard), nil
	}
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
	if t := k.cfg.Topology.Snapshot(); t.Height() == 1 && len(t.Workers()) == 0 {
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

// inquire asks all mids and leaves for their floors, and returns the highest of each shard.
func (k *Keeper) inquire() map[int]wire.Remembered {
	servers := belowRoots(k.cfg.Topology.Snapshot())
	last := make(map[int]wire.Remembered)
	for _, floors := range askAll[map[int]wire.Remembered](k.ctx, k.cfg.Network, servers, inquiryTimeout, wire.Confirmed, struct{}{}) {
		for shard, floor := range floors {
			last[shard] = latest(last[shard], floor)
		}
	}
	return last
}

func belowRoots(t *topology.Topology) (servers []*topology.Node) {
	for tier := 1; tier < t.Height(); tier++ {
		servers = append(servers, t.Tier(tier)...)
	}
	return append(servers, t.Workers()...) // which save the samples of a restore
}

// askAll calls some servers at once, and returns the answers of those that give one in time.
func askAll[Answer any](
	ctx context.Context, network wire.Network, servers []*topology.Node, timeout time.Duration, method string, req any,
) (answers []Answer) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var (
		calls sync.WaitGroup
		mu    sync.Mutex
	)
	for _, server := range servers {
		calls.Go(func() {
			if answer, err := wire.CallJSON[Answer](ctx, network, server, method, req); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers = append(answers, answer)
			}
		})
	}
	calls.Wait()
	return answers
}
