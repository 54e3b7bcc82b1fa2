package store

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
)

// ErrTooManyStubs means that a day stays on the disk, where it can share a segment with others.
var ErrTooManyStubs = errors.New("the node has as many archived days as its memory and its limit of open files allow")

// A store may have one stub for each bytesPerStub of its memory. A stub takes about a third of that from the process's
// slack, with its open file and its part of the manifest. So the smallest node has room for ten years.
const bytesPerStub = 4608

// stubs also leaves a third of the files that the process may open to local days, links and the bucket. A large stub takes two.
func (b budget) stubs() int {
	most := uint64(b) / bytesPerStub
	if files := new(syscall.Rlimit); syscall.Getrlimit(syscall.RLIMIT_NOFILE, files) == nil {
		most = min(most, files.Cur/3)
	}
	return int(most)
}

// CheckRoomFor fails with ErrTooManyStubs if the day would need a further stub, and the store may have no more.
func (s *Store) CheckRoomFor(day ArchivedDay) error {
	segments, most := s.view.Load().Segments, s.budget.stubs()
	if day.Source == "" || len(segments) < most {
		return nil
	}
	if stubs := where(segments, (*segmentFile).isStub); len(stubs) >= most && !slices.ContainsFunc(stubs, day.overlaps) {
		return fmt.Errorf("%w: %d", ErrTooManyStubs, most)
	}
	return nil
}
