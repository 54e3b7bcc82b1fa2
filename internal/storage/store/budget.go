package store

import (
	"kestrelgrid.example/sluice/internal/storage/store/budget"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// indexBytes returns what those indexes hold.
func (s *Store) indexBytes(v *version.View) int64 {
	return s.cache.bytes.Load() + s.sealed.newest.bytes.Load() + v.FilterBytes() + s.sealed.presence.bytes.Load()
}

// memtableLimits returns the size at which the active memtable is frozen, and the size of all
// memtables at which Apply waits for a seal. Each seal pays about 50 bytes for each of its
// series, so the active memtable gets most of the room and not half.
func (s *Store) memtableLimits(v *version.View) (freeze, wait int64) {
	room := s.memtableRoom(v)
	return room * 7 / 10, room - s.repeatBytes(v)
}

func (s *Store) memtableRoom(v *version.View) int64 {
	b := s.versions.Budget
	room := int64(b) - (1+budget.MaxJobs)*b.Job() - b.Reading() - b.Command() - s.indexBytes(v)
	return room - max(v.Deletions.Bytes-budget.FreeTombstoneBytes, 0)
}

// What only repeats need takes up to half of the room that the next memtable has during a seal. So it never brings a seal forward.
func (s *Store) locatorRoom(v *version.View) int64 {
	return s.memtableRoom(v)*3/20 - s.versions.Budget.Spared()
}

// repeatBytes returns what that holds.
func (s *Store) repeatBytes(v *version.View) int64 {
	return v.LocatorBytes() + s.sealed.unbuiltBytes.Load() + v.Deletions.Spared.Load().Bytes()
}

// hasSpareMemory reports whether the memtables are less than halfway from their freeze to making Apply wait.
func (s *Store) hasSpareMemory(v *version.View) bool {
	freeze, wait := s.memtableLimits(v)
	return v.MemtableBytes() < (freeze+wait)/2
}
