package table

import (
	"bytes"
	"errors"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

// A Gap is a run of series whose keys cannot be read.
type Gap struct {
	// After and Before are the keys on both sides. An empty one is no bound.
	After, Before series.Key
	first, end    int64 // of its ordinals
}

// Salvage reads what is left of a damaged file, in key order.
// It calls visit for each series that it can read, and fill for each run that it cannot.
func (f *File) Salvage(visit func(Row) error, fill func(Gap) error) error {
	return f.salvageFrom(0, visit, fill)
}

func (f *File) salvageFrom(ordinal int64, visit func(Row) error, fill func(Gap) error) error {
	var (
		keys keysReader
		row  Row
		gap  = Gap{first: ordinal, end: ordinal}
	)
	keys.reset(f, 0)
	for gap.end < keys.end() {
		_, err := keys.read(gap.end, &row)
		if errors.Is(err, disk.ErrCorrupt) {
			gap.end = keys.blocks.PastDamage() * blockSeries
			continue
		}
		if err == nil && gap.first < gap.end {
			gap.Before = row.Key
			err = fill(gap)
		}
		if err != nil {
			return err
		}
		if err := visit(row); err != nil {
			return err
		}
		next := keys.after(gap.end)
		gap = Gap{After: append(gap.After[:0], row.Key...), first: next, end: next}
	}
	if gap.first < gap.end {
		return fill(gap)
	}
	return nil
}

// Remains visits, in key order, each series from a key on that a damaged file can still read or Rebuild.
func (f *File) Remains(from series.Key, hasher series.Hasher, memory int, visit func(Row) error) error {
	var keys keysReader
	keys.reset(f, 0)
	start, err := keys.search(from, new(Row))
	if errors.Is(err, disk.ErrCorrupt) {
		start = 0
	} else if err != nil {
		return err
	}
	var last series.Key
	visitNew := func(row Row) error {
		if bytes.Compare(row.Key, from) < 0 || bytes.Compare(row.Key, last) <= 0 {
			return nil
		}
		last = append(last[:0], row.Key...)
		return visit(row)
	}
	return f.salvageFrom(start, visitNew, func(gap Gap) error { return f.rebuildPastDamage(gap, hasher, memory, visitNew) })
}

// rebuildPastDamage halves a gap until the blocks that cannot be rebuilt stand alone. It may visit a series again.
func (f *File) rebuildPastDamage(gap Gap, hasher series.Hasher, memory int, visit func(Row) error) error {
	err := f.Rebuild(gap, hasher, memory, visit)
	if !errors.Is(err, disk.ErrCorrupt) {
		return err
	}
	if gap.end-gap.first <= blockSeries {
		return nil
	}
	front, back := gap, gap
	front.end = (gap.first + gap.end) / 2
	back.first = front.end
	if err := f.rebuildPastDamage(front, hasher, memory, visit); err != nil {
		return err
	}
	return f.rebuildPastDamage(back, hasher, memory, visit)
}

// Rebuild visits the series of a gap that follow gap.After, in key order. It puts their keys together from the
// postings, which list every label of every series, and looks each up by its ID. It holds about memory bytes.
func (f *File) Rebuild(gap Gap, hasher series.Hasher, memory int, visit func(Row) error) error {
	const sliceBytes = 24
	finder, batch := f.Finder(), int64(max(memory/(2*f.LongestKey+sliceBytes), 1))
	for first := gap.first; first < gap.end; {
		keys, err := f.keysInPostings(first, min(batch, gap.end-first))
		if err != nil || len(keys) == 0 {
			return err
		}
		for _, key := range keys {
			if bytes.Compare(key, gap.After) <= 0 {
				continue
			}
			number, err := finder.Number(hasher.ID(key))
			if err == nil && number == 0 {
				err = disk.Corrupt(f.Disk.Path, "the postings list series %.200v, which has no ID", key)
			}
			if err == nil {
				err = visit(Row{Key: key, Number: number})
			}
			if err != nil {
				return err
			}
		}
		first += int64(len(keys))
	}
	return nil
}

// keysInPostings returns the keys of up to count ordinals from first on, but of no more than one group.
// An ordinal that belongs to no series has an empty key. There are none after the last series.
func (f *File) keysInPostings(first, count int64) ([]series.Key, error) {
	var postings tree.Cursor
	postings.Reset(f.Disk, f.Postings, 0)
	if err := postings.Seek(be.AppendUint64(nil, uint64(first))); err != nil || !postings.Valid() {
		return nil, err
	}
	malformed, name := disk.Corrupt(f.Disk.Path, "malformed postings"), postings.AppendKey(nil)
	if len(name) != groupNameBytes || len(postings.Value()) != 8 {
		return nil, malformed
	}
	start, last := int64(le.Uint64(postings.Value())), int64(be.Uint64(name))
	if last < first {
		return nil, malformed
	}
	var (
		keys   = make([]series.Key, min(count, last+1-first))
		entry  []byte
		listed bitmap
	)
	for { // labels come in the order that they have in a key
		if err := postings.Next(); err != nil || !postings.Valid() {
			return keys, err
		}
		entry = postings.AppendKey(entry[:0])
		label, inGroup := bytes.CutPrefix(entry, name)
		if !inGroup {
			return keys, nil
		}
		if string(label) == piece.SampleLabel {
			continue
		}
		if listed = (bitmap{}); !listed.addList(postings.Value()) {
			return nil, malformed
		}
		end := min(first+int64(len(keys))-start, groupSpan)
		for i := listed.next(max(first-start, 0)); i < end; i = listed.next(i + 1) {
			keys[start+i-first] = append(keys[start+i-first], label...)
		}
	}
}
