package store

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/storage/store/verdict"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A follower logs commands for as long as NeedsSeal is false. If its peers get further ahead than that during
// its seal, and one of them dies, all writes wait for the seal.
func TestAStoreThatSealsHasRoomForAMinuteOfItsSeriesEvenIfTheDiskFills(t *testing.T) {
	long.Only(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const meters, memory, step = 20_000, 5 << 20, 500
		disk, sealBegins, sealFails := newSizedDisk(), make(chan struct{}), make(chan struct{})
		var holdsSeals atomic.Bool
		fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if holdsSeals.Load() && strings.HasSuffix(op.Path, version.SegmentSuffix) {
				switch op.Kind {
				case errorfs.OpCreate:
					<-sealBegins
				case errorfs.OpFileSync, errorfs.OpFileSyncData:
					<-sealFails
					return syscall.ENOSPC
				default:
				}
			}
			return nil
		}))
		leader, follower, m := newStore(t, Options{}), newStore(t, Options{FS: fs, Memory: memory, KeepWarm: true}), model{}
		sent := 0
		nextCommand := func() []byte {
			var items []write
			for range step {
				item := write{numbered(sent % meters), evenly(epoch+int64(sent/meters)*minute, 1, 1, float64(sent%997*7919))}
				m.add(item.key, item.samples)
				items, sent = append(items, item), sent+1
			}
			pending := new(verdict.Pending)
			v := must(judge(leader, pending, items, false, toTheEnd()))
			check(t, pending.Admit(leader.Applied()+1, v))
			must(apply(leader, v.Command(true)))
			return v.Command(true)
		}
		for sent < meters {
			must(apply(follower, nextCommand()))
		}
		flush(t, follower)
		for holdsSeals.Store(true); !follower.IsSealing(); {
			must(apply(follower, nextCommand()))
		}

		var backlog [][]byte
		logAll := func() (samples int) {
			for synctest.Wait(); !follower.NeedsSeal(int64(len(slices.Concat(backlog...)))); {
				backlog = append(backlog, nextCommand())
			}
			return len(backlog) * step
		}
		atFirst := logAll()
		close(sealBegins)
		if atLast := logAll(); atLast < meters || atFirst > atLast*3/4 {
			t.Errorf("a seal of %d series has room for %d samples at first, and for %d at last", meters, atFirst, atLast)
		}

		disk.setGreedy(true)
		close(sealFails)
		for _, cmd := range backlog {
			_, err := apply(follower, cmd)
			check(t, err)
		}
		holds(t, follower, m)
		var err error
		for err == nil {
			_, err = apply(follower, nextCommand())
		}
		if cached := meters - uncached(follower, 0, meters); !errors.Is(err, ErrFull) || cached > 0 {
			t.Errorf("with %d series in its cache, the store says: %v", cached, err)
		}
		if held := follower.Stats().MemoryBytes; held > memory {
			t.Errorf("the store holds %d bytes of its %d", held, memory)
		}

		disk.setGreedy(false)
		disk.leaveFree(1 << 30)
		holdsSeals.Store(false)
		flush(t, follower)
		synctest.Wait()
		if missed := uncached(follower, 0, meters); missed > 0 {
			t.Errorf("once the disk has room, the cache lacks %d series", missed)
		}
	})
}
