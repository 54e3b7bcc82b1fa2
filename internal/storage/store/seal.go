package store

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/table"
)

// seal writes a frozen memtable to new files, and makes its last command the durable one.
func (s *Store) seal(c *contents, f *frozen) error {
	fresh := []*table.Fresh{f.series}
	var (
		keys    []*tableFile
		keysErr error
		writing sync.WaitGroup
	)
	// A burst of new series waits for this, so the two kinds of file are written side by side.
	writing.Go(func() { keys, keysErr = s.writeTable(s.rowsOf(tableCursors(nil, fresh, allNumbers, nil))) })
	r := newReader(nil, nil, 0)
	r.addMemtable(f.memtable, false)
	segments, err := s.writeSegments(sealCuts(&f.days), func(w *segmentWriter) error {
		return w.copy(c.Tables, fresh, r, allTimes)
	})
	writing.Wait()
	added := append(filesOf(keys), filesOf(segments)...)
	if err := cmp.Or(keysErr, err); err != nil {
		s.discardAll(added)
		return err
	}
	err = s.commit(added, f, func(c *contents) {
		for _, out := range segments {
			out.Deleted, out.Replaced, out.Overrides = f.began, f.began, f.overrides
			out.covered.Store(true)
		}
		c.State, c.Dropped = f.end, c.Dropped.with(f.dropped)
		c.Tables, c.Segments = append(c.Tables, keys...), append(c.Segments, segments...)
		if f.tombstone != nil {
			c.Tombstones = append(c.Tombstones, f.tombstone)
		}
	})
	if err == nil && s.opts.OnDurable != nil {
		s.opts.OnDurable()
	}
	return err
}

func filesOf[F interface{ file() file }](some []F) (files []file) {
	for _, f := range some {
		files = append(files, f.file())
	}
	return files
}

// newMergeReader returns a reader of some segments, without the samples that have been deleted or replaced.
func newMergeReader(c *contents, r removals, inputs []*segmentFile) *reader {
	inOrder := slices.DeleteFunc(slices.Clone(c.Segments), func(f *segmentFile) bool { return !slices.Contains(inputs, f) })
	tombstones := slices.DeleteFunc(slices.Clone(r.tombstones), func(t *tombstone) bool {
		return !slices.ContainsFunc(inputs, t.hides)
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
	return s.commit(nil, nil, func(c *contents) { c.Segments = replaceFiles(c.Segments, inputs, []*segmentFile{&clean}) })
}

var errFound = errors.New("found")

func (s *Store) isAffected(c *contents, r removals, f *segmentFile) (bool, error) {
	reader := newMergeReader(c, r, []*segmentFile{f})
	// A series that has been dropped since a deletion is not in the table, so the search would miss it.
	dropped := slices.ContainsFunc(reader.tombstones, func(t *tombstone) bool { return t.Generation < c.State.Generation })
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

// A rowSource visits series in key order, until that fails.
type rowSource func(visit func(table.Row) error) error

// rowsOf returns the selected series of some parts of the table.
func (s *Store) rowsOf(parts []table.Cursor) rowSource {
	return func(visit func(table.Row) error) error {
		var rows table.Merged
		err := rows.Seek(parts, nil)
		for err == nil && rows.Row().Key != nil {
			if row := rows.Row(); row.Selected {
				err = visit(row)
			}
			if err == nil {
				err = cmp.Or(rows.Next(), s.stopped())
			}
		}
		return err
	}
}
