package head

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"unsafe"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/value"
)

const (
	minute   = 60_000
	midnight = 20_000 * chunk.Window
)

var oddValues = []float64{
	0, math.Copysign(0, -1), math.Inf(1), math.NaN(), math.Float64frombits(series.StaleNaN), math.MaxFloat64,
	1e-6, 1<<52 - 1, 1 - 1<<52, 1 << 52, 4503599627.370495, 450359962737049, 450359962737050, -450359962737050,
}

// A source makes up one series.
type source struct {
	number             uint64
	time, step, jitter int64
	level, noise       float64
	power              float64 // 0 for full floats
	oddShare           float64
	held               map[int64]float64
}

func newSource(r *rand.Rand, number uint64) *source {
	return &source{
		number: number, time: []int64{midnight - 30*minute, -minute, series.MinTime / 2}[r.IntN(3)],
		step: 1 << r.IntN(35), jitter: 1 << (r.IntN(20) * r.IntN(2)),
		level: math.Ldexp(r.NormFloat64(), r.IntN(54)), noise: math.Ldexp(1, r.IntN(56>>r.IntN(4))-3),
		power: []float64{0, 1, 10, 100, 1e6}[r.IntN(5)], oddShare: math.Pow(r.Float64(), 8), held: map[int64]float64{},
	}
}

// next returns a sample, which may be late or replace another unless it must be in order.
func (s *source) next(r *rand.Rand, inOrder bool) (t int64, v float64) {
	s.time += s.step + r.Int64N(s.jitter)
	if r.Float64() < s.oddShare {
		s.time += s.step * r.Int64N(10)
	}
	t, v = s.time, s.level+s.noise*r.NormFloat64()
	if s.power > 0 {
		v = math.Round(v) / s.power
	}
	if r.Float64() < s.oddShare {
		v = oddValues[r.IntN(len(oddValues))]
	}
	if !inOrder && r.Float64() < s.oddShare {
		t -= s.step * r.Int64N(1<<r.IntN(9))
	}
	s.held[t] = v
	return t, v
}

func sameBits(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// requireLoaded checks the pieces that h gives of s.
func (s *source) requireLoaded(t *testing.T, h *Head) {
	t.Helper()
	var (
		union   piece.Union
		decoder chunk.Decoder
	)
	union.Focus(h.Load(s.number, new(Series)))
	got := map[int64]float64{}
	for from := series.MinTime; ; {
		p, err := union.Piece(from, series.MaxTime, piece.Compact)
		if check(t, err); p.Count == 0 {
			break
		}
		samples, summary, err := decoder.DecodeAndSummarize(p.Encoded)
		if check(t, err); summary != p.Summary {
			t.Fatalf("a piece says %+v, and has %+v", p.Summary, summary)
		}
		for i, time := range samples.Times {
			got[time] = samples.Values[i]
		}
		from = p.MaxTime + 1
	}
	if !maps.EqualFunc(got, s.held, sameBits) {
		t.Fatalf("series %d has %v\nwant %v", s.number, got, s.held)
	}
}

// requireFound checks the searches for s, which has samples.
func (s *source) requireFound(t *testing.T, h *Head, newest int64) {
	t.Helper()
	if want := slices.Max(slices.Collect(maps.Keys(s.held))); newest != want || !h.MayHold(s.number, want) || h.MayHold(s.number, want+1) {
		t.Fatalf("series %d ends at %d, want %d", s.number, newest, want)
	}
	var scratch Scratch
	for time := range s.held {
		for _, time := range []int64{time - 1, time, time + 1} {
			want, held := s.held[time]
			if got, found, err := h.ValueAt(s.number, time, &scratch); err != nil || found != held || !sameBits(got, want) {
				t.Fatalf("series %d has %v, %v, %v at %d, want %v, %v", s.number, got, found, err, time, want, held)
			}
		}
	}
}

func TestAHeadHoldsWhatAMapDoes(t *testing.T) {
	for seed := range uint64(40) {
		r, h, scratch := rand.New(rand.NewPCG(seed, 1)), New(int(seed)), new(Scratch)
		var sources []*source
		for i := range uint64(100) {
			sources = append(sources, newSource(r, 1+i<<(seed%32)))
		}
		pick := func() *source { return sources[r.IntN(1+r.IntN(len(sources)))] }
		for range 1 + r.IntN(100) {
			items := make([]command.Item, r.IntN(WarmSeries+1))
			for i := range items {
				s := pick()
				time, v := s.next(r, false)
				items[i] = command.Item{Number: s.number, Time: time, Value: value.Append(make([]byte, 0, r.IntN(16)), v)}
			}
			check(t, h.AddSamples(items, scratch))
			var run, rest chunk.Samples
			s := pick()
			for range r.IntN(2 * minFragment) {
				rest.Append(s.next(r, true))
			}
			for rest.Len() > 0 {
				run, rest = rest.Cut()
				check(t, h.AddRun(s.number, run, nil, scratch))
			}
		}
		newest, count := maps.Collect(h.Newest), requireHeld(t, h, sources)
		if h.Len() != count || len(newest) != count {
			t.Fatalf("seed %d: %d series, of which Newest gives %d, want %d", seed, h.Len(), len(newest), count)
		}
	}
}

func TestPushersAndTheHeadTogetherHoldWhatAMapDoes(t *testing.T) {
	const shares = 3
	pushed := 0
	for seed := range uint64(20) {
		r, h, scratch := rand.New(rand.NewPCG(seed, 2)), New(0), new(Scratch)
		var sources []*source
		for i := range uint64(200) {
			sources = append(sources, newSource(r, 1+i))
		}
		for range 60 {
			var samples, rests [shares][]Sample
			for _, i := range r.Perm(1 + r.IntN(len(sources))) {
				for range 1 + r.IntN(3) {
					time, v := sources[i].next(r, true)
					samples[i%shares] = append(samples[i%shares], Sample{sources[i].number, time, value.Scale(v)})
				}
			}
			var pushing sync.WaitGroup
			for i, p := range h.Pushers(shares, r.IntN(400)) {
				pushing.Go(func() { rests[i] = p.Push(samples[i], nil) })
			}
			pushing.Wait()
			h.Collect()
			for i, rest := range rests {
				pushed += len(samples[i]) - 2*len(rest)
				for _, s := range rest {
					check(t, h.AddSample(s, scratch))
				}
			}
			requireHeld(t, h, sources[len(sources)-3:])
		}
		if count := requireHeld(t, h, sources); h.Len() != count {
			t.Fatalf("seed %d: %d series, want %d", seed, h.Len(), count)
		}
	}
	if pushed < 0 {
		t.Error("the pushers have refused most samples")
	}
}

// requireHeld checks all that h says of some sources, and counts those that have samples.
func requireHeld(t *testing.T, h *Head, sources []*source) (count int) {
	t.Helper()
	newest := maps.Collect(h.Newest)
	for _, s := range sources {
		h.Warm([]uint64{s.number, math.MaxUint64}, true)
		if s.requireLoaded(t, h); len(s.held) > 0 {
			s.requireFound(t, h, newest[s.number])
			count++
		}
		for time := range s.held {
			if time < h.Times.Start || time > h.Times.End || s.number < h.FirstNumber || s.number > h.LastNumber {
				t.Fatalf("series %d at %d is outside the head's bounds", s.number, time)
			}
		}
	}
	return count
}

// addMinutes gives each of many series a reading in some minutes, and returns the bytes that its lines then take for each.
func addMinutes(t *testing.T, h *Head, minutes ...int64) int64 {
	t.Helper()
	const count = 1000
	var scratch Scratch
	for _, at := range minutes {
		for number := range uint64(count) {
			check(t, h.Add(1+number, midnight+at*minute, value.Append(nil, float64(at*at%50)), &scratch))
		}
	}
	return int64(h.lines.last) * lineBytes / count
}

func TestTheFirstSamplesTakeHalfALineWhichLaterLinesReuse(t *testing.T) {
	h := New(0)
	if bytes := addMinutes(t, h, 0, 1, 2, 3, 5, 4, 6, 7); bytes != lineBytes/2 {
		t.Errorf("8 samples take %d bytes", bytes)
	}
	if bytes := addMinutes(t, h, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19); bytes != lineBytes {
		t.Errorf("20 samples take %d bytes", bytes)
	}
}

func TestABacklogFromBeforeATailTakesOneLine(t *testing.T) {
	for _, backlog := range [][]int64{{1}, {1, 2, 3, 4, 5, 6}, {6, 5, 4, 3, 2, 1}} {
		h := New(0)
		for at := range int64(30) {
			addMinutes(t, h, 100+at)
		}
		if bytes := addMinutes(t, h, backlog...); bytes != 2*lineBytes {
			t.Errorf("with the minutes %v, a series takes %d bytes", backlog, bytes)
		}
	}
}

func TestBytesOfALiveSample(t *testing.T) {
	if whole, half := unsafe.Sizeof(line{}), unsafe.Sizeof(half{}); whole != 64 || half != 32 {
		t.Fatalf("a line has %d bytes, and a half %d", whole, half)
	}
	const count, minutes = 6000, 48
	r := rand.New(rand.NewPCG(1, 2))
	for name, c := range map[string]struct {
		value  func() float64
		jitter int64
		most   float64
	}{
		"readings":         {func() float64 { return float64(23000+r.IntN(999)) / 100 }, 1, 4.5},
		"states":           {func() float64 { return float64(r.IntN(2)) }, 1, 3.1},
		"scraped counts":   {func() float64 { return float64(r.IntN(9999)) }, 50, 5.8},
		"floats":           {r.NormFloat64, 1, 14.5},
		"scraped products": {func() float64 { return float64(23000+r.IntN(999)) * 0.01 }, 50, 11.5},
	} {
		h, scratch := New(0), new(Scratch)
		for i := range int64(count * minutes) {
			check(t, h.Add(uint64(1+i%count), midnight+i/count*minute+r.Int64N(c.jitter), value.Append(nil, c.value()), scratch))
		}
		if got := float64(h.Bytes()) / count / minutes; got > c.most {
			t.Errorf("%s take %.2f bytes a sample, want at most %v", name, got, c.most)
		}
	}
}
