package datadir

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/store"
)

// An empty file in the folder of a store that was set aside names the last entry of the log that was beside it.
const reachPrefix = "REACH-"

// BoundSetAside gives that name to the store that Open has just set aside, if it has.
func (s *Store) BoundSetAside(last uint64) {
	if s.setAsideAs != "" {
		_ = setName(s.Dir.FS, s.setAsideAs, reachPrefix, last) // without it, the store is at worst kept for nothing
	}
}

// ReadReach returns the last entry that the store in a folder may hold, by its manifest or else by that name.
// The log may have been an older copy, so the store's own name counts too.
func ReadReach(fs vfs.FS, dir string) (uint64, error) {
	reach, err := store.ReadReach(fs, dir)
	if err == nil {
		return reach, nil
	}
	names, listErr := fs.List(dir)
	for _, name := range names {
		if reach, ok := numberAfter(reachPrefix, name, 16); ok {
			return max(reach, store.NamedReach(names)), listErr
		}
	}
	return 0, errors.Join(err, listErr)
}
