package compact

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/output"
	"kestrelgrid.example/sluice/internal/storage/store/read"
	"kestrelgrid.example/sluice/internal/storage/store/stub"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// ErrUnsettled means that a day cannot be archived until its mends and the backlog of deletions are over.
var ErrUnsettled = errors.New("the day's files wait for a mend or a purge")

// StepTowardsStub splits a segment that the day shares with others, or else writes the stub.
func (q *Scheduler) StepTowardsStub(ctx context.Context, c *Claim, day stub.ArchivedDay, files stub.DayFiles) (isDone bool, _ error) {
	j := Job{Kind: archive, Segments: version.Where(c.Segments, day.Overlaps), archiving: &stub.Archiving{Ctx: ctx, ArchivedDay: day, Files: stub.DayCursor{DayFiles: files}}}
	isUnsettled := func(f *version.SegmentFile) bool {
		return f.Damaged.Load() || f.Provisional > c.State.Index || f.Deleted > c.Removals.Index
	}
	if slices.ContainsFunc(j.Segments, isUnsettled) {
		return false, ErrUnsettled
	}
	j.freesADay = day.Source != ""
	if i := slices.IndexFunc(j.Segments, func(f *version.SegmentFile) bool { return !version.IsOfOneDay(f) }); i >= 0 {
		shared := j.Segments[i]
		j = Job{Kind: split, Segments: []*version.SegmentFile{shared}, cuts: CutsOf(shared.Times), freesADay: j.freesADay}
		if shared.Size > q.throttleOf(j).Room() {
			return false, fmt.Errorf("%w: a segment of several days must be split first", disk.ErrFull)
		}
	}
	return j.Kind == archive, q.mergeSegments(&Layout{Contents: &c.Contents, Conditions: Conditions{Removals: c.Removals}}, j)
}

// prepareStub sets up a merge's reader and writer for the stubs among its inputs, and returns its outputs' record.
func (j Job) prepareStub(w *output.SegmentWriter, r *read.Reader) version.Stub {
	record := version.StubOf(j.Segments)
	if j.archiving != nil {
		w.Archived = j.archiving.Find
		s := w.Versions
		record, j.archiving.Present = version.Stub{Source: j.archiving.Source}, output.OpenRows(version.Where(j.Segments, (*version.SegmentFile).IsStub))
		r.Cursors.Archive = s.Archive.Sequence(j.archiving.Ctx, s.Budget.Job()/2)
	}
	w.Kept = output.OpenRows(version.Where(j.Segments, func(f *version.SegmentFile) bool { return f.IsStub() && f.Stub.Source == record.Source }))
	return record
}

// sealAttached writes the stubs of the commands through an index to the disk. It returns what it has written even if it fails.
func (q *Scheduler) sealAttached(through uint64) (sealed []*version.SegmentFile, _ error) {
	var runs [][]*version.SegmentFile // each of one memtable and one source, in the order of keys
	for _, f := range version.Where(q.versions.Current().Attached, func(f *version.AttachedStub) bool { return f.Index <= through }) {
		i := slices.IndexFunc(runs, func(run []*version.SegmentFile) bool {
			last := run[len(run)-1]
			return last.Deleted == f.Deleted && last.Stub.Source == f.Stub.Source && joinedKeys(last, f.SegmentFile) != nil
		})
		if i < 0 {
			i, runs = len(runs), append(runs, nil)
		}
		runs[i] = append(runs[i], f.SegmentFile)
	}
	for _, run := range runs {
		written, err := output.WriteSegments(q.versions, nil, func(w *output.SegmentWriter) error { return w.Join(run) })
		if err != nil {
			return sealed, err
		}
		f := written[0]
		f.Stub, f.Deleted, f.Replaced, f.Since = version.Stub{Source: run[0].Stub.Source}.Of(f), run[0].Deleted, run[0].Replaced, through
		f.Keys, sealed = joinedKeys(run...), append(sealed, f)
	}
	return sealed, nil
}
