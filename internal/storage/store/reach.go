package store

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// The name of an empty file repeats the manifest's reach, so that it outlasts the manifest.
const sealedFormat = "SEALED-%016x"

// reach returns the last entry of which the files hold anything.
func (c *contents) reach() uint64 { return max(c.State.Index, c.Mended) }

// ReadReach returns the last entry of which a store holds anything, without opening the store.
func ReadReach(fs vfs.FS, dir string) (uint64, error) {
	m, err := folder{fs, dir}.loadManifest()
	if err != nil {
		return 0, err
	}
	return m.reach(), nil
}

// NamedReach returns the reach that the names in a store's folder show, or 0.
// The store may reach further: release cbf88cf3 names none, and a full disk may refuse to.
func NamedReach(names []string) (latest uint64) {
	for _, name := range names {
		var reach uint64
		if _, err := fmt.Sscanf(name, sealedFormat, &reach); err == nil {
			latest = max(latest, reach)
		}
	}
	return latest
}

// nameReach raises the named reach to that of c. The caller syncs the folder.
// A failure stops no commit, which may be the one that frees the disk. The next one tries again.
func (s *Store) nameReach(c *contents) {
	if c.reach() <= s.namedReach {
		return
	}
	path := func(reach uint64) string { return s.path(fmt.Sprintf(sealedFormat, reach)) }
	names, err := s.fs.List(s.dir)
	if named := NamedReach(names); err == nil && named < c.reach() {
		err = disk.MoveMarker(s.fs, path(named), path(c.reach()))
	}
	if err != nil {
		s.opts.Log.Warn("the store has not noted its index beside its manifest", "error", err)
		return
	}
	s.namedReach = c.reach()
}
