package version

import (
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
)

// An indexed is what a sealedIndex knows of one segment.
type indexed struct {
	Covered  atomic.Bool   // newest includes it
	ListedIn atomic.Uint64 // the round of presence that includes it
	Locator  atomic.Pointer[segment.Locator]
	Gaps     atomic.Pointer[segment.Gaps]
	IsUsed   atomic.Bool // since locators were last dropped
	// These count the reads that each of the four would have spared, or made cheaper.
	Uncovered, Unlisted, Unlocated, WithoutGaps atomic.Int64
}

// UseLocator returns nil if f has none. A damaged segment is read by its pages, which tell better what a chunk holds.
func (f *SegmentFile) UseLocator() *segment.Locator {
	l := f.Locator.Load()
	if l == nil || f.Damaged.Load() {
		return nil
	}
	f.noteUse()
	return l
}

// IsInGap reports whether f is known to have no sample of a series in span. Both must overlap those of f.
func (f *SegmentFile) IsInGap(number uint64, span piece.Range) bool {
	gaps := f.Gaps.Load()
	if gaps == nil || !gaps.Cover(number, piece.Range{Start: max(span.Start, f.Times.Start), End: min(span.End, f.Times.End)}) {
		return false
	}
	f.noteUse()
	return true
}

func (f *SegmentFile) noteUse() {
	if !f.IsUsed.Load() { // a store each time would take the line from other cores
		f.IsUsed.Store(true)
	}
}

// DropUnusedLocators drops the locators and gaps of the segments that no comparison has used since the last call.
func (c *Contents) DropUnusedLocators() {
	for _, f := range c.Segments {
		if !f.IsUsed.Swap(false) {
			f.Locator.Store(nil)
			f.Gaps.Store(nil)
		}
	}
}

// LocatorBytes returns the memory of the segments' locators and gaps.
func (c *Contents) LocatorBytes() (bytes int64) {
	for _, f := range c.Segments {
		if l := f.Locator.Load(); l != nil {
			bytes += l.Bytes()
		}
		if f.Gaps.Load() != nil {
			bytes += f.GapsBytes()
		}
	}
	return bytes
}
