package store

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/store/compact"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

func TestAPeerThatHasMissedDeletionsMendsTheSamplesAroundThem(t *testing.T) {
	t.Parallel()
	for name, share := range map[string]float64{"a chunk": 0, "all pages": 0.99999} {
		t.Run(name, func(t *testing.T) {
			opts := Options{FS: vfs.NewMem(), Replicated: func() uint64 { return 0 }}
			s, behind, m := newStore(t, opts), newStore(t, Options{}), model{}
			remove := func(s *Store, text string, start, end int64) {
				must(apply(s, deletion(s, text, start, end)))
				m.remove(filterFor(text), start, end)
				flush(t, s)
			}
			for _, store := range []*Store{s, behind} {
				for i := range 5 {
					save(t, store, numbered(i), evenly(epoch, minute, 1000, 1))
					m.add(numbered(i), evenly(epoch, minute, 1000, 1))
				}
				// The peer has this deletion, and the sample that came after it.
				remove(store, "metric0", epoch+7*minute, epoch+7*minute)
				save(t, store, numbered(0), evenly(epoch+7*minute, 1, 1, 42))
				m.set(numbered(0), epoch+7*minute, 42)
				flush(t, store)
			}
			remove(s, "metric0", epoch+500*minute, epoch+500*minute)
			remove(s, `{id=~"meter-000000[01]"}`, epoch+600*minute, epoch+700*minute)
			remove(s, "*", epoch, epoch)
			remove(s, "metric2", epoch, epoch+day)
			check(t, runSweep(s))
			flush(t, s)
			if n := len(s.versions.Current().Tombstones); n > 0 {
				t.Fatalf("%d deletions are not purged", n)
			}
			check(t, s.Close())
			flipBit(t, s.versions.FS, segmentPath(s), share)
			s = openStore(t, opts)
			scrubAll(t, s)
			if s.Stats().DamagedFiles == 0 {
				t.Fatal("nothing is damaged")
			}
			check(t, mend(s, behind))
			holds(t, s, m)
		})
	}
}

func TestASpentDeletionLeavesTheDiskOnceBothPeersHaveIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var replicated atomic.Uint64
		s := newStore(t, Options{Replicated: replicated.Load})
		onDisk := func() int { return len(must(version.DecodeManifest("", must(s.versions.ReadManifest()))).Spent) }
		save(t, s, numbered(0), evenly(epoch, minute, 10, 1))
		must(apply(s, deletion(s, "metric0", epoch+minute, epoch+minute)))
		time.Sleep(24 * time.Hour)
		if n := onDisk(); n != 1 {
			t.Errorf("while a peer is away, %d are kept", n)
		}
		replicated.Store(s.Applied())
		time.Sleep(2 * compact.TickInterval)
		if n := onDisk(); n != 0 {
			t.Errorf("once it has caught up, %d are kept", n)
		}
	})
}
