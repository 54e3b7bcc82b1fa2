package scan

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A dashboard sends the same selectors at each refresh. A table file never changes, and it says nothing of samples,
// so the series that a filter picks there stay the same for as long as the file exists.

// maxMatchesBytes holds about 400 series. A scan of more spends most of its time on their samples.
const maxMatchesBytes = 64 << 10

// matches are the rows of one file that a filter picks. Each is a uvarint number, and a key after its uvarint length.
type matches []byte

type matchesID struct {
	file   *disk.File
	filter filterID
}

// A filterID stands for some selectors.
type filterID [sha256.Size]byte

func filterIDOf(filter selector.Filter) filterID {
	text := make(series.Key, 0, 256)
	for _, matchers := range filter {
		text = binary.AppendUvarint(text, uint64(len(matchers)))
		for _, m := range matchers {
			text = series.AppendField(series.AppendField(append(text, byte(m.Type)), m.Name), m.Value)
		}
	}
	return sha256.Sum256(text)
}

// openTable returns a cursor over a file's selected series.
func (s *scan) openTable(f *version.TableFile, selection *table.Selection, readAhead int64) table.Cursor {
	open := func() table.Cursor {
		opened := f.Open()
		opened.Shared = s.shared
		return opened.Cursor(selection, readAhead)
	}
	if readsAll := s.record == nil && s.req.After.IsZero() && s.listing == nil && s.req.Thin <= 1; s.shared.ForContents() == nil || !readsAll {
		return open()
	}
	id := matchesID{f.Disk, filterIDOf(s.filter.Filter)}
	if known, found := s.scanner.matches.Get(id); found {
		return &matchesCursor{rest: known}
	}
	return &matchesRecorder{Cursor: open(), scan: s, id: id}
}

// A matchesRecorder is a file's cursor that puts its rows into the cache if it gets to their end.
type matchesRecorder struct {
	table.Cursor
	scan *scan // nil once it has given up
	id   matchesID
	rows matches
}

func (r *matchesRecorder) Seek(from, through series.Key) error {
	return r.note(r.Cursor.Seek(from, through))
}
func (r *matchesRecorder) Next() error { return r.note(r.Cursor.Next()) }

func (r *matchesRecorder) Narrow(subset *table.Subset) {
	r.scan, r.rows = nil, nil
	r.Cursor.Narrow(subset)
}

func (r *matchesRecorder) note(moved error) error {
	if r.scan == nil {
		return moved
	}
	switch row := r.Row(); {
	case moved != nil || r.scan.recorded+len(row.Key) > maxMatchesBytes:
		r.scan, r.rows = nil, nil
	case row.Selected:
		r.rows = append(binary.AppendUvarint(binary.AppendUvarint(r.rows, row.Number), uint64(len(row.Key))), row.Key...)
		r.scan.recorded += len(row.Key)
	case row.Key == nil && r.scan.filter.IsExact():
		r.rows = slices.Clone(r.rows)
		r.scan.scanner.matches.Put(r.id, r.rows, cap(r.rows))
	}
	return moved
}

// A matchesCursor stands in for a file's cursor that begins at the first key.
type matchesCursor struct {
	rest matches
	row  table.Row
}

func (c *matchesCursor) Seek(_, _ series.Key) error { return c.Next() }
func (c *matchesCursor) Row() *table.Row            { return &c.row }
func (*matchesCursor) Narrow(*table.Subset)         {}
func (*matchesCursor) Close()                       {}

func (c *matchesCursor) Next() error {
	if c.row = (table.Row{}); len(c.rest) > 0 {
		number, n := binary.Uvarint(c.rest)
		size, m := binary.Uvarint(c.rest[n:])
		key := series.Key(c.rest[n+m:][:size:size])
		c.row, c.rest = table.Row{Key: key, Number: number, Selected: true}, c.rest[n+m+len(key):]
	}
	return nil
}
