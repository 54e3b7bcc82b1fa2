package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/storage/store/table"
)

// An inspection finds out which segments hold deleted or replaced samples, so that no other is rewritten. It reads no chunk.
type inspection struct {
	store    *Store
	contents *contents
	removals removals
	// known are the series that the table has keys for. It is nil until it is needed.
	known *roaring64.Bitmap
}

// inspectSegments marks those that hold deleted or replaced samples for a purge, and records that the others hold none.
func (s *Store) inspectSegments(c *contents, r removals, segments []*segmentFile) (err error) {
	in := inspection{store: s, contents: c, removals: r}
	var clean []*segmentFile
	for _, f := range segments {
		var affected bool
		if affected, err = in.isAffected(f); err != nil {
			break
		}
		if affected {
			s.jobs.update(func() { f.affected = true })
		} else {
			clean = append(clean, f)
		}
	}
	if len(clean) == 0 {
		return err
	}
	durable := c.State.Index
	return errors.Join(err, s.commit(nil, nil, func(c *contents) {
		for _, f := range clean {
			marked := *f
			marked.Deleted, marked.Replaced = max(f.Deleted, r.index), durable
			c.Segments[slices.Index(c.Segments, f)] = &marked
		}
	}))
}

func (in *inspection) isAffected(f *segmentFile) (bool, error) {
	reader := newMergeReader(in.contents, in.removals, []*segmentFile{f})
	if hides, err := in.search(reader); hides || err != nil {
		return hides, err
	}
	// The search goes by the table. A series that has been dropped since a deletion may have left that already.
	for t := range reader.tombstones.all {
		if t.Generation < in.contents.State.Generation || in.contents.Breaks > 0 {
			return in.holdsUnknownSeries(f)
		}
	}
	return false, nil
}

var errFound = errors.New("found")

// search reports whether a reader of one segment may hide any of its samples.
func (in *inspection) search(reader *reader) (bool, error) {
	var filter selector.Filter
	for t := range reader.tombstones.all {
		filter = append(filter, t.filter...)
	}
	var selection *table.Selection
	if len(reader.replacers) == 0 && table.BeatsReading(filter) {
		selection = table.NewSelection(filter, nil, false)
	}
	err := in.store.rowsOf(tableCursors(in.contents.Tables, nil, reader.numbers, selection))(func(row table.Row) error {
		reader.focus(row.Key, row.Number, allTimes)
		if reader.masked == 0 {
			return nil
		}
		hides, err := reader.masks[0].MayHide()
		if hides {
			return errFound
		}
		return err
	})
	if errors.Is(err, errFound) {
		return true, nil
	}
	return false, err
}

// holdsUnknownSeries reports whether f has samples under a number that the table has no key for.
// Pages are found by key, so it has to read them all.
func (in *inspection) holdsUnknownSeries(f *segmentFile) (found bool, err error) {
	if err := in.listKnown(); err != nil {
		return false, err
	}
	if in.known.Rank(f.LastNumber)-in.known.Rank(f.FirstNumber-1) > f.LastNumber-f.FirstNumber {
		return false, nil // no number in its range is missing
	}
	pages := f.open().Pages()
	for more := true; more && !found && err == nil; err = cmp.Or(err, in.store.stopped()) {
		more, err = pages.Next(func(number uint64, _ int64) { found = found || !in.known.Contains(number) })
	}
	return found, err
}

func (in *inspection) listKnown() error {
	if in.known != nil {
		return nil
	}
	in.known = roaring64.New()
	return in.store.rowsOf(tableCursors(in.contents.Tables, nil, allNumbers, nil))(func(row table.Row) error {
		in.known.Add(row.Number)
		return nil
	})
}
