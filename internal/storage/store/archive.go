package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"kestrelgrid.example/sluice/internal/base/remote"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/budget"
	"kestrelgrid.example/sluice/internal/storage/store/output"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/read"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// An ArchivedDay is one version of a day in the archive.
type ArchivedDay struct {
	Start int64
	// Source names the version. An empty one has no series.
	Source string
}

func (d ArchivedDay) times() piece.Range {
	return version.WholeDays(piece.Range{Start: d.Start, End: d.Start})
}

func (d ArchivedDay) overlaps(f *version.SegmentFile) bool { return f.Times.Overlaps(d.times()) }

// A DayIndex returns the series of an ArchivedDay in the order of their keys, and then nil.
type DayIndex func() (*piece.RemoteSeries, error)

// DayFiles are the open files of an ArchivedDay. The zero value has no series.
type DayFiles struct {
	Index  DayIndex
	Chunks remote.Reader
}

// A dayCursor walks through a day's index beside the store's own series. Its Index is nil after the end.
type dayCursor struct {
	DayFiles
	next *piece.RemoteSeries
}

// seek returns the series with a key, or nil. Keys must not fall.
func (c *dayCursor) seek(key series.Key) (_ *piece.RemoteSeries, err error) {
	for err == nil && c.Index != nil && (c.next == nil || bytes.Compare(c.next.Key, key) < 0) {
		if c.next, err = c.Index(); c.next == nil {
			c.Index = nil
		}
	}
	if err != nil || c.next == nil || !bytes.Equal(c.next.Key, key) {
		return nil, err
	}
	return c.next, nil
}

// ErrUnsettled means that a day cannot be archived until its mends and the backlog of deletions are over.
var ErrUnsettled = errors.New("the day's files wait for a mend or a purge")

// A day is archived again once its files have grown by one in regrowthShare, by late samples, edits or mends.
const regrowthShare = 8

// NeedsArchiving reports whether Archive may have something to do. It reads no file.
func (s *Store) NeedsArchiving(day ArchivedDay) bool {
	v := s.versions.Current()
	segments := version.Where(v.Segments, day.overlaps)
	stubs := version.Where(segments, (*version.SegmentFile).IsStub)
	switch {
	case day.times().End < v.Latest.Purged:
		return false
	case len(stubs) == 0:
		return day.Source != "" && (len(segments) > 0 || v.MayHoldUnsealed(day.times()))
	case slices.ContainsFunc(stubs, func(f *version.SegmentFile) bool { return f.Stub.Source != day.Source }):
		return true
	}
	first := version.StubOf(stubs).FirstSize
	return version.SizeOf(version.Where(segments, version.IsOfOneDay)) > first+first/regrowthShare
}

// ArchiveBytes is what Archive holds, beside its DayFiles.
func (s *Store) ArchiveBytes() int64 { return budget.ScanBytes + s.versions.Budget.Job() }

// Archive replaces the segments of a day by one stub. No answer changes, since it is a merge like any other: a series'
// chunks are left to the archive only if that has exactly the samples of these segments. All others are local afterwards.
// It reads each chunk that it newly leaves there, and changes nothing if one is damaged. A day without a Source is fetched back whole.
func (s *Store) Archive(ctx context.Context, day ArchivedDay, files DayFiles) error {
	if s.versions.Current().MayHoldUnsealed(day.times()) {
		if err := s.Flush(ctx); err != nil {
			return err
		}
	}
	for {
		c, err := s.jobs.claimFiles(ctx, func(v *version.View) (handles []*version.Handle) {
			for _, f := range version.Where(v.Contents.Segments, day.overlaps) {
				handles = append(handles, f.Handle)
			}
			return handles
		})
		if c == nil {
			return err
		}
		isDone, err := s.stepTowardsStub(ctx, c, day, files)
		err = s.versions.Notice(err)
		if s.jobs.unclaim(c, false); isDone || err != nil {
			return err
		}
	}
}

// stepTowardsStub splits a segment that the day shares with others, or else writes the stub.
func (s *Store) stepTowardsStub(ctx context.Context, c *claim, day ArchivedDay, files DayFiles) (isDone bool, _ error) {
	j := fileJob{kind: archive, segments: version.Where(c.Segments, day.overlaps), archiving: &archiving{ctx: ctx, ArchivedDay: day, files: dayCursor{DayFiles: files}}}
	isUnsettled := func(f *version.SegmentFile) bool {
		return f.Damaged.Load() || f.Provisional > c.State.Index || f.Deleted > c.removals.Index
	}
	if slices.ContainsFunc(j.segments, isUnsettled) {
		return false, ErrUnsettled
	}
	j.freesADay = day.Source != ""
	if i := slices.IndexFunc(j.segments, func(f *version.SegmentFile) bool { return !version.IsOfOneDay(f) }); i >= 0 {
		shared := j.segments[i]
		j = fileJob{kind: split, segments: []*version.SegmentFile{shared}, cuts: cutsOf(shared.Times), freesADay: j.freesADay}
		if shared.Size > s.throttleOf(j).room() {
			return false, fmt.Errorf("%w: a segment of several days must be split first", ErrFull)
		}
	}
	return j.kind == archive, s.mergeSegments(&layout{Contents: &c.Contents, conditions: conditions{removals: c.removals}}, j)
}

// An archiving is what makes a merge write a stub. It walks through the day's index beside the merge.
type archiving struct {
	ctx context.Context
	ArchivedDay
	files dayCursor
	// present are the rows of the day's stubs, whatever their source.
	present output.KeptRows
}

// find returns the archive's fragments of the series that r is at, if those have just r's samples.
func (a *archiving) find(row table.Row, r *read.Reader, span piece.Range) ([]piece.Remote, error) {
	found, err := a.files.seek(row.Key)
	if err = cmp.Or(context.Cause(a.ctx), err); err != nil || found == nil {
		return nil, err
	}
	archived := found.Total()
	if archived.MinTime < span.Start {
		return nil, nil
	}
	// totalOfLayers fetches no chunk, but counts a time twice if two layers have it. So an excess is counted again, exactly.
	own, err := totalOfLayers(r.Layers, a.Start)
	if err == nil && own.Count > archived.Count {
		own, err = totalOfPieces(r, a.times())
	}
	if err != nil || own != archived {
		return nil, err
	}
	return found.Fragments, a.check(row, found.Fragments)
}

// check reads the chunks to which no stub points yet. The backup has read them back, but that may be weeks ago.
func (a *archiving) check(row table.Row, fragments []piece.Remote) error {
	a.present.Focus(row)
	for _, f := range fragments {
		isPresent, err := a.present.Has(f)
		if err == nil && !isPresent {
			_, err = a.files.Chunks.Read(f.Block)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// totalOfLayers adds up their fragments from start on.
func totalOfLayers(layers []piece.Layer, start int64) (total chunk.Summary, _ error) {
	times := version.NoTimes
	for _, layer := range layers {
		fragment, err := layer.At(start)
		for ; err == nil && fragment.Count > 0; fragment, err = layer.At(fragment.MaxTime + 1) {
			total.Join(fragment)
			times = times.Hull(piece.Range{Start: fragment.MinTime, End: fragment.MaxTime})
		}
		if err != nil {
			return chunk.Summary{}, err
		}
	}
	total.MinTime, total.MaxTime = times.Start, times.End
	return total, nil
}

// totalOfPieces describes the samples of the series that r is at.
func totalOfPieces(r *read.Reader, span piece.Range) (total chunk.Summary, _ error) {
	for from := span.Start; from <= span.End; from = total.MaxTime + 1 {
		p, err := r.Piece(from, span.End, piece.Summarized)
		if err != nil || p.Count == 0 {
			return total, err
		}
		total.Join(p.Summary)
	}
	return total, nil
}

// prepareStub sets up a merge's reader and writer for the stubs among its inputs, and returns its outputs' record.
func (j fileJob) prepareStub(w *output.SegmentWriter, r *read.Reader) version.Stub {
	record := version.StubOf(j.segments)
	if j.archiving != nil {
		w.Archived = j.archiving.find
		s := w.Versions
		record, j.archiving.present = version.Stub{Source: j.archiving.Source}, output.OpenRows(version.Where(j.segments, (*version.SegmentFile).IsStub))
		r.Cursors.Archive = s.Archive.Sequence(j.archiving.ctx, s.Budget.Job()/2)
	}
	w.Kept = output.OpenRows(version.Where(j.segments, func(f *version.SegmentFile) bool { return f.IsStub() && f.Stub.Source == record.Source }))
	return record
}
