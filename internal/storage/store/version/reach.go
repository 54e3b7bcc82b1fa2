package version

import (
	"fmt"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// The name of an empty file repeats the manifest's reach, so that it outlasts the manifest.
const sealedFormat = "SEALED-%016x"

// Reach returns the last entry of which the files hold anything.
func (c *Contents) Reach() uint64 { return max(c.State.Index, c.Mended) }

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
func (s *Set) nameReach(c *Contents) {
	if c.Reach() <= s.namedReach {
		return
	}
	path := func(reach uint64) string { return s.Path(fmt.Sprintf(sealedFormat, reach)) }
	names, err := s.FS.List(s.Dir)
	if named := NamedReach(names); err == nil && named < c.Reach() {
		err = disk.MoveMarker(s.FS, path(named), path(c.Reach()))
	}
	if err != nil {
		s.Log.Warn("the store has not noted its index beside its manifest", "error", err)
		return
	}
	s.namedReach = c.Reach()
}
