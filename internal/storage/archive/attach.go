package archive

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/store"
)

const (
	attachCall = "archive.attach" // catalog.Attachment → catalog.Attached, or null from a replica that does not lead

	// entryBytes of keys and fragments go into one entry of the log, which a live write may have to wait behind.
	entryBytes = 512 << 10
	// entryCopies is how many copies of an entry are in memory while it is judged.
	entryCopies = 3

	// A shard is asked attachRounds times, attachPause apart, which outlasts an election.
	attachRounds, attachPause = 5, time.Second
)

// Attach gives a cluster a day of its archive. Each shard's leader reads its own part of the index. It may be repeated.
func Attach(ctx context.Context, t *topology.Topology, network wire.Network, request catalog.Attachment) (total catalog.Attached, _ error) {
	var mu sync.Mutex
	shards, ctx := errgroup.WithContext(ctx)
	for shard := range t.Shards {
		shards.Go(func() error {
			counts, err := attachShard(ctx, t.Replicas(shard), network, request)
			mu.Lock()
			defer mu.Unlock()
			total = total.Plus(counts)
			return err
		})
	}
	err := shards.Wait()
	if found := total.Added + total.Present + total.Left; err == nil && found != request.Day.Samples {
		err = fault.New(fault.Unavailable, "the shards have found %d of the day's %d samples, as when one is split meanwhile", found, request.Day.Samples)
	}
	return total, err
}

func attachShard(
	ctx context.Context, replicas [topology.Replicas]*topology.Node, network wire.Network, request catalog.Attachment,
) (catalog.Attached, error) {
	failure := error(fault.New(fault.ShardUnavailable, "shard %d has no leader", replicas[0].Shard))
	for range attachRounds {
		for _, node := range replicas {
			switch counts, err := wire.CallJSON[*catalog.Attached](ctx, network, node, attachCall, request); {
			case err != nil:
				failure = fmt.Errorf("%s: %w", node.Name, err)
			case counts != nil:
				return *counts, nil
			}
		}
		if fault.Is(failure, fault.BadRequest) || catalog.IsLost(failure) || !timing.Sleep(ctx, attachPause) {
			break
		}
	}
	return catalog.Attached{}, failure
}

func (a *Archiver) answerAttach(ctx context.Context, _ *topology.Node, encoded []byte) ([]byte, error) {
	var request catalog.Attachment
	if err := json.Unmarshal(encoded, &request); err != nil {
		return nil, fault.New(fault.BadRequest, "%s: %v", attachCall, err)
	}
	if !a.Replica.Leads() {
		return json.Marshal(nil)
	}
	counts, err := a.attach(ctx, request)
	if err != nil {
		return nil, catalog.MarkLost(err)
	}
	return json.Marshal(counts)
}

func (a *Archiver) attach(ctx context.Context, request catalog.Attachment) (total catalog.Attached, _ error) {
	defer a.underWay.hold(request.Day)()
	defer a.hasAttached.Store(true)
	s, err := a.Replica.ReadyStore()
	if err != nil {
		return total, err
	}
	list, err := a.heldList(ctx, request)
	own := a.shareOf(s)
	for parts := list.PartsOf(own.Residue, own.by); len(parts) > 0 && err == nil; {
		n := 1 // a backup of many more shards has too many parts to read side by side
		for n < len(parts) && indexBytes(parts[:n+1]) <= a.Ledger.Limit(flow.Background)/4 {
			n++
		}
		var counts catalog.Attached
		counts, err = a.attachIndex(ctx, inStore(request.Day), a.openIndex(ctx, list, parts[:n], own), indexBytes(parts[:n]))
		total, parts = total.Plus(counts), parts[n:]
	}
	return total, err
}

// heldList returns the day's list, if its files will stay for as long as the cluster names it.
func (a *Archiver) heldList(ctx context.Context, request catalog.Attachment) (catalog.List, error) {
	head, _, err := a.Catalog.Head(ctx)
	if err != nil {
		return catalog.List{}, err
	}
	isKept := slices.ContainsFunc(head.Backups, func(b catalog.Backup) bool { return b.Run == request.Run })
	if !isKept || !head.Holds(a.Topology.ArchiveHolder(), request.Run) {
		return catalog.List{}, fault.New(fault.BadRequest, "the archive does not keep backup %d for this cluster", request.Run)
	}
	return a.Catalog.List(ctx, request.Day)
}

func (a *Archiver) attachIndex(ctx context.Context, day store.ArchivedDay, x *index, indexBytes int64) (total catalog.Attached, _ error) {
	memory, err := a.awaitMemory(ctx, indexBytes+store.ScanBytes+entryCopies*entryBytes)
	if err != nil {
		return total, err
	}
	defer memory.Release()
	for {
		offered, err := x.take(entryBytes)
		if err != nil || len(offered) == 0 {
			return total.Plus(catalog.Attached{Left: x.skipped}), err
		}
		counts, err := a.Replica.Attach(ctx, day, offered)
		if err != nil {
			return total, err
		}
		total = total.Plus(counts)
	}
}
