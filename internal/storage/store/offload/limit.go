package offload

import (
	"errors"
	"fmt"
	"slices"

	"kestrelgrid.example/sluice/internal/storage/store/stub"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// ErrTooManyStubs means that a day stays on the disk, where it can share a segment with others.
var ErrTooManyStubs = errors.New("the node has as many archived days as its memory and its limit of open files allow")

// CheckRoomFor fails with ErrTooManyStubs if the day would need a further stub, and the store may have no more.
func (o *Offloader) CheckRoomFor(day stub.ArchivedDay) error {
	segments, most := o.versions.Current().Segments, o.versions.Budget.Stubs()
	if day.Source == "" || len(segments) < most {
		return nil
	}
	if stubs := version.Where(segments, (*version.SegmentFile).IsStub); len(stubs) >= most && !slices.ContainsFunc(stubs, day.Overlaps) {
		return fmt.Errorf("%w: %d", ErrTooManyStubs, most)
	}
	return nil
}
