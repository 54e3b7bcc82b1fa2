package archive

import (
	"context"
	"encoding/json"
	"sync"

	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const markCall = "archive.mark" // nothing → catalog.Mark

func (cfg Config) answerMark(ctx context.Context, _ *topology.Node, _ []byte) ([]byte, error) {
	if !cfg.Topology.Archive.IsOn() {
		return json.Marshal(catalog.Mark{})
	}
	head, err := readHead(ctx, cfg.Catalog)
	if err != nil {
		return nil, err
	}
	return json.Marshal(head.Mark())
}

// Marks has one shard's replicas read the archive's head now, with their own settings. It leaves out those that fail.
func Marks(ctx context.Context, t *topology.Topology, network wire.Network) (marks []catalog.Mark) {
	ctx, cancel := context.WithTimeout(ctx, heldTimeout)
	defer cancel()
	var (
		mu    sync.Mutex
		calls sync.WaitGroup
	)
	for _, node := range t.Replicas(0) {
		calls.Go(func() {
			if mark, err := wire.CallJSON[catalog.Mark](ctx, network, node, markCall, struct{}{}); err == nil {
				mu.Lock()
				defer mu.Unlock()
				marks = append(marks, mark)
			}
		})
	}
	calls.Wait()
	return marks
}
