package store

import (
	"time"

	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/table"
)

// A scan is dense in an excerpt if it picks all of that one's series. A job makes hundreds of such scans, each of a range of
// keys that is over before an ordinary reader has found out that its blocks follow one another, and that the disk is cold.
// A dense scan knows both beforehand: its job will need all keys and pages, and the chunks of a batch of series lie end to end.

const (
	// maxDenseParts is how many have room for densePageBytes in what a reader's cursors may hold.
	maxDenseParts  = 16
	densePageBytes = 16 << 10
	// announceEvery is how long an excerpt's keys and pages are taken to stay in the page cache.
	announceEvery = time.Second
)

// isDenseIn reports whether the scan picks all series of e.
func (in standIns) isDenseIn(e *excerpt) bool {
	return e != nil && in.exact != nil && e.Subject == in.exact.name
}

// takeAnnouncement reports whether the caller is to announce the file's keys or pages.
func (h *handle) takeAnnouncement() bool {
	last, now := h.announced.Load(), time.Now().UnixNano()
	return time.Duration(now-last).Abs() >= announceEvery && h.announced.CompareAndSwap(last, now)
}

// prepareDense marks the dense segments of a walk that has just found its first series.
// One without any fetches nothing: each quiet night of --last opens such a scan.
func (in standIns) prepareDense(w *walk) error {
	if in.exact == nil || w.row.Key == nil {
		return nil
	}
	r, req := w.reader, w.req
	dense := where(r.segments, func(f *segmentReader) bool { return in.isDenseIn(f.excerpt) })
	if len(dense) > maxDenseParts {
		return nil
	}
	var size, readAhead int64
	for _, f := range dense {
		size, readAhead = size+f.Size, readAhead+f.readAhead
		if f.takeAnnouncement() {
			if err := f.open().PrefetchAllPages(); err != nil {
				return err
			}
		}
	}
	if req.Thin > 1 || req.Wanted != nil {
		return nil
	}
	for _, f := range dense {
		f.cursor = f.pool.DenseCursor(f.open(), densePageBytes, readAhead*f.Size/size)
		f.isDense = req.Content == stream.Samples
		r.hasDense = f.isDense
	}
	if !r.hasDense {
		return nil
	}
	return w.startBatch()
}

// expect tells the dense segments which series are read next.
func (r *reader) expect(rows []table.Row) error {
	if !r.hasDense || len(rows) == 0 {
		return nil
	}
	first, last := rows[0], rows[len(rows)-1]
	for _, f := range r.segments {
		if !f.isDense {
			continue
		}
		if err := f.focus(first.Key, first.Number).ExpectThrough(last.Key, last.Number); err != nil {
			return err
		}
	}
	return nil
}
