package store

import (
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/selector"
	"kestrelgrid.example/sluice/internal/series"
	"kestrelgrid.example/sluice/internal/store/digest"
	"kestrelgrid.example/sluice/internal/stream"
)

const testDir = "data/node"

var testID = Identity{Cluster: "test", Shards: 2, Shard: 1, Replica: 2}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t testing.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

func openStore(t testing.TB, opts Options) *Store {
	t.Helper()
	s, err := Open(testDir, testID, opts)
	check(t, err)
	t.Cleanup(func() { check(t, s.Close()) })
	return s
}

func sameLines(t testing.TB, got, want []string) {
	t.Helper()
	for i := range max(len(got), len(want)) {
		if i >= len(got) || i >= len(want) || got[i] != want[i] {
			t.Fatalf("record %d differs:\n got %.300s\nwant %.300s", i, got[i:min(i+1, len(got))], want[i:min(i+1, len(want))])
		}
	}
}

func everything(s *Store) stream.Request {
	return stream.Request{Start: s.Horizon(), End: series.MaxTime}
}

// holds checks that the store's samples and digests are the model's.
func holds(t testing.TB, s *Store, m model) {
	t.Helper()
	source, err := s.Scan(everything(s), selector.Filter{nil})
	check(t, err)
	got, err := describe(source, nil)
	check(t, err)
	sameLines(t, got, m.records(everything(s), selector.Filter{nil}))
	for _, width := range []int64{digest.Minute, digest.Day} {
		cells, err := s.Digests(series.MinTime, series.MaxTime, width)
		if check(t, err); !slices.Equal(cells, m.cells(s.Horizon(), series.MaxTime, width)) {
			t.Fatalf("wrong digests of width %d", width)
		}
	}
}
