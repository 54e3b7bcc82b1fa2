package replicas_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// BenchmarkSmallWrite times writes of one sample: alone, with a third replica
// frozen or dead, and beside 20 connections of backfill through the same server.
//
//	go test ./internal/dev/e2e/replicas -run - -bench SmallWrite -benchtime 1000x
func BenchmarkSmallWrite(b *testing.B) {
	c := e2e.Up(b, "--shards", "1", "--leaves", "1", "--mids", "1")
	next := 0.0
	measure := func(b *testing.B) {
		var took []time.Duration
		for b.Loop() {
			next++
			began := time.Now()
			if err := save(b.Context(), c.URL, of("small", next, 1)); err != nil {
				b.Fatal(err)
			}
			took = append(took, time.Since(began))
		}
		slices.Sort(took)
		b.ReportMetric(took[len(took)/2].Seconds()*1e3, "p50-ms")
		b.ReportMetric(took[len(took)*99/100].Seconds()*1e3, "p99-ms")
	}
	b.Run("beside=nothing", measure)
	c.Pause("storage-0-c")
	b.Run("third=frozen", measure)
	c.Kill("storage-0-c")
	b.Run("third=dead", measure)
	c.Start("storage-0-c")
	c.AwaitReady()

	const writers = 20
	ctx, stop := context.WithCancel(b.Context())
	var flood sync.WaitGroup
	for writer := range writers {
		flood.Go(func() {
			for n := writer * 20; ctx.Err() == nil; n += writers * 20 {
				batch := make([]prompb.TimeSeries, 20)
				for i := range batch {
					batch[i] = gridSeries(n+i, dayMinutes, everything)
				}
				if err := save(ctx, c.URL, batch...); err != nil && ctx.Err() == nil {
					b.Error(err)
					return
				}
			}
		})
	}
	b.Run("beside=flood", measure)
	stop()
	flood.Wait()
	requireExport(b, c, reference(termOf(counting("small", int(next)))),
		"--match", "small", "--start", "0", "--end", "86400", "--format", "none")
}

func counting(name string, samples int) prompb.TimeSeries {
	s := of(name)
	for t := range int64(samples) {
		s.Samples = append(s.Samples, prompb.Sample{Timestamp: t + 1, Value: 1})
	}
	return s
}
