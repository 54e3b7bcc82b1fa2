package archive

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/store"
)

const (
	heldCall    = "archive.held"    // heldRequest → the names of lists
	appliedCall = "archive.applied" // nothing → the last index that the store has applied
	heldTimeout = 10 * time.Second
	// heldShardsAtOnce bounds memory, since each replica's answer has 60 bytes for a day. The first silent replica ends all calls.
	heldShardsAtOnce = 8
	// overriddenCallsAtOnce hides the wait for spares that are switched off. The answers are nearly always empty.
	overriddenCallsAtOnce = 256
)

// underWay has the days whose stubs are being written, which the store cannot name yet.
type underWay struct{ days sync.Map }

func (u *underWay) hold(days ...catalog.Day) (release func()) {
	u.days.Store(&days, nil)
	return func() { u.days.Delete(&days) }
}

// A heldRequest has a replica answer only once it has applied its log up to an index.
type heldRequest struct {
	Applied uint64 `json:",omitzero"`
}

func (a *Archiver) answerApplied(*topology.Node, struct{}) (uint64, error) {
	s, err := a.Replica.ReadyStore()
	if err != nil {
		return 0, err
	}
	return s.Applied(), nil
}

func (a *Archiver) answerHeld(ctx context.Context, _ *topology.Node, encoded []byte) ([]byte, error) {
	var request heldRequest
	if err := json.Unmarshal(encoded, &request); err != nil {
		return nil, fault.New(fault.BadRequest, "%s: %v", heldCall, err)
	}
	ctx, cancel := context.WithTimeout(ctx, heldTimeout/2)
	defer cancel()
	s, err := a.Replica.ReadyStore()
	for ; err == nil && s.Applied() < request.Applied; s, err = a.Replica.ReadyStore() {
		if !timing.Sleep(ctx, unreadyPause) {
			return nil, fault.New(fault.Unavailable, "it is behind its peers")
		}
	}
	if err != nil {
		return nil, err
	}
	return json.Marshal(a.lists(s))
}

func (a *Archiver) lists(s *store.Store) (lists []string) {
	for days := range a.underWay.days.Range { // first, since a day may move from here to the store meanwhile
		for _, day := range *days.(*[]catalog.Day) {
			lists = append(lists, day.List)
		}
	}
	return slices.AppendSeq(lists, maps.Keys(s.Offload.Archived().Sources))
}

// Held returns the lists whose files the cluster reads, or may be about to. It fails with the reason fault.ReplicaAway unless
// every replica is ready and answers: one that is away, or that is copying a peer, may have stubs which no other has any more.
func Held(ctx context.Context, t *topology.Topology, network wire.Network) ([]string, error) {
	var mu sync.Mutex
	held := make(map[string]bool)
	gather := func(atOnce int, asks []func(context.Context) ([]string, error)) error {
		calls, ctx := errgroup.WithContext(ctx)
		calls.SetLimit(atOnce)
		for _, ask := range asks {
			calls.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, heldTimeout)
				defer cancel()
				lists, err := ask(ctx)
				mu.Lock()
				defer mu.Unlock()
				for _, list := range lists {
					held[list] = true
				}
				return err
			})
		}
		return calls.Wait()
	}
	var shards, nodes []func(context.Context) ([]string, error)
	for shard := range t.Shards {
		shards = append(shards, func(ctx context.Context) ([]string, error) { return heldByShard(ctx, network, t.Replicas(shard)) })
	}
	for _, node := range t.Nodes {
		if node.Role == topology.Storage {
			nodes = append(nodes, func(ctx context.Context) ([]string, error) { return heldByOverridden(ctx, network, node) })
		}
	}
	// The replicas come first, since a store may be set aside meanwhile.
	err := gather(heldShardsAtOnce, shards)
	if err == nil {
		err = gather(overriddenCallsAtOnce, nodes)
	}
	delete(held, "") // of a day that is fetched back
	return slices.Sorted(maps.Keys(held)), err
}

// heldByShard has each replica first apply what any has. One that lags, whether it knows so or not,
// may have an attachment before it whose day the others have fetched since.
func heldByShard(ctx context.Context, network wire.Network, replicas [topology.Replicas]*topology.Node) (held []string, _ error) {
	var request heldRequest
	for _, node := range replicas {
		applied, err := wire.CallJSON[uint64](ctx, network, node, appliedCall, struct{}{})
		if err != nil {
			return nil, errAway(node, err)
		}
		request.Applied = max(request.Applied, applied)
	}
	for _, node := range replicas {
		lists, err := wire.CallJSON[[]string](ctx, network, node, heldCall, request)
		if err != nil {
			return nil, errAway(node, err)
		}
		held = append(held, lists...)
	}
	return held, nil
}

func errAway(node *topology.Node, err error) error {
	return fault.New(fault.Unavailable, "%s does not say what it reads of the archive: %v", node.Name, err).Because(fault.ReplicaAway)
}
