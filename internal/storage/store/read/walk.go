package read

import (
	"kestrelgrid.example/sluice/internal/base/reuse"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/head"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A Walk goes through the table for a reader. It looks ahead if that lets the next series be fetched
// together: from the disk while the reader waits for that, or from a large memtable into the cache.
//
// For the disk it keeps three batches of series under way. While the first is read, the kernel fetches
// the chunks of the second and the pages of the third, which name its chunks.
type Walk struct {
	Rows     table.Merged
	Reader   *Reader
	Req      *stream.Scan  // says which series and chunks the reader needs
	flushing chan struct{} // holds a token for each flush under way

	Row     table.Row
	ahead   []table.Row // the rest of the first batch
	batches [3]rowBatch
	wanted  []focusedSeries // scratch for ask
	warmed  int             // of ahead
	passed  int             // the series so far
	recodes int             // the reader's, at the last batch
	// coldBatches is how many more batches are prefetched. Prefetched reads never wait,
	// so only by stopping can the walk find out whether the disk is still cold.
	coldBatches int
	// IsStepwise says that each series decides which is wanted next, so none is worth prefetching.
	IsStepwise bool
	// isRowUnused has the next batch begin with the table's current row.
	isRowUnused    bool
	hasJudgedFirst bool // see PrefetchFirst
}

// A rowBatch is some series, with their keys.
type rowBatch struct {
	rows []table.Row
	text []byte
}

// A batch ends at whichever of these comes first.
const (
	batchSeries     = 256
	batchKeyBytes   = 48 << 10
	batchUnselected = 4
	batchReads      = 8 << 10 // one for each series in each segment
)

// maxFlushes bounds the threads that ask the kernel on behalf of one walk.
const maxFlushes = 4

// announcedPerWait is about how many chunks can be announced in the time that one read waits for the disk.
// If more than one series in so many needs its chunks for a digest, those of all are announced.
const announcedPerWait = 16

// maxColdBatches is how long a walk trusts that the disk is cold.
const maxColdBatches = 32

var idleWalks reuse.Pool[Walk]

// NewWalk returns a walk for the reader of a request.
func NewWalk(r *Reader, req *stream.Scan) *Walk {
	w := idleWalks.Take()
	*w = Walk{
		Reader: r, Req: req, recodes: r.Union.Recodes,
		batches: w.batches, wanted: w.wanted,
	}
	for i := range w.batches {
		w.batches[i].rows = w.batches[i].rows[:0]
	}
	return w
}

// Close leaves the memory of w, its cursors and its reader to other walks. It is optional.
func (w *Walk) Close() {
	w.Rows.Close()
	w.Reader.Close()
	idleWalks.Put(w)
}

// Seek starts at the first series from one key through another. An empty key is no bound.
func (w *Walk) Seek(parts []table.Cursor, from, through series.Key) error {
	err := w.Rows.Seek(parts, from, through)
	w.Row = w.Rows.Row()
	return err
}

// StartBatch follows seek. It has the first series fetched with those after it, and not alone.
func (w *Walk) StartBatch() error {
	w.isRowUnused = true
	return w.Next()
}

// Next moves to the next series. After the last, Row has no key.
func (w *Walk) Next() error {
	w.passed++
	if len(w.ahead) == 0 {
		if err := w.lookAhead(); err != nil {
			return err
		}
	}
	if len(w.ahead) == 0 {
		err := w.Rows.Next()
		w.Row = w.Rows.Row()
		return err
	}
	if w.warmed == 0 {
		w.warmed = min(len(w.ahead), head.WarmSeries)
		w.Reader.Warm(w.ahead[:w.warmed])
	}
	w.Row, w.ahead = w.ahead[0], w.ahead[1:]
	w.warmed--
	return nil
}

// lookAhead sets w.ahead to the next batch, if there is one.
func (w *Walk) lookAhead() error {
	if w.Reader.cold() && !w.IsStepwise {
		w.coldBatches = maxColdBatches
	}
	first, second, third := &w.batches[0], &w.batches[1], &w.batches[2]
	first.rows = first.rows[:0]
	for range w.batches {
		if len(first.rows) > 0 || w.coldBatches == 0 && len(second.rows) == 0 && len(third.rows) == 0 {
			break
		}
		*first, *second, *third = *second, *third, *first
		if err := w.prefetch(second, third); err != nil {
			return err
		}
	}
	var err error
	switch {
	case len(first.rows) > 0:
	case w.Reader.HasDense:
		err = w.fill(first, batchSeries)
	case len(w.Reader.large) > 0:
		err = w.fill(first, min(w.passed/2, head.WarmSeries)) // many scans are closed after a few series
	}
	if w.ahead = first.rows; err != nil {
		return err
	}
	return w.Reader.expect(first.rows)
}

// prefetch asks for the chunks of second, and fills third and asks for its pages.
func (w *Walk) prefetch(second, third *rowBatch) error {
	r := w.Reader
	defer r.Rewind()
	if err := w.prefetchChunks(second.rows); err != nil {
		return err
	}
	if w.coldBatches == 0 {
		return nil
	}
	w.coldBatches--
	if err := w.fill(third, min(batchSeries, 1+batchReads/len(r.Segments))); err != nil {
		return err
	}
	err := w.prefetchPages(third.rows)
	if err != nil || len(third.rows) < batchSeries/2 { // a short batch is the last, or has series far apart
		return err
	}
	return w.prefetchDirectories()
}

func (w *Walk) prefetchPages(rows []table.Row) error {
	r := w.Reader
	return w.ask(r.Segments, rows, func(c *segment.Cursor, p *tree.Prefetcher) error { return c.PrefetchPage(p, r.span.Start) })
}

func (w *Walk) prefetchDirectories() error {
	for _, f := range w.Reader.Segments {
		if f.Cursor == nil {
			continue
		}
		prefetcher := tree.Prefetcher{File: f.Disk}
		if err := f.Cursor.PrefetchDirectory(&prefetcher); err != nil {
			return err
		}
		w.flush(f.Handle, prefetcher)
	}
	return nil
}

func (w *Walk) prefetchChunks(rows []table.Row) error {
	r := w.Reader
	recodes := r.Union.Recodes - w.recodes
	w.recodes = r.Union.Recodes
	cuts := w.Req.Content == stream.Digests // it needs only the chunks that its span cuts
	switch {
	case len(rows) == 0:
		return nil
	case w.Req.Content == stream.Samples, cuts && recodes*announcedPerWait > len(rows):
		limit := prefetchBytes / int64(len(rows)*len(r.Segments))
		return w.ask(r.Segments, rows, func(c *segment.Cursor, p *tree.Prefetcher) error {
			return c.PrefetchChunks(p, r.span, limit)
		})
	case cuts:
		cut := version.Where(r.Segments, func(f *SegmentReader) bool { return f.IsCutAt(r.span.Start) || f.IsCutAt(r.span.End+1) })
		return w.ask(cut, rows, func(c *segment.Cursor, p *tree.Prefetcher) error { return c.PrefetchCuts(p, r.span) })
	default:
		return nil
	}
}

// ask has the kernel fetch the blocks that visit finds for some series in some segments.
func (w *Walk) ask(segments []*SegmentReader, rows []table.Row, visit func(*segment.Cursor, *tree.Prefetcher) error) error {
	w.wanted = w.wanted[:0]
	for _, row := range rows {
		if row.Selected && w.Req.Wants(row.Key) {
			w.wanted = append(w.wanted, focusedSeries{key: row.Key, number: row.Number})
		}
	}
	for _, f := range segments {
		if f.IsDense {
			continue
		}
		prefetcher := tree.Prefetcher{File: f.Disk}
		if f.Cursor != nil {
			f.Cursor.Rewind()
		}
		for _, s := range w.wanted {
			if !f.mayHold(s.number) {
				continue
			}
			if err := visit(f.Focus(s.key, s.number), &prefetcher); err != nil {
				return err
			}
		}
		w.flush(f.Handle, prefetcher)
	}
	return nil
}

// flush asks for p's blocks. A long walk does so on another goroutine, since the kernel takes more CPU to start a read
// than the scan takes to use it. A short one would only wait for that goroutine, and pay for waking its thread.
func (w *Walk) flush(h *version.Handle, p tree.Prefetcher) {
	if p.IsEmpty() || w.passed < len(w.batches)*batchSeries {
		p.Flush()
		return
	}
	if w.flushing == nil {
		w.flushing = make(chan struct{}, maxFlushes)
	}
	w.flushing <- struct{}{}
	h.Users.Add(1)
	go func(flushing chan struct{}) { // w may be another walk by then
		p.Flush()
		if h.Users.Add(-1) == 0 {
			h.Close()
		}
		<-flushing
	}(w.flushing)
}

// fill takes at most count series from the table.
func (w *Walk) fill(b *rowBatch, count int) error {
	b.rows, b.text = b.rows[:0], b.text[:0]
	for unselected := 0; len(b.rows) < count && len(b.text) < batchKeyBytes && unselected < batchUnselected; {
		if w.isRowUnused {
			w.isRowUnused = false
		} else if err := w.Rows.Next(); err != nil {
			return err
		}
		row := w.Rows.Row()
		if row.Key == nil {
			break
		}
		if !row.Selected {
			unselected++
		}
		b.text = append(b.text, row.Key...)
		row.Key = b.text[len(b.text)-len(row.Key):]
		b.rows = append(b.rows, row)
	}
	return nil
}

// cold reports whether reads are waiting for the disk.
func (r *Reader) cold() bool { return r.Cursors.Cold() }

// warmFrom is the number of series from which a memtable is larger than the processor's caches.
const warmFrom = 8 << 10

// Warm loads up to head.WarmSeries series of the large memtables into the processor's cache.
func (r *Reader) Warm(rows []table.Row) {
	var room [head.WarmSeries]uint64
	numbers := room[:0]
	for _, row := range rows {
		numbers = append(numbers, row.Number)
	}
	for _, m := range r.large {
		m.Mu.RLock()
		m.Samples.Warm(numbers, true)
		m.Mu.RUnlock()
	}
}

// prefetchBytes bounds the chunks that are asked for with one batch.
const prefetchBytes = 4 << 20
