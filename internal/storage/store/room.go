package store

import (
	"errors"

	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// Full reports whether the store should be given no more samples, for want of room on its disk. It turns
// true while the memtables can still be sealed. So every entry that a replica has taken by then can be
// applied, and neither a read nor a deletion has to wait behind one.
func (s *Store) Full() bool {
	if s.versions.SpareRoom() >= 0 {
		return s.jobs.RetryFullSeal()
	}
	if len(s.versions.Current().Excerpts) > 0 {
		s.jobs.Review() // which drops them
	}
	// A seal needs less than is kept for it, and lets the replica trim its log.
	if s.applying.TryLock() {
		defer s.applying.Unlock()
		if v := s.versions.Current(); len(v.Frozen) == 0 && v.Active.Bytes.Load() > 0 && s.versions.Err() == nil {
			s.freeze(version.Frozen{})
		}
	}
	return true
}

// memoryPerLogByte is about what commands take in a memtable, at most.
const memoryPerLogByte = 4

// NeedsSeal reports whether commands of so many bytes could be applied only after a seal, even with the memory
// that the memtables get on a full disk. If the disk filled before that seal had ended, they would hold up all reads.
// The room opens at the pace of a running seal, so a follower that the shard needs slows its writes, and does not stop them.
func (s *Store) NeedsSeal(logBytes int64) bool {
	v := s.versions.Current()
	// The cache grows with the series, as a seal's time does. So a follower can log most of what its peers save during its seal.
	total := s.memory.allowance(v, s.jobs.SealProgress(), s.cache.bytes.Load())
	if len(v.Frozen) == 0 {
		total += s.versions.Budget.Command() // what overdraw allows, so that a store which keeps pace holds up no write
	}
	if v.MemtableBytes()+memoryPerLogByte*logBytes <= total && v.MaySealMore() {
		return false
	}
	return !s.jobs.HasFailedSeal() // a store that has failed says so by other means
}

// IsSealing reports whether a memtable waits for the end of its seal.
func (s *Store) IsSealing() bool { return len(s.versions.Current().Frozen) > 0 }

// IsPacedBySeal reports whether Apply may be slow only because it keeps pace with a large seal that is under way.
func (s *Store) IsPacedBySeal() bool { return s.jobs.IsAdvancingSeal() }

// overdraw reports whether a command may go into the memtables, although making room for it has failed with err.
// If another program takes the room that was kept for a seal, the commands under way would otherwise hold up all
// reads, and the deletion that frees the disk. No more follow. So they take the memory of the merges, which have
// stopped, and then that of the cache of numbers, which only writes use.
func (s *Store) overdraw(err error) bool {
	v := s.versions.Current()
	if _, count := v.CountFrozen(); !errors.Is(err, ErrFull) || count >= version.MaxFrozen {
		return false
	}
	fits := func() bool {
		_, total := s.memory.limits(v)
		return v.MemtableBytes() <= total+s.versions.Budget.Command()
	}
	if !fits() {
		s.cache.turnOff()
	}
	return fits()
}

// afterSeal gives the cache its memory back, if overdraw has taken that.
func (s *Store) afterSeal() {
	if s.cache.turnOn() {
		s.warmer.warmAfter(0)
	}
	if s.opts.OnDurable != nil {
		s.opts.OnDurable()
	}
}

// SealFailure returns why the last seal has failed, unless the disk was only full. Such a store soon refuses
// deletions, and later all commands.
func (s *Store) SealFailure() error { return s.jobs.SealFailure() }
