package store

import (
	"errors"
	"slices"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/table"
)

// newMergeReader returns a reader of some segments, without the samples that have been deleted or replaced.
func newMergeReader(c *contents, r removals, inputs []*segmentFile) *reader {
	inOrder := where(c.Segments, func(f *segmentFile) bool { return slices.Contains(inputs, f) })
	tombstones := where(r.tombstones, func(t *tombstone) bool {
		return slices.ContainsFunc(inputs, t.hides)
	})
	reader := newReader(inOrder, tombstones, readAheadBytes)
	reader.subtractOverriders(c)
	return reader
}

// mergeSegments writes one segment in the place of the newest of inputs.
func (s *Store) mergeSegments(c *contents, r removals, inputs []*segmentFile) error {
	reader := newMergeReader(c, r, inputs)
	outputs, err := s.writeSegments(nil, func(w *segmentWriter) error {
		kept := piece.Range{Start: r.purged, End: series.MaxTime}
		return w.copy(c.Tables, nil, reader, kept)
	})
	if err != nil {
		return err
	}
	durable := c.State.Index
	return s.commit(filesOf(outputs), nil, func(c *contents) {
		for _, out := range outputs {
			out.Deleted, out.Replaced = r.index, durable
			out.covered.Store(!slices.ContainsFunc(inputs, func(f *segmentFile) bool { return !f.covered.Load() }))
			for _, f := range inputs {
				out.Overrides = max(out.Overrides, f.Overrides)
			}
		}
		c.Segments = replaceFiles(c.Segments, inputs, outputs)
	})
}

// replaceFiles puts outputs in the place of the last of inputs, and removes the others.
func replaceFiles[F comparable](all, inputs, outputs []F) []F {
	last := 0
	for _, f := range inputs {
		last = max(last, slices.Index(all, f))
	}
	all = slices.Insert(all, last, outputs...)
	return slices.DeleteFunc(all, func(f F) bool { return slices.Contains(inputs, f) })
}

// purge takes the deleted, replaced and expired samples out of a segment. It writes
// the segment again only if its pages show that it may have some.
func (s *Store) purge(c *contents, r removals, f *segmentFile) error {
	inputs := []*segmentFile{f}
	if f.Times.End < r.purged {
		return s.commit(nil, nil, func(c *contents) { c.Segments = replaceFiles(c.Segments, inputs, nil) })
	}
	affected, err := s.isAffected(c, r, f)
	if err != nil {
		return err
	}
	if affected {
		return s.mergeSegments(c, r, inputs)
	}
	clean := *f
	clean.Deleted, clean.Replaced = max(f.Deleted, r.index), c.State.Index
	return s.commit(nil, nil, func(c *contents) { c.Segments[slices.Index(c.Segments, f)] = &clean })
}

var errFound = errors.New("found")

func (s *Store) isAffected(c *contents, r removals, f *segmentFile) (bool, error) {
	reader := newMergeReader(c, r, []*segmentFile{f})
	// A series that has been dropped since a deletion is not in the table, so the search would miss it.
	dropped := slices.ContainsFunc(reader.tombstones, func(t *tombstone) bool {
		return t.Generation < c.State.Generation
	})
	if f.Times.Start < r.purged || dropped {
		return true, nil
	}
	var selection *table.Selection
	if len(reader.overriders) == 0 {
		var filter selector.Filter
		for _, t := range reader.tombstones {
			filter = append(filter, t.filter...)
		}
		selection = table.NewSelection(filter, nil, false)
	}
	err := s.rowsOf(tableCursors(c.Tables, nil, reader.numbers, selection))(func(row table.Row) error {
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

// mergeTables writes one table in the place of some neighbours, without the dropped series.
func (s *Store) mergeTables(c *contents, inputs []*tableFile) error {
	rows := s.rowsOf(tableCursors(inputs, nil, allNumbers, nil))
	return s.replaceTables(c, inputs, func(add func(table.Row) error) error {
		return rows(func(row table.Row) error {
			if c.Dropped.has(row.Number) {
				return nil
			}
			return add(row)
		})
	})
}

// replaceTables puts rows in the place of some neighbours. The rows must leave out what c has dropped.
func (s *Store) replaceTables(c *contents, inputs []*tableFile, rows rowSource) error {
	outputs, err := s.writeTable(rows)
	if err != nil {
		return err
	}
	gone, numbers := c.Dropped, inputs[0].numbers().hull(inputs[len(inputs)-1].numbers())
	return s.commit(filesOf(outputs), nil, func(c *contents) {
		c.Tables, c.Dropped = replaceFiles(c.Tables, inputs, outputs), c.Dropped.without(gone, numbers)
	})
}
