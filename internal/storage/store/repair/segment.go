package repair

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/output"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/read"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A segmentMend copies what is readable of a segment or its front, and fills the rest from the peers.
// No peer need be at the same place in the log, which under edits it never is.
//
// A peer that has applied all that went into the segment is trusted. It may have gone further, so its
// samples may show later edits and writes. The store converges as it applies those too: a later edit decides
// its samples whatever was there before, and a sample without one has the value that its write will
// bring. Until then the store must not be read, so the manifest records how far that is, as Mended.
// It may also lack edits that this store has applied since. Those hide what it supplies, as they hid what was lost.
//
// A peer that is further behind may lack samples, or have some that were deleted since. Yet it may hold the last good
// copy. What it supplies is taken only if the new segment has exactly the old one's count and sum, if need be
// once the deletions that the peer has missed are taken out.
type segmentMend struct {
	*mender
	file *version.SegmentFile
	segment.Part
	// replacers are the later segments whose replacements a purge takes out of the file.
	replacers []*version.SegmentFile
}

// A mendAttempt is one try at writing the new segment.
type mendAttempt struct {
	*segmentMend
	terms Want // what a peer must have applied
	// trusting takes what such a peer supplies, even if that does not match.
	trusting bool
	// others, if set, is what to leave out of all that a peer has in a lost range.
	others *others
	// missed, if set, are deletions to take out of what a peer supplies, unless that peer has applied them.
	missed *version.TombstoneFinder
	// lossy leaves out what is lost everywhere.
	lossy bool
	// withheld, if set, is left out. So is what cannot be read, and no peer is asked.
	withheld *version.Patches

	through  series.Cursor // the end of a front
	out      *output.SegmentWriter
	written  segment.Total
	patches  version.Patches // what it has not taken from the segment itself
	cursor   *segment.Cursor
	ahead    []segment.Gap // those that it has not passed
	inGap    *supply       // for the first of them
	lost     lostRun       // the latest
	codec    piece.Codec
	later    read.Cursors  // of the replacers
	recovery *stubRecovery // of a dangling stub

	tombstones *version.TombstoneFinder // the durable ones that hide some of the segment, if the attempt is trusting
	matched    []*version.Tombstone     // the current series
}

// mendPart writes a part of f anew.
func (m *mender) mendPart(f *version.SegmentFile, part segment.Part) error {
	s, mend := m.repairer, &segmentMend{mender: m, file: f, Part: part}

	// A write that finds its sample in the segment adds it nowhere else. So the entries that
	// went into the segment include those that an earlier mend has brought, once they are applied.
	if s.host.Applied() < s.versions.Current().Mended {
		if err := s.host.PauseApply(m.ctx); err != nil {
			return err
		}
		defer s.host.ResumeApply()
	}
	err := mend.trust(false)
	loss, lacking := errors.AsType[*LossError](err)
	switch {
	case !lacking:
		return err
	case loss.OutOfStep() && mend.match() == nil:
		return nil
	case m.acceptLoss:
		return mend.trust(true)
	default:
		return loss
	}
}

// trust takes what the peers have. If a purge has to come first, it does only that.
func (m *segmentMend) trust(lossy bool) error {
	if older := m.unpurged(); older != nil {
		return cmp.Or(m.purge(older, lossy), errMendAgain)
	}
	return m.try(m.trustingAttempt(lossy))
}

func (m *segmentMend) trustingAttempt(lossy bool) *mendAttempt {
	s, f := m.repairer, m.file
	trusted := Want{AnyEdit: true, LastEdit: s.host.LastEdit()}
	trusted.Durable = max(f.Since, f.Deleted, m.replaced(), min(s.versions.Current().Mended, s.host.Applied()))
	return &mendAttempt{terms: trusted, trusting: true, lossy: lossy, others: m.shownByOthers()}
}

// match tries for an exact copy of the old segment, beginning with each peer in turn.
func (m *segmentMend) match() error {
	v, err := m.repairer.versions.Acquire()
	if err != nil {
		return err
	}
	defer v.Release()
	// A peer at the same edit has no sample that is wrong. So without a sum, it is enough that none is missing.
	terms := Want{AnyEdit: m.HasSum, LastEdit: m.repairer.host.LastEdit()}
	if !m.HasSum && m.repairer.host.Applied() < v.Mended {
		return ErrOutOfStep
	}
	missed, err := v.CarriedOutIn(m.file)
	if err != nil {
		return err
	}
	for range m.peers {
		m.peers = rotate(m.peers)
		// A deleted sample may have been written again since, so the peer's copy is also tried as it is.
		if missed != nil && m.HasSum && m.matchWithout(missed, terms, v) == nil {
			return nil
		}
		if err = m.matchWithout(nil, terms, v); err == nil {
			return nil
		}
	}
	return err
}

// matchWithout tries for an exact copy from the first peer, less some deletions.
func (m *segmentMend) matchWithout(missed *version.TombstoneFinder, terms Want, v *version.View) error {
	err := m.try(&mendAttempt{terms: terms, missed: missed, others: m.storedByOthers(v)})
	// After a replacement or a mend, the segment may share samples with the others.
	if errors.Is(err, errIncomplete) && m.HasSum {
		return m.try(&mendAttempt{terms: terms, missed: missed})
	}
	return err
}

// try writes a new segment, and puts it in the place of the part.
func (m *segmentMend) try(a *mendAttempt) error {
	s, f := m.repairer, m.file
	record := f.Stub
	if a.recovery = m.openRecovery(); a.recovery != nil {
		defer a.recovery.release()
		record = version.Stub{}
	}
	var rest []*version.SegmentFile
	if m.Rest != nil {
		linked, err := s.jobs.LinkRest(f, *m.Rest)
		if err != nil {
			return err
		}
		rest, a.through = append(rest, linked), m.Rest.Moved.End()
	}
	outputs, exact, err := m.write(a)
	if err != nil {
		s.versions.DiscardAll(version.FilesOf(rest))
		return err
	}
	added := slices.Concat(outputs, rest)
	return s.versions.Commit(version.FilesOf(added), nil, func(c *version.Contents) {
		for _, out := range outputs {
			out.Stub = record
		}
		for _, linked := range rest {
			linked.Follow(f)
		}
		if !exact {
			c.NoteMendAhead(f, outputs, a.patches, m.reach)
		}
		c.Segments = version.ReplaceFiles(c.Segments, []*version.SegmentFile{f}, added)
	})
}

// write returns the new segment, and whether it has exactly the samples of the part.
func (m *segmentMend) write(a *mendAttempt) (outputs []*version.SegmentFile, exact bool, err error) {
	s, f := m.repairer, m.file
	a.segmentMend, a.cursor, a.ahead, m.reach = m, f.Open().Cursor(0), m.Gaps, 0
	a.later = read.OpenCursors(m.replacers)
	if a.trusting {
		a.tombstones = m.removals.Tombstones.Pick(func(t *version.Tombstone) bool { return t.Index <= m.removals.Index && t.Hides(f) })
	}
	outputs, err = output.WriteSegments(s.versions, nil, func(w *output.SegmentWriter) error {
		a.out, w.Pause = w, m.throttle.Pause
		tables := read.TableCursors(m.contents.Tables, nil, f.NumberRange(), nil)
		err := read.RowsBetween(s.versions, tables, f.Moved.End().Key, a.through.Key)(a.copySeries)
		exact = m.HasSum && a.written == m.Total
		complete := exact || !m.HasSum && a.written.Samples == m.Total.Samples
		if err == nil && !a.trusting && !complete {
			return errIncomplete
		}
		if err == nil && a.trusting && m.unpurged() != nil {
			return errMendAgain // a peer may have given up samples meanwhile
		}
		return err
	})
	for _, out := range outputs {
		out.Deleted, out.Replaced, out.Since, out.LastReplacement = f.Deleted, m.replaced(), f.Since, f.LastReplacement
		out.Provisional, out.MendOf = f.Provisional, f.MendOf
	}
	return outputs, exact, err
}

func (a *mendAttempt) copySeries(row table.Row) error {
	if !a.file.NumberRange().Has(row.Number) {
		return nil
	}
	a.cursor.Focus(row.Key, row.Number)
	a.later.Focus(row)
	a.matched = a.tombstones.AppendMatches(a.matched[:0], row.Key)
	end := a.file.Times.End
	if bytes.Equal(row.Key, a.through.Key) {
		end = a.through.Time
	}
	for t := a.file.Times.Start; t <= end; t++ {
		var err error
		if gap := a.gapAt(series.Cursor{Key: row.Key, Time: t}); gap != nil {
			t, err = a.fillGap(row, t, gap)
		} else {
			t, err = a.copyFragment(row, t)
		}
		if err := cmp.Or(err, a.stopped()); err != nil {
			return err
		}
	}
	return nil
}

// gapAt returns the gap that holds a position, or nil. Positions must rise.
func (a *mendAttempt) gapAt(position series.Cursor) *segment.Gap {
	for len(a.ahead) > 0 && a.ahead[0].EndsBefore(position) {
		a.ahead, a.inGap = a.ahead[1:], nil
	}
	if len(a.ahead) == 0 || a.ahead[0].After.Covers(position) {
		return nil
	}
	return &a.ahead[0]
}

// fillGap fetches a series from t to the end of a gap, and returns where that is.
func (a *mendAttempt) fillGap(row table.Row, t int64, gap *segment.Gap) (end int64, _ error) {
	end = a.file.Times.End
	if bytes.Equal(row.Key, gap.Through.Key) {
		end = gap.Through.Time
	}
	if a.inGap == nil {
		a.inGap = a.ask(series.Cursor{Key: row.Key, Time: t - 1}, gap.Through.Key, a.file.Times)
		a.inGap.others = a.others
	}
	return end, a.fill(a.inGap, row, piece.Range{Start: t, End: end})
}

// copyFragment copies a series' first fragment from t on, and returns where that ends.
func (a *mendAttempt) copyFragment(row table.Row, t int64) (end int64, _ error) {
	summary, err := a.cursor.At(t)
	if err != nil || summary.Count == 0 {
		return a.file.Times.End, err
	}
	times := piece.Range{Start: summary.MinTime, End: summary.MaxTime}
	if a.trusting && a.isRemoved(times) {
		return times.End, nil
	}
	if a.withheld != nil && a.withheld.Touch(row.Number, times) {
		if !a.withheld.Cover(row.Number, times) { // it was joined with a neighbour
			a.patches.Add(row.Number, times, 0)
		}
		return times.End, nil
	}
	switch block, isRemote, err := a.cursor.Remote(); {
	case err != nil:
		return 0, err
	case isRemote && a.recovery != nil && mayTouch(a.later, times):
		return times.End, a.fetchFragment(row, times)
	case isRemote && a.recovery != nil:
		return times.End, a.recoverFragment(row, summary)
	case isRemote && !mayTouch(a.later, times):
		a.written.Add(summary)
		return times.End, a.out.AddRemote(row, piece.Remote{Summary: summary, Block: block})
	}
	a.codec.Buffer, err = a.cursor.AppendEncoded(a.codec.Buffer[:0], &a.codec)
	if errors.Is(err, disk.ErrCorrupt) || mayTouch(a.later, times) {
		return times.End, a.fetchFragment(row, times)
	}
	if err != nil {
		return 0, err
	}
	return summary.MaxTime, a.add(row, summary, a.codec.Buffer)
}

// fetchFragment takes a fragment from the peers. If they have lost it too, those that follow are salvaged together.
func (a *mendAttempt) fetchFragment(row table.Row, times piece.Range) (err error) {
	end := series.Cursor{Key: row.Key, Time: times.End}
	if a.lost.in != nil && a.lost.through.Covers(end) {
		return a.fill(a.lost.in, row, times)
	}
	in := a.ask(series.Cursor{Key: row.Key, Time: times.Start - 1}, row.Key, times)
	if err := a.fill(in, row, times); err != nil || !in.salvaging {
		return err
	}
	a.lost, err = a.salvageAfter(end)
	return err
}

// isRemoved reports whether all that the current series has in times is deleted or has expired. A purge
// waits for the mend. If that copied such samples, no deletion could make room for it on a full disk.
func (a *mendAttempt) isRemoved(times piece.Range) bool {
	return times.End < a.removals.Purged ||
		slices.ContainsFunc(a.matched, func(t *version.Tombstone) bool { return t.Times.Hull(times) == t.Times })
}

func (a *mendAttempt) ask(after series.Cursor, through series.Key, times piece.Range) *supply {
	want := a.terms
	want.After, want.Through, want.Start, want.End = after.Clone(), through, times.Start, times.End
	in := a.supply(want)
	if a.replacers != nil {
		in.peers, in.pinned = append([]Peer{a.repairer}, in.peers...), true
	}
	return in
}

// fill adds what the peers have of a series in times.
func (a *mendAttempt) fill(in *supply, row table.Row, times piece.Range) (err error) {
	var reach uint64
	if a.withheld == nil {
		reach, err = a.take(in, row, times)
	}
	a.patches.Add(row.Number, times, reach)
	return err
}

// take passes over the series before row, and adds the samples of that one in times. It returns their pages' reach.
func (a *mendAttempt) take(in *supply, row table.Row, times piece.Range) (reach uint64, _ error) {
	for {
		if in.salvaging {
			in.skipTo(series.Cursor{Key: row.Key, Time: times.Start - 1})
		}
		record, err := in.peek()
		reach = max(reach, in.reach)
		if a.lossy && !in.salvaging && errors.Is(err, ErrLostEverywhere) {
			a.repairer.versions.Log.Warn("samples are given up for good", "error", err)
			in.giveUp()
			continue
		}
		if record == nil || bytes.Compare(record.Key(), row.Key) > 0 {
			return reach, err
		}
		if !bytes.Equal(record.Key(), row.Key) {
			in.pop()
			continue
		}
		if record.Summary().MaxTime <= times.End { // or the next fragment may need the rest
			in.pop()
		}
		if record.Kind() != stream.Digest { // which stands for pieces that the others hold
			err = a.addSupplied(row, record, times, in.reach)
		}
		if err != nil || record.Summary().MaxTime >= times.End {
			return reach, err
		}
	}
}

func (a *mendAttempt) addSupplied(row table.Row, record stream.Record, times piece.Range, reach uint64) error {
	samples, err := record.Samples(&a.codec.Decoder)
	if err != nil {
		return err
	}
	samples = a.missed.WithoutDeleted(row.Key, samples.Between(times.Start, times.End), reach)
	if a.others != nil && samples.Len() > 0 {
		samples, err = a.others.leaveOut(row, samples)
	}
	if err != nil || samples.Len() == 0 {
		return err
	}
	a.codec.Buffer = a.codec.Append(a.codec.Buffer[:0], samples)
	return a.add(row, samples.Summarize(), a.codec.Buffer)
}

func (a *mendAttempt) add(row table.Row, summary chunk.Summary, encoded []byte) error {
	if a.written.Add(summary); !a.trusting && a.written.Samples > a.Total.Samples {
		return errIncomplete
	}
	return a.out.Add(row, summary, encoded)
}
