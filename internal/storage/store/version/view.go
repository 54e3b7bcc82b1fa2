package version

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/storage/store/head"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/table"
)

// A View is the whole store at one moment. Only its active memtable changes.
type View struct {
	*Checkpoint
	Frozen []*Frozen // oldest first; they wait to be sealed
	Active *Memtable
	// Segments has the checkpoint's segments, and then the attached stubs.
	Segments []*SegmentFile
	Attached []*AttachedStub
	// Latest is as of the last command that was not a Write or a Replace. Its Marked is not for reading.
	Latest State
	// Subjects are the series that get excerpts.
	Subjects []*Subject
	// Deletions are those on disk and those in memory, but for the backlog.
	Deletions *TombstoneSet
	// UnsweptSince is when the first removal after the last sweep came, or else when that sweep ended.
	UnsweptSince time.Time
}

// A Memtable holds what the commands after the index began have added.
type Memtable struct {
	Began  uint64
	Series *table.Fresh
	// These follow each command, and are read without the lock.
	Bytes, SeriesWithSamples atomic.Int64
	// SpareBytes is the part of Bytes that is still empty.
	SpareBytes atomic.Int64

	Mu      sync.RWMutex
	Samples *head.Head
	Edit    uint64 // the last edit that samples reflect, together with the rest of their view

	// These change under Store.applying, while the memtable is active.
	Changed      time.Time // when it took its first command, or zero
	Replacements Replacements
	ReplayCost   int64
	Days         DayCounts
	Stubs        int // that were attached
	StubBytes    int64
}

// A Frozen memtable takes no more commands. A deletion freezes the memtable, so that its
// tombstone applies to whole memtables and segments and Apply need not look for its samples.
type Frozen struct {
	*Memtable
	End     State
	Removes bool // its last command was a deletion, a purge or a drop
	// These are what its last command has left, if anything.
	Tombstone *Tombstone
	Dropped   NumberSet
}

// NewMemtable returns a memtable for the commands that follow a state. Its samples must be empty.
func NewMemtable(s State, samples *head.Head) *Memtable {
	return &Memtable{
		Began: s.Index, Edit: s.LastEdit,
		Series: table.NewFresh(s.NextNumber), Samples: samples,
	}
}

// An MemtableExtent bounds the samples of a memtable, as of an edit.
type MemtableExtent struct {
	Times   piece.Range
	Numbers NumberRange
	Series  int
	Edit    uint64
}

// Extent returns the present bounds of its samples.
func (m *Memtable) Extent() MemtableExtent {
	m.Mu.RLock()
	defer m.Mu.RUnlock()
	return MemtableExtent{m.Samples.Times, NumberRange{m.Samples.FirstNumber, m.Samples.LastNumber}, m.Samples.Len(), m.Edit}
}

// Memtables yields all of them, the oldest first.
func (v *View) Memtables(yield func(*Memtable) bool) {
	for _, f := range v.Frozen {
		if !yield(f.Memtable) {
			return
		}
	}
	yield(v.Active)
}

// MemtableBytes returns what all memtables hold.
func (v *View) MemtableBytes() (bytes int64) {
	for m := range v.Memtables {
		bytes += m.Bytes.Load()
	}
	return bytes
}

// Memtables wait to be sealed in these numbers at most.
const (
	// maxFrozenByWrites is for those that no removal has frozen.
	maxFrozenByWrites = 4
	// MaxFrozen is for all that hold samples, since each costs every write and every scan a look.
	// A leader takes no deletion from a quarter of this on, so only a replica that lags gets here.
	MaxFrozen = 64
)

// CountFrozen returns the two numbers that those limits are for.
func (v *View) CountFrozen() (byWrites, withSamples int) {
	for _, f := range v.Frozen {
		if !f.Removes {
			byWrites++
		}
		if f.Bytes.Load() > 0 {
			withSamples++
		}
	}
	return byWrites, withSamples
}

// MaySealMore reports whether writes may freeze another memtable.
func (v *View) MaySealMore() bool {
	byWrites, _ := v.CountFrozen()
	return byWrites < maxFrozenByWrites
}

// gatherTombstones sets v.tombstones. It keeps the set, and so its index, unless they have changed.
func (v *View) gatherTombstones() {
	all := v.compiled()
	for _, f := range v.Frozen {
		if f.Tombstone != nil {
			all = append(all, f.Tombstone)
		}
	}
	if v.Deletions == nil || !slices.Equal(all, v.Deletions.All) {
		v.Deletions = NewTombstoneSet(all)
	}
}

// Generation is the one that commands name. A break ends it outside the log, and so skips all that the log may reach.
func (v *View) Generation() uint64 { return v.GenerationAt(&v.Latest) }

// GenerationAt is View.Generation for any state.
func (c *Contents) GenerationAt(s *State) uint64 { return s.Generation + c.Breaks*generationsPerBreak }

const generationsPerBreak = 1 << 32

// IsDropped reports whether a series has left the store, although a table may still have its key.
func (v *View) IsDropped(number uint64) bool {
	return v.Dropped.Has(number) || slices.ContainsFunc(v.Frozen, func(f *Frozen) bool { return f.Dropped.Has(number) })
}

// HasOnlyLostKeysSince reports whether a generation is the view's, or would be if the store had given up no keys.
func (v *View) HasOnlyLostKeysSince(generation uint64) bool {
	since := v.Generation() - generation
	return since%generationsPerBreak == 0 && since/generationsPerBreak <= v.KeyBreaks
}

// FrozenCopy returns a copy of s that no command changes. Thousands of deletions may wait to be sealed,
// so those with equal marks share them. Marks only come off, so their count tells.
func (v *View) FrozenCopy(s State) State {
	if len(v.Frozen) > 0 && s.Marked.Bitmap != nil {
		last := v.Frozen[len(v.Frozen)-1].End
		if last.MarkIndex == s.MarkIndex && last.Marked.Len() == s.Marked.Len() {
			s.Marked = last.Marked
			return s
		}
	}
	return s.Clone()
}

// MayHoldUnsealed reports whether samples in some times may still be only in memory.
func (v *View) MayHoldUnsealed(times piece.Range) bool {
	for m := range v.Memtables {
		if m.Extent().Times.Overlaps(times) {
			return true
		}
	}
	return slices.ContainsFunc(v.Attached, func(f *AttachedStub) bool { return f.Times.Overlaps(times) })
}

// WholeTables returns all numbers of the parts of the table that have any of the given ones.
func (v *View) WholeTables(numbers NumberRange) NumberRange {
	whole := numbers
	for _, f := range v.Tables {
		if f.NumberRange().Overlaps(numbers) {
			whole = whole.Hull(f.NumberRange())
		}
	}
	for m := range v.Memtables {
		if first, next := m.Series.Numbers(); first < next && numbers.Overlaps(NumberRange{first, next - 1}) {
			whole = whole.Hull(NumberRange{first, next - 1})
		}
	}
	return whole
}

// IsCostly reports whether f ends with a deletion whose expressions could slow a seal,
// and so the writes. The seal leaves such a one to a purge.
func (f *Frozen) IsCostly() bool { return f.Tombstone != nil && f.Tombstone.Filter.Costly() }
