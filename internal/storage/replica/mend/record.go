package mend

import (
	"slices"

	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

// A record lists the store's files that are known to be damaged. Without it, a replica would be ready after a
// restart until its scrub came to them, and an operator might empty the disk with the last sound copy.
type record struct {
	store *datadir.Store
	// saved is what the note holds, unless the last write of it has failed.
	saved     []tree.Extent
	hasFailed bool
}

func (r *record) recall() {
	r.saved = datadir.ReadNote[[]tree.Extent](r.store.Dir, datadir.DamageNote)
	for _, extent := range r.saved {
		r.store.Load().Repair.Suspect(extent, "it was damaged before the restart")
	}
}

func (r *record) save() error {
	damaged := r.store.Load().Repair.ScrubProgress().Damaged
	if slices.Equal(damaged, r.saved) && !r.hasFailed {
		return nil
	}
	err := r.store.Dir.SaveNote(datadir.DamageNote, damaged)
	r.saved, r.hasFailed = damaged, err != nil
	return err
}
