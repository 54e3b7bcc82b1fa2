package store

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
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
