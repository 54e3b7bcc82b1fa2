package store

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/verdict"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

func TestAMarkHoldsUntilItsDaysChange(t *testing.T) {
	const days, day = 6, chunk.Window
	s, random := newStore(t, Options{}), rand.New(rand.NewPCG(1, 2))
	for round := range int64(200) {
		mark, first := s.Mark(), random.Int64N(days)
		var versions [days]uint64
		for d := range int64(days) {
			versions[d] = s.Version(d*day, d*day).ID
		}
		last := min(first+random.Int64N(2), days-1)
		items := itemsOf(numbered(random.IntN(3)), evenly(first*day+round, day, int(last-first+1), 1))
		switch random.IntN(4) {
		case 0:
			must(put(s, items...))
		case 1:
			must(apply(s, must(prepare(s, items, true))))
		case 2:
			must(apply(s, deletion(s, "*", first*day+day-1, last*day+day-1)))
			flush(t, s)
		case 3:
			flush(t, s)
			first = days
		}
		for d := range int64(days) {
			if got, want := s.IsUnchangedSince(mark, d*day, d*day+day-1), d < first || d > last; got != want {
				t.Fatalf("round %d has changed the days %d to %d, and day %d is unchanged: %v", round, first, last, d, got)
			} else if isSame := s.Version(d*day, d*day).ID == versions[d]; isSame != want {
				t.Fatalf("round %d has changed the days %d to %d, and day %d has the same version: %v", round, first, last, d, isSame)
			}
		}
	}
	mark := s.Mark()
	if newStore(t, Options{}).IsUnchangedSince(mark, 0, day) {
		t.Error("a mark holds in another store")
	}
	must(apply(s, deletion(s, "*", series.MinTime, series.MaxTime)))
	if s.IsUnchangedSince(mark, 0, day) || !s.IsUnchangedSince(s.Mark(), 0, day) {
		t.Error("a deletion of all time must end the marks before it, and no others")
	}
}

func TestAVersionOfRecentMinutesHoldsUntilThoseChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const minutes = 20
		s, random := newStore(t, Options{}), rand.New(rand.NewPCG(1, 2))
		start := chunk.WindowStart(time.Now().UnixMilli()) - minutes/2*minuteMillis // so that they span midnight
		versionOf := func(m int64) uint64 { return s.Version(start+m*minuteMillis, start+(m+1)*minuteMillis-1).ID }
		for round := range int64(300) {
			var before [minutes]uint64
			for m := range int64(minutes) {
				before[m] = versionOf(m)
			}
			// One command has two runs, or two single samples.
			first, length, gap := random.Int64N(minutes-8), 1+random.IntN(2)*random.IntN(3), random.Int64N(6)
			at := start + first*minuteMillis + round
			items := slices.Concat(itemsOf(numbered(1), evenly(at+gap*minuteMillis, minuteMillis, length, 1)), itemsOf(numbered(2), evenly(at, minuteMillis, length, 1)))
			must(put(s, items...))
			for m := range int64(minutes) {
				offset, isChanged := m-first, versionOf(m) != before[m]
				isWritten := 0 <= offset && offset < int64(length) || gap <= offset && offset < gap+int64(length)
				if isWritten && !isChanged || isChanged && (offset < 0 || offset >= gap+int64(length)) {
					t.Fatalf("round %d has written from minute %d, and minute %d has changed: %v", round, first, m, isChanged)
				}
			}
		}
		mark := s.Mark()
		time.Sleep(5 * 24 * time.Hour)
		save(t, s, numbered(1), evenly(time.Now().UnixMilli(), 1, 1, 1))
		save(t, s, numbered(1), evenly(start+999, 1, 1, 1))
		if s.IsUnchangedSince(mark, start, start+999) || s.machine.changes.days[version.DayNumber(start)].minutes != nil {
			t.Error("an old day keeps its minutes, or misses a change")
		}
	})
}

func TestABacklogChangesTheVersionsOfItsMinutes(t *testing.T) {
	s, start := newStore(t, Options{}), chunk.WindowStart(time.Now().UnixMilli())
	versions := func() (ids [4]uint64) {
		for m := range int64(len(ids)) {
			ids[m] = s.Version(start+m*minuteMillis, start+m*minuteMillis).ID
		}
		return ids
	}
	const count = 10_000
	saveMinute(t, s, model{}, 0, count, start)
	var items []write
	for i := range count {
		items = append(items, write{numbered(i), evenly(start+int64(1+i%2)*minuteMillis, 1, 1, float64(i)/7)})
	}
	before := versions()
	if s.applyBacklog(t.Context(), s.Applied()+1, [][]byte{must(judge(s, new(verdict.Pending), items, false, toTheEnd())).Command(true)}, 2) != 1 {
		t.Fatal("the command was not taken as a backlog")
	}
	if after := versions(); after[0] != before[0] || after[1] == before[1] || after[2] == before[2] || after[3] != before[3] {
		t.Errorf("minutes 1 and 2 have changed the versions %x to %x", before, after)
	}
}

func TestAVersionIsConfirmedOnceBothReplicasHaveItsDays(t *testing.T) {
	opts := Options{FS: vfs.NewMem()}
	s, peer := newStore(t, opts), newStore(t, Options{})
	require := func(want bool, when string) {
		t.Helper()
		if _, got := peer.Version(0, day-1).Beside(s.Version(0, day-1)); got != want {
			t.Errorf("%s, the version is confirmed: %v", when, got)
		}
	}
	save(t, s, numbered(1), evenly(0, 1, 1, 1))
	require(false, "while one lacks a sample")
	flush(t, s)
	check(t, s.Close())
	s = openStore(t, opts)
	require(false, "when the other has forgotten which day that was")
	save(t, peer, numbered(1), evenly(0, 1, 1, 1))
	save(t, s, numbered(1), evenly(day, 1, 1, 1))
	require(true, "while one lacks only another day")
}

func TestAMendEndsAllMarks(t *testing.T) {
	s, peer := newStore(t, Options{}), newStore(t, Options{})
	for _, replica := range []*Store{s, peer} {
		save(t, replica, numbered(1), evenly(0, 1000, 1000, 1))
		flush(t, replica)
	}
	mark, version := s.Mark(), s.Version(0, 1)
	flipBit(t, s.versions.FS, s.versions.Current().Segments[0].Disk.Path, 0.1)
	_, _ = s.Repair.Scrub(t.Context(), 1<<20) // which finds the damage
	check(t, mend(s, peer))
	if s.IsUnchangedSince(mark, 0, 1) || s.Version(0, 1).ID == version.ID {
		t.Error("the mark holds, although a mend may change samples without an entry")
	}
}
