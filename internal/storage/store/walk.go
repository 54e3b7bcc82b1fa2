package store

import (
	"slices"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/head"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

// A walk goes through the table for a reader. It looks ahead if that lets the next series be fetched
// together: from the disk while the reader waits for that, or from a large memtable into the cache.
type walk struct {
	rows   table.Merged
	reader *reader
	chunks bool // the reader needs more than summaries

	row    table.Row
	ahead  []table.Row // from the one after row up to that of rows
	warmed int         // of ahead
	passed int         // the series so far
	queue  []table.Row // the memory of ahead
	text   []byte      // and of its keys
}

// Looking ahead ends at whichever of these comes first.
const (
	aheadSeries     = 512
	aheadKeyBytes   = 96 << 10
	aheadUnselected = 8
)

func (w *walk) seek(parts []table.Cursor, key series.Key) error {
	err := w.rows.Seek(parts, key)
	w.row, w.ahead = w.rows.Row(), nil
	return err
}

func (w *walk) next() error {
	w.passed++
	if len(w.ahead) == 0 {
		if err := w.lookAhead(); err != nil {
			return err
		}
	}
	if len(w.ahead) == 0 {
		err := w.rows.Next()
		w.row = w.rows.Row()
		return err
	}
	if w.warmed == 0 {
		w.warmed = min(len(w.ahead), head.WarmSeries)
		w.reader.warm(w.ahead[:w.warmed])
	}
	w.row, w.ahead = w.ahead[0], w.ahead[1:]
	w.warmed--
	return nil
}

func (w *walk) lookAhead() error {
	switch {
	case w.reader.cold():
		if err := w.fill(aheadSeries); err != nil || len(w.ahead) == 0 {
			return err
		}
		return w.reader.prefetch(w.ahead, w.chunks)
	case len(w.reader.large) > 0:
		// Many scans are closed after a few series.
		return w.fill(min(w.passed/2, head.WarmSeries))
	}
	return nil
}

// fill sets w.ahead to at most count series.
func (w *walk) fill(count int) error {
	w.queue, w.text = w.queue[:0], w.text[:0]
	for unselected := 0; len(w.queue) < count && len(w.text) < aheadKeyBytes && unselected < aheadUnselected; {
		if err := w.rows.Next(); err != nil {
			return err
		}
		row := w.rows.Row()
		if row.Key == nil {
			break
		}
		if !row.Selected {
			unselected++
		}
		w.text = append(w.text, row.Key...)
		row.Key = w.text[len(w.text)-len(row.Key):]
		w.queue = append(w.queue, row)
	}
	w.ahead = w.queue
	return nil
}

// cold reports whether reads are waiting for the disk.
func (r *reader) cold() bool {
	return slices.ContainsFunc(r.segments, func(f *segmentReader) bool { return f.cursor != nil && f.cursor.Cold() })
}

// warmFrom is the number of series from which a memtable is larger than the processor's caches.
const warmFrom = 8 << 10

// warm loads some series of the large memtables into the processor's cache.
func (r *reader) warm(rows []table.Row) {
	var room [head.WarmSeries]uint64
	numbers := room[:0]
	for _, row := range rows {
		numbers = append(numbers, row.Number)
	}
	for _, m := range r.large {
		m.mu.RLock()
		m.samples.Warm(numbers, true)
		m.mu.RUnlock()
	}
}

// prefetchBytes bounds the chunks that one prefetch asks for.
const prefetchBytes = 8 << 20

// prefetch has the kernel fetch what the next series need: first their pages in
// every segment, and then, if wanted, the chunks that those name.
func (r *reader) prefetch(rows []table.Row, chunks bool) error {
	defer r.rewind()
	err := r.eachSegment(rows, func(c *segment.Cursor, p *tree.Prefetcher) error {
		return c.PrefetchPage(p, r.span.Start)
	})
	if err != nil || !chunks {
		return err
	}
	limit := prefetchBytes / int64(len(rows)*len(r.segments))
	return r.eachSegment(rows, func(c *segment.Cursor, p *tree.Prefetcher) error {
		return c.PrefetchChunks(p, r.span, limit)
	})
}

// prefetchAt has the kernel fetch the pages that would hold one sample, and returns how many they are.
func (r *reader) prefetchAt(key series.Key, number uint64, t int64) (pages int, _ error) {
	for _, f := range r.segments {
		if !f.numbers().has(number) || !f.Times.Overlaps(piece.Range{Start: t, End: t}) {
			continue
		}
		prefetcher := tree.Prefetcher{File: f.disk}
		if err := f.focus(key, number).PrefetchPage(&prefetcher, t); err != nil {
			return 0, err
		}
		prefetcher.Flush()
		pages++
	}
	return pages, nil
}

func (r *reader) eachSegment(rows []table.Row, visit func(*segment.Cursor, *tree.Prefetcher) error) error {
	for _, f := range r.segments {
		prefetcher := tree.Prefetcher{File: f.disk}
		for _, row := range rows {
			if !row.Selected || !f.numbers().has(row.Number) {
				continue
			}
			if err := visit(f.focus(row.Key, row.Number), &prefetcher); err != nil {
				return err
			}
		}
		prefetcher.Flush()
	}
	return nil
}
