package store

import (
	"slices"

	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/read"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// standIns puts excerpts in the place of their origins, for a scan whose series belong to each of some subjects.
type standIns struct {
	*version.Contents
	subjects []*version.Subject
	exact    *version.Subject // one of them that has no other series, or nil
	open     func(*version.TableFile, *table.Selection, int64) table.Cursor
}

// standIns gives none to a sweep, whose findings drop series on all replicas.
func (s *scan) standIns() standIns {
	covers := func(candidate *version.Subject) bool {
		return s.list == nil && s.filter.Filter.Implies(candidate.Filter)
	}
	in := standIns{Contents: &s.view.Contents, subjects: version.Where(s.view.Subjects, covers), open: s.openTable}
	if i := slices.IndexFunc(in.subjects, func(c *version.Subject) bool { return c.Filter.Implies(s.filter.Filter) }); i >= 0 {
		in.exact = in.subjects[i]
	}
	return in
}

// best returns the smallest excerpt of a file that serves, or nil.
func (in standIns) best(origin int64, serves func(*version.Excerpt) bool) (best *version.Excerpt) {
	for _, s := range in.subjects {
		if e := in.ExcerptOf(origin, s); e != nil && serves(e) && (best == nil || e.Bytes() < best.Bytes()) {
			best = e
		}
	}
	return best
}

// TableCursors returns cursors over the tables that hold some numbers. The exact subject's excerpts get exactSelection.
func (in standIns) tableCursors(numbers version.NumberRange, selection, exactSelection *table.Selection) (cursors []table.Cursor) {
	tables := read.TablesOf(in.Tables, numbers)
	for _, f := range tables {
		e, its := in.best(f.Number, func(e *version.Excerpt) bool { return e.Form == version.FullCopy }), selection
		if e != nil {
			f = e.Table
		}
		if in.isDenseIn(e) && f != nil {
			if its = exactSelection; f.TakeAnnouncement() {
				f.Open().PrefetchAllKeys()
			}
		}
		if f != nil {
			cursors = append(cursors, in.open(f, its, version.TableReadAheadBytes/int64(len(tables))))
		}
	}
	return cursors
}

// segments returns at least those of all that overlap span, the oldest first.
func (in standIns) segments(all []*version.SegmentFile, span piece.Range, content stream.Content) (segments []*version.SegmentFile) {
	if len(in.subjects) == 0 {
		return all
	}
	for _, f := range all {
		if !f.Times.Overlaps(span) {
			continue
		}
		e := in.best(f.Number, func(e *version.Excerpt) bool {
			isCutAt := func(t int64) bool { return f.IsCutAt(t) && !slices.Contains(e.Cuts, t) }
			return e.Form == version.FullCopy || e.Form == version.Summaries && content == stream.Digests && !isCutAt(span.Start) && !isCutAt(span.End+1)
		})
		if e == nil {
			segments = append(segments, f)
			continue
		}
		for _, part := range e.Parts {
			standIn := *f // with what the manifest knows of deletions and replacements
			standIn.Record, standIn.Info, standIn.Origin, standIn.Excerpt = part.Record, part.Info, f, e
			segments = append(segments, &standIn)
		}
	}
	return segments
}
