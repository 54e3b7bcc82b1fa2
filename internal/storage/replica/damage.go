package replica

import (
	"encoding/json"

	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

// damageFile lists the store's files that are known to be damaged. Without it, a replica would be ready after a
// restart until its scrub came to them, and an operator might empty the disk with the last sound copy.
const damageFile = "damage"

// recordDamage starts to save that list, if it may have changed.
func (s *session) recordDamage() {
	m := &s.mending
	if !m.unrecorded.Load() {
		return
	}
	s.start(&m.recording, "noting the damaged files", func() error {
		m.unrecorded.Store(false)
		text, _ := json.Marshal(s.store.Load().ScrubProgress().Damaged) // it is plain data
		err := disk.Replace(s.cfg.fs, s.cfg.Self.DataDir, damageFile, disk.Seal(text))
		if err != nil {
			m.unrecorded.Store(true)
		}
		return err
	})
}

// recallDamage tells a store that has just been opened of the damage that was known before.
func (s *session) recallDamage(opened *store.Store) {
	for _, extent := range loadProgress[[]tree.Extent](s, damageFile) {
		s.mending.unrecorded.Store(true) // the file may be gone by now
		opened.Suspect(extent, "it was damaged before the restart")
	}
}
