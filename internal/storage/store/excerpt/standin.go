package excerpt

import (
	"slices"

	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/read"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// StandIns puts excerpts in the place of their origins, for a scan whose series belong to each of some subjects.
type StandIns struct {
	*version.Contents
	Subjects []*version.Subject
	Exact    *version.Subject // one of them that has no other series, or nil
	Open     func(*version.TableFile, *table.Selection, int64) table.Cursor
}

// best returns the smallest excerpt of a file that serves, or nil.
func (in StandIns) best(origin int64, serves func(*version.Excerpt) bool) (best *version.Excerpt) {
	for _, s := range in.Subjects {
		if e := in.ExcerptOf(origin, s); e != nil && serves(e) && (best == nil || e.Bytes() < best.Bytes()) {
			best = e
		}
	}
	return best
}

// TableCursors returns cursors over the tables that hold some numbers. The exact subject's excerpts get exactSelection.
func (in StandIns) TableCursors(numbers version.NumberRange, selection, exactSelection *table.Selection) (cursors []table.Cursor) {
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
			cursors = append(cursors, in.Open(f, its, version.TableReadAheadBytes/int64(len(tables))))
		}
	}
	return cursors
}

// SegmentsIn returns at least those of all that overlap span, the oldest first.
func (in StandIns) SegmentsIn(all []*version.SegmentFile, span piece.Range, content stream.Content) (segments []*version.SegmentFile) {
	if len(in.Subjects) == 0 {
		return all
	}
	for _, f := range all {
		if !f.Times.Overlaps(span) {
			continue
		}
		e := in.best(f.Number, func(e *version.Excerpt) bool {
			isCutAt := func(t int64) bool { return f.IsCutAt(t) && !slices.Contains(e.Cuts, t) }
			switch e.Form {
			case version.FullCopy:
				return true
			case version.Edge:
				return e.Cuts[0] <= span.Start
			case version.Summaries:
				return !isCutAt(span.Start) && !isCutAt(span.End+1) && content == stream.Digests
			default:
				return false
			}
		})
		if e == nil {
			segments = append(segments, f)
		} else {
			segments = appendParts(segments, f, e)
		}
	}
	return segments
}

// appendParts appends the files of a segment's excerpt, in the order of their times.
func appendParts(segments []*version.SegmentFile, origin *version.SegmentFile, e *version.Excerpt) []*version.SegmentFile {
	for _, part := range e.Parts {
		standIn := *origin // with what the manifest knows of deletions and replacements
		standIn.Record, standIn.Info, standIn.Origin, standIn.Excerpt = part.Record, part.Info, origin, e
		segments = append(segments, &standIn)
	}
	return segments
}
