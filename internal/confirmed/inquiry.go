package confirmed

import (
	"context"
	"slices"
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
// The roots answer for the mids and leaves, so the replica itself asks only those that no root has heard from.
// The answers can only reveal a loss, which takes two bad disks, so it does not wait for servers that stay silent.
func LastSaved(ctx context.Context, network wire.Network, t *topology.Topology, shard int) wire.Position {
	var last wire.Position
	unheard := belowRoots(t)
	ask := func(servers []*topology.Node, timeout time.Duration, req wire.LastSavedRequest) map[string]wire.LastSavedReply {
		return askAll[wire.LastSavedReply](ctx, network, servers, timeout, wire.LastSaved, req)
	}
	for _, reply := range ask(t.Tier(t.Height()), rootTimeout, wire.LastSavedRequest{Shard: shard}) {
		last = latest(last, reply.Position)
		unheard = slices.DeleteFunc(unheard, func(server *topology.Node) bool { return !slices.Contains(reply.Unheard, server.Name) })
	}
	for _, reply := range ask(unheard, inquiryTimeout, wire.LastSavedRequest{Shard: shard, OwnOnly: true}) {
		last = latest(last, reply.Position)
	}
	return last
}

// inquiries lets the questions that come at about the same time share one inquiry.
type inquiries struct {
	mu sync.Mutex
	// next asks the mids and leaves, once. It is nil after it has begun to, since their answers could be older than a question.
	next func() findings
}

// findings are what a root has learnt from the mids and leaves.
type findings struct {
	// floors has the highest floor of each shard.
	floors map[int]wire.Position
	// unheard names the servers that did not answer.
	unheard []string
}

// answerLastSaved answers wire.LastSaved. If two disks of a shard go back in time, and the third had missed
// what they lose, only the servers that were told of those writes still know of them.
func (k *Keeper) answerLastSaved(_ *topology.Node, req wire.LastSavedRequest) (wire.LastSavedReply, error) {
	var below findings
	if !req.OwnOnly {
		below = k.confirmedBelow()
	}
	return wire.LastSavedReply{Position: latest(below.floors[req.Shard], wire.Position(k.floorOf(req.Shard))), Unheard: below.unheard}, nil
}

func latest(a, b wire.Position) wire.Position {
	if a.Less(b) {
		return b
	}
	return a
}

// answerConfirmed answers wire.Confirmed, with the floor of every shard that has one.
func (k *Keeper) answerConfirmed(*topology.Node, struct{}) (map[int]wire.Position, error) {
	floors := make(map[int]wire.Position)
	for shard := range k.knownShards() {
		if floor := k.floorOf(shard); floor.Index > 0 {
			floors[shard] = wire.Position(floor)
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

// confirmedBelow returns the findings of an inquiry that begins after the call.
func (k *Keeper) confirmedBelow() findings {
	if t := k.cfg.Topology.Snapshot(); t.Height() == 1 && len(t.Workers()) == 0 {
		return findings{}
	}
	q := &k.inquiries
	q.mu.Lock()
	if q.next == nil {
		q.next = sync.OnceValue(func() findings {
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

// inquire asks all mids and leaves for their floors.
func (k *Keeper) inquire() findings {
	servers := belowRoots(k.cfg.Topology.Snapshot())
	answers := askAll[map[int]wire.Position](k.ctx, k.cfg.Network, servers, inquiryTimeout, wire.Confirmed, struct{}{})
	found := findings{floors: make(map[int]wire.Position)}
	for _, server := range servers {
		floors, isHeard := answers[server.Name]
		if !isHeard {
			found.unheard = append(found.unheard, server.Name)
		}
		for shard, floor := range floors {
			found.floors[shard] = latest(found.floors[shard], floor)
		}
	}
	return found
}

func belowRoots(t *topology.Topology) (servers []*topology.Node) {
	for tier := 1; tier < t.Height(); tier++ {
		servers = append(servers, t.Tier(tier)...)
	}
	return append(servers, t.Workers()...) // which save the samples of a restore
}

// askAll calls some servers at once, and returns the answers that come in time, by server name.
func askAll[Answer any](
	ctx context.Context, network wire.Network, servers []*topology.Node, timeout time.Duration, method string, req any,
) map[string]Answer {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var (
		calls   sync.WaitGroup
		mu      sync.Mutex
		answers = make(map[string]Answer)
	)
	for _, server := range servers {
		calls.Go(func() {
			if answer, err := wire.CallJSON[Answer](ctx, network, server, method, req); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[server.Name] = answer
			}
		})
	}
	calls.Wait()
	return answers
}
