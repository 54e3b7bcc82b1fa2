package store

import (
	"context"
	"errors"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/repair"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// goOnAlone does what the seed of a shard does, whose log ends where the store is.
func goOnAlone(t *testing.T, s *Store, peers ...repair.Peer) {
	t.Helper()
	check(t, s.Repair.UndoMendsAhead(t.Context(), s.Applied()))
	check(t, s.Repair.Mend(t.Context(), repair.MendOptions{Peers: peers, PageBytes: 1 << 20, AcceptLoss: true, GiveUpKeys: true}))
	if flush(t, s); s.Stats().DamagedFiles > 0 || s.Mended() > s.Applied() {
		t.Fatalf("%d files are damaged, and the store shows entry %d at %d", s.Stats().DamagedFiles, s.Mended(), s.Applied())
	}
}

// forget takes the samples for which isLost is true out of m.
func (m model) forget(isLost func(key series.Key, at int64) bool) {
	for key, samples := range m {
		maps.DeleteFunc(samples, func(at int64, _ uint64) bool { return isLost(series.Key(key), at) })
	}
}

func TestNoMergeChangesAnUnsealedValueWhoseReplacementWasGivenUp(t *testing.T) {
	t.Parallel()
	mendBesideALostReplacement(t, false, true, func(s *Store, m model) {
		goOnAlone(t, s)
		m.forget(func(_ series.Key, at int64) bool { return (at-epoch)%day == minute }) // the damaged late readings
	})
}

func TestAMendUncoversNoReplacedValueForADeletionThatIsGivenUp(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*testing.T, *Store, *sizedDisk) *Store{
		"at once": func(_ *testing.T, s *Store, _ *sizedDisk) *Store { return s },
		"after a purge and a restart": func(t *testing.T, s *Store, d *sizedDisk) *Store {
			s.jobs.Hold(false)
			leaveAlone()
			if v := s.versions.Current(); len(v.Replacers(v.Segments[0])) > 0 {
				t.Fatal("the day is not purged")
			}
			check(t, s.Close())
			return openStore(t, Options{FS: d})
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, peer, d, m := damagedReplacements(t)
				must(apply(peer, deletion(peer, meter(0), epoch, epoch)))
				check(t, mend(s, peer))
				s = meanwhile(t, s, d)
				goOnAlone(t, s)
				// Nothing says which of that series' samples of the day the lost segment has replaced.
				m.forget(func(key series.Key, at int64) bool { return slices.Equal(key, numbered(0)) && at <= epoch+10*minute })
				holds(t, s, m)
			})
		})
	}
}

func TestAPeerThatIsNotAheadSuppliesWhatAnUndoneMendHadBrought(t *testing.T) {
	t.Parallel()
	s, ahead, level := newStore(t, Options{}), newStore(t, Options{}), newStore(t, Options{})
	s.jobs.Hold(true)
	m := daysInOrder(t, 2, s, ahead, level)
	saveOne(m, epoch+5*minute, 7, true, s, ahead, level)
	saveOne(model{}, epoch, 8, true, ahead)
	flipBit(t, s.versions.FS, s.versions.Current().Segments[0].Disk.Path, 0)
	scrubAll(t, s)
	check(t, mend(s, ahead))
	goOnAlone(t, s, level)
	holds(t, s, m)
}

// mendedAhead returns a store with two days. The first has late samples too, and
// is mended from a peer that has applied some more entries, of which the last replaces a sample.
func mendedAhead(t *testing.T) (s *Store, d *sizedDisk, m model, entries [][]byte) {
	d = newSizedDisk()
	s, peer := newStore(t, Options{FS: d}), newStore(t, Options{})
	s.jobs.Hold(true)
	m = daysInOrder(t, 2, s, peer)
	late := evenly(epoch+1, 5*minute, 200, 3)
	m.add(numbered(1), late)
	for _, s := range []*Store{s, peer} {
		save(t, s, numbered(1), late)
		flush(t, s)
	}
	entries = [][]byte{deletion(peer, meter(2), epoch, epoch), must(prepare(peer, []write{{numbered(0), evenly(epoch, 1, 1, 2)}}, true))}
	for _, entry := range entries {
		must(apply(peer, entry))
	}
	flipBit(t, d, s.versions.Current().Segments[0].Disk.Path, 0)
	scrubAll(t, s)
	check(t, mend(s, peer))
	return s, d, m, entries
}

func TestAnUndoneMendTakesNoOtherSegmentWithIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, _, m, entries := mendedAhead(t)
		must(apply(s, entries[0])) // which has the day purged
		m.remove(filterFor(meter(2)), epoch, epoch)
		s.jobs.Hold(false)
		time.Sleep(48 * time.Hour)
		goOnAlone(t, s)
		m.forget(func(key series.Key, at int64) bool { // the damaged chunk
			return slices.Equal(key, numbered(0)) && at < epoch+day && (at-epoch)%minute == 0
		})
		holds(t, s, m)
	})
}

func TestAMendIsFinalOnceItsEntriesAreDurable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, _, m, entries := mendedAhead(t)
		s.jobs.Hold(false)
		for _, entry := range entries {
			must(apply(s, entry))
		}
		m.remove(filterFor(meter(2)), epoch, epoch)
		m.set(numbered(0), epoch, 2)
		time.Sleep(48 * time.Hour)
		if v := s.versions.Current(); len(v.ProvisionalMends) > 0 || len(v.Segments) > 3 {
			t.Errorf("%d mends are provisional, and two days have %d segments", len(v.ProvisionalMends), len(v.Segments))
		}
		goOnAlone(t, s)
		holds(t, s, m)
	})
}

// No seal can make the mend final, so the deletion must not wait for one.
func TestADeletionFreesAFullDiskOfAProvisionalMend(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, d, m, entries := mendedAhead(t)
		var unsealed []write
		for i := range 40 {
			unsealed = append(unsealed, write{numbered(i), noisy(epoch+2*day, 5*minute, 72, i)})
			m.add(numbered(i), unsealed[i].samples)
		}
		must(put(s, unsealed...))
		d.leaveFree(0)
		for _, entry := range entries {
			must(apply(s, entry))
		}
		s.jobs.Hold(false)
		if err := s.Flush(t.Context()); !errors.Is(err, ErrFull) || len(s.versions.Current().ProvisionalMends) == 0 {
			t.Fatalf("a flush gave %v", err)
		}
		must(apply(s, deletion(s, "*", epoch, epoch+day-1)))
		m.remove(everything, epoch, epoch+day-1)
		if leaveAlone(); s.Durable() != s.Applied() {
			t.Errorf("entry %d is durable, of %d", s.Durable(), s.Applied())
		}
		holds(t, s, m)
	})
}

func TestAStoreThatGoesOnAloneGivesUpKeysThatNoReplicaHas(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := newSizedDisk()
		s := newStore(t, Options{FS: d})
		s.jobs.Hold(true)
		withKey := must(prepare(s, []write{{numbered(0), evenly(epoch+1, 1, 1, 1)}}, false)) // which is late in the log
		daysInOrder(t, 1, s)
		m := model{}
		m.set(numbered(50), epoch, 5)
		save(t, s, numbered(50), evenly(epoch, 1, 1, 5))
		flush(t, s)
		save(t, s, numbered(1), evenly(epoch+day, 1, 1, 1)) // in the memtable
		lost := s.versions.Current().Tables[0].Disk.Path
		for i := range 1000 {
			flipBit(t, d, lost, float64(i)/1000)
		}
		scrubAll(t, s)

		away := peerFunc(func(context.Context, repair.Want, int) (repair.Page, error) {
			return repair.Page{}, errors.New("it is away")
		})
		if s.Repair.Mend(t.Context(), repair.MendOptions{Peers: []repair.Peer{away}, PageBytes: 1 << 20, AcceptLoss: true, GiveUpKeys: true}) == nil {
			t.Fatal("keys are given up beside a peer that may have them")
		}
		goOnAlone(t, s, peerFunc(hasLostAll))
		holds(t, s, m)
		if !must(apply(s, withKey)).Stale {
			t.Error("a write of the old log takes a number that its leader has given to another series")
		}
		saveOne(m, epoch, 9, false, s) // a lost series returns
		saveOne(m, epoch+2*day, 9, false, s)
		flush(t, s)
		check(t, s.Close())
		s = openStore(t, Options{FS: d})
		saveOne(m, epoch+3*day, 9, false, s)
		holds(t, s, m)
		must(apply(s, deletion(s, meter(1), series.MinTime, series.MaxTime)))
		leaveAlone()
		if holds(t, s, m); version.SamplesOf(s.versions.Current().Segments) != 4 {
			t.Errorf("after a deletion, the segments hold %d samples", version.SamplesOf(s.versions.Current().Segments))
		}
	})
}
