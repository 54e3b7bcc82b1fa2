package read

import (
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

// wideReadAheadBytes lets a cursor read 16 KiB of chunks at once, which are a day of about ten series.
const wideReadAheadBytes = 22 << 10

// Widen borrows for a reader of more segments than ScanBytes is made for. It takes each series through all of them,
// so a cursor that cannot keep its page reads that again for every series. The pages come first, and then reading ahead.
func (r *Reader) Widen(req *stream.Scan) {
	var pages, ahead int64
	for _, f := range r.Segments {
		pages += int64(2*f.CursorBytes() + segment.IdleCursorBytes) // used buffers may be twice as large
		if req.Content == stream.Samples && f.IsLocal() {
			ahead += max(wideReadAheadBytes-f.ReadAhead, 0)
		}
	}
	if pages = max(pages-CursorBytes, 0); pages+ahead == 0 || req.Borrow == nil {
		return
	}
	lent := req.Borrow(pages + ahead)
	r.Cursors.Grow(int(min(lent, pages)))
	for _, f := range r.Segments {
		f.ReadAhead += max(lent-pages, 0) / int64(len(r.Segments))
	}
}

// warmAfter prepares the windows after one. Between two series, the cursors of many days drop out of the processor's cache.
func (r *Reader) warmAfter(index int) {
	const batch = segment.WarmCursors
	if len(r.Windows) <= batch {
		return
	}
	var room [batch]*segment.Cursor
	cursorsOf := func(count int) []*segment.Cursor {
		cursors := room[:0]
		for _, w := range r.Windows[index+1 : min(index+1+count, len(r.Windows))] {
			if c := r.Segments[w.segments[0]].Cursor; c != nil {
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

// PrefetchFirst asks for all the rest of that series at once, if so. Later series have the walk's batches.
// It reports whether it has turned the reader away from the series.
func (w *Walk) PrefetchFirst() (bool, error) {
	r := w.Reader
	if w.passed > 0 || w.hasJudgedFirst || r.window < coldAfterWindows {
		return false, nil
	}
	if w.hasJudgedFirst = true; !r.cold() {
		return false, nil
	}
	defer r.Rewind()
	for _, f := range r.Segments {
		root := tree.Prefetcher{File: f.Disk}
		root.Add(f.Directory.Block)
		root.Flush()
	}
	w.coldBatches = maxColdBatches
	first := []table.Row{w.Row}
	if err := w.prefetchPages(first); err != nil {
		return true, err
	}
	return true, w.prefetchChunks(first)
}
