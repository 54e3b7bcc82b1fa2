package version

import (
	"math"
)

// SpareRoom returns the disk's free space, less what is kept for sealing the memtables.
func (s *Set) SpareRoom() int64 {
	usage, err := s.FS.GetDiskUsage(s.Dir)
	if err != nil {
		return math.MaxInt64 / 2 // a write will tell
	}
	spare := int64(min(usage.AvailBytes, math.MaxInt64/2)) - s.KeptBytes()
	for m := range s.Current().Memtables {
		// Samples take less on disk than in memory. Keys are also written as postings, and sorted in scratch files.
		spare -= m.Bytes.Load() + 2*m.Series.Bytes()
	}
	s.LastRoom.Store(spare)
	return spare
}

// KeptBytes is the free space that is kept beyond what the memtables need: for the commands that are under way,
// and so that days can still leave for the archive.
func (s *Set) KeptBytes() int64 {
	if s.Archive == nil {
		return s.Budget.DiskMargin()
	}
	return s.Budget.DiskMargin() + s.Current().archivingRoom
}

// JobRoom returns what jobs may write. One that runs out of it stops before the store is Full.
func (s *Set) JobRoom() int64 { return s.SpareRoom() - s.StoppingBytes() }

// StoppingBytes is what a job may write from one pause to the next, with what its buffers held.
func (s *Set) StoppingBytes() int64 { return PauseBytes + 4*int64(s.Budget.Buffer()) }

// PauseBytes is how much a job writes between two looks at the disk's room.
const PauseBytes = 256 << 10
