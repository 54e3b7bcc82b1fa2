package store

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/read"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
	"kestrelgrid.example/sluice/internal/storage/store/stub"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
	"kestrelgrid.example/sluice/internal/storage/store/verdict"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// Attaching gives a shard a day of the archive without reading its chunks. Unlike Archive it adds samples, so it goes
// through the log. The command has the rows of the day's index, and applying it reads nothing from the archive.

// JudgeAttachment is Judge for some series of a day, in the order of their keys. It holds as much as a scan.
func (s *Store) JudgeAttachment(
	pending *verdict.Pending, day stub.ArchivedDay, offered []*piece.RemoteSeries,
) (_ *verdict.Verdict, counts catalog.Attached, _ error) {
	judged := pending.Open(s.Applied) // before the view, which then has all of that
	v, err := s.versions.Acquire()
	if err == nil {
		defer v.Release()
		counts, err = s.judgeAttachment(v, judged, day, offered)
	}
	if err != nil {
		pending.Close(judged, s.Applied())
		return nil, catalog.Attached{}, s.versions.Notice(err)
	}
	return judged, counts, nil
}

func (s *Store) judgeAttachment(v *version.View, judged *verdict.Verdict, day stub.ArchivedDay, offered []*piece.RemoteSeries) (counts catalog.Attached, err error) {
	if day.Start < v.Latest.Cutoff {
		return counts, fault.Expired(v.Latest.Cutoff)
	}
	ids, numbers := make([]series.ID, len(offered)), make([]uint64, len(offered))
	for i, one := range offered {
		if err := s.checkAttachable(one); err != nil {
			return counts, err
		}
		ids[i] = s.versions.Hasher.ID(one.Key)
	}
	if err := s.findNumbers(v, ids, numbers); err != nil {
		return counts, err
	}
	r, cmd := read.OfView(v, day.Times()), command.Attachment{Day: day.Start, Source: day.Source}
	defer r.Close()
	// Another version's files may be the very damage that this one is to mend. Only a write would read them.
	readsOthers := slices.ContainsFunc(v.Segments, func(f *version.SegmentFile) bool { return f.IsStub() && day.Overlaps(f) && f.Stub.Source != day.Source })
	var newIDs []series.ID
	hasRoom := s.Offload.CheckRoomFor(day) == nil
	for i, one := range offered {
		var own chunk.Summary
		if r.Numbers.Has(numbers[i]) {
			r.Focus(one.Key, numbers[i], day.Times())
			if own, err = stub.TotalOfPieces(r, day.Times()); err != nil {
				return counts, err
			}
		}
		switch archived := one.Total(); {
		case own == archived && !readsOthers:
			counts.Present += int64(archived.Count)
		case own.Count > 0, !hasRoom:
			counts.Left += int64(archived.Count)
		default:
			counts.Added, cmd.Series = counts.Added+int64(archived.Count), append(cmd.Series, one)
		}
		if numbers[i] == 0 && hasRoom {
			newIDs = append(newIDs, ids[i])
		}
	}
	judged.Attach(cmd.Encode(), day.Times(), newIDs)
	return counts, nil
}

// checkAttachable keeps from the log what no replica could apply.
func (s *Store) checkAttachable(one *piece.RemoteSeries) error {
	for _, f := range one.Fragments {
		if err := segment.CheckRemote(f.Block); err != nil {
			return err
		}
	}
	if !s.holds(one.Key) {
		return fault.New(fault.Unavailable, "the shard has been split meanwhile")
	}
	return one.Key.Validate()
}

// maxAttached attached stubs make a seal due, since a scan of their day has to look into each.
const maxAttached = 256

func (s *Store) applyAttachment(ctx context.Context, index uint64, cmd []byte) error {
	a, err := command.DecodeAttachment(cmd)
	if err == nil && len(a.Series) > 0 {
		err = s.attach(ctx, index, a)
	}
	if err == nil {
		s.advance(index)
	}
	return err
}

func (s *Store) attach(ctx context.Context, index uint64, a command.Attachment) error {
	if err := s.makeRoom(ctx); err != nil && !s.overdraw(err) {
		return err
	}
	w, err := s.newWriter()
	if err != nil {
		return err
	}
	defer w.close()
	w.commands.Keys = w.commands.Keys[:0]
	for _, one := range a.Series {
		w.commands.Keys = append(w.commands.Keys, one.Key)
	}
	if err := w.numberKeys(false); err != nil {
		return err
	}
	f, err := s.stubInMemory(a.Series, w.commands.Numbers)
	if err != nil {
		return err
	}
	f.Stub.Source, f.Deleted, f.Replaced = a.Source, w.active.Began, w.active.Began
	f.Stub = f.Stub.Of(f)
	if marked := s.machine.state.Marked; marked.Bitmap != nil {
		for _, number := range w.commands.Numbers {
			marked.Remove(number)
		}
	}
	w.active.Stubs++
	w.active.StubBytes += 2 * f.Size // as a file in memory grows
	w.active.ReplayCost += runCost * f.Fragments
	s.machine.changes.note(index, f.Times)
	s.lastAttachment.Store(index)
	f.Keys = &version.KeyRange{First: a.Series[0].Key, Last: a.Series[len(a.Series)-1].Key}
	s.versions.Publish(func(v *version.View) {
		v.Attached = append(slices.Clip(v.Attached), &version.AttachedStub{SegmentFile: f, Index: index})
	})
	return nil
}

// IsAttachment reports whether a command has rows that point into the archive.
func IsAttachment(cmd []byte) bool { return command.KindOf(cmd) == command.Attach }

// LastAttachment returns the index of the last attachment that has added samples since the store was opened, or 0.
func (s *Store) LastAttachment() uint64 { return s.lastAttachment.Load() }

func (s *Store) stubInMemory(all []*piece.RemoteSeries, numbers []uint64) (*version.SegmentFile, error) {
	const name = "attached"
	memory := vfs.NewMem()
	out, err := tree.Create(memory, name, s.versions.Budget.Buffer())
	if err != nil {
		return nil, err
	}
	w := segment.NewWriter(out, s.versions.Budget.Buffer())
	for i, one := range all {
		for _, fragment := range one.Fragments {
			if err := w.AddRemote(one.Key, numbers[i], fragment); err != nil {
				return nil, err
			}
		}
	}
	f := &version.SegmentFile{Record: version.Record{Handle: &version.Handle{OpenArchive: s.versions.OpenArchive}}}
	f.Users.Store(1) // it is never closed
	if f.Info, err = w.Finish(); err == nil {
		f.Disk, err = disk.Open(memory, name)
	}
	return f, err
}
