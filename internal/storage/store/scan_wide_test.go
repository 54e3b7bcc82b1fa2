package store

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/stream"
)

func TestAYearReadsNoMoreThanItsMonths(t *testing.T) {
	long.Only(t)
	t.Parallel()
	synctest.Test(t, testAYearReadsNoMoreThanItsMonths) // where no read is slow, which would start prefetching
}

func testAYearReadsNoMoreThanItsMonths(t *testing.T) {
	const days, month, count = 360, 30, 200
	disk := &meteredDisk{FS: vfs.NewMem(), suffix: ".samples"}
	s, m := newStore(t, Options{FS: disk}), model{}
	for n := range int64(days) {
		saveMinute(t, s, m, 0, count, n*day)
		flush(t, s)
	}
	pagesRead := func(first, end, lendable int64) int64 {
		req := stream.Scan{Borrow: func(bytes int64) int64 { return min(bytes, lendable) }, Request: stream.Request{Start: first * day, End: end*day - 1}}
		before := disk.pages.Load()
		check(t, compare(must(drain(s.Scan(req, everything))), m.records(req.Request, everything)))
		return disk.pages.Load() - before
	}
	var months int64
	for first := int64(0); first < days; first += month {
		months += pagesRead(first, first+month, 1<<30)
	}
	if year := pagesRead(0, days, 1<<30); year > months {
		t.Errorf("the year took %d pages, and its months %d", year, months)
	}
	if year := pagesRead(0, days, 3<<20); year > months+days*count {
		t.Errorf("with room only for its cursors, the year's %d chunks took %d pages", days*count, year)
	}
}
