package store

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/storage/store/command"
)

// BenchmarkReplay applies the backlog of a large shard: 28 minutes of readings, each in the same scattered order of series.
func BenchmarkReplay(b *testing.B) {
	const meters, minutes, commandSamples = 5_000_000, 28, 20_000
	random := rand.New(rand.NewPCG(1, 2))
	order, log := random.Perm(meters), [][]byte{}
	for at := range int64(minutes) {
		for some := range slices.Chunk(order, commandSamples) {
			w := command.NewWriter(nil, command.Accepted, 0, nil)
			for _, i := range some {
				w.AddSample(uint64(1+i), epoch+at*minute+int64(i%58_000), float64(23000+random.IntN(4<<(i%12)))/100)
			}
			log = append(log, w.Bytes())
		}
	}
	for b.Loop() {
		s, began := newStore(b, Options{Memory: 3 << 30}), time.Now()
		for s.Applied() < uint64(len(log)) {
			if s.ApplyBacklog(b.Context(), s.Applied()+1, log[s.Applied():]) == 0 {
				must(apply(s, log[s.Applied()]))
			}
		}
		b.ReportMetric(float64(time.Since(began))/meters/minutes, "ns/sample")
	}
}
