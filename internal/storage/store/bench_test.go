package store

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"

	"kestrelgrid.example/sluice/internal/base/pagecache"
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/verdict"
)

// Run the benchmarks with -benchtime 1x: each loads a store on the real disk.
var (
	benchSeries    = flag.Int("series", 100_000, "series in a benchmark's store")
	benchMinutes   = flag.Int("minutes", dayMinutes, "minutes that a benchmark writes one at a time")
	benchDays      = flag.Int("bench-days", 400, "days in the store of BenchmarkAllTime")
	benchStep      = flag.Int("step", 1, "minutes between the samples of a shuffled series; BenchmarkAllTime writes one sample in so many")
	benchExcerpts  = flag.String("excerpts", "", "a selector of the series that a benchmark's store keeps excerpts of")
	benchDeletions = flag.Int("deletions", 250, "deletions that wait in BenchmarkTombstones")
	benchShape     = flag.String("shape", "grid", "of a benchmark's samples: grid, scraped or floats")
	benchVersion4  = flag.Bool("version4", false, "log writes as a shard does in an upgrade, so that applying compares them again")
	benchMemory    = flag.Int64("memory", 852, "a benchmark store's memory in MiB; the default is that of a 2 GiB node")
)

const (
	dayMinutes = 1440
	firstDay   = 20_000 * day
)

// A fleet is series with a sample a minute. Like a grid's, they are 55% noisy
// decimals, 20% counters, 15% nearly constant and 10% full floats, and a fifth have jitter.
type fleet struct {
	*testing.B
	ids   []series.ID // of the first series
	dir   string
	store *Store

	encoder  batch.Encoder
	samples  chunk.Samples
	batch    []byte
	items    int
	pending  verdict.Pending
	last     uint64 // the log's last entry
	commands chan *verdict.Verdict
	applied  chan struct{}
	logBytes int64
	warmth   uint64
	slowest  atomic.Int64 // of all applications, in ns
}

func fleetKey(i int) (key series.Key) {
	site := series.Mix(uint64(i / 20))
	return fmt.Appendf(nil,
		"__name__\x00grid_measurement_%02d_units\x00device\x00ied-%07d\x00feeder\x00fdr-%04d-%02d\x00"+
			"phase\x00%d\x00plan\x00p%02d\x00region\x00region-%02d\x00substation\x00sub-%04d\x00vendor\x00make%d\x00",
		i%20/2, i/20, site%2400, site>>32%24, i%2, series.Mix(uint64(i))%50, site%24, site%2400, site>>40%6)
}

func fleetSample(i, m int) (int64, float64) {
	noise := series.Mix(uint64(i)<<32 | uint64(m))
	t := firstDay + int64(m)*minute + int64(1+i/20%58)*1000
	switch *benchShape {
	case "scraped":
		return scrapedSample(i, m, noise)
	case "floats":
		return t + int64(noise%999), float64(noise>>11)/(1<<53) - 0.5
	}
	if i/20%5 == 0 {
		t += int64(noise >> 40 % 101)
	}
	switch kind := i % 20; {
	case kind < 11:
		return t, float64(23000+m%dayMinutes/4+int(noise%160)) / 100
	case kind < 15:
		return t, float64(m*450 + int(noise%40))
	case kind < 18:
		return t, float64(m / 500 % 2)
	}
	return t, 0.9 + float64(noise>>11)/(1<<58)
}

// scrapedSample is like Prometheus's: every 15 s, but one scrape in four is up to 40 ms late. Of the series,
// 40% are constant, 30% count events or bytes, 10% are gauges of memory, and 20% add up seconds as floats.
func scrapedSample(i, scrape int, noise uint64) (int64, float64) {
	target := uint64(i / 500)
	t := firstDay + int64(scrape)*15_000 + int64(series.Mix(target)%15_000)
	if late := series.Mix(target<<32 | uint64(scrape)); late%4 == 0 {
		t += 3 + int64(late>>8%38)
	}
	switch kind, rate := series.Mix(uint64(i))%10, uint64(1)<<(i%23); {
	case kind < 4:
		return t, float64(i % 3)
	case kind < 7:
		return t, float64(uint64(scrape+5000)*rate + noise%rate)
	case kind < 8:
		return t, float64((rate + noise%rate) * 4096)
	}
	return t, float64(scrape+5000) + float64(noise>>11)/(1<<53)
}

func newFleet(b *testing.B, count int) *fleet {
	f := &fleet{B: b, dir: b.TempDir(), commands: make(chan *verdict.Verdict, 16), applied: make(chan struct{})}
	for i := range count {
		f.ids = append(f.ids, testHasher.ID(fleetKey(i)))
	}
	check(b, Format(vfs.Default, f.dir, testID))
	opts := Options{Memory: *benchMemory << 20}
	if *benchExcerpts != "" {
		opts.DailyJobs = expecting(dailyJob(*benchExcerpts, "Europe/Oslo", 14))
	}
	f.store = must(Open(f.dir, testID, opts))
	f.pending.Lead(0, math.MaxInt)
	go f.applyAll()
	b.Cleanup(func() {
		close(f.commands)
		check(b, f.store.Close())
	})
	return f
}

func (f *fleet) applyAll() {
	for v := range f.commands {
		if v == nil {
			f.applied <- struct{}{}
			continue
		}
		start := time.Now()
		if result := must(apply(f.store, v.Command(!*benchVersion4))); result.Stale || len(v.Refusals) > 0 {
			panic(fmt.Sprint(result, v.Refusals))
		}
		f.pending.Close(v, f.store.Applied())
		f.slowest.Store(max(f.slowest.Load(), int64(time.Since(start))))
	}
}

// add writes count minutes of a series, from minute m on. A new series goes with its key.
func (f *fleet) add(i int, isNew bool, m, count int) {
	f.samples.Reset()
	for j := range count {
		f.samples.Append(fleetSample(i, m+j))
	}
	if isNew {
		key := fleetKey(i)
		f.batch = f.encoder.Append(f.batch, testHasher.ID(key), key, f.samples)
	} else {
		f.batch = f.encoder.Append(f.batch, f.ids[i], nil, f.samples)
	}
	f.items++
	if f.items == 2000 || len(f.batch) > 512<<10 {
		f.send()
	}
}

func (f *fleet) send() {
	v, unknown, err := f.store.Judge(&f.pending, f.batch, false, nil, toTheEnd())
	if err != nil || len(unknown) > 0 {
		f.Fatalf("%d unknown series: %v", len(unknown), err)
	}
	f.last++
	check(f, f.pending.Admit(f.last, v))
	f.logBytes += int64(v.Size())
	f.commands <- v
	f.batch, f.items = f.batch[:0], 0
}

func (f *fleet) await() {
	f.send()
	f.commands <- nil
	<-f.applied
}

// live writes some minutes. Each takes the series four at a time in another order, as when many senders are gathered.
func (f *fleet) live(from, to int) {
	for m := from; m < to; m++ {
		for part := range slices.Chunk(rand.New(rand.NewPCG(1, uint64(m))).Perm(len(f.ids)/4), 64) {
			for _, n := range part {
				f.warmth += f.ids[4*n].Lo + f.ids[4*n+3].Lo // spares the harness most of its cache misses
			}
			for _, n := range part {
				for i := range 4 {
					f.add(4*n+i, m == 0, m, 1)
				}
			}
		}
		f.await()
	}
}

func (f *fleet) backfill(day int) {
	for i := range f.ids {
		f.add(i, day == 0, day*dayMinutes, dayMinutes)
	}
	f.await()
}

// usage returns the process's CPU time, and the bytes that it has read from and written to disks.
func usage() (cpu time.Duration, read, written float64) {
	var used syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &used))
	self, _ := procfs.Self()
	counters, _ := self.IO() // zero where there is no /proc
	cpu = time.Duration(used.Utime.Nano() + used.Stime.Nano())
	return cpu, float64(counters.ReadBytes), float64(counters.WriteBytes)
}

// rate reports the costs of work, which include making its batches and the merges that it sets off.
func (f *fleet) rate(name string, samples int, work func()) {
	start, logBytes := time.Now(), f.logBytes
	cpuBefore, _, writtenBefore := usage()
	work()
	f.await()
	f.ReportMetric(float64(samples)/time.Since(start).Seconds()/1e6, name+"-Msamples/s")
	f.store.jobs.Settle()
	cpu, _, written := usage()
	f.ReportMetric(float64(cpu-cpuBefore)/float64(samples), name+"-cpu-ns/sample")
	f.ReportMetric((written-writtenBefore)/float64(samples), name+"-files-B/sample")
	f.ReportMetric(float64(f.logBytes-logBytes)/float64(samples), name+"-log-B/sample")
	f.ReportMetric(time.Duration(f.slowest.Load()).Seconds(), "slowest-apply-s")
}

func (f *fleet) scan(day int64, match string, content stream.Content) (records, bytes int) {
	start := firstDay + day*chunk.Window
	req := stream.Request{Start: start, End: start + chunk.Window - 1, Content: content}
	source := must(f.store.Scan(stream.Scan{Request: req}, filterFor(match)))
	defer source.Close()
	for {
		r, err := source.Next()
		if errors.Is(err, io.EOF) {
			return records, bytes
		}
		if must(r, err).Kind() != stream.Progress {
			records, bytes = records+1, bytes+len(r)
		}
	}
}

// scans reports the best of three for each kind of scan of one day, and then a cold one.
func (f *fleet) scans(name string, day int64) {
	f.ReportMetric(float64(len(f.store.versions.Current().Segments)), name+"-segments")
	for _, kind := range []struct {
		name, match string
		content     stream.Content
	}{
		{"all", "*", stream.Samples},
		{"digests", "*", stream.Digests},
		{"scattered", `{plan="p07"}`, stream.Samples},
		{"device", `{device="ied-0000077"}`, stream.Samples},
	} {
		best := math.Inf(1)
		for range 3 {
			start := time.Now()
			records, _ := f.scan(day, kind.match, kind.content)
			best = min(best, float64(time.Since(start))/float64(records))
		}
		f.ReportMetric(best, name+"-"+kind.name+"-ns/series")
	}
	f.evict()
	start := time.Now()
	_, before, _ := usage()
	_, bytes := f.scan(day, `{plan="p07"}`, stream.Samples)
	_, after, _ := usage()
	f.ReportMetric(time.Since(start).Seconds(), name+"-cold-s")
	f.ReportMetric((after-before)/float64(bytes), name+"-cold-read/result")
}

// evict takes the store's files out of the page cache.
func (f *fleet) evict() {
	for file := range f.store.versions.Current().Files {
		opened := must(os.Open(file.Disk.Path))
		pagecache.Release(opened)
		check(f, opened.Close())
	}
}

// finishDay does what the ticks do in the minutes after midnight.
func (f *fleet) finishDay(day int64) {
	s := f.store
	check(f, s.Flush(f.Context()))
	s.jobs.FinishDay(firstDay + day*chunk.Window)
}

func BenchmarkLive(b *testing.B) {
	f := newFleet(b, *benchSeries)
	f.rate("new", len(f.ids), func() { f.live(0, 1) })
	samples := len(f.ids) * (*benchMinutes - 1)
	f.rate("live", samples, func() { f.live(1, *benchMinutes) })
	f.scans("midnight", 0)
	f.rate("finish", samples, func() { f.finishDay(0) })
	f.scans("merged", 0)
	b.ReportMetric(float64(f.store.Stats().DiskBytes)/float64(samples), "disk-B/sample")
}

// BenchmarkLate sends whole minutes again, or for the first time but late.
func BenchmarkLate(b *testing.B) {
	f, sealed := newFleet(b, *benchSeries), *benchMinutes
	send := func(name string, m int) {
		before, _, _ := usage()
		start := time.Now()
		f.live(m, m+1)
		after, _, _ := usage()
		b.ReportMetric(float64(after-before)/float64(len(f.ids)), name+"-cpu-ns")
		b.ReportMetric(float64(time.Since(start))/float64(len(f.ids)), name+"-wall-ns")
	}
	f.live(0, 3)
	f.live(4, sealed)
	flush(b, f.store)
	f.live(sealed, sealed+4)
	f.live(sealed+5, sealed+10)
	send("live", sealed+10)
	send("unsealed-repeat", sealed+3)
	send("unsealed-late", sealed+4)
	send("sealed-first", 1)
	send("sealed-repeat", 2)
	send("sealed-late", 3)
	f.evict()
	send("sealed-cold", 4)

	claim := must(f.store.jobs.ClaimAll(b.Context())) // so that the tombstone stays
	defer f.store.jobs.Release(claim, true)
	f.last++
	must(apply(f.store, deletion(f.store, `{device="none"}`, math.MinInt64, math.MaxInt64)))
	check(b, f.store.Flush(b.Context()))
	send("tombstone-first", 1)
	send("tombstone-repeat", 2)
}

func BenchmarkBackfill(b *testing.B) {
	f := newFleet(b, *benchSeries)
	f.rate("write", len(f.ids)*dayMinutes, func() { f.backfill(0) })
	f.scans("day", 0)
	f.rate("again", len(f.ids)*dayMinutes, func() { f.backfill(0) })
}

func BenchmarkThirtyDays(b *testing.B) {
	f := newFleet(b, *benchSeries)
	for day := range 30 {
		f.backfill(day)
	}
	f.store.jobs.Settle()
	f.scans("day", 17)
}

// BenchmarkChurn makes every series new each minute.
func BenchmarkChurn(b *testing.B) {
	f := newFleet(b, 0)
	f.rate("write", *benchSeries**benchMinutes, func() {
		for i := range *benchSeries * *benchMinutes {
			f.add(i, true, i / *benchSeries, 1)
		}
	})
	f.scans("day", 0)
}

// BenchmarkShuffled writes single samples in no order at all.
func BenchmarkShuffled(b *testing.B) {
	f := newFleet(b, *benchSeries)
	f.live(0, 1)
	samples := len(f.ids) * *benchMinutes
	f.rate("write", samples, func() {
		for _, n := range rand.New(rand.NewPCG(1, 2)).Perm(samples) {
			f.add(n%len(f.ids), false, n/len(f.ids)**benchStep, 1)
		}
	})
	f.scans("day", 0)
}

// BenchmarkAllTime scans every series through all days, which were written in order.
func BenchmarkAllTime(b *testing.B) {
	f := newFleet(b, *benchSeries)
	f.rate("write", len(f.ids)**benchDays*dayMinutes / *benchStep, func() {
		for m := 0; m < *benchDays*dayMinutes; m += dayMinutes {
			for i := range f.ids {
				f.add(i, m == 0, m, dayMinutes / *benchStep)
			}
			f.await()
		}
		check(b, f.store.Flush(b.Context()))
	})
	before, _, _ := usage()
	source := must(f.store.Scan(stream.Scan{Request: stream.Request{End: series.MaxTime}}, everything))
	defer source.Close()
	for _, err := source.Next(); !errors.Is(err, io.EOF); _, err = source.Next() {
		check(b, err)
	}
	after, _, _ := usage()
	b.ReportMetric(float64(after-before)/float64(len(f.ids)**benchDays), "scan-cpu-ns/piece")
	b.ReportMetric(float64(f.store.Stats().Files), "files")
}
