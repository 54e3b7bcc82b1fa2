package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/digest"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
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

// large marks a test that takes too long for the race detector, which runs with -short.
func large(t *testing.T) {
	if testing.Short() {
		t.Skip("too large for -short")
	}
}

// newDisk returns a file system with an empty store.
func newDisk(t testing.TB) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	check(t, Format(fs, testDir, testID, nil))
	return fs
}

func numbered(i int) series.Key {
	return must(series.KeyFromMap(map[string]string{"__name__": "m", "id": fmt.Sprintf("%07d", i)}))
}

// run returns count samples of one value, step apart.
func run(start, step int64, count int, value float64) (s chunk.Samples) {
	for i := range int64(count) {
		s.Append(start+i*step, value)
	}
	return s
}

func encode(key series.Key, s chunk.Samples) []byte { return new(batch.Encoder).Append(nil, key, s) }

// put writes samples, and enters them in m if that succeeds.
func put(s *Store, m model, key series.Key, samples chunk.Samples) error {
	_, err := s.Write(context.Background(), encode(key, samples))
	if err == nil {
		m.write(key, samples, false, s.Horizon(), new(Result))
	}
	return err
}

// contents reads the whole store.
func contents(s *Store) (model, error) {
	source, err := s.Scan(everything(s), selector.Filter{nil})
	if err != nil {
		return nil, err
	}
	defer source.Close()
	var decoder chunk.Decoder
	for m := (model{}); ; {
		r, err := source.Next()
		if errors.Is(err, io.EOF) {
			return m, nil
		} else if err != nil {
			return nil, err
		}
		if r.Kind() == stream.Piece {
			m.write(r.Key(), must(decoder.Decode(r.Chunk())), false, series.MinTime, new(Result))
		}
	}
}

func compile(selectors ...string) selector.Filter {
	return must(selector.Compile(must(selector.Parse(selectors...))))
}

// intercept calls before ahead of every operation on fs, which fails if that does.
func intercept(fs vfs.FS, before func(errorfs.Op) error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(before))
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

// allRecords returns the whole store as Import takes it.
func allRecords(t testing.TB, s *Store) (records []byte) {
	source := must(s.Scan(everything(s), selector.Filter{nil}))
	defer source.Close()
	for {
		r, err := source.Next()
		if errors.Is(err, io.EOF) {
			return records
		}
		check(t, err)
		records = append(records, r...)
	}
}
