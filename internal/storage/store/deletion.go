package store

import (
	"fmt"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/storage/store/command"
)

// maxTombstones bounds the deletions that wait to be purged, since the manifest lists them.
const maxTombstones = 4096

// PrepareDeletion returns the command that deletes the selected series' samples from start to end, inclusive.
//
// Applying a deletion never waits, so this is where deletions are held to the pace of the seals and the
// purges: with ErrBusy, or with ErrFull if those cannot go on for want of room.
func (s *Store) PrepareDeletion(selectors []selector.Selector, start, end int64) ([]byte, error) {
	if len(selectors) == 0 || start > end {
		return nil, fault.New(fault.BadRequest, "a deletion needs a selector, and a start that is not after its end")
	}
	cmd := command.Deletion{Selectors: selectors, Start: start, End: end}.Encode()
	if len(cmd) > MaxCommandBytes {
		return nil, fault.New(fault.BadRequest, "the selectors of a deletion have %d bytes; the limit is %d",
			len(cmd), MaxCommandBytes)
	}
	if _, err := command.DecodeDeletion(cmd); err != nil {
		return nil, fault.New(fault.BadRequest, "a deletion has an unknown kind of matcher")
	}
	limit := s.budget.tombstones()
	bytes, err := selector.HeldBytes(selectors, limit)
	if err != nil {
		return nil, err
	}
	if bytes > limit {
		return nil, fault.New(fault.BadRequest, "the regular expressions of a deletion would take %d bytes when compiled, "+
			"and this storage node's memory allows %d; list plain values, as in a|b|c, or send several deletions", bytes, limit)
	}
	if _, err := selector.Compile(selectors); err != nil {
		return nil, err
	}
	if err := s.admitDeletion(selectors, bytes); err != nil {
		return nil, err
	}
	return cmd, nil
}

func (s *Store) admitDeletion(selectors []selector.Selector, bytes int64) error {
	v := s.view.Load()
	waiting := len(v.tombstones())
	_, unsealed := v.countFrozen()
	unpurged := waiting >= maxTombstones || waiting > 0 && v.tombstoneBytes()+bytes > s.budget.tombstones()
	if !unpurged && unsealed < maxFrozen/4 {
		return nil
	}
	if !s.Full() {
		return ErrBusy
	}
	// No more samples come, so the memtables do not grow. And a deletion of all series may free whole days.
	ofAll := len(selectors) == 1 && len(selectors[0]) == 0
	if !unpurged || ofAll && waiting < 2*maxTombstones {
		return nil
	}
	return fmt.Errorf("%w, so %d earlier deletions cannot be purged; add room, or delete whole days with the selector *",
		ErrFull, waiting)
}
