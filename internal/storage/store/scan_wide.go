package store

import (
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

// wideReadAheadBytes lets a cursor read 16 KiB of chunks at once, which are a day of about ten series.
const wideReadAheadBytes = 22 << 10

// widen borrows for a reader of more segments than ScanBytes is made for. It takes each series through all of them,
// so a cursor that cannot keep its page reads that again for every series. The pages come first, and then reading ahead.
func (r *reader) widen(req *stream.Scan) {
	var pages, ahead int64
	for _, f := range r.segments {
		pages += int64(2*f.CursorBytes() + segment.IdleCursorBytes) // used buffers may be twice as large
		if req.Content == stream.Samples && f.isLocal() {
			ahead += max(wideReadAheadBytes-f.readAhead, 0)
		}
	}
	if pages = max(pages-cursorBytes, 0); pages+ahead == 0 || req.Borrow == nil {
		return
	}
	lent := req.Borrow(pages + ahead)
	r.cursors.Grow(int(min(lent, pages)))
	for _, f := range r.segments {
		f.readAhead += max(lent-pages, 0) / int64(len(r.segments))
	}
}

// warmAfter prepares the windows after one. Between two series, the cursors of many days drop out of the processor's cache.
func (r *reader) warmAfter(index int) {
	const batch = segment.WarmCursors
	if len(r.windows) <= batch {
		return
	}
	var room [batch]*segment.Cursor
	cursorsOf := func(count int) []*segment.Cursor {
		cursors := room[:0]
		for _, w := range r.windows[index+1 : min(index+1+count, len(r.windows))] {
			if c := r.segments[w.segments[0]].cursor; c != nil {
				cursors = append(cursors, c)
			}
		}
		return cursors
	}
	if index%batch == 0 {
		segment.Warm(cursorsOf(batch))
	}
	for _, next := range cursorsOf(1) {
		next.WarmChunk()
	}
}

// coldAfterWindows is how many of its windows tell whether a wide scan's first series comes from the disk.
const coldAfterWindows = 3

// prefetchFirst asks for all the rest of that series at once, if so. Later series have the walk's batches.
// It reports whether it has turned the reader away from the series.
func (w *walk) prefetchFirst() (bool, error) {
	r := w.reader
	if w.passed > 0 || w.hasJudgedFirst || r.window < coldAfterWindows {
		return false, nil
	}
	if w.hasJudgedFirst = true; !r.cold() {
		return false, nil
	}
	defer r.rewind()
	for _, f := range r.segments {
		root := tree.Prefetcher{File: f.disk}
		root.Add(f.Directory.Block)
		root.Flush()
	}
	w.coldBatches = maxColdBatches
	first := []table.Row{w.row}
	if err := w.prefetchPages(first); err != nil {
		return true, err
	}
	return true, w.prefetchChunks(first)
}
