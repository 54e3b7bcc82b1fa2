package store

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/digest"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

var seedsFlag = flag.Uint64("seeds", 32, "random histories that each seeded test runs; an eighth of that with -short")

func seeds() uint64 {
	if testing.Short() {
		return *seedsFlag / 8
	}
	return *seedsFlag
}

// A model is what a store must hold: for each key and time, a value's bits.
type model map[string]map[int64]uint64

func (m model) samples(key string, start, end int64) (s chunk.Samples) {
	for _, t := range slices.Sorted(maps.Keys(m[key])) {
		if start <= t && t <= end {
			s.Append(t, math.Float64frombits(m[key][t]))
		}
	}
	return s
}

// write applies one series' samples, and adds what a store must report to want.
func (m model) write(key series.Key, s chunk.Samples, replace bool, horizon int64, want *Result) {
	if m[string(key)] == nil {
		m[string(key)] = make(map[int64]uint64)
	}
	for i, t := range s.Times {
		bits := math.Float64bits(s.Values[i])
		switch held, ok := m[string(key)][t]; {
		case t < horizon:
			want.Expired++
			continue
		case !ok:
			want.Added++
		case held == bits:
			want.Repeated++
		default:
			want.Conflicting++
			if want.Conflicts = append(want.Conflicts, Conflict{key, t, held}); !replace {
				continue
			}
		}
		m[string(key)][t] = bits
	}
}

// records describes the stream that answers req, in the form that describe gives.
func (m model) records(req stream.Request, filter selector.Filter) (lines []string) {
	fields := make(map[string]bool)
	inRange := func(key series.Key) bool {
		return !req.After.Covers(series.Cursor{Key: key, Time: series.EndOfSeries}) &&
			(len(req.Through) == 0 || bytes.Compare(key, req.Through) <= 0)
	}
	for _, text := range slices.Sorted(maps.Keys(m)) {
		key := series.Key(text)
		if !filter.Matches(key) {
			continue
		}
		s := m.samples(text, req.Start, req.End)
		switch {
		case s.Len() == 0:
		case req.Content == stream.LabelNames:
			for name := range key.All() {
				fields[string(series.AppendField(nil, name))] = true
			}
		case req.Content == stream.LabelValues:
			if value := key.Get(req.Label); value != nil {
				fields[string(series.AppendField(nil, value))] = true
			}
		case req.Content == stream.Keys:
			if req.Keeps(key) {
				fields[text] = true
			}
		case inRange(key):
			if bytes.Equal(key, req.After.Key) {
				s = s.Between(req.After.Time+1, req.End)
			}
			for s.Len() > 0 {
				var first chunk.Samples
				first, s = s.Cut()
				lines = append(lines, fmt.Sprintf("%q %v", text, first.Summarize()))
			}
		}
	}
	for _, field := range slices.Sorted(maps.Keys(fields)) {
		if inRange(series.Key(field)) {
			lines = append(lines, fmt.Sprintf("%q", field))
		}
	}
	return lines
}

func (m model) cells(start, end, width int64) (cells []digest.Cell) {
	sums := make(map[int64]digest.Digest)
	for key, values := range m {
		weight := digest.WeightOf(digest.Hash(series.Key(key)))
		for t, bits := range values {
			if at := digest.Floor(t, width); start <= at && at <= end {
				sum := sums[at]
				sum.Add(weight.Run(chunk.Samples{Times: []int64{t}, Values: []float64{math.Float64frombits(bits)}}.Summarize()))
				sums[at] = sum
			}
		}
	}
	for _, at := range slices.Sorted(maps.Keys(sums)) {
		cells = append(cells, digest.Cell{Start: at, Digest: sums[at]})
	}
	return cells
}

// describe drains a source. It checks the order of records, and each chunk against its summary.
func describe(source stream.Source, between func()) (lines []string, err error) {
	defer source.Close()
	var (
		decoder chunk.Decoder
		at      series.Cursor
	)
	for {
		r, err := source.Next()
		switch {
		case errors.Is(err, io.EOF):
			return lines, nil
		case err != nil:
			return lines, err
		case r.Kind() == stream.Progress && r.Position().Compare(at) >= 0:
		case at.Covers(r.First()):
			return lines, fmt.Errorf("%v is out of order", r.First())
		case r.Kind() == stream.Name:
			lines = append(lines, fmt.Sprintf("%q", string(r.Key())))
		default:
			if r.Kind() == stream.Piece {
				if s, err := decoder.Decode(r.Chunk()); err != nil || s.Summarize() != r.Summary() {
					return lines, fmt.Errorf("the chunk at %v does not match its summary: %w", r.First(), err)
				}
			}
			lines = append(lines, fmt.Sprintf("%q %v", string(r.Key()), r.Summary()))
		}
		if at.Set(r.Position()); between != nil {
			between()
		}
	}
}

// A history is a random run of operations on a store and its model.
type history struct {
	*testing.T
	rng     *rand.Rand
	fs      *vfs.MemFS
	store   *Store
	memory  int64
	model   model
	keys    []series.Key
	days    int64
	horizon int64
}

func newHistory(t *testing.T, seed uint64) *history {
	h := &history{T: t, rng: rand.New(rand.NewPCG(seed, 0)), fs: vfs.NewCrashableMem(), model: model{}, horizon: series.MinTime}
	h.memory, h.days = pick(h, int64(4<<10), 32<<10, 256<<10, 16<<20), pick(h, int64(1), 3, 150)
	padding := pick(h, 0, 0, 0, 300, 7000)
	for range pick(h, 2, 12, 300, 1000) {
		labels := []series.Label{{Name: "__name__", Value: pick(h, "a", "ab", "b")}}
		for _, name := range []string{"Zone", "id", "job", "job2"} {
			value := pick(h, "", "", "x", "xy", "y", "\x00", "\x01x", fmt.Sprint(h.rng.IntN(50)), strings.Repeat("p", padding))
			labels = append(labels, series.Label{Name: name, Value: value})
		}
		h.keys = append(h.keys, must(series.NewKey(labels...)))
	}
	check(t, Format(h.fs, testDir, testID, nil))
	h.store = openStore(t, Options{FS: h.fs, Memory: h.memory})
	return h
}

func pick[T any](h *history, choices ...T) T { return choices[h.rng.IntN(len(choices))] }

// time is on a coarse grid around 0, so that writes collide.
func (h *history) time() int64 { return (h.rng.Int64N(h.days*48) - 24) * 1800_000 }

func (h *history) write() {
	var (
		data    []byte
		encoder batch.Encoder
		want    Result
	)
	replace := h.rng.IntN(5) == 0
	for range pick(h, 1, 3, 25, len(h.keys)/20+1) {
		var s chunk.Samples
		key, t, step := pick(h, h.keys...), h.time(), pick(h, int64(1), 60_000, 1800_000, 20*3600_000)
		count := pick(h, 1, 1, 1, 1, 2, 7, 15, 15, 16, 70)
		if step <= 60_000 && h.rng.IntN(20) == 0 {
			count = 3500
		}
		for range count {
			bits := math.Float64bits(float64(t % 1000))
			if h.rng.IntN(10) == 0 {
				bits = pick(h, 1<<63, series.PlainNaN, series.StaleNaN, series.ContestedNaN, h.rng.Uint64())
			}
			s.Append(t, math.Float64frombits(bits))
			t += step * pick(h, int64(1), 1, 1, 2)
		}
		data = encoder.Append(data, key, s)
		h.model.write(key, s, replace, h.horizon, &want)
	}
	write := h.store.Write
	if replace {
		write = h.store.Overwrite
	}
	got, err := write(context.Background(), data)
	if check(h, err); fmt.Sprint(got) != fmt.Sprint(want) {
		h.Fatalf("the write gave %.500v, want %.500v", fmt.Sprint(got), fmt.Sprint(want))
	}
}

func (h *history) scan() {
	req := stream.Request{Start: h.horizon, End: math.MaxInt64, Content: stream.Content(h.rng.IntN(7) % 5), Label: pick(h, "id", "job", "none")}
	if h.rng.IntN(2) == 0 {
		req.Start = h.time() + h.rng.Int64N(3)
		req.End = req.Start + pick(h, int64(0), 1000, 3600_000, 3*chunk.Window)
	}
	field := func() series.Key {
		if req.Content >= stream.LabelNames {
			return series.AppendField(nil, pick(h, "id", "x", "2"))
		}
		return pick(h, h.keys...)
	}
	if h.rng.IntN(3) == 0 {
		req.After = series.Cursor{Key: field(), Time: pick(h, h.time(), series.EndOfSeries)}
	}
	if h.rng.IntN(4) == 0 {
		req.Through = field()
	}
	filter := selector.Filter{nil}
	if h.rng.IntN(3) > 0 {
		var texts []string
		for range 1 + h.rng.IntN(2) {
			texts = append(texts, fmt.Sprintf("{__name__%s,%s%s%q}", pick(h, `="a"`, `=~"a.*"`, `=~".+"`, `=~"ab|b"`, `!=""`),
				pick(h, "id", "job", "Zone", "none"), pick(h, "=", "!=", "=~", "!~"), pick(h, "", "x", "\x00", "x|y", "x|", "x.*", ".*", "[0-9]+", "(?i)X.*")))
		}
		filter = compile(texts...)
	}
	source, err := h.store.Scan(req, filter)
	if req.Start < h.horizon && req.Content <= stream.Digests {
		if !fault.Is(err, fault.BadRequest) {
			h.Fatalf("a scan of expired time gave %v", err)
		}
		return
	}
	check(h, err)
	got, err := describe(source, func() {
		if h.rng.IntN(40) == 0 { // makes the scan move to a new view
			check(h, h.store.SetMeta(nil))
		}
	})
	check(h, err)
	req.Start = max(req.Start, h.horizon)
	sameLines(h, got, h.model.records(req, filter))
}

func (h *history) digests() {
	start, width := pick(h, series.MinTime, h.time()), pick(h, digest.Minute, 10*digest.Minute, digest.Day)
	end := pick(h, series.MaxTime, start+chunk.Window)
	got, err := h.store.Digests(start, end, width)
	if check(h, err); !slices.Equal(got, h.model.cells(max(start, h.horizon), end, width)) {
		h.Fatalf("wrong digests of width %d from %d to %d", width, start, end)
	}
}

// crash cuts the power, while seals and merges may be running.
func (h *history) crash() {
	// The clone draws in map order, so it must not share the history's generator.
	rng := rand.New(rand.NewPCG(h.rng.Uint64(), 0))
	h.fs = h.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: pick(h, 0, 50, 100), RNG: rng})
	check(h, h.store.Close())
	h.store = openStore(h, Options{FS: h.fs, Memory: h.memory})
}

func TestAgainstModel(t *testing.T) {
	for seed := range seeds() {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(t, seed)
			for range 120 {
				switch n := h.rng.IntN(100); {
				case n < 60:
					h.write()
				case n < 88:
					h.scan()
				case n < 93:
					h.digests()
				case n < 99:
					h.crash()
				default:
					before := h.time()
					check(t, h.store.Expire(before))
					h.horizon = max(h.horizon, chunk.WindowStart(before))
				}
			}
			h.crash()
			holds(t, h.store, h.model)
		})
	}
}
