package heal

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

func TestANodeWhoseSeatNoteIsDamagedRecallsItsSeat(t *testing.T) {
	file := topology.New(topology.Shape{Shards: 2, Spares: 1, Tiers: []int{1}})
	dir := datadir.Dir{FS: vfs.NewMem(), Root: "/data", Log: slog.New(slog.DiscardHandler)}
	seat := topology.Seat{Shard: 1, Replica: 2}
	id := store.Identity{Cluster: file.Cluster, Shards: file.Shards, Shard: seat.Shard, Replica: seat.Replica}
	err := errors.Join(store.Format(dir.FS, dir.Path(datadir.StoreDir), id), disk.Replace(dir.FS, dir.Root, seatNote, nil))
	if err != nil {
		t.Fatal(err)
	}
	if _, self, err := Recall(dir, file, file.Node("spare-0")); err != nil || self.Seat() != seat {
		t.Errorf("it starts as %v: %v", self, err)
	}
}
