package table

import (
	"errors"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// Salvage reads what is left of a damaged file, in key order. It calls visit for each series that it can
// read, and gap for each run that it cannot, with the keys on both sides of that. An empty key is no bound.
func (f *File) Salvage(visit func(Row) error, gap func(after, before series.Key) error) error {
	var (
		keys  keysReader
		row   Row
		last  series.Key
		inGap bool
	)
	keys.reset(f, 0)
	for ordinal := int64(0); ordinal < keys.end(); {
		_, err := keys.read(ordinal, &row)
		if errors.Is(err, disk.ErrCorrupt) {
			ordinal, inGap = keys.blocks.PastDamage()*blockSeries, true
			continue
		}
		if err == nil && inGap {
			err, inGap = gap(last, row.Key), false
		}
		if err != nil {
			return err
		}
		if err := visit(row); err != nil {
			return err
		}
		last, ordinal = append(last[:0], row.Key...), keys.after(ordinal)
	}
	if inGap {
		return gap(last, nil)
	}
	return nil
}
