package store

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/storage/store/budget"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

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
	if t.Work > version.MaxTombstoneWork {
		// Alternatives that have too many states together may have few each.
		if split, err := s.draftTombstone(t.Filter.Split(MaxCommandBytes), start, end); err == nil && split.Work < t.Work {
			t = split
		}
	}
	if err := checkWork(t); err != nil {
		return nil, err
	}
	if err := s.admitDeletion(t); err != nil {
		return nil, err
	}
	return t.Command, nil
}

// draftTombstone compiles a deletion that is within the limits on size.
func (s *Store) draftTombstone(selectors []selector.Selector, start, end int64) (*version.Tombstone, error) {
	cmd := command.Deletion{Selectors: selectors, Start: start, End: end}.Encode()
	if len(cmd) > MaxCommandBytes {
		return nil, fault.New(fault.BadRequest, "the selectors of a deletion have %d bytes; the limit is %d",
			len(cmd), MaxCommandBytes)
	}
	if _, err := command.DecodeDeletion(cmd); err != nil {
		return nil, fault.New(fault.BadRequest, "a deletion has an unknown kind of matcher")
	}
	limit := s.versions.Budget.Tombstones()
	held, err := selector.HeldBytes(selectors, limit)
	if err != nil {
		return nil, err
	}
	if held > limit {
		return nil, fault.New(fault.BadRequest, "the regular expressions of a deletion would take %d bytes when compiled, "+
			"and this storage node's memory allows %d; list plain values, as in a|b|c, or send several deletions", held, limit)
	}
	t := &version.Tombstone{Command: cmd, Bytes: held + version.TombstoneOverhead(cmd, selectors)}
	return t, t.Compile()
}

func (s *Store) admitDeletion(t *version.Tombstone) error {
	v := s.versions.Current()
	waiting, ofAll := len(v.Deletions.All), len(t.Filter) == 1 && len(t.Filter[0]) == 0
	if !ofAll && s.Full() && !s.hasRoomToList(v.Deletions.All, t) {
		return errCannotPurge(waiting)
	}
	_, unsealed := v.CountFrozen()
	unpurged := waiting >= budget.MaxTombstones || waiting > 0 && v.Deletions.Bytes+t.Bytes > s.versions.Budget.Tombstones() ||
		t.Work > 0 && v.Deletions.Work+t.Work > version.MaxTombstoneWork
	if !unpurged && unsealed < version.MaxFrozen/4 {
		return nil
	}
	if !s.Full() && (unsealed >= version.MaxFrozen/4 || !s.lacksRoomToPurge(v)) {
		return ErrBusy
	}
	// On a full disk no more samples come, so the memtables do not grow. And a deletion of all series may free whole days.
	if !unpurged || ofAll && waiting < 2*budget.MaxTombstones {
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
func (s *Store) hasRoomToList(waiting []*version.Tombstone, t *version.Tombstone) bool {
	const (
		entryBytes = 32      // beside the command, once it is compressed
		copies     = 4       // two in each of two manifests
		fewBytes   = 4 << 10 // are always taken
	)
	listed := entryBytes + len(t.Command)
	for _, other := range waiting {
		listed += entryBytes + len(other.Command)
	}
	room, err := s.versions.Reserve.ManifestRoom()
	// A quarter is left for the files' entries, and for deletions of all series.
	return err != nil || listed <= fewBytes || uint64(copies*listed) <= room/4*3
}

// awaitTombstoneRoom holds a command back while the store has a backlog, or no room for it as a deletion. A leader's
// limit is no bound for a replica that catches up, which gets in seconds what the leader took hours to purge.
// It must not be called under s.applying, which the ticks and the mends that purges depend on may need.
func (s *Store) awaitTombstoneRoom(ctx context.Context, cmd []byte) error {
	t, isDeletion := version.Tombstone{Command: cmd}, command.Deletes(cmd)
	if isDeletion {
		if err := t.Measure(); err != nil {
			return err
		}
	}
	hasRoom := func(v *version.View) bool {
		return v.Backlog == 0 && (!isDeletion || s.versions.Budget.HoldsTombstone(len(v.Deletions.All), v.Deletions.Bytes, t.Bytes))
	}
	if hasRoom(s.versions.Current()) {
		return nil
	}
	err := s.jobs.AwaitOrIdle(ctx, hasRoom)
	if v := s.versions.Current(); err == nil && !hasRoom(v) {
		return fmt.Errorf("%d deletions cannot be purged, and leave no room for more: %w", len(v.Deletions.All), s.purgeObstacle(v))
	}
	return err
}

// purgeObstacle says why tombstones wait although no job runs.
func (s *Store) purgeObstacle(v *version.View) error {
	switch {
	case s.versions.Err() != nil:
		return s.versions.Err()
	case slices.ContainsFunc(slices.Collect(v.Files), func(f version.File) bool { return f.Damaged.Load() }):
		return ErrCorrupt
	case s.Full() || s.lacksRoomToPurge(v):
		return ErrFull
	default:
		return ErrBusy
	}
}

// lacksRoomToPurge reports whether a segment with deleted samples cannot be rewritten. That comes long before Full.
func (s *Store) lacksRoomToPurge(v *version.View) bool {
	room := s.versions.JobRoom()
	return slices.ContainsFunc(version.Where(v.Segments, v.Removals(true).Hide), func(f *version.SegmentFile) bool { return f.Size > room })
}

// newTombstone keeps none of cmd's memory.
func newTombstone(at *version.State, cmd []byte) (*version.Tombstone, error) {
	t := &version.Tombstone{Index: at.Index, Generation: at.Generation, Command: bytes.Clone(cmd)}
	if err := t.Measure(); err != nil {
		return nil, err
	}
	return t, t.Compile()
}

// checkWork refuses a deletion that is over the limit by itself.
func checkWork(t *version.Tombstone) error {
	if t.Work <= version.MaxTombstoneWork {
		return nil
	}
	const maxInstructions = version.MaxTombstoneWork / version.InstructionWork
	for _, m := range slices.Concat(t.Filter...) {
		if m.Steps() > maxInstructions {
			return fault.New(fault.BadRequest, "the regular expression %.100q would slow every write while its deletion waits: "+
				"it has too many states to be matched in one pass, and over %d instructions. "+
				"Delete its alternatives in turn, or list the values, as in a|b|c", m.Value, maxInstructions)
		}
	}
	return fault.New(fault.BadRequest, "the deletion would slow every write while it waits: its matchers that spell out "+
		"no part of a value count for %d, and the limit is %d. Join them in one regular expression, or send several deletions",
		t.Work, version.MaxTombstoneWork)
}
