package store

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/digest"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// Run the benchmarks with -benchtime 1x: each loads a store on the real disk.
var (
	benchSeries  = flag.Int("series", 100_000, "series in a benchmark's store")
	benchMinutes = flag.Int("minutes", dayMinutes, "minutes that a benchmark writes one at a time")
	benchMemory  = flag.Int64("memory", 852, "a benchmark store's memory in MiB; the default is that of a 2 GiB node")
)

const (
	dayMinutes = 1440
	firstDay   = 20_000 * chunk.Window
	writers    = 8
)

// A fleet is series with a sample a minute. Like a grid's, they are 55% noisy
// decimals, 20% counters, 15% nearly constant and 10% full floats, and a fifth have jitter.
type fleet struct {
	testing.TB
	keys  []series.Key
	dir   string
	store *Store

	mu      sync.Mutex
	slowest time.Duration // of all writes
}

func newFleet(b *testing.B, count int) *fleet {
	f := &fleet{TB: b, keys: make([]series.Key, count), dir: b.TempDir()}
	for i := range f.keys {
		site := series.Mix(uint64(i / 20))
		f.keys[i] = must(series.KeyFromMap(map[string]string{
			"__name__": fmt.Sprintf("grid_measurement_%02d_units", i%20/2), "phase": fmt.Sprint(i % 2),
			"device": fmt.Sprintf("ied-%07d", i/20), "feeder": fmt.Sprintf("fdr-%04d-%02d", site%2400, site>>32%24),
			"plan": fmt.Sprintf("p%02d", series.Mix(uint64(i))%50), "region": fmt.Sprintf("region-%02d", site%24),
			"substation": fmt.Sprintf("sub-%04d", site%2400), "vendor": fmt.Sprint("make", site>>40%6),
		}))
	}
	check(b, Format(vfs.Default, f.dir, testID, nil))
	f.open()
	b.Cleanup(func() { check(b, f.store.Close()) })
	return f
}

func (f *fleet) open() { f.store = must(Open(f.dir, testID, Options{Memory: *benchMemory << 20})) }

func fleetSample(i, minute int) (int64, float64) {
	noise := series.Mix(uint64(i)<<32 | uint64(minute))
	t := firstDay + int64(minute)*digest.Minute + int64(1+i/20%58)*1000
	if i/20%5 == 0 {
		t += int64(noise >> 40 % 101)
	}
	switch kind := i % 20; {
	case kind < 11:
		return t, float64(23000+minute%dayMinutes/4+int(noise%160)) / 100
	case kind < 15:
		return t, float64(minute*450 + int(noise%40))
	case kind < 18:
		return t, float64(minute / 500 % 2)
	}
	return t, 0.9 + float64(noise>>11)/(1<<58)
}

// write sends count minutes from the given one, perBatch series at a time.
func (f *fleet) write(minute, count, perBatch int) {
	var (
		next atomic.Int64
		wg   sync.WaitGroup
	)
	for range writers {
		wg.Go(func() {
			var (
				encoder batch.Encoder
				data    []byte
				s       chunk.Samples
			)
			for {
				from := int(next.Add(int64(perBatch))) - perBatch
				if from >= len(f.keys) {
					return
				}
				data = data[:0]
				for i := from; i < min(from+perBatch, len(f.keys)); i++ {
					s.Reset()
					for m := range count {
						s.Append(fleetSample(i, minute+m))
					}
					data = encoder.Append(data, f.keys[i], s)
				}
				start := time.Now()
				must(f.store.Write(context.Background(), data))
				f.mu.Lock()
				f.slowest = max(f.slowest, time.Since(start))
				f.mu.Unlock()
			}
		})
	}
	wg.Wait()
}

func (f *fleet) live(from, minutes int) {
	for m := range minutes {
		f.write(from+m, 1, 1000)
	}
}

func (f *fleet) backfill(day int) { f.write(day*dayMinutes, dayMinutes, 10) }

func drain(source stream.Source) (records, samples int) {
	defer source.Close()
	for {
		r, err := source.Next()
		if errors.Is(err, io.EOF) {
			return records, samples
		}
		if must(r, err).Kind() != stream.Progress {
			records, samples = records+1, samples+r.Summary().Count
		}
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// rate reports the speed of work, which includes making its batches.
func rate(b *testing.B, name string, samples int, work func()) {
	start, cpu := time.Now(), cpuTime()
	work()
	b.ReportMetric(float64(samples)/time.Since(start).Seconds()/1e6, name+"-Msamples/s")
	b.ReportMetric(float64(cpuTime()-cpu)/float64(samples), name+"-cpu-ns/sample")
}

// scans reports the best of five for each kind of scan of one day.
func (f *fleet) scans(b *testing.B, day int64) {
	f.store.jobs.running.Wait()
	b.ReportMetric(float64(f.store.Stats().Segments), "segments")
	req := stream.Request{Start: firstDay + day*chunk.Window, End: firstDay + (day+1)*chunk.Window - 1}
	for _, kind := range []struct {
		name, match string
		content     stream.Content
	}{
		{"all", `{__name__=~".+"}`, stream.Samples},
		{"digests", `{__name__=~".+"}`, stream.Digests},
		{"scattered", `{plan="p07"}`, stream.Samples},
		{"device", `{device="ied-0000077"}`, stream.Samples},
	} {
		req.Content = kind.content
		filter, best := compile(kind.match), math.Inf(1)
		for range 5 {
			start := time.Now()
			records, _ := drain(must(f.store.Scan(req, filter)))
			best = min(best, float64(time.Since(start))/float64(records))
		}
		b.ReportMetric(best, kind.name+"-ns/series")
	}
	const reopens = 1000
	req.Content = stream.Samples
	filter, start := compile(`{plan="p07"}`), time.Now()
	for i := range reopens {
		req.After.Key = f.keys[i*7919%len(f.keys)]
		source := must(f.store.Scan(req, filter))
		_, _ = source.Next()
		source.Close()
	}
	b.ReportMetric(float64(time.Since(start).Microseconds())/reopens, "reopen-us")
}

func (f *fleet) restart(b *testing.B) {
	check(b, f.store.Close())
	start := time.Now()
	f.open()
	b.ReportMetric(time.Since(start).Seconds(), "open-s")
}

// watchHeap reports the largest growth of the live heap until stop is called.
func watchHeap(b *testing.B) (stop func()) {
	var (
		base, peak = liveHeap(), int64(0)
		percent    = debug.SetGCPercent(20)
		wg         sync.WaitGroup
	)
	ctx, cancel := context.WithCancel(b.Context())
	wg.Go(func() {
		for live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			metrics.Read(live)
			peak = max(peak, int64(live[0].Value.Uint64())-base)
		}
	})
	return func() {
		cancel()
		wg.Wait()
		debug.SetGCPercent(percent)
		b.ReportMetric(float64(peak>>20), "peak-heap-MiB")
	}
}

func BenchmarkBackfill(b *testing.B) {
	f := newFleet(b, *benchSeries)
	rate(b, "write", len(f.keys)*dayMinutes, func() { f.backfill(0) })
	f.scans(b, 0)
	f.restart(b)
	b.ReportMetric(float64(f.store.Stats().DiskBytes)/float64(len(f.keys)*dayMinutes), "disk-B/sample")
}

func BenchmarkLive(b *testing.B) {
	f := newFleet(b, *benchSeries)
	rate(b, "write", len(f.keys)**benchMinutes, func() { f.live(0, *benchMinutes) })
	f.scans(b, 0)
	f.restart(b)
}

func BenchmarkThirtyDays(b *testing.B) {
	f := newFleet(b, *benchSeries)
	for day := range 30 {
		f.backfill(day)
	}
	f.scans(b, 17)
}

// BenchmarkMemory writes a minute at a time beside a scan that never stops.
func BenchmarkMemory(b *testing.B) {
	f := newFleet(b, *benchSeries)
	defer watchHeap(b)()
	ctx, cancel := context.WithCancel(b.Context())
	var wg sync.WaitGroup
	wg.Go(func() {
		for ctx.Err() == nil {
			drain(must(f.store.Scan(everything(f.store), selector.Filter{nil})))
		}
	})
	rate(b, "write", len(f.keys)**benchMinutes, func() { f.live(0, *benchMinutes) })
	cancel()
	wg.Wait()
	b.ReportMetric(f.slowest.Seconds(), "slowest-write-s")
}

func BenchmarkRefill(b *testing.B) {
	from, to := newFleet(b, *benchSeries), newFleet(b, 0)
	from.backfill(0)
	from.store.jobs.running.Wait()
	rate(b, "refill", len(from.keys)*dayMinutes, func() {
		frames := make(chan []byte, 4)
		var wg sync.WaitGroup
		for range 3 {
			wg.Go(func() {
				for frame := range frames {
					must(to.store.Import(b.Context(), frame))
				}
			})
		}
		source := must(from.store.Scan(everything(from.store), selector.Filter{nil}))
		defer source.Close()
		var frame []byte
		r, err := source.Next()
		for ; !errors.Is(err, io.EOF); r, err = source.Next() {
			if len(frame)+len(must(r, err)) > cap(frame) {
				frames <- frame
				frame = make([]byte, 0, 2<<20)
			}
			frame = append(frame, r...)
		}
		frames <- frame
		close(frames)
		wg.Wait()
		check(b, to.store.Sync(b.Context()))
	})
}

func BenchmarkLabelValues(b *testing.B) {
	f := newFleet(b, 0)
	for i := range *benchSeries {
		f.keys = append(f.keys, padded(i, 288))
	}
	f.live(0, 1)
	f.store.jobs.running.Wait()
	b.ResetTimer()
	req := stream.Request{End: series.MaxTime, Content: stream.LabelValues, Label: "text"}
	if records, _ := drain(must(f.store.Scan(req, selector.Filter{nil}))); records != len(f.keys) {
		b.Fatalf("%d values", records)
	}
}
