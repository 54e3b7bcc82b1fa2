package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A heldDisk keeps the operations that it picks waiting, until the end of the test or its release.
type heldDisk struct {
	vfs.FS
	picks    atomic.Pointer[func(errorfs.Op) bool]
	waiting  atomic.Int32
	released chan struct{}
}

func newHeldDisk(t *testing.T) *heldDisk {
	d := &heldDisk{released: make(chan struct{})}
	d.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if picks := d.picks.Load(); picks != nil && (*picks)(op) {
			d.waiting.Add(1)
			select {
			case <-d.released:
			case <-t.Context().Done():
			}
		}
		return nil
	}))
	return d
}

func (d *heldDisk) hold(picks func(errorfs.Op) bool) { d.picks.Store(&picks) }

// applyAtOnce fails the test if a command has to wait for the disk that is held.
func applyAtOnce(t *testing.T, s *Store, cmd []byte) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := s.Apply(ctx, s.Applied()+1, cmd); err != nil {
		t.Fatal(err)
	}
}

func meter(i int) string { return fmt.Sprintf(`{id="meter-%07d"}`, i) }

// deleteAndWrite applies the deletion of a meter, and a write of the last one.
func deleteAndWrite(t *testing.T, s *Store, m model, cmd []byte, i int, at int64) {
	t.Helper()
	applyAtOnce(t, s, cmd)
	m.remove(filterFor(meter(i)), series.MinTime, series.MaxTime)
	applyAtOnce(t, s, must(prepare(s, []write{{numbered(999), evenly(at+int64(i), 1, 1, 1)}}, false)))
	m.set(numbered(999), at+int64(i), 1)
}

func TestDeletionsAndWritesGoOnWhileRewritesHang(t *testing.T) {
	long.Only(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const days, meters = 44, 300
		held, m := newHeldDisk(t), model{}
		s := newStore(t, Options{FS: held})
		for n := range int64(days) {
			saveMinute(t, s, m, 0, meters, epoch+n*day)
			flush(t, s)
		}
		old := make(map[string]bool)
		for _, f := range s.versions.Current().Segments {
			old[f.Disk.Path] = true
		}
		held.hold(func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileReadAt && old[op.Path] })
		for i := range meters {
			deleteAndWrite(t, s, m, deletion(s, meter(i), series.MinTime, series.MaxTime), i, epoch+days*day)
			synctest.Wait()
		}
		if v := s.versions.Current(); held.waiting.Load() == 0 || len(v.Tombstones) != meters || len(v.Segments) > days+12 {
			t.Errorf("%d reads hang, with %d tombstones and %d segments", held.waiting.Load(), len(v.Tombstones), len(v.Segments))
		}
		close(held.released)
		holds(t, s, m)
		synctest.Wait()
		if n := len(s.versions.Current().Tombstones); n > 0 {
			t.Errorf("%d deletions are not purged", n)
		}
	})
}

func TestASlowSealHoldsUpDeletionsAndNoWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		held, m := newHeldDisk(t), model{}
		s := newStore(t, Options{FS: held})
		saveMinute(t, s, m, 0, 40, epoch)
		var prepared [][]byte // as by a leader whose own seals are quick
		for i := range 40 {
			prepared = append(prepared, deletion(s, meter(i), series.MinTime, series.MaxTime))
		}
		held.hold(func(op errorfs.Op) bool { return op.Kind == errorfs.OpCreate })
		for i, cmd := range prepared {
			deleteAndWrite(t, s, m, cmd, i, epoch)
		}
		if _, err := s.PrepareDeletion(must(selector.Unlimited().Parse(meter(0))), 0, 1); !errors.Is(err, ErrBusy) {
			t.Errorf("another deletion gave %v", err)
		}
		holds(t, s, m)
		close(held.released)
		synctest.Wait()
		if n := s.versions.LastFile.Load(); n > 10 {
			t.Errorf("the deletions made %d files", n)
		}
		deletion(s, meter(0), 0, 1)
		holds(t, s, m)
	})
}

func TestACostlyDeletionIsLeftToAPurge(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		held, m := newHeldDisk(t), model{}
		s := newStore(t, Options{FS: held})
		saveMinute(t, s, m, 0, 40, epoch)
		held.hold(func(op errorfs.Op) bool {
			return op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, version.SegmentSuffix)
		})
		costly := `{` + strings.Repeat(`id=~"(.*[a-z]){5}.*(0.*){6}7",`, 16) + `}`
		applyAtOnce(t, s, deletion(s, costly, epoch, epoch))
		m.remove(filterFor(costly), epoch, epoch)
		synctest.Wait()
		if f := s.versions.Current().Segments[0]; s.Durable() != s.Applied() || f.Samples != 40 {
			t.Errorf("the seal has written %d samples", f.Samples)
		}
		close(held.released)
		synctest.Wait()
		if f := s.versions.Current().Segments[0]; f.Samples != 39 {
			t.Errorf("the purge has left %d samples", f.Samples)
		}
		holds(t, s, m)
	})
}

func TestADeletionMayListValuesFor128KiB(t *testing.T) {
	s, m := newStore(t, Options{Memory: 18 << 20}), model{}
	saveMinute(t, s, m, 0, 10, epoch)
	var ids []string
	for i := 5; len(ids) < (128<<10)/len("meter-0000000|")-1; i++ {
		ids = append(ids, fmt.Sprintf("meter-%07d", i))
	}
	text := `{id=~"` + strings.Join(ids, "|") + `"}`
	must(apply(s, deletion(s, text, epoch, epoch)))
	m.remove(filterFor(text), epoch, epoch)
	holds(t, s, m)

	// Any other expression of that length needs a node of the default size.
	deletion(newStore(t, Options{Memory: 852 << 20}), strings.ReplaceAll(text, "meter-", "m.t.r."), epoch, epoch)
}

// fill backfills days until the store says that it is full, and returns how many it has begun.
func (m *meters) fill(first int) (days int) {
	for n := first; ; n++ {
		for i := range m.count {
			if m.store.Full() {
				synctest.Wait()
				if m.store.Full() {
					return n + 1
				}
			}
			m.save(m.run(i, n*dayMinutes, dayMinutes))
		}
	}
}

func TestAFullStoreAppliesWhatItTookAndFreesDays(t *testing.T) {
	long.Only(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		m := newMeters(t, 150, epoch, Options{Memory: 2 << 20})
		m.disk.leaveFree(4 << 20)
		days := m.fill(0)
		if now := m.disk.tally(); now.refused > 0 || now.used < 3<<20 {
			t.Fatalf("the disk counts as full with %+v", now)
		}
		// Something else takes the rest, and whatever is freed, so nothing can be sealed.
		m.disk.setGreedy(true)
		m.save(m.run(0, days*dayMinutes, 1))
		for i := range 300 {
			applyAtOnce(t, m.store, deletion(m.store, meter(i), math.MinInt64, math.MaxInt64))
		}
		leaveAlone()
		if m.readDay(1, "*", m.samples[1]); !m.store.Full() || m.store.Durable() == m.store.Applied() {
			t.Fatal("the disk is not full")
		}

		m.disk.setGreedy(false)
		applyAtOnce(t, m.store, deletion(m.store, `{phase=~".+"}`, epoch, epoch+3*day-1))
		synctest.Wait()
		if m.store.Full() || m.store.Durable() != m.store.Applied() {
			t.Fatalf("deleting three days left %+v", m.disk.tally())
		}
		m.readDay(1, "*", 0)
		if m.fill(days+1) < days+3 {
			t.Error("the room was not used again")
		}
		m.disk.leaveFree(1 << 20)
		if m.store.Full() {
			t.Error("the disk has grown, and counts as full")
		}
	})
}

func TestDeletionsThatAFullDiskCannotPurgeNameIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		m := newMeters(t, 150, epoch, Options{Memory: 2 << 20})
		m.disk.leaveFree(2 << 20)
		m.fill(0)
		m.disk.leaveFree(0)
		costly := must(selector.Unlimited().Parse(`{device=~"` + strings.Repeat("x|", 20_000) + `ied-0000001"}`))
		cmd, err := m.store.PrepareDeletion(costly, epoch, epoch+day)
		for tries := 0; err == nil && tries < 10; tries++ {
			applyAtOnce(t, m.store, cmd)
			synctest.Wait()
			cmd, err = m.store.PrepareDeletion(costly, epoch, epoch+day)
		}
		if !errors.Is(err, ErrFull) {
			t.Errorf("the last deletion gave %v", err)
		}
		deletion(m.store, "*", epoch, epoch+day)
	})
}
