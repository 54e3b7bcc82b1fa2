package heir

import (
	"context"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/logid"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
)

func TestAnHeirGivesUpItsCopyOnlyIfTheMapAgrees(t *testing.T) {
	file, current := topology.New(topology.Shape{Shards: 1, Spares: 3, Tiers: []int{1}}), logid.NewHistoryID(1)
	for name, c := range map[string]struct {
		theirs raft.HistoryID
		shards int
		isKept bool
	}{
		"the parent has been overridden": {current, 1, false},
		"its replica has missed that":    {0, 1, true},
		"the cut was recorded before":    {current, 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			dir := datadir.Dir{FS: vfs.NewMem(), Root: "/data", Log: slog.New(slog.DiscardHandler)}
			held := &datadir.Store{Dir: dir, Identity: store.Identity{Shards: 1, Shard: 1}, Options: store.Options{FS: dir.FS}}
			if err := held.Open(); err != nil {
				t.Fatal(err)
			}
			defer func() { _ = held.Load().Close() }()
			if _, err := held.Load().Apply(t.Context(), 1, nil); err != nil {
				t.Fatal(err)
			}
			cfg := Config{Nodes: topology.Hold(file), Self: file.Spares()[0].In(topology.Seat{Shard: 1}), Store: held, Log: dir.Log}
			cfg.AskMap = func(context.Context, placer.Request) (reply placer.Reply, _ error) {
				reply.Row.Reseed.History.ID = current
				seats := map[int][topology.Replicas]string{1: {"spare-0", "spare-1", "spare-2"}}
				return reply, cfg.Nodes.Replace(file.With(topology.Layout{Shards: c.shards, Seats: seats}))
			}
			cfg.Prove = func(context.Context) (datadir.Proof, error) { return datadir.Unproven, nil }
			err := New(t.Context(), cfg).beginAnew(c.theirs)
			if isKept := held.Load().Applied() > 0; isKept != c.isKept {
				t.Errorf("the copy is kept: %t (%v)", isKept, err)
			}
		})
	}
}
