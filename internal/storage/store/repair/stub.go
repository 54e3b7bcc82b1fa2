package repair

import (
	"context"
	"slices"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/read"
	"kestrelgrid.example/sluice/internal/storage/store/stub"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// The archive keeps a file only while some replica says that it reads it. An old disk, or an old attachment in the log,
// can bring back a stub after that. Such a stub is dangling. It counts as damaged, and its mend is a local segment.
// Each chunk comes from the latest backup if that has exactly its samples, or else from the peers.

// Dangling says which stubs point at files that are gone.
type Dangling struct {
	Sources []string
	// OpenLatest opens a day of the latest backup.
	OpenLatest func(ctx context.Context, start int64) (_ stub.DayFiles, release func(), _ error)
}

func (d *Dangling) has(f *version.SegmentFile) bool {
	return d != nil && slices.Contains(d.Sources, f.Stub.Source)
}

// SetDangling has the present stubs of some sources mended. A stub that an earlier call has named, and this one does
// not, keeps its rows.
func (s *Repairer) SetDangling(ctx context.Context, d Dangling) error {
	s.dangling.Store(&d)
	isNew := func(f *version.SegmentFile) bool { return d.has(f) && !f.Damaged.Load() }
	if !slices.ContainsFunc(s.versions.Current().Segments, isNew) {
		return nil
	}
	err := s.host.Flush(ctx) // a mend sees neither the stubs nor the late samples that are only in memory
	for _, f := range version.FilesOf(version.Where(s.versions.Current().Contents.Segments, isNew)) {
		s.versions.ReportDamage(f, disk.Corrupt(f.Disk.Path, "it points at files that the archive does not have"))
	}
	return err
}

// A stubRecovery finds the chunks of a dangling stub in a later backup of its day.
type stubRecovery struct {
	backup  stub.DayCursor
	release func()
	others  *others
	decoder chunk.Decoder
	found   chunk.Samples
}

// openRecovery returns nil unless the segment is a dangling stub.
func (m *segmentMend) openRecovery() *stubRecovery {
	dangling := m.repairer.dangling.Load()
	if !dangling.has(m.file) {
		return nil
	}
	r := &stubRecovery{release: func() {}, others: &others{mender: m.mender, reader: read.New(m.neighbours(m.contents), nil, 0)}}
	if files, release, err := dangling.OpenLatest(m.ctx, chunk.WindowStart(m.file.Times.Start)); err == nil { // or the peers supply all
		r.backup.DayFiles, r.release = files, release
	}
	return r
}

// find returns the samples of a row of the stub, if the backup has them. The row's sums prove that they are the same.
// The backup may have late samples among them, which this store has in other segments, perhaps with newer values.
func (r *stubRecovery) find(row table.Row, want chunk.Summary) (_ chunk.Samples, found bool) {
	archived, err := r.backup.Seek(row.Key)
	if err != nil {
		r.backup = stub.DayCursor{} // the peers supply the rest
	}
	if archived == nil {
		return chunk.Samples{}, false
	}
	same, anyValue := *r.others, *r.others
	anyValue.anyValue = true
	for _, late := range []*others{nil, &same, &anyValue} {
		if r.gather(row, archived.Fragments, want, late) == nil && r.found.Len() == want.Count && r.found.Summarize() == want {
			return r.found, true
		}
	}
	return chunk.Samples{}, false
}

// gather sets r.found to what the fragments have in the times of want, without what late has, if that is set.
func (r *stubRecovery) gather(row table.Row, fragments []piece.Remote, want chunk.Summary, late *others) error {
	r.found.Reset()
	for _, f := range fragments {
		if f.MaxTime < want.MinTime || f.MinTime > want.MaxTime || r.found.Len() > want.Count {
			continue
		}
		encoded, err := r.backup.Chunks.Read(f.Block)
		if err != nil {
			return err
		}
		samples, err := r.decoder.Decode(encoded)
		if err != nil {
			return err
		}
		if samples = samples.Between(want.MinTime, want.MaxTime); late != nil && samples.Len() > 0 {
			if samples, err = late.leaveOut(row, samples); err != nil {
				return err
			}
		}
		for i, t := range samples.Times {
			r.found.Append(t, samples.Values[i])
		}
	}
	return nil
}

// recoverFragment adds the cursor's fragment from the latest backup, or from its own file if that one is left, or from the peers.
func (a *mendAttempt) recoverFragment(row table.Row, summary chunk.Summary) (err error) {
	if samples, found := a.recovery.find(row, summary); found {
		a.codec.Buffer = a.codec.Append(a.codec.Buffer[:0], samples)
	} else if a.codec.Buffer, err = a.cursor.AppendEncoded(a.codec.Buffer[:0], &a.codec); err != nil {
		return a.fetchFragment(row, piece.Range{Start: summary.MinTime, End: summary.MaxTime})
	}
	return a.add(row, summary, a.codec.Buffer)
}
