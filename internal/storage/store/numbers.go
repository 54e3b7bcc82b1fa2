package store

import (
	"cmp"
	"slices"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// findNumbers sets numbers to those of the series with the given IDs, or to 0 for a new one.
func (s *Store) findNumbers(v *version.View, ids []series.ID, numbers []uint64) error {
	missed := s.cache.get(ids, numbers)
	if len(missed) == 0 {
		return nil
	}
	// A series that was dropped and has come back is in two parts of the table, so the newest is asked first.
	for _, m := range slices.Backward(slices.Collect(v.Memtables)) {
		for _, i := range missed {
			if numbers[i] == 0 {
				numbers[i] = m.Series.Number(ids[i])
			}
		}
	}
	var wanted []int
	for _, f := range slices.Backward(v.Tables) {
		filter, err := s.filterOf(v, f)
		if err != nil {
			return err
		}
		wanted = wanted[:0]
		for _, i := range missed {
			if numbers[i] == 0 && filter.MayContain(ids[i]) {
				wanted = append(wanted, i)
			}
		}
		// In the file's order, each page is read once.
		slices.SortFunc(wanted, func(a, b int) int { return cmp.Compare(ids[a].Hi, ids[b].Hi) })
		finder := f.Open().Finder()
		for _, i := range wanted {
			numbers[i], err = finder.Number(ids[i])
			if err != nil {
				return err
			}
		}
	}
	for _, i := range missed {
		if v.IsDropped(numbers[i]) {
			numbers[i] = 0
		}
	}
	s.cache.put(v.Generation(), ids, numbers, missed, false)
	return nil
}

// filterOf returns a table's filter if there is room for it, and otherwise the empty one.
func (s *Store) filterOf(v *version.View, f *version.TableFile) (table.Filter, error) {
	if filter := f.LoadedFilter.Load(); filter != nil {
		return *filter, nil
	}
	if f.Damaged.Load() || v.FilterBytes()+int64(f.Filter.Size) > s.versions.Budget.Filters() {
		return nil, nil
	}
	filter, err := f.Open().ReadFilter()
	if err != nil {
		return nil, err
	}
	f.LoadedFilter.Store(&filter)
	return filter, nil
}
