package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A tryCounter counts the values that matchers with it as their context are tried on.
type tryCounter struct {
	context.Context
	tries int
}

func (c *tryCounter) Err() error {
	c.tries++
	return nil
}

func TestASeriesIsTriedOnlyOnTheDeletionsThatNameIt(t *testing.T) {
	long.Only(t)
	t.Parallel()
	const count, deletions = 3000, 250
	s, m := newStore(t, Options{}), model{}
	saveMinute(t, s, m, 0, count, epoch)
	flush(t, s)
	for _, f := range s.versions.Current().Segments {
		f.Damaged.Store(true) // so that no purge takes the tombstones away
	}
	for i := range deletions {
		match := fmt.Sprintf(`metric%d{id="meter-%07d"}`, i*7%3, i*7)
		switch i {
		case 10:
			match = `{id=~"meter-0000001|meter-0002999",zone!="0"}`
		case 20:
			match = `{id=~".*99."}`
		}
		must(apply(s, deletion(s, match, epoch, epoch+day)))
		m.remove(filterFor(match), epoch, epoch+day)
	}
	flush(t, s)
	counter, tombstones := &tryCounter{Context: t.Context()}, s.versions.Current().Deletions.All
	if len(tombstones) != deletions {
		t.Fatalf("%d deletions wait", len(tombstones))
	}
	for _, tombstone := range tombstones {
		tombstone.Filter = tombstone.Filter.WithContext(counter, func() {})
	}
	holds(t, s, m)
	if counter.tries == 0 || counter.tries > 4*count {
		t.Errorf("%d series took %d tries", count, counter.tries)
	}
}

// churned returns a store in which one series in ten has a sample on the second day, in a segment or a memtable.
func churned(t *testing.T, fs vfs.FS, count int) (*Store, model) {
	s, m := newStore(t, Options{FS: fs}), model{}
	saveMinute(t, s, m, 0, count, epoch)
	for _, first := range []int{0, 10} {
		flush(t, s)
		var items []write
		for i := first; i < count; i += 20 {
			items = append(items, write{numbered(i), evenly(epoch+day, 1, 1, 1)})
			m.add(numbered(i), evenly(epoch+day, 1, 1, 1))
		}
		must(put(s, items...))
	}
	return s, m
}

func TestAScanPassesOverSeriesThatHaveEnded(t *testing.T) {
	long.Only(t)
	t.Parallel()
	const count = 60_000
	s, m := churned(t, vfs.NewMem(), count)
	for _, match := range []string{"*", `{zone=~"0|2"}`} {
		req, filter := stream.Request{Start: epoch + day, End: epoch + 2*day}, filterFor(match)
		source := must(s.Scan(stream.Scan{Request: req}, filter))
		var records []stream.Record
		for record, err := source.Next(); !errors.Is(err, io.EOF); record, err = source.Next() {
			if must(record, err).Kind() != stream.Progress {
				records = append(records, append(stream.Record(nil), record...))
			}
			if looked := source.(interface{ Visited() uint64 }).Visited(); looked > count/5 {
				t.Fatalf("%s has looked for %d series, to find %d", match, looked, len(records))
			}
		}
		source.Close()
		check(t, compare(records, m.records(req, filter)))
	}
}

// A scan whose reads are slow looks ahead. In the bubble they take no time, however busy the machine is.
func TestAListOfLabelsReadsAboutOneSeriesForEachField(t *testing.T) {
	long.Only(t)
	t.Parallel()
	synctest.Test(t, listLabelsAndCountPages)
}

func listLabelsAndCountPages(t *testing.T) {
	metered := &meteredDisk{FS: vfs.NewMem(), suffix: version.SegmentSuffix}
	s, m := churned(t, metered, 60_000)
	for i, labels := range []map[string]string{
		{"__name__": "metric1", "id": "meter-0030000", "rare": "sealed"},
		{"__name__": "ended", "Zone": "0"},
		{"__name__": "unsealed", "new": "\x00"},
	} {
		key, samples := must(series.KeyFromMap(labels)), evenly(epoch+int64(1-i%2)*day, 1, 1, 1)
		flush(t, s)
		save(t, s, key, samples)
		m.add(key, samples)
	}
	for _, start := range []int64{epoch, epoch + day} {
		for _, label := range []string{"", "__name__", "zone", "rare"} {
			req := stream.Request{Start: start, End: epoch + 2*day, Content: stream.LabelValues, Label: label}
			if label == "" {
				req.Content = stream.LabelNames
			}
			before := metered.pages.Load()
			check(t, compare(must(drain(s.Scan(stream.Scan{Request: req}, everything))), m.records(req, everything)))
			// On the second day, four zones in five have ended. Only a look at all their series shows that.
			if pages := metered.pages.Load() - before; pages > 40 && (label != "zone" || start == epoch) {
				t.Errorf("listing %q from %d took %d pages of samples", label, start, pages)
			}
		}
	}
}
