package replica

import (
	"errors"
	"fmt"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/store"
)

// replicated returns the last entry that both peers are known to have. Only a later one can be missing from what they supply.
func (s *session) replicated() uint64 {
	if v := s.view.Load(); v != nil {
		return v.bothCommit
	}
	return 0
}

// refuseIncomparable keeps a write out of the log if it repeats samples that the last mend has left damaged.
// Perhaps nobody could apply it, and all later entries would wait, also the deletion that ends the damage.
func (s *session) refuseIncomparable(command []byte) error {
	failure := s.mending.failure.Load()
	if failure == nil {
		return nil
	}
	item, err := s.store.Load().CheckComparable(command)
	if !errors.Is(err, store.ErrCorrupt) {
		return nil
	}
	const format = "the write repeats or spans samples that are damaged, and that %s; see `sluice status`: %v"
	switch _, isLost := errors.AsType[*store.LossError](*failure); {
	case isLost:
		return wire.RefuseItem(item, fmt.Sprintf(format, "no peer can supply", err))
	case errors.Is(*failure, store.ErrFull):
		return wire.RefuseItem(item, fmt.Sprintf(format, "the disk has no room to mend", err))
	default: // the fault is this replica's own
		return s.refuseAsUnfit(err)
	}
}
