package store

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/invariants"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// fastest returns the least time of some scans, and their records.
func (f *fleet) fastest(req stream.Request, match string) (least time.Duration, records int) {
	least = time.Hour
	for range 9 {
		began, source := time.Now(), must(f.store.Scan(stream.Scan{Request: req}, filterFor(match)))
		records = 0
		for record, err := source.Next(); !errors.Is(err, io.EOF); record, err = source.Next() {
			if must(record, err).Kind() != stream.Progress {
				records++
			}
		}
		source.Close()
		least = min(least, time.Since(began))
	}
	return least, records
}

func (f *fleet) reportScans(name string, dayNumber int64) {
	today := stream.Request{Start: firstDay + dayNumber*day, End: firstDay + (dayNumber+1)*day - 1}
	for _, c := range []struct {
		name, match, label string
		content            stream.Content
	}{
		{"all", "*", "", stream.Samples},
		{"device", `{device="ied-0000077"}`, "", stream.Samples},
		{"absent", `{device="ied-x"}`, "", stream.Samples},
		{"names", "*", "", stream.LabelNames},
		{"metrics", "*", "__name__", stream.LabelValues},
		{"regions", "*", "region", stream.LabelValues},
		{"devices", "*", "device", stream.LabelValues},
	} {
		today.Content, today.Label = c.content, c.label
		took, records := f.fastest(today, c.match)
		if c.name == "all" && records != *benchSeries {
			f.Fatalf("%d series, not %d", records, *benchSeries)
		}
		f.ReportMetric(took.Seconds()*1e3, name+"-"+c.name+"-ms")
	}
}

// BenchmarkRanges scans a merged day in 128 ranges of keys, as a job's tasks do, for the data replica and for the witness.
func BenchmarkRanges(b *testing.B) {
	const ranges = 128
	invariants.Enabled = false // or each buffer that a scan releases is overwritten
	defer func() { invariants.Enabled = true }()
	f := newFleet(b, *benchSeries)
	f.backfill(0)
	flush(b, f.store)
	names := must(drain(f.store.Scan(stream.Scan{Request: stream.Request{End: series.MaxTime, Content: stream.Keys}}, everything)))
	for name, content := range map[string]stream.Content{"data": stream.Samples, "witness": stream.Digests} {
		req, all := stream.Request{Start: firstDay, End: firstDay + day - 1, Content: content}, time.Duration(0)
		for part := range slices.Chunk(names, len(names)/ranges+1) {
			req.After, req.Through = series.After(req.Through, nil), part[len(part)-1].Key()
			took, records := f.fastest(req, "*")
			if all += took; records != len(part) {
				b.Fatalf("%d series, not %d", records, len(part))
			}
		}
		b.ReportMetric(all.Seconds()*1e6/ranges, name+"-µs/scan")
	}
	f.reportScans("whole", 0)
}

// generation writes a quarter of an hour on a day. Nine devices in ten have a label that is new that day.
func (f *fleet) generation(dayNumber int) {
	for i := range *benchSeries {
		version := series.Mix(uint64(dayNumber*min(i/20%10, 1))<<32|uint64(i/20)) >> 24
		key := fmt.Appendf(fleetKey(i), "version\x00%x\x00", version)
		f.samples.Reset()
		for m := range 15 {
			f.samples.Append(fleetSample(i, dayNumber*dayMinutes+m))
		}
		f.batch = f.encoder.Append(f.batch, testHasher.ID(key), key, f.samples)
		if len(f.batch) > 256<<10 {
			f.send()
		}
	}
	f.await()
}

// BenchmarkEndedSeries reads a day of short series, before and after nine have ended for each live one.
func BenchmarkEndedSeries(b *testing.B) {
	f := newFleet(b, 0)
	f.generation(0)
	f.reportScans("fresh", 0)
	flush(b, f.store)
	f.reportScans("before", 0)
	for dayNumber := 1; dayNumber <= 10; dayNumber++ {
		f.generation(dayNumber)
		flush(b, f.store)
	}
	f.reportScans("after", 10)
}

// BenchmarkTombstones reads a day of short series, before and after deletions that wait to be purged, and then purges them.
// There are as many as -deletions says, or as the store admits. Each takes one meter, and names others that do not exist.
func BenchmarkTombstones(b *testing.B) {
	list := func(i, count int) string {
		ids := []string{fmt.Sprintf("ied-%07d", i)}
		for j := range count - 1 {
			ids = append(ids, fmt.Sprintf("ied-9%06d", (i*count+j)%1e6))
		}
		return strings.Join(ids, "|")
	}
	for name, pattern := range map[string]func(meter int) string{
		"meter":  func(i int) string { return list(i, 1) },
		"list":   func(i int) string { return list(i, 200) },
		"prefix": func(i int) string { return fmt.Sprintf("ied-%07d.*", i) },
		"suffix": func(i int) string { return fmt.Sprintf(".*%07d", i) },
	} {
		b.Run(name, func(b *testing.B) { benchmarkTombstones(b, pattern) })
	}
}

func benchmarkTombstones(b *testing.B, pattern func(meter int) string) {
	f := newFleet(b, 0)
	f.generation(0)
	flush(b, f.store)
	today := stream.Request{Start: firstDay, End: firstDay + day - 1}
	before, _ := f.fastest(today, "*")
	release, admitted := holdPurges(f.store), 0
	for ; admitted < *benchDeletions; admitted++ {
		selectors := must(selector.Unlimited().Parse(fmt.Sprintf(`{device=~%q}`, pattern(admitted*7))))
		cmd, err := f.store.PrepareDeletion(selectors, firstDay, firstDay+day)
		if errors.Is(err, ErrBusy) {
			break
		}
		must(apply(f.store, must(cmd, err)))
	}
	flush(b, f.store)
	after, records := f.fastest(today, "*")
	if n := len(f.store.versions.Current().Tombstones); n != admitted || records != *benchSeries-admitted*20 {
		b.Fatalf("%d tombstones leave %d series", n, records)
	}
	began := time.Now()
	release()
	flush(b, f.store)
	b.ReportMetric(float64(admitted), "deletions")
	b.ReportMetric(before.Seconds()*1e3, "before-ms")
	b.ReportMetric(after.Seconds()*1e3, "after-ms")
	b.ReportMetric(time.Since(began).Seconds()*1e3, "purge-ms")
}

// BenchmarkMemtable scans -minutes of live samples that no seal has taken: all series, and the night's scattered 2% in 128 ranges.
func BenchmarkMemtable(b *testing.B) {
	invariants.Enabled = false
	defer func() { invariants.Enabled = true }()
	f := newFleet(b, *benchSeries)
	f.live(0, 1)
	flush(b, f.store)
	f.live(4, 4+*benchMinutes)
	req := stream.Request{Start: firstDay + minute, End: firstDay + day - 1}
	took, records := f.fastest(req, "*")
	b.ReportMetric(float64(took)/float64(records), "all-ns/series")
	const match = `{plan="p07"}`
	names := must(drain(f.store.Scan(stream.Scan{Request: stream.Request{End: series.MaxTime, Content: stream.Keys}}, filterFor(match))))
	var all time.Duration
	for part := range slices.Chunk(names, len(names)/128+1) {
		req.After, req.Through = series.After(req.Through, nil), part[len(part)-1].Key()
		took, records := f.fastest(req, match)
		if all += took; records != len(part) {
			b.Fatalf("%d series, not %d", records, len(part))
		}
	}
	b.ReportMetric(float64(all)/float64(len(names)), "ranges-ns/series")
	b.ReportMetric(float64(f.store.versions.Current().MemtableBytes())/float64(len(f.ids)**benchMinutes), "B/sample")
}
