package store

import (
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/head"
	"kestrelgrid.example/sluice/internal/storage/store/table"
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
