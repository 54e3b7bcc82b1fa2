package store

import (
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/table"
)

// A walk goes through the table for a reader. While the reader waits for the disk, the walk
// looks ahead and has the next series fetched together. A warm walk never does that.
type walk struct {
	rows   table.Merged
	reader *reader
	chunks bool // the reader needs more than summaries

	row   table.Row
	ahead []table.Row // from the one after row up to that of rows
	queue []table.Row // the memory of ahead
	text  []byte      // and of its keys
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
	if len(w.ahead) == 0 && w.reader.cold() {
		if err := w.lookAhead(); err != nil {
			return err
		}
	}
	if len(w.ahead) > 0 {
		w.row, w.ahead = w.ahead[0], w.ahead[1:]
		return nil
	}
	err := w.rows.Next()
	w.row = w.rows.Row()
	return err
}

func (w *walk) lookAhead() error {
	w.queue, w.text = w.queue[:0], w.text[:0]
	for unselected := 0; len(w.queue) < aheadSeries && len(w.text) < aheadKeyBytes && unselected < aheadUnselected; {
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
	if len(w.queue) == 0 {
		return nil
	}
	return w.reader.prefetch(w.queue, w.chunks)
}
