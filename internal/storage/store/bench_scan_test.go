package store

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// fastest returns the least time of some scans, and their records.
func (f *fleet) fastest(req stream.Request, match string) (least time.Duration, records int) {
	least = time.Hour
	for range 9 {
		began, source := time.Now(), must(f.store.Scan(req, filterFor(match)))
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

// BenchmarkTombstones reads a day of short series, before and after 250 deletions of a meter that wait to be purged.
func BenchmarkTombstones(b *testing.B) {
	f := newFleet(b, 0)
	f.generation(0)
	flush(b, f.store)
	today := stream.Request{Start: firstDay, End: firstDay + day - 1}
	before, _ := f.fastest(today, "*")
	for _, segment := range f.store.view.Load().Segments {
		segment.damaged.Store(true) // keeps the purge away
	}
	for i := range 250 {
		must(apply(f.store, deletion(f.store, fmt.Sprintf(`{device="ied-%07d"}`, i*7), firstDay, firstDay+day)))
	}
	flush(b, f.store)
	after, records := f.fastest(today, "*")
	if n := len(f.store.view.Load().tombstones()); n != 250 || records != *benchSeries-250*20 {
		b.Fatalf("%d tombstones leave %d series", n, records)
	}
	b.ReportMetric(before.Seconds()*1e3, "before-ms")
	b.ReportMetric(after.Seconds()*1e3, "after-ms")
}
