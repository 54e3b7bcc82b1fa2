package compact

import (
	"cmp"
	"errors"
	"slices"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/storage/store/read"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// An inspection finds out which segments hold deleted or replaced samples, so that no other is rewritten. It reads no chunk.
type inspection struct {
	jobs     *Scheduler
	contents *version.Contents
	removals version.Removals
	// known are the series that the table has keys for. It is nil until it is needed.
	known *roaring64.Bitmap
}

// inspectSegments marks those that hold deleted or replaced samples for a purge, and records that the others hold none.
func (q *Scheduler) inspectSegments(c *version.Contents, r version.Removals, segments []*version.SegmentFile) (err error) {
	in := inspection{jobs: q, contents: c, removals: r}
	var clean []*version.SegmentFile
	for _, f := range segments {
		var affected bool
		if affected, err = in.isAffected(f); err != nil {
			break
		}
		if affected {
			q.Update(func() { f.Affected = true })
		} else {
			clean = append(clean, f)
		}
	}
	if len(clean) == 0 {
		return err
	}
	durable := c.State.Index
	return errors.Join(err, q.versions.Commit(nil, nil, func(c *version.Contents) {
		for _, f := range clean {
			marked := *f
			marked.Deleted, marked.Replaced = max(f.Deleted, r.Index), durable
			c.Segments[slices.Index(c.Segments, f)] = &marked
		}
	}))
}

func (in *inspection) isAffected(f *version.SegmentFile) (bool, error) {
	reader := read.ForMerge(in.contents, in.removals, []*version.SegmentFile{f})
	if hides, err := in.search(reader); hides || err != nil {
		return hides, err
	}
	// The search goes by the table. A series that has been dropped since a deletion may have left that already.
	for t := range reader.Tombstones.All {
		if t.Generation < in.contents.State.Generation || in.contents.Breaks > 0 {
			return in.holdsUnknownSeries(f)
		}
	}
	return false, nil
}

var errFound = errors.New("found")

// search reports whether a reader of one segment may hide any of its samples.
func (in *inspection) search(reader *read.Reader) (bool, error) {
	var filter selector.Filter
	for t := range reader.Tombstones.All {
		filter = append(filter, t.Filter...)
	}
	var selection *table.Selection
	if len(reader.Replacers) == 0 && table.BeatsReading(filter) {
		selection = table.NewSelection(filter, nil, false)
	}
	err := read.RowsOf(in.jobs.versions, read.TableCursors(in.contents.Tables, nil, reader.Numbers, selection))(func(row table.Row) error {
		reader.Focus(row.Key, row.Number, version.AllTimes)
		if reader.Masked == 0 {
			return nil
		}
		hides, err := reader.Masks[0].MayHide()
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
func (in *inspection) holdsUnknownSeries(f *version.SegmentFile) (found bool, err error) {
	if err := in.listKnown(); err != nil {
		return false, err
	}
	if in.known.Rank(f.LastNumber)-in.known.Rank(f.FirstNumber-1) > f.LastNumber-f.FirstNumber {
		return false, nil // no number in its range is missing
	}
	pages := f.Open().Pages()
	for more := true; more && !found && err == nil; err = cmp.Or(err, in.jobs.versions.Stopped()) {
		more, err = pages.Next(func(number uint64, _ int64) { found = found || !in.known.Contains(number) })
	}
	return found, err
}

func (in *inspection) listKnown() error {
	if in.known != nil {
		return nil
	}
	in.known = roaring64.New()
	return read.RowsOf(in.jobs.versions, read.TableCursors(in.contents.Tables, nil, version.AllNumbers, nil))(func(row table.Row) error {
		in.known.Add(row.Number)
		return nil
	})
}
