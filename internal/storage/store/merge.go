package store

import (
	"slices"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/table"
)

// newMergeReader returns a reader of some segments, without the samples that have been deleted or replaced.
func newMergeReader(c *contents, r removals, inputs []*segmentFile) *reader {
	inOrder := where(c.Segments, func(f *segmentFile) bool { return slices.Contains(inputs, f) })
	tombstones := r.tombstones.pick(func(t *tombstone) bool {
		return t.Index <= r.index && slices.ContainsFunc(inputs, t.hides)
	})
	reader := newReader(inOrder, tombstones, readAheadBytes)
	reader.subtractReplacers(c)
	return reader
}

// mergeSegments writes a job's segments anew, in the place of the newest of them.
func (s *Store) mergeSegments(l *layout, j fileJob) error {
	c, r, inputs := l.contents, l.removals, j.segments
	pause := s.throttleOf(j).pause
	var rest []*segmentFile
	if j.frontBytes > 0 {
		left, err := inputs[0].open().WithoutFront(j.frontBytes, pause)
		if err != nil {
			return err
		}
		f, err := s.linkRest(inputs[0], left)
		if err != nil {
			return err
		}
		rest = append(rest, f)
	}
	stub, keys := stubOf(inputs), l.joinable(j)
	outputs, err := s.writeSegments(j.cuts, func(w *segmentWriter) error {
		w.pause = pause
		if keys != nil {
			return w.join(inputs)
		}
		if rest != nil {
			w.from, w.through = inputs[0].Moved.End().Key, rest[0].Moved.End()
		}
		reader := newMergeReader(c, r, inputs)
		stub = j.prepareStub(w, reader)
		return w.copy(c.Tables, nil, reader, piece.Range{Start: r.purged, End: series.MaxTime})
	})
	if err != nil {
		s.discardAll(filesOf(rest))
		return err
	}
	durable, replacing := c.State.Index, c.replacementsLeft(inputs)
	covered := !slices.ContainsFunc(inputs, func(f *segmentFile) bool { return !f.covered.Load() })
	added := slices.Concat(outputs, rest)
	return s.commit(filesOf(added), nil, func(c *contents) {
		for _, out := range outputs {
			out.Deleted, out.Replaced, out.replacements = r.index, durable, replacing.within(out.Times)
			out.Stub, out.keys = stub.of(out), keys
			out.Since = c.State.Index               // and not durable: an edit during the merge may have missed all inputs
			out.Provisional = inputs[0].Provisional // only a purge takes one that still is
			out.MendOf = inputs[0].MendOf
		}
		for _, f := range rest {
			f.follow(inputs[0])
		}
		for _, f := range added {
			f.covered.Store(covered)
			f.listedIn.Store(listedTogether(inputs))
		}
		c.Segments = replaceFiles(c.Segments, inputs, added)
	})
}

func timesOf(segments []*segmentFile) piece.Range {
	times := noTimes
	for _, f := range segments {
		times = times.Hull(f.Times)
	}
	return times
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

// mergeTables writes one table in the place of some neighbours, without the dropped series.
func (s *Store) mergeTables(c *contents, inputs []*tableFile) error {
	rows := s.rowsOf(tableCursors(inputs, nil, allNumbers, nil))
	return s.replaceTables(c, inputs, s.newThrottle(mergeTables), func(add func(table.Row) error) error {
		return rows(func(row table.Row) error {
			if c.Dropped.has(row.Number) {
				return nil
			}
			return add(row)
		})
	}, nil)
}

// replaceTables puts rows in the place of some neighbours. The rows must leave out what c has dropped.
// also, if set, is a further change in the same commit.
func (s *Store) replaceTables(c *contents, inputs []*tableFile, t *throttle, rows rowSource, also func(*contents)) error {
	outputs, err := s.writeTable(t.pace(rows))
	if err != nil {
		return err
	}
	gone, numbers := c.Dropped, inputs[0].numbers().hull(inputs[len(inputs)-1].numbers())
	return s.commit(filesOf(outputs), nil, func(c *contents) {
		c.Tables, c.Dropped = replaceFiles(c.Tables, inputs, outputs), c.Dropped.without(gone, numbers)
		if also != nil {
			also(c)
		}
	})
}
