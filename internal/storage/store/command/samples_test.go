package command

import (
	"math/rand/v2"
	"testing"

	"kestrelgrid.example/sluice/internal/storage/store/value"
)

type sample struct {
	number uint64
	time   int64
	value  float64
}

// liveSamples returns a round of a full shard: readings, counters and floats, in no order.
func liveSamples() []sample {
	random, samples := rand.New(rand.NewPCG(1, 2)), make([]sample, 100_000)
	for i := range samples {
		reading := float64(random.IntN(60_000))
		values := []float64{reading / 100, reading / 100, reading / 10, reading * 450, 1, random.Float64()}
		samples[i] = sample{random.Uint64N(2e6), 1.8e12 + random.Int64N(60)*1000, values[random.IntN(len(values))]}
	}
	return samples
}

func write(dst []byte, samples []sample) []byte {
	w := NewWriter(dst, Write, 0, nil)
	for _, s := range samples {
		w.AddSample(s.number, s.time, s.value)
	}
	return w.Bytes()
}

func read(t testing.TB, cmd []byte, visit func([]Item)) {
	var r Reader
	var group [64]Item
	for err := r.Reset(cmd); ; {
		if err != nil {
			t.Fatal(err)
		}
		var items []Item
		if items, err = r.Read(group[:]); len(items) == 0 && err == nil {
			return
		}
		visit(items)
	}
}

func TestSamplesOfAnySizeAreReadAsTheyWereWritten(t *testing.T) {
	random, samples := rand.New(rand.NewPCG(3, 4)), liveSamples()
	for i := 0; i < len(samples); i += 1 + random.IntN(3) {
		samples[i].number, samples[i].time = random.Uint64()>>(4+random.IntN(60)), random.Int64()>>(2+random.IntN(80))
		samples[i].value *= float64(uint64(1) << random.IntN(50))
	}
	read(t, write(nil, samples), func(items []Item) {
		for _, item := range items {
			v, size := value.Read(item.Value)
			if got := (sample{item.Number, item.Time, v}); got != samples[0] || size != len(item.Value) {
				t.Fatalf("%v is read as %v, from %x", samples[0], got, item.Value)
			}
			samples = samples[1:]
		}
	})
	if len(samples) > 0 {
		t.Errorf("%d samples are missing", len(samples))
	}
}

func BenchmarkLiveSamples(b *testing.B) {
	samples := liveSamples()
	cmd := write(nil, samples)
	for name, work := range map[string]func(){
		"write": func() { write(cmd[:0], samples) },
		"read":  func() { read(b, cmd, func([]Item) {}) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				work()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(samples)), "ns/sample")
		})
	}
}
