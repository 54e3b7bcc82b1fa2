package store

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/storage/store/compact"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A mend from a peer that is ahead, or a job on a full disk, leaves a part of an entry in the files.
// These tests follow a shard that gives the entry up.

// adopt ends a mended store's log with empty entries, as an override does.
func adopt(t *testing.T, s *Store) {
	for s.Applied() < s.Mended() {
		must(apply(s, nil))
	}
	flush(t, s)
}

// saveOne writes or replaces the first series' sample at a time, in each store.
func saveOne(m model, at int64, value float64, replace bool, stores ...*Store) {
	m.set(numbered(0), at, value)
	for _, s := range stores {
		must(apply(s, must(prepare(s, []write{{numbered(0), evenly(at, 1, 1, value)}}, replace))))
	}
}

// mergeByLength merges the segments that have samples of several days, or else those of one.
func mergeByLength(t *testing.T, s *Store, manyDays bool) {
	v := must(s.versions.Acquire())
	defer v.Release()
	inputs := version.Where(v.Segments, func(f *version.SegmentFile) bool { return version.PeriodOf(f.Times).Level > 0 == manyDays })
	l := compact.NewLayout(&v.Contents, compact.Conditions{Removals: v.Removals(false)})
	check(t, s.jobs.Run(l, compact.Job{Kind: compact.Merge, Segments: inputs}))
}

// mendBesideALostReplacement has the peer replace a sample that s holds elsewhere than in its damaged late readings.
func mendBesideALostReplacement(t *testing.T, sealed, lateFirst bool, giveUp func(*Store, model)) {
	const at = epoch + day + 2*minute
	s, peer, m := newStore(t, Options{}), newStore(t, Options{}), model{}
	s.jobs.Hold(true)
	var late *version.SegmentFile
	if lateFirst {
		late = lateReadings(t, m, minute, false, s, peer)
	}
	saveOne(m, at, 1, false, s, peer)
	if sealed {
		flush(t, s)
	}
	if !lateFirst {
		late = lateReadings(t, m, minute, false, s, peer)
	}
	saveOne(model{}, at, 2, true, peer)
	flipBit(t, s.versions.FS, late.Disk.Path, inItsPage)
	scrubAll(t, s)
	check(t, mend(s, peer))
	giveUp(s, m)
	holds(t, s, m)

	// Each merge moves its samples past those of the other.
	lateReadings(t, m, 3*minute, false, s)
	mergeByLength(t, s, true)
	holds(t, s, m)
	saveOne(m, at+2*minute, 1, false, s)
	flush(t, s)
	mergeByLength(t, s, false)
	holds(t, s, m)
}

func TestNoMergeChangesASealedValueWhoseReplacementWasGivenUp(t *testing.T) {
	t.Parallel()
	for _, lateFirst := range []bool{true, false} {
		t.Run(fmt.Sprint(lateFirst), func(t *testing.T) {
			mendBesideALostReplacement(t, true, lateFirst, func(s *Store, _ model) { adopt(t, s) })
		})
	}
}

// damagedReplacements returns a store that has not purged what its damaged segment has replaced, and a sound peer.
func damagedReplacements(t *testing.T) (s, peer *Store, d *sizedDisk, m model) {
	d = newSizedDisk()
	s, peer = newStore(t, Options{FS: d}), newStore(t, Options{})
	s.jobs.Hold(true)
	m = daysInOrder(t, 1, s, peer)
	saveOne(m, epoch, 7, true, s, peer)
	saveOne(m, epoch+10*minute, 8, true, s, peer)
	flush(t, s)
	flipBit(t, d, s.versions.Current().Segments[1].Disk.Path, 0)
	scrubAll(t, s)
	return s, peer, d, m
}

// The damage may keep the store from applying the peer's deletion, and any that would make room.
func TestAMendOfReplacementsNeedsNoRoomForAPurge(t *testing.T) {
	t.Parallel()
	s, peer, d, m := damagedReplacements(t)
	d.leaveFree(s.versions.Current().Segments[0].Size / 2)
	cmd := deletion(peer, `{id="meter-0000000"}`, epoch, epoch)
	m.remove(filterFor(`{id="meter-0000000"}`), epoch, epoch)
	must(apply(peer, cmd))
	check(t, mend(s, peer))
	must(apply(s, cmd))
	holds(t, s, m)
}

// fullWithAReplacement returns a store that cannot seal, and that has had no room to purge what it has replaced.
func fullWithAReplacement(t *testing.T) (s *Store, d *sizedDisk, m model) {
	d = newSizedDisk()
	s = newStore(t, Options{FS: d})
	m = daysInOrder(t, 1, s)
	d.leaveFree(s.versions.Current().Segments[0].Size / 8)
	saveOne(m, epoch, 7, true, s)
	flush(t, s)
	for i := range 40 {
		save(t, s, numbered(i), noisy(epoch+day, 5*minute, 144, i))
	}
	if err := s.Flush(t.Context()); !errors.Is(err, ErrFull) || len(s.versions.Current().Segments) != 2 {
		t.Fatalf("a flush gave %v, and there are %d segments", err, len(s.versions.Current().Segments))
	}
	return s, d, m
}

func TestADeletionOnAFullDiskThatIsGivenUpUncoversNoReplacedValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, d, m := fullWithAReplacement(t)
		must(apply(s, deletion(s, `{id="meter-0000000"}`, epoch, epoch)))
		synctest.Wait()
		check(t, s.Close())
		d.leaveFree(1 << 30)
		holds(t, openStore(t, Options{FS: d}), m)
	})
}

func TestADeletionFreesAFullDiskThatHasAReplacementToPurge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _, _ := fullWithAReplacement(t)
		must(apply(s, deletion(s, "*", epoch, epoch+day-1)))
		synctest.Wait()
		if v := s.versions.Current(); s.Durable() != s.Applied() || v.Segments[0].Times.Start < epoch+day {
			t.Errorf("index %d is durable, of %d, and the segments begin at %d", s.Durable(), s.Applied(), v.Segments[0].Times.Start)
		}
	})
}

func TestADeletionOnAFullDiskFreesTheSegmentOfAReplacement(t *testing.T) {
	knownbug.Expect(t, "a segment without samples stays", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			s, _, _ := fullWithAReplacement(t)
			must(apply(s, deletion(s, `{id="meter-0000000"}`, epoch, epoch)))
			if synctest.Wait(); len(s.versions.Current().Segments) > 1 {
				t.Error("a segment without samples stays")
			}
		})
	})
}
