package store

import (
	"errors"
	"fmt"
	"math"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/RoaringBitmap/roaring/v2/roaring64"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/compact"
	"kestrelgrid.example/sluice/internal/storage/store/repair"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

const (
	smallStore = 18 << 20 // on a node of 64 MiB
	// longLists are too many for it, and fittingLists is the most that 8 MiB hold at 90 bytes a meter.
	longLists, fittingLists = 24, 11
)

// longList returns the deletion of meter i and 8,000 that do not exist, as a leader has admitted it.
func longList(i int) []byte {
	ids := []string{fmt.Sprintf("meter-%07d", i)}
	for j := range 8000 {
		ids = append(ids, fmt.Sprintf("gone-%02d-%05d", i, j))
	}
	selectors := must(selector.Unlimited().Parse(`{id=~"` + strings.Join(ids, "|") + `"}`))
	return command.Deletion{Selectors: selectors, Start: epoch, End: epoch + day}.Encode()
}

func countCompiled(s *Store) (count int) {
	v := s.versions.Current()
	for _, t := range v.Tombstones {
		if t.Filter != nil {
			count++
		}
	}
	for _, f := range v.Frozen {
		if f.Tombstone != nil {
			count++
		}
	}
	return count
}

func readsSegment(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, version.SegmentSuffix)
}

func TestAStoreThatCatchesUpWaitsForItsPurges(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		held, m := newHeldDisk(t), model{}
		s := newStore(t, Options{FS: held, Memory: smallStore})
		saveMinute(t, s, m, 0, 40, epoch)
		flush(t, s)
		held.hold(readsSegment)
		done := make(chan error, 1)
		go func() {
			var err error
			for i := 0; i < longLists && err == nil; i++ {
				_, err = apply(s, longList(i))
			}
			done <- err
		}()
		synctest.Wait()
		if n := countCompiled(s); n > fittingLists {
			t.Errorf("it holds %d long lists", n)
		}
		if !s.applying.TryLock() {
			t.Fatal("no tick and no mend can run meanwhile")
		}
		s.applying.Unlock()
		close(held.released)
		check(t, <-done)
		for i := range longLists {
			m.remove(filterFor(meter(i)), epoch, epoch)
		}
		holds(t, s, m)
	})
}

func TestAFollowerWhosePurgesTrailTheLeadersDoesNotWait(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		held := newHeldDisk(t)
		s := newStore(t, Options{FS: held, Memory: smallStore})
		saveMinute(t, s, model{}, 0, 40, epoch)
		flush(t, s)
		held.hold(readsSegment)
		admitted := 0
		for ; ; admitted++ {
			d := must(command.DecodeDeletion(longList(admitted)))
			if _, err := s.PrepareDeletion(d.Selectors, d.Start, d.End); errors.Is(err, ErrBusy) {
				break
			}
			applyAtOnce(t, s, longList(admitted))
		}
		for i := range admitted {
			applyAtOnce(t, s, longList(admitted+i))
		}
	})
}

func TestAStoreThatCannotPurgeSaysWhyItAppliesNoMore(t *testing.T) {
	t.Parallel()
	for _, cause := range []error{ErrCorrupt, ErrFull} {
		synctest.Test(t, func(t *testing.T) {
			sized := newSizedDisk()
			s := newStore(t, Options{FS: sized, Memory: smallStore})
			for i := range 60 { // more than the reserve has room for
				samples := evenly(epoch, minute, 1440, 0)
				for j := range samples.Values {
					samples.Values[j] = math.Sqrt(float64(i + j))
				}
				save(t, s, numbered(i), samples)
			}
			flush(t, s)
			if errors.Is(cause, ErrFull) {
				sized.leaveFree(0)
			} else {
				s.versions.Current().Segments[0].Damaged.Store(true)
			}
			var err error
			for i := 0; i < longLists && err == nil; i++ {
				_, err = apply(s, longList(i))
			}
			if !errors.Is(err, cause) {
				t.Fatalf("with %v, the last deletion gave %v", cause, err)
			}
			sized.leaveFree(1 << 30)
			s.versions.Current().Segments[0].Damaged.Store(false)
			must(apply(s, longList(0)))
		})
	}
}

func TestAManifestWithTooManyDeletionsIsWorkedOffInTurns(t *testing.T) {
	long.Only(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		held, m := newHeldDisk(t), model{}
		s := newStore(t, Options{FS: held, Memory: 1 << 30})
		saveMinute(t, s, m, 0, 40, epoch)
		flush(t, s)
		s.versions.Current().Segments[0].Damaged.Store(true) // so that no purge takes the tombstones away
		for i := range longLists {
			must(apply(s, longList(i)))
			m.remove(filterFor(meter(i)), epoch, epoch)
		}
		// These come after the deletions, and are due for a merge when the store opens.
		for i := range int64(2 * compact.FanIn) {
			saveMinute(t, s, m, 0, 40, epoch+1+i)
			flush(t, s)
			for _, f := range s.versions.Current().Segments {
				f.Damaged.Store(true)
			}
		}
		check(t, s.Close())

		first := s.versions.Current().Segments[0].Disk.Path
		held.hold(func(op errorfs.Op) bool { return readsSegment(op) && op.Path == first })
		release := sync.OnceFunc(func() { close(held.released) })
		defer time.AfterFunc(time.Hour, func() { t.Error("a refusal waits for the disk"); release() }).Stop()
		s = openStore(t, Options{FS: held, Memory: smallStore})
		synctest.Wait()
		if n := countCompiled(s); n > fittingLists {
			t.Fatalf("it holds %d long lists", n)
		}
		if _, err := s.Scan(stream.Scan{Request: stream.Request{End: epoch + day}}, everything); !fault.Is(err, fault.Unavailable) {
			t.Errorf("a scan gave %v", err)
		}
		if _, err := s.Repair.Supply(t.Context(), repair.Want{End: epoch + day, AnyEdit: true}, 1); !errors.Is(err, repair.ErrOutOfStep) {
			t.Errorf("a peer's mend got %v", err)
		}
		if _, err := s.Repair.Tally(t.Context(), &repair.Slice{End: epoch + day}, 0); !errors.Is(err, repair.ErrOutOfStep) {
			t.Errorf("a comparison with a peer gave %v", err)
		}
		done := make(chan error)
		go func() {
			_, err := apply(s, nil)
			done <- err
		}()
		synctest.Wait()
		if s.Applied() != s.Durable() {
			t.Error("it has applied an entry without knowing what is deleted")
		}
		release()
		check(t, <-done)
		holds(t, s, m)
		synctest.Wait()
		holds(t, s, m)
		if n := len(s.versions.Current().Tombstones); n > 0 {
			t.Errorf("%d deletions are not purged", n)
		}
	})
}

func TestDeletionsBehindASlowSealShareTheMarksOfASweep(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		held := newHeldDisk(t)
		s := newStore(t, Options{FS: held})
		saveMinute(t, s, model{}, 0, 40, epoch)
		held.hold(func(op errorfs.Op) bool { return op.Kind == errorfs.OpCreate })
		applyAtOnce(t, s, must(command.WithNumbers(command.Mark, 0, roaring64.BitmapOf(1, 2, 3))))
		for i := range 10 {
			if i == 5 {
				saveMinute(t, s, model{}, 0, 1, epoch+1) // which takes a mark off
			}
			applyAtOnce(t, s, deletion(s, meter(i), 0, 1))
		}
		copies := make(map[version.NumberSet]bool)
		for i, f := range s.versions.Current().Frozen {
			if copies[f.End.Marked] = true; f.End.Marked.Len() != int64(3-i/5) {
				t.Errorf("deletion %d has the marks %v", i, f.End.Marked)
			}
		}
		if len(copies) != 2 {
			t.Errorf("there are %d copies of the marks", len(copies))
		}
	})
}

// It reads the heap, so it does not run in parallel.
func TestDeletionsHoldNoMoreThanTheyAreCharged(t *testing.T) {
	long.Only(t)
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // the first leaves what the pools hold
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	for _, format := range []string{`{id="m%d"}`, `kw{id="m%d",a="b",c!="d"}`, `{id=~"m%d.*"}`, `{id=~"m%d|a|b|c"}`} {
		held := newHeldDisk(t)
		s := newStore(t, Options{FS: held, Memory: 852 << 20})
		saveMinute(t, s, model{}, 0, 40, epoch)
		held.hold(func(op errorfs.Op) bool { return op.Kind == errorfs.OpCreate })
		before := heap()
		for i := range 2000 {
			must(apply(s, deletion(s, fmt.Sprintf(format, i), epoch, epoch)))
		}
		set := s.versions.Current().Deletions
		set.Index()
		if grown := heap() - before; grown > set.Bytes {
			t.Errorf("deletions like %s hold %d bytes, and are charged %d", format, grown, set.Bytes)
		}
	}
}
