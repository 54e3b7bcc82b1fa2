package read

import (
	"cmp"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A RowSource visits series in key order, until that fails.
type RowSource func(visit func(table.Row) error) error

// RowsOf returns the selected series of some parts of the table.
func RowsOf(s *version.Set, parts []table.Cursor) RowSource { return RowsBetween(s, parts, nil, nil) }

// RowsBetween is RowsOf from one key through another. An empty key is no bound.
func RowsBetween(s *version.Set, parts []table.Cursor, from, through series.Key) RowSource {
	return func(visit func(table.Row) error) error {
		var rows table.Merged
		err := rows.Seek(parts, from, through)
		for err == nil && rows.Row().Key != nil {
			if row := rows.Row(); row.Selected {
				err = visit(row)
			}
			if err == nil {
				err = cmp.Or(rows.Next(), s.Stopped())
			}
		}
		return err
	}
}
