package compact

import (
	"slices"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/output"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/read"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// mergeSegments writes a job's segments anew, in the place of the newest of them.
func (q *Scheduler) mergeSegments(l *Layout, j Job) error {
	c, r, inputs := l.Contents, l.Removals, j.Segments
	pause := q.throttleOf(j).Pause
	var rest []*version.SegmentFile
	if j.frontBytes > 0 {
		left, err := inputs[0].Open().WithoutFront(j.frontBytes, pause)
		if err != nil {
			return err
		}
		f, err := q.LinkRest(inputs[0], left)
		if err != nil {
			return err
		}
		rest = append(rest, f)
	}
	record, keys := version.StubOf(inputs), l.joinable(j)
	outputs, err := output.WriteSegments(q.versions, j.cuts, func(w *output.SegmentWriter) error {
		w.Pause = pause
		if keys != nil {
			return w.Join(inputs)
		}
		if rest != nil {
			w.From, w.Through = inputs[0].Moved.End().Key, rest[0].Moved.End()
		}
		reader := read.ForMerge(c, r, inputs)
		record = j.prepareStub(w, reader)
		return w.Copy(c.Tables, nil, reader, piece.Range{Start: r.Purged, End: series.MaxTime})
	})
	if err != nil {
		q.versions.DiscardAll(version.FilesOf(rest))
		return err
	}
	durable, replacing := c.State.Index, c.ReplacementsLeft(inputs)
	covered := !slices.ContainsFunc(inputs, func(f *version.SegmentFile) bool { return !f.Covered.Load() })
	added := slices.Concat(outputs, rest)
	return q.versions.Commit(version.FilesOf(added), nil, func(c *version.Contents) {
		for _, out := range outputs {
			out.Deleted, out.Replaced, out.Replacements = r.Index, durable, replacing.Within(out.Times)
			out.Stub, out.Keys = record.Of(out), keys
			out.Since = c.State.Index               // and not durable: an edit during the merge may have missed all inputs
			out.Provisional = inputs[0].Provisional // only a purge takes one that still is
			out.MendOf = inputs[0].MendOf
		}
		for _, f := range rest {
			f.Follow(inputs[0])
		}
		for _, f := range added {
			f.Covered.Store(covered)
			f.ListedIn.Store(listedTogether(inputs))
		}
		c.Segments = version.ReplaceFiles(c.Segments, inputs, added)
	})
}

// mergeTables writes one table in the place of some neighbours, without the dropped series.
func (q *Scheduler) mergeTables(c *version.Contents, inputs []*version.TableFile) error {
	rows := read.RowsOf(q.versions, read.TableCursors(inputs, nil, version.AllNumbers, nil))
	return q.ReplaceTables(c, inputs, q.NewThrottle(mergeTables), func(add func(table.Row) error) error {
		return rows(func(row table.Row) error {
			if c.Dropped.Has(row.Number) {
				return nil
			}
			return add(row)
		})
	}, nil)
}

// ReplaceTables puts rows in the place of some neighbours. The rows must leave out what c has dropped.
// also, if set, is a further change in the same commit.
func (q *Scheduler) ReplaceTables(c *version.Contents, inputs []*version.TableFile, t *Throttle, rows read.RowSource, also func(*version.Contents)) error {
	outputs, err := output.WriteTable(q.versions, output.Paced(rows, t.Pause))
	if err != nil {
		return err
	}
	gone, numbers := c.Dropped, inputs[0].NumberRange().Hull(inputs[len(inputs)-1].NumberRange())
	return q.versions.Commit(version.FilesOf(outputs), nil, func(c *version.Contents) {
		c.Tables, c.Dropped = version.ReplaceFiles(c.Tables, inputs, outputs), c.Dropped.Without(gone, numbers)
		if also != nil {
			also(c)
		}
	})
}

// listedTogether returns the round in which all inputs were listed, which then holds for what they are merged into.
func listedTogether(inputs []*version.SegmentFile) uint64 {
	round := inputs[0].ListedIn.Load()
	for _, f := range inputs {
		round = min(round, f.ListedIn.Load())
	}
	return round
}
