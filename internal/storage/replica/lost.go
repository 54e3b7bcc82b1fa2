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

// refuseIncomparable keeps a write out of the log if it repeats samples that no replica could supply.
// Nobody could apply it, and all later entries would wait, also the deletion that ends the damage.
func (s *session) refuseIncomparable(command []byte) error {
	if s.mending.failure.Load() == nil {
		return nil
	}
	if item, err := s.store.Load().CheckComparable(command); errors.Is(err, store.ErrCorrupt) {
		return wire.RefuseItem(item, fmt.Sprintf(
			"the write repeats or spans samples that are damaged, and that no peer can supply; see `sluice status`: %v", err))
	}
	return nil
}
