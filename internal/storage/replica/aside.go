package replica

import (
	"errors"
	"os"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// What a replica cannot use may still be the only copy of something, so it is set aside, and not deleted.
const (
	// damagedDir keeps what could not be opened, until the peers have replaced it.
	damagedDir = "damaged"
	// overriddenDir keeps the store and the log of a replica that its shard went on without. Only an operator
	// deletes it.
	overriddenDir = "overridden"
)

// setAside moves folders into another.
func (r *Replica) setAside(into string, folders ...string) error {
	for _, folder := range folders {
		if err := disk.SetAside(r.cfg.fs, r.path(folder), r.path(into)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

// discard deletes a folder that was set aside.
func (r *Replica) discard(folder string) {
	if err := r.cfg.fs.RemoveAll(r.path(folder)); err != nil {
		r.cfg.Log.Warn("a folder that was set aside cannot be deleted", "error", err)
	}
}

// discardDamaged deletes damagedDir, if the replica has recovered all that it may hold. The caller has just found
// the whole store sound. In a shard that has had an override, nobody can know what is missing, so the folder stays.
func (s *session) discardDamaged() {
	if s.view.Load().caughtUp && !s.hasHadOverride() && s.store.Load().Stats().DamagedFiles == 0 {
		s.discard(damagedDir)
	}
}

// hasHadOverride reports whether an operator has ever given up entries of the shard, or damaged samples.
func (s *session) hasHadOverride() bool {
	return s.view.Load().Override.Term > 0 || s.countLosses() > 0
}
