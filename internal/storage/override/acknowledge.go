package override

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/placer"
)

// Acknowledge makes shards stop naming their losses up to the given times. It changes nothing else:
// backups and nights from before a loss are still known to be.
func Acknowledge(ctx context.Context, cfg Config, losses map[int]int64) error {
	shards := slices.Sorted(maps.Keys(losses))
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	cfg.each(shards, func(_, shard int) {
		times := clustermap.Lineage{Acknowledged: losses[shard]}
		if _, err := cfg.Placer.Do(ctx, placer.Request{Shard: shard, Lineage: times}); err != nil {
			fail(fmt.Errorf("the loss of shard %d is not acknowledged: %w", shard, err))
			return
		}
		cfg.Log.Warn("an operator has acknowledged a loss", "shard", shard)
		var calls sync.WaitGroup
		for _, node := range cfg.Topology.Replicas(shard) {
			// One that misses this asks the map.
			calls.Go(func() { _, _ = call[clustermap.Lineage](ctx, cfg, node, wire.ShareLineage, times) })
		}
		calls.Wait()
	})
	return context.Cause(ctx)
}
