package store

import (
	"errors"
	"math"
)

// Full reports whether the store should be given no more samples, for want of room on its disk. It turns
// true while the memtables can still be sealed. So every entry that a replica has taken by then can be
// applied, and neither a read nor a deletion has to wait behind one.
func (s *Store) Full() bool {
	if s.spareRoom() >= 0 {
		return s.jobs.retryFullSeal()
	}
	if len(s.view.Load().Excerpts) > 0 {
		s.jobs.update(nil) // which drops them
	}
	// A seal needs less than is kept for it, and lets the replica trim its log.
	if s.applying.TryLock() {
		defer s.applying.Unlock()
		if v := s.view.Load(); len(v.frozen) == 0 && v.active.bytes.Load() > 0 && s.err() == nil {
			s.freeze(frozen{})
		}
	}
	return true
}

// memoryPerLogByte is about what commands take in a memtable, at most.
const memoryPerLogByte = 4

// NeedsSeal reports whether commands of so many bytes could be applied only after a seal.
// If the disk filled before that had ended, they would hold up all reads.
func (s *Store) NeedsSeal(logBytes int64) bool {
	v := s.view.Load()
	_, total := s.memtableLimits(v)
	if len(v.frozen) == 0 {
		total += s.budget.command() // what mayOverdraw allows, so that a store which keeps pace holds up no write
	}
	if v.memtableBytes()+memoryPerLogByte*logBytes <= total && v.maySealMore() {
		return false
	}
	s.jobs.mu.Lock()
	defer s.jobs.mu.Unlock()
	return s.jobs.sealErr == nil // a store that has failed says so by other means
}

// IsSealing reports whether a memtable waits for the end of its seal.
func (s *Store) IsSealing() bool { return len(s.view.Load().frozen) > 0 }

// mayOverdraw reports whether a command may go into the memtables, although making room for it has failed with err.
// If another program takes the room that was kept for a seal, the commands under way would otherwise hold up all
// reads, and the deletion that frees the disk. No more follow, and the merges, whose memory they take, have stopped.
func (s *Store) mayOverdraw(err error) bool {
	v := s.view.Load()
	_, total := s.memtableLimits(v)
	_, count := v.countFrozen()
	return errors.Is(err, ErrFull) && count < maxFrozen && v.memtableBytes() <= total+s.budget.command()
}

// spareRoom returns the disk's free space, less what is kept for sealing the memtables.
func (s *Store) spareRoom() int64 {
	usage, err := s.fs.GetDiskUsage(s.dir)
	if err != nil {
		return math.MaxInt64 / 2 // a write will tell
	}
	spare := int64(min(usage.AvailBytes, math.MaxInt64/2)) - s.keptBytes()
	for m := range s.view.Load().memtables {
		// Samples take less on disk than in memory. Keys are also written as postings, and sorted in scratch files.
		spare -= m.bytes.Load() + 2*m.series.Bytes()
	}
	s.lastRoom.Store(spare)
	return spare
}

// keptBytes is the free space that is kept beyond what the memtables need: for the commands that are under way,
// and so that days can still leave for the archive.
func (s *Store) keptBytes() int64 {
	if s.opts.Archive == nil {
		return s.budget.diskMargin()
	}
	return s.budget.diskMargin() + s.view.Load().archivingRoom
}

// jobRoom returns what jobs may write. One that runs out of it stops before the store is Full.
func (s *Store) jobRoom() int64 { return s.spareRoom() - s.stoppingBytes() }

// stoppingBytes is what a job may write from one pause to the next, with what its buffers held.
func (s *Store) stoppingBytes() int64 { return pauseBytes + 4*int64(s.budget.buffer()) }
