package datadir

import (
	"errors"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
)

// A read error may outlast the attempts to open a store, and then pass. If that happens on all three disks, the stores
// in DamagedDir are the only ones.

// Recovered returns the path of a store in DamagedDir that can be opened again, and has the entry needed, or "".
// It must be of the same history and branch as the empty store that has taken its place.
// Release cbf88cf3 names no branch, so such a store must end before the log's leaps.
func (s *Store) Recovered(needed uint64, leaps raft.Leaps) string {
	if s.Load().Applied() > 0 {
		return ""
	}
	for _, folder := range s.Dir.DamagedStores() {
		if path := s.Dir.Path(folder); s.isNamedAs(path, leaps) && store.WouldOpenAt(s.Dir.FS, path, s.Identity) >= needed {
			return path
		}
	}
	return ""
}

func (s *Store) isNamedAs(path string, leaps raft.Leaps) bool {
	fs, own := s.Dir.FS, s.Dir.Path(StoreDir)
	history, _, err1 := ReadHistory(fs, path)
	ownHistory, _, err2 := ReadHistory(fs, own)
	branch, err3 := ReadBranch(fs, path)
	ownBranch, err4 := ReadBranch(fs, own)
	if branch == (raft.Position{}) {
		if reach, err := store.ReadReach(fs, path); err == nil && !leaps.MayLieWithin(0, reach) {
			branch = ownBranch
		}
	}
	return errors.Join(err1, err2, err3, err4) == nil && history == ownHistory && branch == ownBranch
}
