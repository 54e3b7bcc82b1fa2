package version

import (
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/storage/store/segment"
)

// An indexed is what a sealedIndex knows of one segment.
type indexed struct {
	Covered  atomic.Bool   // newest includes it
	ListedIn atomic.Uint64 // the round of presence that includes it
	Locator  atomic.Pointer[segment.Locator]
	IsUsed   atomic.Bool // since locators were last dropped
	// These count the reads that each of the three would have spared, or made cheaper.
	Uncovered, Unlisted, Unlocated atomic.Int64
}

// UseLocator returns nil if f has none. A damaged segment is read by its pages, which tell better what a chunk holds.
func (f *SegmentFile) UseLocator() *segment.Locator {
	l := f.Locator.Load()
	if l == nil || f.Damaged.Load() {
		return nil
	}
	if !f.IsUsed.Load() {
		f.IsUsed.Store(true)
	}
	return l
}

// DropUnusedLocators drops those that no comparison has used since the last call.
func (c *Contents) DropUnusedLocators() {
	for _, f := range c.Segments {
		if !f.IsUsed.Swap(false) {
			f.Locator.Store(nil)
		}
	}
}

// LocatorBytes returns the memory of the segments' locators.
func (c *Contents) LocatorBytes() (bytes int64) {
	for _, f := range c.Segments {
		if l := f.Locator.Load(); l != nil {
			bytes += l.Bytes()
		}
	}
	return bytes
}
