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
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/table"
)

// An ArchivedDay is one version of a day in the archive.
type ArchivedDay struct {
	Start int64
	// Source names the version. An empty one has no series.
	Source string
}

func (d ArchivedDay) times() piece.Range { return wholeDays(piece.Range{Start: d.Start, End: d.Start}) }

func (d ArchivedDay) overlaps(f *segmentFile) bool { return f.Times.Overlaps(d.times()) }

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
	v := s.view.Load()
	segments := where(v.Segments, day.overlaps)
	stubs := where(segments, (*segmentFile).isStub)
	switch {
	case day.times().End < v.state.Purged:
		return false
	case len(stubs) == 0:
		return day.Source != "" && (len(segments) > 0 || v.mayHoldUnsealed(day.times()))
	case slices.ContainsFunc(stubs, func(f *segmentFile) bool { return f.Stub.Source != day.Source }):
		return true
	}
	first := stubOf(stubs).FirstSize
	return sizeOf(where(segments, isOfOneDay)) > first+first/regrowthShare
}

func isOfOneDay(f *segmentFile) bool { return periodOf(f.Times).level == 0 }

func (v *view) mayHoldUnsealed(times piece.Range) bool {
	for m := range v.memtables {
		if m.extent().times.Overlaps(times) {
			return true
		}
	}
	return slices.ContainsFunc(v.attached, func(f *attachedStub) bool { return f.Times.Overlaps(times) })
}

// ArchiveBytes is what Archive holds, beside its DayFiles.
func (s *Store) ArchiveBytes() int64 { return ScanBytes + s.budget.job() }

// Archive replaces the segments of a day by one stub. No answer changes, since it is a merge like any other: a series'
// chunks are left to the archive only if that has exactly the samples of these segments. All others are local afterwards.
// It reads each chunk that it newly leaves there, and changes nothing if one is damaged. A day without a Source is fetched back whole.
func (s *Store) Archive(ctx context.Context, day ArchivedDay, files DayFiles) error {
	if s.view.Load().mayHoldUnsealed(day.times()) {
		if err := s.Flush(ctx); err != nil {
			return err
		}
	}
	for {
		c, err := s.jobs.claimFiles(ctx, func(v *view) (handles []*handle) {
			for _, f := range where(v.contents.Segments, day.overlaps) {
				handles = append(handles, f.handle)
			}
			return handles
		})
		if c == nil {
			return err
		}
		isDone, err := s.stepTowardsStub(ctx, c, day, files)
		err = s.notice(err)
		if s.jobs.unclaim(c, false); isDone || err != nil {
			return err
		}
	}
}

// stepTowardsStub splits a segment that the day shares with others, or else writes the stub.
func (s *Store) stepTowardsStub(ctx context.Context, c *claim, day ArchivedDay, files DayFiles) (isDone bool, _ error) {
	j := fileJob{kind: archive, segments: where(c.Segments, day.overlaps), archiving: &archiving{ctx: ctx, ArchivedDay: day, files: dayCursor{DayFiles: files}}}
	isUnsettled := func(f *segmentFile) bool {
		return f.damaged.Load() || f.Provisional > c.State.Index || f.Deleted > c.removals.index
	}
	if slices.ContainsFunc(j.segments, isUnsettled) {
		return false, ErrUnsettled
	}
	j.freesADay = day.Source != ""
	if i := slices.IndexFunc(j.segments, func(f *segmentFile) bool { return !isOfOneDay(f) }); i >= 0 {
		shared := j.segments[i]
		j = fileJob{kind: split, segments: []*segmentFile{shared}, cuts: cutsOf(shared.Times), freesADay: j.freesADay}
		if shared.Size > s.throttleOf(j).room() {
			return false, fmt.Errorf("%w: a segment of several days must be split first", ErrFull)
		}
	}
	return j.kind == archive, s.mergeSegments(&layout{contents: &c.contents, conditions: conditions{removals: c.removals}}, j)
}

// archivingBytes returns about the most that one step towards a stub writes. That is the stub, or the parts of a
// segment of several days, as far as the layout lets such a one grow.
func (c *contents) archivingBytes() (most int64) {
	const stubRowBytes = 48
	local := where(c.Segments, (*segmentFile).isLocal)
	longest := (&layout{total: sizeOf(local)}).longBytes()
	for _, f := range local {
		limit := longest
		if isOfOneDay(f) {
			limit = stubRowBytes * min(f.Fragments, int64(f.LastNumber-f.FirstNumber+1)+f.Samples/chunk.MaxSamples)
		}
		most = max(most, min(f.Size, limit))
	}
	return most
}

// An archiving is what makes a merge write a stub. It walks through the day's index beside the merge.
type archiving struct {
	ctx context.Context
	ArchivedDay
	files dayCursor
	// present are the rows of the day's stubs, whatever their source.
	present keptRows
}

// find returns the archive's fragments of the series that r is at, if those have just r's samples.
func (a *archiving) find(row table.Row, r *reader, span piece.Range) ([]piece.Remote, error) {
	found, err := a.files.seek(row.Key)
	if err = cmp.Or(context.Cause(a.ctx), err); err != nil || found == nil {
		return nil, err
	}
	archived := found.Total()
	if archived.MinTime < span.Start {
		return nil, nil
	}
	// totalOfLayers fetches no chunk, but counts a time twice if two layers have it. So an excess is counted again, exactly.
	own, err := totalOfLayers(r.layers, a.Start)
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
	a.present.focus(row)
	for _, f := range fragments {
		isPresent, err := a.present.has(f)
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
	times := noTimes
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
func totalOfPieces(r *reader, span piece.Range) (total chunk.Summary, _ error) {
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
func (j fileJob) prepareStub(w *segmentWriter, r *reader) stub {
	record := stubOf(j.segments)
	if w.archiving = j.archiving; j.archiving != nil {
		s := w.store
		record, j.archiving.present = stub{Source: j.archiving.Source}, openRows(where(j.segments, (*segmentFile).isStub))
		r.cursors.Archive = s.opts.Archive.Sequence(j.archiving.ctx, s.budget.job()/2)
	}
	w.kept = openRows(where(j.segments, func(f *segmentFile) bool { return f.isStub() && f.Stub.Source == record.Source }))
	return record
}

// of returns the stub record for a merge's output. If s has no FirstSize yet, the output's size becomes that.
func (s stub) of(output *segmentFile) stub {
	if s.Source != "" {
		s.FirstSize = cmp.Or(s.FirstSize, output.Size)
	}
	return s
}
