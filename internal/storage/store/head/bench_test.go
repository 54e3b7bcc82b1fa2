package head

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/value"
)

// BenchmarkFullShard fills a head with 48 minutes of a full shard's readings, and makes each series' chunk.
func BenchmarkFullShard(b *testing.B) {
	const count = 1_900_000
	r := rand.New(rand.NewPCG(1, 2))
	var dense, churned []uint64
	for n := uint64(20 * count); n > 0; n-- {
		if n <= count {
			dense = append(dense, n)
		}
		if age := 20 - float64(n)/count; r.ExpFloat64() > age {
			churned = append(churned, n)
		}
	}
	shuffle := func(numbers []uint64) {
		r.Shuffle(len(numbers), func(i, j int) { numbers[i], numbers[j] = numbers[j], numbers[i] })
	}
	for _, c := range []struct {
		name     string
		numbers  []uint64
		shuffles int // the minutes that come in a new order
	}{{"in order", dense, 0}, {"in one order", dense, 1}, {"at random", dense, 48}, {"after churn", churned, 48}} {
		b.Run(c.name, func(b *testing.B) {
			h, scratch, adding := New(count), new(Scratch), time.Duration(0)
			for m := range 48 {
				if m < c.shuffles {
					shuffle(c.numbers)
				}
				began := time.Now()
				addMinute(b, h, c.numbers, m, scratch)
				adding += time.Since(began)
			}
			shuffle(c.numbers)
			began, samples := time.Now(), float64(48*len(c.numbers))
			makeChunks(b, h, c.numbers)
			b.ReportMetric(float64(time.Since(began))/samples, "chunk-ns/sample")
			b.ReportMetric(float64(adding)/samples, "add-ns/sample")
			b.ReportMetric(float64(h.Bytes())/samples, "B/sample")
		})
	}
}

func addMinute(b *testing.B, h *Head, numbers []uint64, m int, scratch *Scratch) {
	var readings [256][]byte
	for i := range readings {
		readings[i] = value.Append(make([]byte, 0, 16), float64(23000+i)/100)
	}
	items := make([]command.Item, WarmSeries)
	for part := range slices.Chunk(numbers, len(items)) {
		for i, n := range part {
			item := &items[i]
			item.Number, item.Time, item.Value = n, midnight+int64(m)*minute, readings[uint8(series.Mix(n<<8+uint64(m)))]
		}
		h.Warm(part, false)
		if err := h.AddSamples(items[:len(part)], scratch); err != nil {
			b.Fatal(err)
		}
	}
}

func makeChunks(b *testing.B, h *Head, numbers []uint64) {
	var (
		union  piece.Union
		loaded Series
	)
	for part := range slices.Chunk(numbers, WarmSeries) {
		h.Warm(part, true)
		for _, n := range part {
			union.Focus(h.Load(n, &loaded))
			if p, err := union.Piece(0, series.MaxTime, piece.Compact); err != nil || p.Count != 48 {
				b.Fatal(p.Count, err)
			}
		}
	}
}
