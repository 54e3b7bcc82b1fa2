package archive

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const overriddenCall = "archive.overridden" // nothing → overriddenReply

// An overriddenReply carries its failure, which tells a node that cannot answer from one that is gone.
type overriddenReply struct {
	Lists   []string
	Failure string `json:",omitzero"`
}

// ServeOverridden has a storage node, with or without a replica, tell Held of the stubs in the stores that it has set aside.
// One whose whole disk fails counts as silent.
func (b Bucket) ServeOverridden(network wire.Network, readSources func() (map[string]int64, error), probeDisk func() error) {
	network.Handle(overriddenCall, func(ctx context.Context, _ *topology.Node, _ []byte) ([]byte, error) {
		var reply overriddenReply
		sources, err := readSources()
		if err != nil && probeDisk() != nil {
			return nil, fault.New(fault.Unavailable, "its disk fails: %v", err)
		}
		if err == nil && len(sources) > 0 {
			reply.Lists, err = b.remaining(ctx, sources)
		}
		if err != nil {
			reply.Failure = err.Error()
		}
		return json.Marshal(reply)
	})
}

// remaining leaves out the lists that were removed before their disk came back. Nothing mends those, so they would fail every backup.
func (b Bucket) remaining(ctx context.Context, sources map[string]int64) (lists []string, _ error) {
	if b.Catalog.Objects == nil { // the node's topology file is stale, and has no archive
		return slices.Collect(maps.Keys(sources)), nil
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var latest latestLists
	if err := latest.update(ctx, b.Catalog); err != nil {
		return nil, err
	}
	var mu sync.Mutex
	finds, ctx := errgroup.WithContext(ctx)
	finds.SetLimit(findsAtOnce)
	for source, start := range sources {
		finds.Go(func() (err error) {
			if !slices.Contains(latest.lists, source) {
				if _, err = b.Catalog.ListNamed(ctx, start, source); isGone(err) {
					return nil
				}
			}
			mu.Lock()
			defer mu.Unlock()
			lists = append(lists, source)
			return err
		})
	}
	err := finds.Wait()
	return lists, err
}

// heldByOverridden passes over a spare that is silent, or each machine that has died would stop every removal.
func heldByOverridden(ctx context.Context, network wire.Network, node *topology.Node) ([]string, error) {
	switch reply, err := wire.CallJSON[overriddenReply](ctx, network, node, overriddenCall, struct{}{}); {
	case reply.Failure != "":
		return nil, fault.New(fault.Unavailable, "%s cannot tell what the stores that it has set aside read of the archive: %s", node.Name, reply.Failure)
	case err != nil && !node.IsSpare():
		return nil, errAway(node, err)
	default:
		return reply.Lists, nil
	}
}
