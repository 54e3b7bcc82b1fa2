package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"kestrelgrid.example/sluice/internal/storage/store/budget"
	"kestrelgrid.example/sluice/internal/storage/store/compact"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// MendOptions say where a mend gets what the store has lost.
type MendOptions struct {
	Peers []Peer
	// PageBytes is how much it asks for at once.
	PageBytes int
	// AcceptLoss gives up the samples that are lost everywhere.
	AcceptLoss bool
	// GiveUpKeys also gives up the series whose keys are. Writes that were prepared until then are Stale, since a
	// series that returns gets a new number. So both other replicas must copy this store afterwards.
	GiveUpKeys bool
	// HasLost reports whether any store of the shard may ever have done so. The default is that none has.
	HasLost func() bool
}

// Mend rewrites each file that is known to be damaged, from what is left of it and from the peers.
// A file that cannot be mended stays as it is, and holds up no other. The error is ErrOutOfStep if
// the peers have dropped series that a table has lost: then only a copy of a whole store helps.
func (s *Repairer) Mend(ctx context.Context, opts MendOptions) (err error) {
	m := &mender{
		repairer: s, ctx: ctx, peers: opts.Peers, pageBytes: opts.PageBytes,
		acceptLoss: opts.AcceptLoss, giveUpKeys: opts.GiveUpKeys, hasLost: opts.HasLost,
	}
	failed := make(map[int64]bool)
	for {
		f, found := nextToMend(&s.versions.Current().Contents, failed)
		if !found {
			return err
		}
		if failure := s.versions.Notice(m.mend(f.Number)); failure != nil && !errors.Is(failure, errMendAgain) {
			failed[f.Number] = true
			err = errors.Join(err, fmt.Errorf("%s: %w", s.versions.FilePath(f.Number, f.Suffix), failure))
		}
	}
}

// MendBytes is what Mend holds beside two pages: as much as a scan, and the buffers of a merge.
func (s *Repairer) MendBytes() int64 { return budget.ScanBytes + s.versions.Budget.Job() }

// nextToMend returns a damaged file. Tables come first, since a segment is rewritten by walking them.
// Segments of many days come last, since they would take in what the days have lost.
func nextToMend(c *version.Contents, failed map[int64]bool) (_ version.File, found bool) {
	segments := slices.SortedStableFunc(slices.Values(c.Segments), func(a, b *version.SegmentFile) int {
		return version.PeriodOf(a.Times).Level - version.PeriodOf(b.Times).Level
	})
	for f := range (&version.Contents{Tables: c.Tables, Segments: segments}).Files {
		if f.Damaged.Load() && !failed[f.Number] {
			return f, true
		}
	}
	return version.File{}, false
}

// A mender mends one file at a time.
type mender struct {
	repairer   *Repairer
	ctx        context.Context
	peers      []Peer
	pageBytes  int
	acceptLoss bool
	giveUpKeys bool
	hasLost    func() bool

	contents *version.Contents
	removals version.Removals // those of contents
	throttle *compact.Throttle
	reach    uint64 // of the pages that this attempt has fetched
	shrunk   shrunk
}

func (m *mender) stopped() error { return cmp.Or(m.ctx.Err(), m.repairer.versions.Stopped()) }

// mend may leave a damaged rest of the file, as a new one. It does nothing if the file has gone meanwhile.
func (m *mender) mend(number int64) (err error) {
	c, err := m.repairer.jobs.ClaimFile(m.ctx, number)
	if c == nil {
		return err
	}
	defer func() { m.repairer.jobs.Release(c, err == nil) }()
	defer m.repairer.host.OnMend()
	m.contents, m.removals, m.throttle = &c.Contents, c.Removals, m.repairer.jobs.NewThrottle(compact.Mend)
	if i := slices.IndexFunc(c.Tables, func(f *version.TableFile) bool { return f.Number == number }); i >= 0 {
		err = m.mendTable(c.Tables[i])
	} else {
		i := slices.IndexFunc(c.Segments, func(f *version.SegmentFile) bool { return f.Number == number })
		err = m.mendSegment(c.Segments[i])
	}
	if err == nil && m.shrunk.from != number {
		m.repairer.versions.Log.Info("mended a file of the store", "file", number)
	}
	return err
}

// ifRoom rewrites a file of some size, unless that would only fill the disk. Little may
// be left of a file after a removal, so each new one is worth a try.
func (m *mender) ifRoom(h *version.Handle, size int64, rewrite func() error) error {
	room, removal, tried := m.throttle.Room(), m.removals.Last, false
	if size <= room {
		return rewrite()
	}
	m.repairer.jobs.Update(func() { tried, h.LackedRoom = h.LackedRoom == removal, removal })
	if !tried {
		return rewrite()
	}
	return fmt.Errorf("%w: its mend needs %d bytes, and writes leave %d", disk.ErrFull, size, max(room, 0))
}
