package store

import (
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

func copyAs(t *testing.T, source *Store, id version.Identity) (*Store, error) {
	flush(t, source)
	snapshot, fs := must(source.Snapshot()), vfs.NewMem()
	defer snapshot.Close()
	if err := Restore(fs, "/copy", id, io.NewSectionReader(snapshot, 0, snapshot.Size)); err != nil {
		return nil, err
	}
	copied := must(Open("/copy", id, Options{FS: fs}))
	t.Cleanup(func() { check(t, copied.Close()) })
	return copied, nil
}

func TestACutLeavesEachSideItsHalf(t *testing.T) {
	long.Only(t)
	for _, by := range []string{"", "device"} {
		synctest.Test(t, func(t *testing.T) {
			id, fs := version.Identity{Cluster: testID.Cluster, Shards: 1, ShardBy: by}, vfs.NewMem()
			childID := version.Identity{Cluster: testID.Cluster, Shards: 1, Shard: 1, ShardBy: by}
			check(t, Format(fs, "/parent", id))
			parent := must(Open("/parent", id, Options{FS: fs}))
			defer parent.Close()

			placement, halves := series.Placement{Shards: 2, First: 1, By: by}, []model{{}, {}}
			for i := range 600 {
				key := series.AppendField(series.AppendField(nil, "device"), string(rune('A'+i%40)))
				key = series.AppendField(series.AppendField(key, "phase"), string(rune('A'+i/40)))
				samples := evenly(0, 60_000, 3000, float64(i))
				save(t, parent, key, samples)
				halves[placement.Shard(key)].add(key, samples)
			}
			child := must(copyAs(t, parent, childID))
			whole, mark := child.Stats().DiskBytes, parent.Mark()

			for shard, s := range []*Store{parent, child} {
				must(apply(s, s.CutCommand(2, []byte("note"))))
				holds(t, s, halves[shard])
				if time.Sleep(time.Hour); !s.IsShedding() {
					t.Errorf("shard %d is done before its sweep", shard)
				}
				if check(t, runSweep(s)); s.IsShedding() {
					t.Errorf("shard %d is never done", shard)
				}
				for key := range halves[1-shard] {
					if _, err := put(s, itemsOf(series.Key(key), evenly(0, 1, 1, 1))...); err == nil {
						t.Fatalf("shard %d takes %v, which is the other's", shard, series.Key(key))
					}
				}
				again := must(copyAs(t, s, s.versions.ID))
				holds(t, again, halves[shard])
				if stats := again.Stats(); stats.Series != int64(len(halves[shard])) || stats.DiskBytes > whole*2/3 {
					t.Errorf("shard %d keeps %d series in %d bytes of %d", shard, stats.Series, stats.DiskBytes, whole)
				}
				if again.Residue() != placement.Residue(shard) || string(again.CutNote()) != "note" {
					t.Errorf("shard %d has %v and the note %q", shard, again.Residue(), again.CutNote())
				}
			}
			if parent.IsUnchangedSince(mark, 0, 1) {
				t.Error("a tally from before the cut still holds")
			}
			if _, err := copyAs(t, parent, childID); !errors.Is(err, version.ErrWrongDisk) {
				t.Errorf("the child copies its parent after the cut: %v", err)
			}
		})
	}
}
