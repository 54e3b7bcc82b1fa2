package store

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A sluggishDisk takes half a minute for each segment, once it is told to.
type sluggishDisk struct {
	vfs.FS
	slow atomic.Bool
}

func (d *sluggishDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if d.slow.Load() && strings.HasSuffix(name, version.SegmentSuffix) {
		time.Sleep(30 * time.Second)
	}
	return d.FS.Create(name, category)
}

func TestEditsThatOutrunTheirPurgesStarveNoOtherJob(t *testing.T) {
	long.Only(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const edited, inParts, long = epoch, epoch + 20*day, epoch + 40*day
		d, m := &sluggishDisk{FS: vfs.NewMem()}, model{}
		var agreed atomic.Bool
		s := newStore(t, Options{FS: d, Version3: agreed.Load})
		saveDays := func(start int64, days int) {
			for i := range 40 {
				samples := noisy(start, 5*minute, days*288, i)
				save(t, s, numbered(i), samples)
				m.add(numbered(i), samples)
			}
			flush(t, s)
		}
		remove := func(match string, start, end int64) {
			must(apply(s, deletion(s, match, start, end)))
			m.remove(filterFor(match), start, end)
		}
		saveDays(edited, 1)
		saveDays(inParts, 1)
		saveMinute(t, s, m, 0, 200, inParts+minute)
		flush(t, s)
		saveDays(long, 10)

		isLong := func(f *version.SegmentFile) bool { return version.PeriodOf(f.Times).Level > 0 }
		if segments := s.versions.Current().Segments; len(segments) != 4 || !isLong(segments[3]) {
			t.Fatalf("there are %d segments", len(segments))
		}

		// A deletion every 20 s, for an hour, and each purge takes 30 s.
		d.slow.Store(true)
		var once uint64
		for n := range int64(180) {
			remove(`{zone="1"}`, edited+n*5*minute, edited+n*5*minute)
			time.Sleep(20 * time.Second)
			if n == 1 {
				agreed.Store(true)
				remove(`{id=~"meter-0000007|meter-0000199"}`, series.MinTime, series.MaxTime)
				once = s.Applied()
				check(t, runSweep(s))
			}
		}
		v := s.versions.Current()
		if n := len(version.Where(v.Segments, func(f *version.SegmentFile) bool { return f.Times.Start/day == inParts/day })); n != 1 {
			t.Errorf("a finished day has %d segments", n)
		}
		if slices.ContainsFunc(v.Segments, isLong) {
			t.Error("the segment of several days is not split")
		}
		if v.State.Generation == 0 || v.Dropped.Len() > 0 {
			t.Errorf("in generation %d, the tables hold %d dropped series", v.State.Generation, v.Dropped.Len())
		}
		if len(v.Tombstones) == 0 || v.Tombstones[0].Index <= once || len(v.Tombstones) > 10 {
			t.Errorf("%d deletions wait, and all should be recent", len(v.Tombstones))
		}
		holds(t, s, m)
		d.slow.Store(false)
	})
}
