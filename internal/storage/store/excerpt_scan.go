package store

import (
	"errors"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/table"
)

// standIns puts excerpts in the place of their origins, for a scan whose series belong to each of some subjects.
type standIns struct {
	*contents
	subjects []*subject
	exact    *subject // one of them that has no other series, or nil
	open     func(*tableFile, *table.Selection, int64) table.Cursor
}

// standIns gives none to a sweep, whose findings drop series on all replicas.
func (s *scan) standIns() standIns {
	covers := func(candidate *subject) bool { return s.list == nil && s.filter.Filter.Implies(candidate.filter) }
	in := standIns{contents: &s.view.contents, subjects: where(s.view.subjects, covers), open: s.openTable}
	if i := slices.IndexFunc(in.subjects, func(c *subject) bool { return c.filter.Implies(s.filter.Filter) }); i >= 0 {
		in.exact = in.subjects[i]
	}
	return in
}

// best returns the smallest excerpt of a file that serves, or nil.
func (in standIns) best(origin int64, serves func(*excerpt) bool) (best *excerpt) {
	for _, s := range in.subjects {
		if e := in.excerptOf(origin, s); e != nil && serves(e) && (best == nil || e.bytes() < best.bytes()) {
			best = e
		}
	}
	return best
}

// tableCursors returns cursors over the tables that hold some numbers. The exact subject's excerpts get exactSelection.
func (in standIns) tableCursors(numbers numberRange, selection, exactSelection *table.Selection) (cursors []table.Cursor) {
	tables := tablesOf(in.Tables, numbers)
	for _, f := range tables {
		e, its := in.best(f.Number, func(e *excerpt) bool { return e.Form == fullCopy }), selection
		if e != nil {
			f = e.Table
		}
		if in.isDenseIn(e) && f != nil {
			if its = exactSelection; f.takeAnnouncement() {
				f.open().PrefetchAllKeys()
			}
		}
		if f != nil {
			cursors = append(cursors, in.open(f, its, tableReadAheadBytes/int64(len(tables))))
		}
	}
	return cursors
}

// segments returns at least those of all that overlap span, the oldest first.
func (in standIns) segments(all []*segmentFile, span piece.Range, content stream.Content) (segments []*segmentFile) {
	if len(in.subjects) == 0 {
		return all
	}
	for _, f := range all {
		if !f.Times.Overlaps(span) {
			continue
		}
		e := in.best(f.Number, func(e *excerpt) bool {
			isCutAt := func(t int64) bool { return f.IsCutAt(t) && !slices.Contains(e.Cuts, t) }
			return e.Form == fullCopy || e.Form == summaries && content == stream.Digests && !isCutAt(span.Start) && !isCutAt(span.End+1)
		})
		if e == nil {
			segments = append(segments, f)
			continue
		}
		for _, part := range e.Parts {
			standIn := *f // with what the manifest knows of deletions and replacements
			standIn.record, standIn.Info, standIn.origin, standIn.excerpt = part.record, part.Info, f, e
			segments = append(segments, &standIn)
		}
	}
	return segments
}

// IsCutAt is that of the Info, but knows an excerpt's cuts.
func (f *segmentFile) IsCutAt(t int64) bool {
	return f.Info.IsCutAt(t) && (f.excerpt == nil || !slices.Contains(f.excerpt.Cuts, t))
}

// isExcerptDamage reports whether a scan that has failed with err can go on with the origins, once the store has noticed err.
func isExcerptDamage(err error) bool {
	damage, ok := errors.AsType[*disk.CorruptError](err)
	return ok && strings.HasSuffix(damage.Path, excerptSuffix)
}
