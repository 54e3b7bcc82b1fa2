package store

import (
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// holdPurges keeps every job from the segments that s has now, until the returned function is called.
func holdPurges(s *Store) (release func()) {
	segments := s.versions.Current().Segments
	mark := func(busy bool) {
		s.jobs.Update(func() {
			for _, f := range segments {
				f.Busy = busy
			}
		})
	}
	mark(true)
	return func() { mark(false) }
}

func TestALateInspectionRewritesOnlyTheDaysOfADroppedSeries(t *testing.T) {
	t.Parallel()
	const days, meters, stray = 20, 40, 1000
	for _, comesBack := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s, m := newStore(t, Options{}), model{}
			for n := range int64(days) {
				saveMinute(t, s, m, 0, meters+int(n), epoch+n*day) // so that later days have numbers on both sides of it
				if n == 7 {
					saveMinute(t, s, model{}, stray, stray+1, epoch+n*day)
				}
				flush(t, s)
			}
			before, release := s.versions.Current().Segments, holdPurges(s)
			s.jobs.Update(func() { s.versions.Current().Tables[0].Busy = comesBack })

			// A replica that catches up gets the deletion and the leader's sweep at once.
			must(apply(s, deletion(s, meter(stray), math.MinInt64, math.MaxInt64)))
			check(t, runSweep(s))
			if comesBack {
				saveMinute(t, s, m, stray, stray+1, epoch+days*day)
			}
			flush(t, s)
			release()
			synctest.Wait()

			v := s.versions.Current()
			rewritten := version.Where(before, func(old *version.SegmentFile) bool {
				return !slices.ContainsFunc(v.Segments, func(f *version.SegmentFile) bool { return f.Number == old.Number })
			})
			if len(rewritten) != 1 || rewritten[0] != before[7] || len(v.Tombstones) > 0 {
				t.Errorf("%d of %d days were rewritten, and %d deletions wait", len(rewritten), days, len(v.Tombstones))
			}
			holds(t, s, m)
		})
	}
}

func TestSeriesAreDroppedWhileDeletionsKeepWaiting(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const meters, minutes = 40, 10
		s, m := newStore(t, Options{}), model{}
		saveMinute(t, s, m, 0, meters, epoch)
		flush(t, s)
		release, sweeps := holdPurges(s), 0
		for i := range 3 * minutes {
			must(apply(s, deletion(s, meter(i), epoch, epoch)))
			m.remove(filterFor(meter(i)), epoch, epoch)
			time.Sleep(20 * time.Second)
			if s.Sweeper.IsDue() {
				check(t, runSweep(s))
				sweeps++
			}
		}
		if left := s.Stats().Series; left != meters-3*minutes || sweeps != minutes {
			t.Errorf("%d sweeps have left %d series", sweeps, left)
		}
		release()
		synctest.Wait()
		if n := version.SamplesOf(s.versions.Current().Segments); n != meters-3*minutes {
			t.Errorf("%d samples are on disk", n)
		}
		holds(t, s, m)
	})
}
