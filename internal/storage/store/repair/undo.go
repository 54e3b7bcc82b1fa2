package repair

import (
	"context"
	"slices"

	"kestrelgrid.example/sluice/internal/storage/store/compact"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// UndoMendsAhead is for a store that will never get the entries after last, which it need not have applied yet.
// It removes what mends have brought from peers that were further, and puts segments in its place of which nothing
// can be read. A mend then salvages those. Afterwards Mended is no later than last. It fails if a table is damaged.
func (s *Repairer) UndoMendsAhead(ctx context.Context, last uint64) error {
	if s.versions.Current().Mended <= last {
		return nil
	}
	all, err := s.jobs.ClaimAll(ctx)
	if err != nil {
		return err
	}
	defer s.jobs.Release(all, true)
	u := undoing{last: last, own: make(map[int64][]*version.SegmentFile)}
	u.mender = &mender{repairer: s, ctx: ctx, contents: &all.Contents, removals: all.Removals, throttle: s.jobs.NewThrottle(compact.Mend)}
	if err := u.prepare(); err != nil {
		s.versions.DiscardAll(version.FilesOf(u.written))
		return s.versions.Notice(err)
	}
	if err := s.versions.Commit(version.FilesOf(slices.Concat(u.written, u.lost)), nil, u.change); err != nil {
		return err
	}
	for _, f := range u.lost {
		s.versions.AnnounceDamage(disk.Corrupt(f.Disk.Path, "it stands for samples that were mended with entries which are given up"))
	}
	return nil
}

// An undoing takes back the mends that may show entries after last.
type undoing struct {
	*mender
	last uint64
	// own has, by the number of each mended segment, the new ones with what the store could read itself. written lists them all.
	own     map[int64][]*version.SegmentFile
	written []*version.SegmentFile
	// lost stand for the rest.
	lost []*version.SegmentFile
}

func (u *undoing) prepare() error {
	undone := version.Where(u.contents.ProvisionalMends, func(p *version.ProvisionalMend) bool { return p.Until > u.last })
	supplied := make(map[int64]version.Patches) // by MendOf
	for _, p := range undone {
		supplied[p.Damaged.MendOf] = append(supplied[p.Damaged.MendOf], p.Patches.Beyond(u.last)...)
	}
	for _, f := range u.contents.Segments {
		if f.Provisional <= u.last || f.MendOf == 0 {
			continue
		}
		if err := u.separate(f, supplied[f.MendOf]); err != nil {
			return err
		}
	}
	for _, p := range undone {
		if p.Damaged.MendOf > 0 {
			u.losePatches(p.Damaged, p.Patches.Beyond(u.last))
		} else if p.Damaged.Provisional <= u.last {
			u.lose(p.Damaged)
		}
	}
	return nil
}

// separate writes f anew without what was supplied, and without what has been damaged since.
func (u *undoing) separate(f *version.SegmentFile, supplied version.Patches) error {
	part, err := f.Open().Part(f.Size, u.stopped)
	if err != nil {
		return err
	}
	a := &mendAttempt{trusting: true, withheld: &supplied}
	outputs, _, err := (&segmentMend{mender: u.mender, file: f, Part: part}).write(a)
	if err != nil {
		return err
	}
	for _, out := range outputs {
		out.Provisional, out.Stub = u.last, f.Stub
	}
	u.own[f.Number], u.written = outputs, append(u.written, outputs...)
	u.losePatches(u.contents.RecordOf(f), a.patches)
	return nil
}

func (u *undoing) losePatches(of version.SegmentFile, lost version.Patches) {
	for _, p := range lost {
		of.Times, of.FirstNumber, of.LastNumber = p.Times, p.Series.Minimum(), p.Series.Maximum()
		u.lose(of)
	}
}

func (u *undoing) lose(f version.SegmentFile) {
	// It comes last in the order of the segments, so only a peer with all entries so far may supply it.
	f.Record, f.Since = version.Record{Number: u.repairer.versions.NextFileNumber(), Suspect: true}, u.repairer.host.Applied()
	f.Deleted, f.Replaced = u.contents.State.Index, u.contents.State.Index
	f.Provisional = min(f.Provisional, u.last)
	u.lost = append(u.lost, &f)
}

func (u *undoing) change(c *version.Contents) {
	c.Mended = min(c.Mended, u.last)
	c.ProvisionalMends = version.Where(c.ProvisionalMends, func(p *version.ProvisionalMend) bool { return p.Until <= u.last })
	var kept []*version.SegmentFile
	for _, f := range c.Segments {
		if f.Provisional <= u.last {
			kept = append(kept, u.doubted(f))
		} else {
			kept = append(kept, u.own[f.Number]...)
		}
	}
	for _, f := range u.lost {
		f.Damaged.Store(true) // before a job can take it
	}
	c.Segments = slices.Concat(kept, u.lost)
}

// doubted returns f as not yet purged of the values that the lost segments replace.
// A purge since the mend has gone by the peer's samples, which may have lacked one.
func (u *undoing) doubted(f *version.SegmentFile) *version.SegmentFile {
	for _, lost := range u.lost {
		if f.Replaced >= lost.LastReplacement && lost.Times.Overlaps(f.Times) && lost.Meet(f.Times) {
			f = new(*f)
			f.Replaced = lost.LastReplacement - 1
		}
	}
	return f
}
