package read

import (
	"kestrelgrid.example/sluice/internal/storage/store/segment"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// Cursors look at the rows of one series at a time in some segments, each by itself. A [Reader] would unite them.
type Cursors []*segment.Cursor

// OpenCursors returns a cursor for each segment. Together they hold a quarter of CursorBytes.
func OpenCursors(segments []*version.SegmentFile) (cursors Cursors) {
	pool := segment.NewPool(CursorBytes / 4)
	for _, f := range segments {
		cursors = append(cursors, pool.Cursor(f.Open(), 0))
	}
	return cursors
}

// Focus turns all cursors to a series.
func (cursors Cursors) Focus(row table.Row) {
	for _, c := range cursors {
		c.Focus(row.Key, row.Number)
	}
}
