package read

import (
	"kestrelgrid.example/sluice/internal/storage/store/table"
)

// expect tells the dense segments which series are read next.
func (r *Reader) expect(rows []table.Row) error {
	if !r.HasDense || len(rows) == 0 {
		return nil
	}
	first, last := rows[0], rows[len(rows)-1]
	for _, f := range r.Segments {
		if !f.IsDense {
			continue
		}
		if err := f.Focus(first.Key, first.Number).ExpectThrough(last.Key, last.Number); err != nil {
			return err
		}
	}
	return nil
}
