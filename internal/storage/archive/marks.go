package archive

import (
	"context"
	"encoding/json"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const (
	markCall        = "archive.mark" // nothing → catalog.Mark
	markCallsAtOnce = 256
)

func (cfg Config) answerMark(ctx context.Context, _ *topology.Node, _ []byte) ([]byte, error) {
	if !cfg.Topology.Archive.IsOn() {
		if len(cfg.Replica.Archived().Sources) > 0 { // they may lie anywhere
			return nil, ErrNoArchive
		}
		return json.Marshal(catalog.Mark{})
	}
	head, err := readHead(ctx, cfg.Catalog)
	if err != nil {
		return nil, err
	}
	return json.Marshal(head.Mark())
}

// Marks has every replica read the archive's head now, with its own settings.
// It returns none unless all answer, since the one that is silent may be the one that reads a place.
func Marks(ctx context.Context, t *topology.Topology, network wire.Network) []catalog.Mark {
	ctx, cancel := context.WithTimeout(ctx, heldTimeout)
	defer cancel()
	marks := make([]catalog.Mark, t.Shards*topology.Replicas)
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(markCallsAtOnce)
	for shard := range t.Shards {
		for i, node := range t.Replicas(shard) {
			calls.Go(func() (err error) {
				marks[shard*topology.Replicas+i], err = wire.CallJSON[catalog.Mark](ctx, network, node, markCall, struct{}{})
				return err
			})
		}
	}
	if calls.Wait() != nil {
		return nil
	}
	return marks
}
