package chunk

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/vector"
)

func build(n int, time func(i int) int64, value func(i int) float64) (s Samples) {
	for i := range n {
		s.Append(time(i), value(i))
	}
	return s
}

func everyMinute(i int) int64 { return 1767225600000 + int64(i)*60000 }

func sameBits(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }

// summarizePlainly is Summarize by its definition.
func summarizePlainly(s Samples) Summary {
	want := Summary{Count: s.Len(), MinTime: s.Times[0], MaxTime: s.Times[s.Len()-1]}
	for i, v := range s.Values {
		want.Sum += series.Term(s.Times[i], series.Bits(v))
		if bits := math.Float64bits(v); math.IsNaN(v) {
			want.NaNSum += series.Term(s.Times[i], bits)
			want.Contested = want.Contested || bits == series.ContestedNaN
		}
	}
	return want
}

// roundTrip checks s through e and d, and returns its chunk's size.
func roundTrip(t testing.TB, e *Encoder, d *Decoder, s Samples) int {
	t.Helper()
	dirty := bytes.Repeat([]byte{0xFF}, MaxBytes+64)
	encoded := e.Append(dirty[:1], s)[1:]
	if len(encoded) > MaxBytes {
		t.Fatalf("a chunk of %d bytes", len(encoded))
	}
	if after := dirty[1+len(encoded):]; bytes.Count(after, []byte{0xFF}) != len(after) {
		t.Fatal("Append wrote past its result")
	}
	got, err := d.Decode(slices.Clip(encoded))
	if err != nil || !slices.Equal(got.Times, s.Times) || !slices.EqualFunc(got.Values, s.Values, sameBits) {
		t.Fatalf("got %v, %v\nwant %v", got, err, s)
	}
	want := summarizePlainly(s)
	if got, summary, err := d.DecodeAndSummarize(encoded); err != nil || summary != want || !slices.Equal(got.Times, s.Times) || !slices.EqualFunc(got.Values, s.Values, sameBits) {
		t.Fatalf("got %v, %+v, %v\nwant %v, %+v", got, summary, err, s, want)
	}
	if summary, err := d.Summarize(encoded); err != nil || summary != want || s.Summarize() != want {
		t.Fatalf("got %+v and %+v, %v, want %+v", summary, s.Summarize(), err, want)
	}
	requireVersion1(t, e, d, s)
	compact(t, e, d, s, 1+s.Len()/3)
	trimEachWay(t, e, d, encoded, s)
	scaled, values, summary, err := d.DecodeScaled(encoded)
	if err != nil || summary != want || !slices.EqualFunc(values, s.Values, sameBits) {
		t.Fatalf("got %v, %+v, %v\nwant %v, %+v", values, summary, err, s, want)
	}
	scaled.ListTimes(make([]int64, s.Len()))
	if !slices.Equal(scaled.Times, s.Times) || !slices.EqualFunc(scaled.Scale.Floats(scaled.Integers), s.Values, sameBits) {
		t.Fatalf("got %v\nwant %v", scaled, s)
	}
	return len(encoded)
}

// requireVersion1 checks AppendVersion1. The decoder refuses anything newer in a chunk that claims version 1.
func requireVersion1(t testing.TB, e *Encoder, d *Decoder, s Samples) {
	t.Helper()
	encoded := e.AppendVersion1(nil, s)
	got, err := d.Decode(encoded)
	if encoded[0] != 1 || len(encoded) > MaxBytes || err != nil || !slices.Equal(got.Times, s.Times) || !slices.EqualFunc(got.Values, s.Values, sameBits) {
		t.Fatalf("version %d in %d bytes: got %v, %v\nwant %v", encoded[0], len(encoded), got, err, s)
	}
}

func TestRoundTripOfRandomChunks(t *testing.T) {
	long.Only(t)
	r := rand.New(rand.NewPCG(1, 2))
	odd := []float64{
		math.NaN(), math.Float64frombits(series.StaleNaN), math.Float64frombits(series.ContestedNaN),
		math.Inf(1), math.Inf(-1), math.Copysign(0, -1), 0, 5e-324, math.MaxFloat64, 1 << 63, -(1 << 63), 1<<53 + 2,
	}
	var e Encoder
	var d Decoder
	for range 20000 {
		n := 1 + r.IntN(MaxSamples>>r.IntN(10))
		shift, divisor, oddShare := r.IntN(64), math.Pow10(r.IntN(24)), math.Pow(r.Float64(), 8)
		var level int64
		value := []func() float64{
			func() float64 { return float64(int64(r.Uint64())>>shift) / divisor },
			func() float64 { return float64(float32(float64(int64(r.Uint64())>>shift) / divisor)) },
			func() float64 { return math.Float64frombits(r.Uint64() >> shift) },
			func() float64 { return math.Float64frombits(r.Uint64()>>shift | 0x7FF0000000000001) },
			func() float64 { level += r.Int64() >> shift; return math.Float64frombits(uint64(level)) },
			func() float64 { level += int64(r.IntN(50) / 49); return float64(level) },
		}[r.IntN(6)]
		now, step, jitter := int64(r.Uint64())>>r.IntN(64)>>1, 1+r.Int64N(1e5), int64(1)<<r.IntN(51)>>r.IntN(2)>>(r.IntN(2)*60)
		roundTrip(t, &e, &d, build(n,
			func(int) int64 { now += step + r.Int64N(jitter+1); return now },
			func(int) float64 {
				if r.Float64() < oddShare {
					return odd[r.IntN(len(odd))]
				}
				return value()
			}))
	}
}

func TestRoundTripOfEveryShortLength(t *testing.T) {
	jittered := func(i int) int64 { return everyMinute(i) + int64(i*i%7) }
	for n := 1; n < 200; n++ {
		for _, time := range []func(int) int64{everyMinute, jittered} {
			for _, divisor := range []float64{1, 100, 1e9, 7, 0} {
				roundTrip(t, new(Encoder), new(Decoder), build(n, time, func(i int) float64 { return float64(i*i%97-40) / divisor }))
			}
		}
	}
}

func TestRoundTripOfExtremeTimes(t *testing.T) {
	for _, times := range [][]int64{{math.MinInt64}, {math.MinInt64, math.MaxInt64}, {math.MinInt64, 0, math.MaxInt64}, {math.MinInt64, -1 << 62, 0, 1 << 62}, {0, 1, math.MaxInt64}} {
		roundTrip(t, new(Encoder), new(Decoder), Samples{times, make([]float64, len(times))})
	}
}

func TestJoinedChunksDecodeAsOne(t *testing.T) {
	want := build(MaxSamples, everyMinute, func(i int) float64 { return 10 / float64(i%6) })
	for _, size := range []int{1, 7, 500} {
		var joined []byte
		for i := 0; i < want.Len(); i += size {
			joined = new(Encoder).Append(joined, want.Slice(i, min(i+size, want.Len())))
		}
		got, err := new(Decoder).Decode(joined)
		if err != nil || !slices.Equal(got.Times, want.Times) || !slices.EqualFunc(got.Values, want.Values, sameBits) {
			t.Errorf("chunks of %d: got %v, %v", size, got, err)
		}
		if got, err := new(Decoder).Summarize(joined); err != nil || got != summarizePlainly(want) {
			t.Errorf("chunks of %d: got %+v, %v", size, got, err)
		}
		scaled, values, _, err := new(Decoder).DecodeScaled(joined)
		scaled.ListTimes(make([]int64, want.Len()))
		if err != nil || !slices.Equal(scaled.Times, want.Times) || !slices.EqualFunc(values, want.Values, sameBits) ||
			!slices.EqualFunc(scaled.Scale.Floats(scaled.Integers), want.Values, sameBits) {
			t.Errorf("chunks of %d: got %v, %v", size, scaled, err)
		}
	}
}

func TestJoinedChunksKeepTheScaleAndStepThatTheyShare(t *testing.T) {
	var d Decoder
	for name, c := range map[string]struct {
		change func(middle Samples)
		scale  Scale
		even   bool
	}{
		"alike":         {func(Samples) {}, 1, true},
		"more decimals": {func(s Samples) { vector.FillLine(asIntegers(s.Values), 1001, 7); Scale(3).Floats(asIntegers(s.Values)) }, FloatBits, true},
		"a marker":      {func(s Samples) { s.Values[3] = math.Float64frombits(series.StaleNaN) }, FloatBits, true},
		"a shift":       {func(s Samples) { vector.FillLine(s.Times, s.Times[0]-59_999, 60_000) }, 1, false},
		"another step":  {func(s Samples) { vector.FillLine(s.Times, s.Times[0]-1000, 1000) }, 1, false},
		"jitter":        {func(s Samples) { s.Times[3]++ }, 1, false},
	} {
		want := build(150, everyMinute, func(i int) float64 { return float64(i*i%997) / 10 })
		c.change(want.Slice(50, 100))
		var joined []byte
		for at := 0; at < want.Len(); at += 50 {
			joined = new(Encoder).Append(joined, want.Slice(at, at+50))
		}
		got, _, _, err := d.DecodeScaled(joined)
		if err != nil || got.Scale != c.scale || (got.Times == nil) != c.even {
			t.Errorf("%s: got %v, %v", name, got, err)
		}
		got.ListTimes(make([]int64, want.Len()))
		if !slices.Equal(got.Times, want.Times) || !slices.EqualFunc(got.Scale.Floats(got.Integers), want.Values, sameBits) {
			t.Errorf("%s: got %v\nwant %v", name, got, want)
		}
	}
}

func TestSummarizeTellsNaNsApart(t *testing.T) {
	for at := range 9 {
		for _, bits := range []uint64{series.StaleNaN, series.ContestedNaN, 1<<64 - 1, 0x7FF << 52, 0xFFF << 52} {
			s := build(9, everyMinute, func(i int) float64 { return float64(-i) })
			s.Values[at] = math.Float64frombits(bits)
			want := Summary{Count: 9, MinTime: everyMinute(0), MaxTime: everyMinute(8), Contested: bits == series.ContestedNaN}
			for i, v := range s.Values {
				want.Sum += series.Term(s.Times[i], series.Bits(v))
			}
			if math.IsNaN(s.Values[at]) {
				want.NaNSum = series.Term(s.Times[at], bits)
			}
			if got := s.Summarize(); got != want {
				t.Errorf("%x at %d: got %+v, want %+v", bits, at, got, want)
			}
		}
	}
}

func TestSizes(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	volts := func(int) float64 { return float64(23000+r.IntN(200)) / 100 }
	var total float64
	for _, c := range []struct {
		name string
		s    Samples
		most int
	}{
		{"one sample", build(1, everyMinute, volts), 24},
		{"constant", build(1440, everyMinute, func(int) float64 { return 1 }), 26},
		{"short gauge", build(10, everyMinute, volts), 36},
		{"gauge", build(1440, everyMinute, volts), 1520},
		{"float32 decimals", build(1440, everyMinute, func(i int) float64 { return float64(float32(volts(i))) }), 1520},
		{"float32 noise", build(1440, everyMinute, func(int) float64 { return float64(1 + r.Float32()) }), 4450},
		{"float64 noise", build(1440, everyMinute, func(int) float64 { return 1 + r.Float64() }), 9520},
		{"large counter", build(1440, everyMinute, func(int) float64 { total += float64(r.IntN(256)); return 1<<52 + total }), 1520},
		{"pages", build(1440, everyMinute, func(int) float64 { return float64(1<<40 + 4096*r.IntN(256)) }), 1520},
		{"whole seconds", build(1440, func(i int) int64 { return everyMinute(i) + 1000*r.Int64N(4) }, func(int) float64 { return 1 }), 440},
		{"stale markers", build(1440, everyMinute, func(i int) float64 {
			if i%20 == 0 {
				return math.Float64frombits(series.StaleNaN)
			}
			return volts(i)
		}), 1600},
	} {
		size := roundTrip(t, new(Encoder), new(Decoder), c.s)
		if t.Logf("%s: %d bytes", c.name, size); size > c.most {
			t.Errorf("%s takes %d bytes, want at most %d", c.name, size, c.most)
		}
	}
}

// example is the chunk that the package comment takes apart.
const example = "0102050100c0f6cdedee66c0a907050103fee702002a100106"

func TestFormatIsStable(t *testing.T) {
	want := build(5, everyMinute, func(i int) float64 {
		return []float64{230.41, 230.44, 230.39, math.Float64frombits(series.StaleNaN), 230.4}[i]
	})
	if got := hex.EncodeToString(new(Encoder).Append(nil, want)); got != example {
		t.Errorf("got %s, want %s", got, example)
	}
}

func TestDecodeRefusesDamage(t *testing.T) {
	good, _ := hex.DecodeString(example)
	scaled := func(times ...int64) []byte {
		return new(Encoder).AppendScaled(nil, &Scaled{Times: times, Integers: times})
	}
	bad := map[string][]byte{
		"trailing byte":   append(slices.Clone(good), 0),
		"later version":   append([]byte{Version + 1}, good[1:]...),
		"unknown scale":   append([]byte{Version, 23}, good[2:]...),
		"repeated time":   scaled(5, 5),
		"falling times":   scaled(9, 8, 7),
		"one fall":        scaled(1, 2, 4, 3, 9),
		"wrapping run":    scaled(math.MaxInt64-1, math.MaxInt64, math.MinInt64),
		"too many":        scaled(build(MaxSamples+1, everyMinute, func(int) float64 { return 0 }).Times...),
		"overlap":         slices.Concat(scaled(1, 2), scaled(2, 3)),
		"too many joined": slices.Concat(scaled(1), scaled(build(MaxSamples, everyMinute, func(int) float64 { return 0 }).Times...)),
		"late exception":  append(slices.Clone(good[:len(good)-1]), 5<<1),
	}
	for n := range good {
		bad["cut to "+hex.EncodeToString(good[:n])] = good[:n]
	}
	for name, encoded := range bad {
		if s, err := new(Decoder).Decode(encoded); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: got %v, %v", name, s, err)
		}
		if _, _, _, err := new(Decoder).DecodeScaled(encoded); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: got %v", name, err)
		}
		if _, err := new(Encoder).AppendCompact(nil, encoded, new(Decoder)); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: got %v", name, err)
		}
		if s, err := new(Decoder).Summarize(encoded); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: got %+v, %v", name, s, err)
		}
	}
}

func TestSteadyStateAllocatesNothing(t *testing.T) {
	s := build(MaxSamples, everyMinute, func(i int) float64 { return float64(i*i%997) / 10 })
	var e Encoder
	var d Decoder
	var encoded []byte
	allocations := testing.AllocsPerRun(10, func() {
		encoded = e.Append(encoded[:0], s)
		if _, err := d.Decode(encoded); err != nil {
			t.Fatal(err)
		}
	})
	if allocations > 0 {
		t.Errorf("%v allocations a chunk", allocations)
	}
}

func FuzzDecode(f *testing.F) {
	for _, n := range []int{1, 5, 140} {
		jittered := func(i int) int64 { return everyMinute(i) + int64(i*i%7) }
		f.Add(new(Encoder).Append(nil, build(n, jittered, func(i int) float64 { return 1 / float64(i%5) })))
		f.Add(new(Encoder).Append(nil, build(n, everyMinute, func(i int) float64 { return float64(i * i * 8) })))
		f.Add(new(Encoder).Append(nil, build(n, everyMinute, func(i int) float64 { return float64(i%3+i/50*999) * 0.1 })))
		f.Add(new(Encoder).Append(nil, build(2*n, everyMinute, func(i int) float64 { return float64(i*i%11) / 7 })))
	}
	for _, example := range examples2 {
		encoded, _ := hex.DecodeString(example.hex)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		encoded = slices.Clip(encoded)
		s, err := new(Decoder).Decode(encoded)
		fused, summary, fusedErr := new(Decoder).DecodeAndSummarize(encoded)
		alone, aloneErr := new(Decoder).Summarize(encoded)
		if (fusedErr == nil) != (err == nil) || (aloneErr == nil) != (err == nil) {
			t.Fatalf("the three ways to decode give %v, %v and %v", err, fusedErr, aloneErr)
		}
		if err != nil {
			_, _, _ = new(Encoder).AppendBetween(nil, encoded, everyMinute(3), everyMinute(130), new(Decoder)) // it must not panic
			return
		}
		trimEachWay(t, new(Encoder), new(Decoder), encoded, s)
		if !slices.IsSorted(s.Times) || len(slices.Compact(slices.Clone(s.Times))) < s.Len() {
			t.Fatalf("times %v", s.Times)
		}
		// These bytes may be none that the encoder would write, so roundTrip does not cover them.
		if want := summarizePlainly(s); summary != want || alone != want || !slices.Equal(fused.Times, s.Times) || !slices.EqualFunc(fused.Values, s.Values, sameBits) {
			t.Fatalf("got %v, %+v and %+v\nwant %v, %+v", fused, summary, alone, s, want)
		}
		roundTrip(t, new(Encoder), new(Decoder), s)
	})
}

func FuzzRoundTrip(f *testing.F) {
	f.Add(binary.LittleEndian.AppendUint64([]byte{1}, math.Float64bits(230.41)))
	f.Add(bytes.Repeat([]byte{7, 2, 0, 0, 0, 0, 0, 0xF0, 0x7F}, 40))
	f.Fuzz(func(t *testing.T, raw []byte) {
		var s Samples
		for now := int64(0); len(raw) >= 9 && s.Len() < MaxSamples; raw = raw[9:] {
			now += 1 + int64(raw[0])
			s.Append(now, math.Float64frombits(binary.LittleEndian.Uint64(raw[1:])))
		}
		if s.Len() > 0 {
			roundTrip(t, new(Encoder), new(Decoder), s)
		}
	})
}
