package store

import (
	"context"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// listInFrames closes the scan after every so many records, and opens it again at its cursor, as a pump does for a slow reader.
func listInFrames(t *testing.T, s *Store, req stream.Request, frameRecords int) (records []stream.Record) {
	for source := must(s.Scan(stream.Scan{Request: req}, everything)); ; {
		record, err := source.Next()
		if errors.Is(err, io.EOF) {
			source.Close()
			return records
		}
		if check(t, err); record.Kind() == stream.Progress {
			continue
		}
		if records = append(records, slices.Clone(record)); len(records)%frameRecords == 0 {
			req.After.Set(record.Position())
			source.Close()
			source = must(s.Scan(stream.Scan{Request: req}, everything))
		}
	}
}

func TestAListThatIsParkedAfterEachFrameDoesLittleAgain(t *testing.T) {
	long.Only(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const count = 30_000
		metered := &meteredDisk{FS: vfs.NewMem(), suffix: version.SegmentSuffix}
		s, m := newStore(t, Options{FS: metered}), model{}
		saveMinute(t, s, m, 0, count, epoch)
		flush(t, s)
		req := stream.Request{Start: epoch, End: epoch + day, Content: stream.LabelValues, Label: "id"}
		check(t, compare(listInFrames(t, s, req, count+1), m.records(req, everything)))
		whole := metered.pages.Swap(0)
		check(t, compare(listInFrames(t, s, req, 400), m.records(req, everything)))
		if parked := metered.pages.Load(); parked > 5*whole {
			t.Errorf("the list took %d pages in frames, and %d in one go", parked, whole)
		}
	})
}

func TestAListWithinADayReadsChunksOnlyWhereAGapMayCoverItsRange(t *testing.T) {
	long.Only(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const hour = 60 * minute
		metered := &meteredDisk{FS: vfs.NewMem(), suffix: version.SegmentSuffix}
		s, m := newStore(t, Options{FS: metered}), model{}
		for i := range 300 {
			samples := evenly(epoch, minute, 1440, 1)
			samples.Times[1] += int64(i % 2) // so the times are not even
			if i < 3 {                       // nothing between 10:00 and 11:00, 12:00 or 15:00
				resumed := []int{11, 12, 15}[i] * 60
				samples.Times, samples.Values = slices.Delete(samples.Times, 601, resumed), slices.Delete(samples.Values, 601, resumed)
			}
			save(t, s, numbered(i), samples)
			m.add(numbered(i), samples)
		}
		flush(t, s)
		for _, start := range []int64{10 * hour, 10*hour + 1} {
			for _, end := range []int64{11*hour - 1, 11 * hour, 12*hour - 1, 12 * hour, 15*hour - 1, 15 * hour} {
				metered.pages.Store(0)
				req := stream.Request{Start: epoch + start, End: epoch + end, Content: stream.LabelValues, Label: "id"}
				check(t, compare(must(drain(s.Scan(stream.Scan{Request: req}, everything))), m.records(req, everything)))
				if reads := metered.pages.Load(); reads > 10 {
					t.Errorf("listing 300 series from %d to %d took %d reads", start, end, reads)
				}
			}
		}
	})
}

// A lister asks one store for the same list again and again.
type lister struct {
	*testing.T
	store *Store
	model model
	req   stream.Request
}

func newLister(t *testing.T, count int) lister {
	l := lister{t, newStore(t, Options{Ledger: flow.NewStorageLedger(64 << 20)}), model{}, stream.Request{
		Start: epoch + day, End: epoch + 2*day, Content: stream.LabelValues, Label: "id",
	}}
	saveMinute(t, l.store, l.model, 0, count, epoch+day)
	flush(t, l.store)
	return l
}

// list checks the answer, and returns how often the selector was tried.
func (l lister) list() int64 {
	l.Helper()
	filter, counter := filterFor(`{id=~"m.+"}`), &tryCounter{Context: l.Context()}
	check(l, compare(must(drain(l.store.Scan(stream.Scan{Request: l.req}, filter.WithContext(counter, func() {})))), l.model.records(l.req, filter)))
	return int64(counter.tries)
}

func TestAListIsRememberedThroughWritesAndStaysExact(t *testing.T) {
	long.Only(t)
	t.Parallel()
	const count = 15_000 // two passes
	l := newLister(t, count)
	s, m := l.store, l.model
	first := l.list()
	saveMinute(t, s, m, 0, count, epoch+day+minute)
	l.req.End += minute
	if again := l.list(); first < count || again > 10 {
		t.Errorf("the list tried %d values, and after live writes %d", first, again)
	}
	remove := func(text string) {
		must(apply(s, deletion(s, text, epoch, epoch+3*day)))
		m.remove(filterFor(text), epoch, epoch+3*day)
	}
	for _, change := range []func(){
		func() { saveMinute(t, s, m, count, count+2, epoch+day) }, // new series
		func() { // and some outside the range
			saveMinute(t, s, m, count+2, count+9, epoch+day)
			saveMinute(t, s, m, count+9, count+99, epoch)
		},
		func() { saveMinute(t, s, m, count+80, count+81, epoch+day) }, // a late sample for one of those
		func() { saveMinute(t, s, m, -1, 0, epoch+day) },              // before all others
		func() { remove(`{zone="1"}`) },
		func() { check(t, runSweep(s)) },
		func() { saveMinute(t, s, m, 1, 2, epoch+day) }, // a dropped series returns
	} {
		change()
		l.list()
		flush(t, s)
		l.list()
	}
}

func TestACancelledListLeavesNoWrongInventory(t *testing.T) {
	t.Parallel()
	l := newLister(t, 100)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, l.req.Content = range []stream.Content{stream.LabelValues, stream.Keys} {
		must(drain(l.store.Scan(stream.Scan{Request: l.req}, filterFor(`{id=~"m.+"}`).WithContext(ctx, func() {}))))
		if first, again := l.list(), l.list(); first < 100 || again > 10 {
			t.Errorf("the selector was tried %d times, and then %d", first, again)
		}
	}
}

func TestAListOfFewSeriesAmongManyEndedOnesLeavesNoWrongInventory(t *testing.T) {
	t.Parallel()
	l := newLister(t, 10)
	saveMinute(t, l.store, l.model, 10, 5000, epoch)
	saveMinute(t, l.store, l.model, 4000, 4001, epoch+day)
	l.list()
	flush(t, l.store)
	l.req.Start = epoch
	l.list()

	l = newLister(t, 0) // and so few series that their keys could be kept
	saveMinute(t, l.store, l.model, 0, 1300, epoch)
	flush(t, l.store)
	saveMinute(t, l.store, l.model, 0, 1, epoch+day)
	for _, l.req.Start = range []int64{epoch + day, epoch} {
		l.req.Content = stream.Keys
		l.list()
	}
}

func TestEvidenceKnowsOfADeletionOutsideItsRange(t *testing.T) {
	t.Parallel()
	l := newLister(t, 0)
	samples := evenly(epoch, minute, 1440, 1)
	save(t, l.store, numbered(1), samples)
	l.model.add(numbered(1), samples)
	flush(t, l.store)
	l.store.versions.Committing.Lock() // so nothing is purged
	defer l.store.versions.Committing.Unlock()
	must(apply(l.store, deletion(l.store, "*", epoch+day/2, epoch+day)))
	l.model.remove(everything, epoch+day/2, epoch+day)
	for _, l.req.Start = range []int64{epoch, epoch + day/2} {
		l.req.End = l.req.Start + day/4
		l.list()
	}
}

func TestEvidenceFromSeveralSegmentsAddsUp(t *testing.T) {
	t.Parallel()
	const hour = 60 * minute
	l := newLister(t, 0)
	for _, at := range []int64{epoch - hour, epoch + hour} {
		saveMinute(t, l.store, l.model, 0, 100, at)
		flush(t, l.store)
	}
	for i, start := range []int64{epoch - 3*hour, epoch, epoch - 2*hour} {
		l.req.Start, l.req.End = start, start+2*hour
		if tries := l.list(); i == 2 && tries > 10 {
			t.Errorf("a range that was seen before tried %d values", tries)
		}
	}
	l.req.Start, l.req.End = epoch-hour+1, epoch+hour-1
	l.list()
}

func TestAListOfValuesPassesOverThoseOfEndedSeries(t *testing.T) {
	long.Only(t)
	t.Parallel()
	const ended = 40_000
	disk, m := &meteredDisk{FS: vfs.NewMem(), suffix: version.TableSuffix}, model{}
	s := newStore(t, Options{FS: disk})
	saveMinute(t, s, m, 0, ended, epoch)
	for i := 0; i < ended; i += ended / 20 {
		saveMinute(t, s, m, i, i+1, epoch+day)
	}
	flush(t, s)
	pagesFor := func(req stream.Request) int64 {
		before := disk.pages.Load()
		check(t, compare(must(drain(s.Scan(stream.Scan{Request: req}, filterFor("*")))), m.records(req, filterFor("*"))))
		return disk.pages.Load() - before
	}
	values := pagesFor(stream.Request{Start: epoch + day, End: epoch + 2*day, Content: stream.LabelValues, Label: "id"})
	if keys := pagesFor(stream.Request{Start: epoch + day, End: epoch + 2*day, Content: stream.Keys}); 2*values > 5*keys {
		t.Errorf("the values take %d pages of the table, and their series %d", values, keys)
	}
}
