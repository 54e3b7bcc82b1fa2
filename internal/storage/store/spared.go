package store

import (
	"kestrelgrid.example/sluice/internal/storage/store/read"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// surveySpared reads all keys of v's table in their order, which takes a fortieth of the time for each.
func (s *Store) surveySpared(v *version.View, onProgress func()) error {
	spared, finder := v.Deletions.Spared.Load(), v.Deletions.PickAll()
	var (
		matched []*version.Tombstone
		rows    int
	)
	return read.RowsOf(s.versions, read.TableCursors(v.Tables, nil, version.NumberRange{First: spared.First, Last: segment.MaxNumber}, nil))(func(row table.Row) error {
		if matched = finder.AppendMatches(matched[:0], row.Key); len(matched) == 0 {
			spared.Add(row.Number)
		}
		if rows++; rows%1024 == 0 {
			onProgress()
		}
		return nil
	})
}
