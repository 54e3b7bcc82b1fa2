package store

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/storage/store/command"
)

// maxTombstones bounds the deletions that wait to be purged, since the manifest lists them.
const maxTombstones = 4096

// PrepareDeletion returns the command that deletes the selected series' samples from start to end, inclusive.
//
// All later entries would wait for one that a store has no room for. So this is where deletions are held to the pace
// of the seals and the purges: with ErrBusy, or with ErrFull if those cannot go on for want of room.
func (s *Store) PrepareDeletion(selectors []selector.Selector, start, end int64) ([]byte, error) {
	if len(selectors) == 0 || start > end {
		return nil, fault.New(fault.BadRequest, "a deletion needs a selector, and a start that is not after its end")
	}
	t, err := s.draftTombstone(selectors, start, end)
	if err != nil {
		return nil, err
	}
	if t.work > maxTombstoneWork {
		// Alternatives that have too many states together may have few each.
		if split, err := s.draftTombstone(t.filter.Split(MaxCommandBytes), start, end); err == nil && split.work < t.work {
			t = split
		}
	}
	if err := t.checkWork(); err != nil {
		return nil, err
	}
	if err := s.admitDeletion(t); err != nil {
		return nil, err
	}
	return t.Command, nil
}

// draftTombstone compiles a deletion that is within the limits on size.
func (s *Store) draftTombstone(selectors []selector.Selector, start, end int64) (*tombstone, error) {
	cmd := command.Deletion{Selectors: selectors, Start: start, End: end}.Encode()
	if len(cmd) > MaxCommandBytes {
		return nil, fault.New(fault.BadRequest, "the selectors of a deletion have %d bytes; the limit is %d",
			len(cmd), MaxCommandBytes)
	}
	if _, err := command.DecodeDeletion(cmd); err != nil {
		return nil, fault.New(fault.BadRequest, "a deletion has an unknown kind of matcher")
	}
	limit := s.budget.tombstones()
	held, err := selector.HeldBytes(selectors, limit)
	if err != nil {
		return nil, err
	}
	if held > limit {
		return nil, fault.New(fault.BadRequest, "the regular expressions of a deletion would take %d bytes when compiled, "+
			"and this storage node's memory allows %d; list plain values, as in a|b|c, or send several deletions", held, limit)
	}
	t := &tombstone{Command: cmd, bytes: held + tombstoneOverhead(cmd, selectors)}
	return t, t.compile()
}

func (s *Store) admitDeletion(t *tombstone) error {
	v := s.view.Load()
	waiting, ofAll := len(v.tombstones.all), len(t.filter) == 1 && len(t.filter[0]) == 0
	if !ofAll && s.Full() && !s.hasRoomToList(v.tombstones.all, t) {
		return errCannotPurge(waiting)
	}
	_, unsealed := v.countFrozen()
	unpurged := waiting >= maxTombstones || waiting > 0 && v.tombstones.bytes+t.bytes > s.budget.tombstones() ||
		t.work > 0 && v.tombstones.work+t.work > maxTombstoneWork
	if !unpurged && unsealed < maxFrozen/4 {
		return nil
	}
	if !s.Full() && (unsealed >= maxFrozen/4 || !s.lacksRoomToPurge(v)) {
		return ErrBusy
	}
	// On a full disk no more samples come, so the memtables do not grow. And a deletion of all series may free whole days.
	if !unpurged || ofAll && waiting < 2*maxTombstones {
		return nil
	}
	return errCannotPurge(waiting)
}

func errCannotPurge(waiting int) error {
	return fmt.Errorf("%w, and has no room for this deletion beside %d that cannot be purged; "+
		"add room, or delete whole days with the selector *", ErrFull, waiting)
}

// hasRoomToList reports whether a manifest that lists t too could still be replaced by the next one.
// Otherwise no file could be dropped any more. The limit also leaves most of what the log holds back.
func (s *Store) hasRoomToList(waiting []*tombstone, t *tombstone) bool {
	const (
		entryBytes = 32      // beside the command, once it is compressed
		copies     = 4       // two in each of two manifests
		fewBytes   = 4 << 10 // are always taken
	)
	listed := entryBytes + len(t.Command)
	for _, other := range waiting {
		listed += entryBytes + len(other.Command)
	}
	room, err := s.reserve.manifestRoom()
	// A quarter is left for the files' entries, and for deletions of all series.
	return err != nil || listed <= fewBytes || uint64(copies*listed) <= room/4*3
}

// awaitTombstoneRoom holds a command back while the store has a backlog, or no room for it as a deletion. A leader's
// limit is no bound for a replica that catches up, which gets in seconds what the leader took hours to purge.
// It must not be called under s.applying, which the ticks and the mends that purges depend on may need.
func (s *Store) awaitTombstoneRoom(ctx context.Context, cmd []byte) error {
	t, isDeletion := tombstone{Command: cmd}, command.Deletes(cmd)
	if isDeletion {
		if err := t.measure(); err != nil {
			return err
		}
	}
	hasRoom := func(v *view) bool {
		return v.backlog == 0 && (!isDeletion || s.budget.holdsTombstone(len(v.tombstones.all), v.tombstones.bytes, t.bytes))
	}
	if hasRoom(s.view.Load()) {
		return nil
	}
	q := &s.jobs
	q.update(func() { q.sealErr = nil })
	err := q.await(ctx, func() (bool, error) { return hasRoom(s.view.Load()) || !q.sealing && q.jobs == 0, nil })
	if v := s.view.Load(); err == nil && !hasRoom(v) {
		return fmt.Errorf("%d deletions cannot be purged, and leave no room for more: %w", len(v.tombstones.all), s.purgeObstacle(v))
	}
	return err
}

// purgeObstacle says why tombstones wait although no job runs.
func (s *Store) purgeObstacle(v *view) error {
	switch {
	case s.err() != nil:
		return s.err()
	case slices.ContainsFunc(slices.Collect(v.files), func(f file) bool { return f.damaged.Load() }):
		return ErrCorrupt
	case s.Full() || s.lacksRoomToPurge(v):
		return ErrFull
	default:
		return ErrBusy
	}
}

// lacksRoomToPurge reports whether a segment with deleted samples cannot be rewritten. That comes long before Full.
func (s *Store) lacksRoomToPurge(v *view) bool {
	room := s.jobRoom()
	return slices.ContainsFunc(where(v.Segments, v.removals(true).hide), func(f *segmentFile) bool { return f.Size > room })
}

// newTombstone keeps none of cmd's memory.
func newTombstone(at *state, cmd []byte) (*tombstone, error) {
	t := &tombstone{Index: at.Index, Generation: at.Generation, Command: bytes.Clone(cmd)}
	if err := t.measure(); err != nil {
		return nil, err
	}
	return t, t.compile()
}
