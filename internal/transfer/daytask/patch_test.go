package daytask

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/format/dayfile"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A run is so many samples of one value, a millisecond apart, from the time first.
type run struct{ count, value, first int }

// A shard has a run for each key.
type shard map[string]run

func keyOf(n int) string {
	key, _ := series.KeyFromMap(map[string]string{"meter": fmt.Sprintf("%05d", n)})
	return string(key)
}

// A backedUp shard has files, and counts what it is asked for.
type backedUp struct {
	t     *testing.T
	now   shard
	files []dayfile.File
	stale []int // of the last patch that was given up
	// doubted is a key on which the replicas differ. between changes the shard after a scan of digests.
	doubted       string
	between       func()
	fetchedSeries int
}

func (b *backedUp) scan(_ context.Context, content stream.Content, keys stream.Bounds) iter.Seq2[stream.Record, error] {
	var (
		records []byte
		encoder chunk.Encoder
	)
	for _, name := range slices.Sorted(maps.Keys(b.now)) {
		key := series.Key(name)
		switch {
		case keys.After.Covers(series.Cursor{Key: key}) || len(keys.Through) > 0 && bytes.Compare(key, keys.Through) > 0:
			continue
		case content == stream.Samples:
			b.fetchedSeries++
		case name == b.doubted:
			records = stream.AppendName(records, key)
			continue
		}
		var first, rest chunk.Samples
		for t := range b.now[name].count {
			rest.Append(int64(b.now[name].first+t), float64(b.now[name].value))
		}
		for rest.Len() > 0 {
			if first, rest = rest.Cut(); content == stream.Samples {
				records = stream.AppendPiece(records, key, first.Summarize(), encoder.Append(nil, first))
			} else {
				records = stream.AppendDigest(records, key, first.Summarize())
			}
		}
	}
	if content == stream.Digests && b.between != nil {
		b.between()
	}
	return stream.All(records)
}

// backUp reports whether a patch was enough. It checks that the outcome's tally is that of the files.
func (b *backedUp) backUp() (isPatched bool) {
	var out bytes.Buffer
	job := Job{Day: task.Day{Action: task.Write, SliceBytes: math.MaxInt64}, Files: b.files, Progress: func(int, int) {}, Scan: b.scan, Out: &out}
	outcome, err := job.Do(b.t.Context())
	if err != nil {
		b.t.Fatal(err)
	}
	if outcome.NeedsWhole || len(outcome.Stale) > 0 {
		b.files, b.stale = nil, outcome.Stale
		b.backUp()
		return false
	}
	if outcome.File.Bytes > 0 {
		b.files = append(b.files, dayfile.File{Info: outcome.File, ReaderAt: bytes.NewReader(out.Bytes())})
	}
	if _, tally := b.read(); tally != outcome.Tally {
		b.t.Fatalf("the files have the tally %v, and the outcome says %v", tally, outcome.Tally)
	}
	return true
}

func (b *backedUp) read() (held shard, tally stream.Tally) {
	held = shard{}
	var decoder chunk.Decoder
	err := dayfile.NewIndex(0, b.files, nil).EachPiece(func(row *dayfile.Row, encoded []byte) error {
		samples, err := decoder.Decode(encoded)
		held[string(row.Key)] = run{held[string(row.Key)].count + samples.Len(), int(samples.Values[0]), 0}
		tally.Add(row.Key, row.Summary)
		return err
	})
	if err != nil {
		b.t.Fatal(err)
	}
	return held, tally
}

func newBackedUp(t *testing.T, meters int) *backedUp {
	b := &backedUp{t: t, now: shard{}}
	for n := range meters {
		b.now[keyOf(2*n+1)] = run{count: 10}
	}
	b.backUp()
	return b
}

func TestEachSeriesIsAsItWasAtSomeTimeOfTheTask(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		meters := 1 << random.IntN(9)
		b := newBackedUp(t, meters)
		change := func() {
			for range random.IntN(4) {
				key := keyOf(random.IntN(2*meters + 1))
				was := b.now[key]
				b.now[key] = [...]run{{}, {was.count / 2, was.value, 0}, {was.count, was.value + 1, 0}, {was.count + 2000, was.value, 0},
					{was.count + 1, was.value, 0}}[min(random.IntN(10), 4)]
			}
			maps.DeleteFunc(b.now, func(_ string, r run) bool { return r.count == 0 })
		}
		for range 8 {
			change()
			before := maps.Clone(b.now)
			b.doubted, b.between = keyOf(random.IntN(2*meters)), change
			b.backUp()
			held, _ := b.read()
			for n := range 2*meters + 1 {
				if key := keyOf(n); held[key] != before[key] && held[key] != b.now[key] {
					t.Fatalf("meter %d went from %v to %v, and the files have %v", n, before[key], b.now[key], held[key])
				}
			}
		}
	}
}

func TestAPatchFetchesLittleAndHidesNoDeletedSample(t *testing.T) {
	b := newBackedUp(t, 1000)
	for _, n := range []int{0, 501, 505, 1999} {
		b.now[keyOf(n)] = run{count: 11}
	}
	if b.fetchedSeries = 0; !b.backUp() || b.fetchedSeries != 5 {
		t.Errorf("four series differ, one lies between two of them, and %d were fetched", b.fetchedSeries)
	}
	if b.backUp(); len(b.files) != 2 {
		t.Errorf("a task without a change has left %d files", len(b.files))
	}
	if b.now[keyOf(7)] = (run{count: 9}); b.backUp() {
		t.Error("a deleted sample stays in the first file")
	}
}

func TestADeletionMakesJustTheFilesWithItsSeriesStale(t *testing.T) {
	for meter, want := range map[int][]int{1: {0, 1}, 2: {2}, 3: {0}, 19: {0}} {
		b := newBackedUp(t, 10)
		for _, late := range []int{1, 2} {
			b.now[keyOf(late)] = run{count: 11}
			b.backUp()
		}
		if delete(b.now, keyOf(meter)); b.backUp() || !slices.Equal(b.stale, want) {
			t.Errorf("deleting meter %d makes the files %v stale, want %v", meter, b.stale, want)
		}
	}
}

func TestNoNewSamplesHideADeletion(t *testing.T) {
	for now, isPatched := range map[run]bool{
		{count: 3000, first: 10, value: 1}: true,
		{count: 5000}:                      true,
		{count: 3000}:                      false,
		{count: 3000, first: 11}:           false,
		{count: 9000, first: 2000}:         false,
	} {
		b := &backedUp{t: t, now: shard{keyOf(0): {count: 1}, keyOf(1): {count: 3000, first: 10}, keyOf(2): {count: 9000}}}
		b.backUp()
		if b.now[keyOf(0)], b.now[keyOf(1)] = (run{count: 2}), now; b.backUp() != isPatched {
			t.Errorf("with %+v, a patch should be enough: %t", now, isPatched)
		}
	}
}
