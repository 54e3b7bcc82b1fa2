package store

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/storage/store/head"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/table"
)

// A view is the whole store at one moment. Only its active memtable changes.
type view struct {
	*checkpoint
	frozen []*frozen // oldest first; they wait to be sealed
	active *memtable
	// Segments has the checkpoint's segments, and then the attached stubs.
	Segments []*segmentFile
	attached []*attachedStub
	// state is as of the last command that was not a Write or a Replace. Its Marked is not for reading.
	state state
	// subjects are the series that get excerpts.
	subjects []*subject
	// tombstones are those on disk and those in memory, but for the backlog.
	tombstones *tombstoneSet
	// unsweptSince is when the first removal after the last sweep came, or else when that sweep ended.
	unsweptSince time.Time
}

// A memtable holds what the commands after the index began have added.
type memtable struct {
	began  uint64
	series *table.Fresh
	bytes  atomic.Int64

	mu      sync.RWMutex
	samples *head.Head
	edit    uint64 // the last edit that samples reflect, together with the rest of their view

	// These change under Store.applying, while the memtable is active.
	changed      time.Time // when it took its first command, or zero
	replacements replacements
	replayCost   int64
	days         dayCounts
	stubs        int // that were attached
	stubBytes    int64
}

// A frozen memtable takes no more commands. A deletion freezes the memtable, so that its
// tombstone applies to whole memtables and segments and Apply need not look for its samples.
type frozen struct {
	*memtable
	end     state
	removes bool // its last command was a deletion, a purge or a drop
	// These are what its last command has left, if anything.
	tombstone *tombstone
	dropped   numberSet
}

func newMemtable(s state, expectSeries int) *memtable {
	return &memtable{
		began: s.Index, edit: s.LastEdit,
		series: table.NewFresh(s.NextNumber), samples: head.New(expectSeries),
	}
}

// An extent bounds the samples of a memtable, as of an edit.
type extent struct {
	times   piece.Range
	numbers numberRange
	series  int
	edit    uint64
}

func (m *memtable) extent() extent {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return extent{m.samples.Times, numberRange{m.samples.FirstNumber, m.samples.LastNumber}, m.samples.Len(), m.edit}
}

// memtables yields all of them, the oldest first.
func (v *view) memtables(yield func(*memtable) bool) {
	for _, f := range v.frozen {
		if !yield(f.memtable) {
			return
		}
	}
	yield(v.active)
}

func (v *view) memtableBytes() (bytes int64) {
	for m := range v.memtables {
		bytes += m.bytes.Load()
	}
	return bytes
}

// Memtables wait to be sealed in these numbers at most.
const (
	// maxFrozenByWrites is for those that no removal has frozen.
	maxFrozenByWrites = 4
	// maxFrozen is for all that hold samples, since each costs every write and every scan a look.
	// A leader takes no deletion from a quarter of this on, so only a replica that lags gets here.
	maxFrozen = 64
)

// countFrozen returns the two numbers that those limits are for.
func (v *view) countFrozen() (byWrites, withSamples int) {
	for _, f := range v.frozen {
		if !f.removes {
			byWrites++
		}
		if f.bytes.Load() > 0 {
			withSamples++
		}
	}
	return byWrites, withSamples
}

func (v *view) maySealMore() bool {
	byWrites, _ := v.countFrozen()
	return byWrites < maxFrozenByWrites
}

// gatherTombstones sets v.tombstones. It keeps the set, and so its index, unless they have changed.
func (v *view) gatherTombstones() {
	all := v.compiled()
	for _, f := range v.frozen {
		if f.tombstone != nil {
			all = append(all, f.tombstone)
		}
	}
	if v.tombstones == nil || !slices.Equal(all, v.tombstones.all) {
		v.tombstones = newTombstoneSet(all)
	}
}

// generation is the one that commands name. A break ends it outside the log, and so skips all that the log may reach.
func (v *view) generation() uint64 { return v.generationAt(&v.state) }

func (c *contents) generationAt(s *state) uint64 { return s.Generation + c.Breaks*generationsPerBreak }

const generationsPerBreak = 1 << 32

func (v *view) isDropped(number uint64) bool {
	return v.Dropped.has(number) || slices.ContainsFunc(v.frozen, func(f *frozen) bool { return f.dropped.has(number) })
}

// acquire returns the current view, whose files stay open until its release.
func (s *Store) acquire() (*view, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.err(); err != nil {
		return nil, err
	}
	v := s.view.Load()
	v.users.Add(1)
	return v, nil
}

// publish replaces the view with a changed copy.
func (s *Store) publish(change func(*view)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	old := s.view.Load()
	v := *old
	change(&v)
	v.gatherTombstones()
	v.gatherSegments()
	if !old.state.isUnswept() || old.state.Swept != v.state.Swept {
		v.unsweptSince = time.Now()
	}
	s.view.Store(&v)
}
