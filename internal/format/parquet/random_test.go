package parquet

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/parquet-go/bitpack/unsafecast"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// valueKinds each return a series' next value, given its last. Between them they take every kind of page and plane.
func valueKinds(r *rand.Rand) []func(last float64) float64 {
	spread, hold := float64(int(1)<<r.IntN(15)), 1<<r.IntN(10)
	odd := []float64{0, math.Copysign(0, -1), math.NaN(), math.Float64frombits(series.StaleNaN), math.Inf(1), 5e-324}
	held := func(next func() float64) func(float64) float64 {
		return func(last float64) float64 {
			if r.IntN(hold) > 0 {
				return last
			}
			return next()
		}
	}
	level := func() float64 { return math.Round(spread * r.NormFloat64()) }
	return []func(float64) float64{
		func(float64) float64 { return (level() + 23000) / 100 },
		func(float64) float64 { return level() * 0.1 },
		func(float64) float64 { return level() / 7 },
		func(last float64) float64 { return math.Round(last/1e5)*1e5 + level() },
		func(last float64) float64 { return math.Round(last) + 400 + float64(r.IntN(40)) },
		func(last float64) float64 { return (math.Round(10*last) + 3 + float64(r.IntN(4))) / 10 },
		func(last float64) float64 { return last + 60 },
		func(float64) float64 { return r.NormFloat64() },
		func(float64) float64 { return 1 + float64(r.Uint64()>>16)/(1<<52) },
		held(level), held(r.NormFloat64), held(func() float64 { return odd[r.IntN(len(odd))] }),
	}
}

// randomTimes returns times that are even, jittered, gapped or far apart, over minutes or over months.
func randomTimes(r *rand.Rand, most int) []int64 {
	times := make([]int64, 1+r.IntN(most))
	step, jitter, gaps := []int64{1000, 60_000, 60_000, 3_600_000}[r.IntN(4)], int64(1)<<(r.IntN(10)*r.IntN(2)), r.IntN(5) == 0
	at := 1_798_934_400_000 + r.Int64N(60_000)*int64(r.IntN(2))
	for i := range times {
		if at += step; gaps && r.IntN(100) == 0 {
			at += r.Int64N(1 << r.IntN(33))
		}
		times[i] = at + r.Int64N(jitter)
	}
	return times
}

// addRandom adds about that many rows, and appends them to all.
func addRandom(t *testing.T, e *Encoder, r *rand.Rand, rows int, all *chunk.Samples) {
	kinds, longest := valueKinds(r), []int{3, 300, 1500, 1500, 4000}[r.IntN(5)]
	kind, changes := r.IntN(len(kinds)), 1<<r.IntN(12)
	var times []int64
	for end := all.Len() + min(rows, 1000*longest); all.Len() < end; {
		if r.IntN(changes) == 0 {
			kind = r.IntN(len(kinds))
		}
		if times == nil || r.IntN(2) == 0 {
			times = randomTimes(r, longest)
		}
		start, value := all.Len(), float64(r.Int64N(1<<r.IntN(40)))
		for _, time := range times {
			value = kinds[kind](value)
			all.Append(time, value)
		}
		add(t, e, fmt.Appendf(nil, "n\x00%09d\x00", start), all.Slice(start, all.Len()))
	}
}

// randomFile returns row groups from one Encoder, and their samples.
func randomFile(t *testing.T, e *Encoder, seed uint64, groups int) (content []byte, all chunk.Samples) {
	r := rand.New(rand.NewPCG(seed, 0))
	var file bytes.Buffer
	w := NewWriter(&file, nil, table.Layout{})
	for range groups {
		if e.HasTime != nil && r.IntN(groups) < 4 {
			addWandering(t, e, r, &all)
		}
		addRandom(t, e, r, 1+r.IntN(3*indexPageRows>>(r.IntN(2)*r.IntN(12))), &all)
		if err := w.Add(e.Flush()); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.Finish(); err != nil {
		t.Fatal(err)
	}
	return file.Bytes(), all
}

func sameBits(a, b []float64) bool {
	return bytes.Equal(unsafecast.Slice[byte](a), unsafecast.Slice[byte](b))
}

// The Reader leaves times, values and staleness to the library.
func FuzzTheLibraryReadsRowGroups(f *testing.F) {
	for seed := range uint64(64) {
		f.Add(seed, seed%8 == 0)
	}
	encoders := map[bool]*Encoder{false: NewEncoder(nil), true: NewPlainEncoder(nil)}
	encoders[true].Limit(BlockSamples / 64) // which these row groups outgrow
	thorough := newThoroughEncoder()
	f.Fuzz(func(t *testing.T, seed uint64, plain bool) {
		e := encoders[plain]
		if seed%64 >= 56 {
			e = thorough
		}
		content, want := randomFile(t, e, seed, 1)
		file, err := OpenFile(bytes.NewReader(content), int64(len(content)))
		if err != nil {
			t.Fatal(err)
		}
		r := file.RowGroup(0, bytes.NewReader(content))
		defer r.Close()
		var got, s chunk.Samples
		for ; err == nil; _, s, err = r.Next() {
			got.Times, got.Values = append(got.Times, s.Times...), append(got.Values, s.Values...)
		}
		if !errors.Is(err, io.EOF) || !slices.Equal(got.Times, want.Times) || !sameBits(got.Values, want.Values) {
			t.Fatalf("%d samples come back as %d others, %v", want.Len(), got.Len(), err)
		}
	})
}

func TestOtherReadersGetEveryBit(t *testing.T) {
	long.Only(t)
	t.Parallel()
	modules := exec.CommandContext(t.Context(), "python3", "-c", "import duckdb, fastparquet, pandas, polars, pyarrow")
	if long.Short() || os.Getenv("CI") == "" && modules.Run() != nil {
		t.Skip("it takes seconds, and needs Python's readers")
	}
	dir := t.TempDir()
	for name, e := range map[string]*Encoder{"default": NewEncoder(nil), "plain": NewPlainEncoder(nil), "thorough": newThoroughEncoder()} {
		content, want := randomFile(t, e, 1, 60)
		for ending, data := range map[string][]byte{
			".parquet": content, ".timestamp": unsafecast.Slice[byte](want.Times), ".value": unsafecast.Slice[byte](want.Values),
		} {
			if err := os.WriteFile(filepath.Join(dir, name+ending), data, 0o600); err != nil {
				t.Fatal(err)
			}
		}
	}
	if out, err := exec.CommandContext(t.Context(), "python3", "testdata/readers.py", dir).CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}

// Encoders take batches as they come, so the same export would else give other files each time.
func TestABlockDependsOnNoEarlierOne(t *testing.T) {
	used := NewEncoder(nil)
	for seed := range uint64(30) {
		got, _ := randomFile(t, used, seed, 1)
		if want, _ := randomFile(t, NewEncoder(nil), seed, 1); !bytes.Equal(got, want) {
			t.Fatalf("seed %d gives %d bytes, and %d in a new Encoder", seed, len(got), len(want))
		}
	}
}

// Each kind of page makes other buffers grow, and an Encoder keeps them all.
func TestAnEncoderHoldsNoMoreThanItSays(t *testing.T) {
	if long.Short() {
		t.Skip("the race detector's memory would count")
	}
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	const blockSamples = BlockSamples / 16
	for _, newEncoder := range []func() *Encoder{
		func() *Encoder { return NewEncoder(nil) }, func() *Encoder { return NewPlainEncoder(nil) }, newThoroughEncoder,
	} {
		before, r := heap(), rand.New(rand.NewPCG(3, 4))
		e := newEncoder()
		e.Limit(blockSamples)
		for range 100 {
			addRandom(t, e, r, blockSamples, new(chunk.Samples))
			e.Flush()
		}
		held, most := heap()-before, EncoderBytes(blockSamples)
		if e.HasTime != nil {
			most += ThoroughBytes(blockSamples)
		}
		t.Logf("%d of %d KiB", held>>10, most>>10)
		if runtime.KeepAlive(e); held > most {
			t.Errorf("it holds %d bytes, want at most %d", held, most)
		}
	}
}
