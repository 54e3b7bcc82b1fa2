package version

// Follow is called as f, which is what is left of a segment, is committed. The damage of that one may lie in f.
func (f *SegmentFile) Follow(whole *SegmentFile) {
	f.Former, f.Suspect = whole.Handle, whole.Damaged.Load()
	f.Damaged.Store(f.Suspect)
}

// A frontState says what has become of the space of a segment's front since the segment was opened.
type frontState int

const (
	frontHeld frontState = iota
	// FrontFreed says that the space has been given back.
	FrontFreed
	// FrontStays says that the file system cannot give it back.
	FrontStays
)

// HoldsFront reports whether a front that has moved out of f still takes space.
func (f *SegmentFile) HoldsFront() bool { return f.Moved.Pages > 0 && f.Front == frontHeld }

// MayFreeFront reports whether f has a front that nobody reads any more.
func (f *SegmentFile) MayFreeFront() bool {
	return f.HoldsFront() && (f.Former == nil || f.Former.Users.Load() == 0)
}
