package store

import (
	"math/rand/v2"
	"sync"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// maxChangedDays bounds the days that changes tells apart.
const maxChangedDays = 4096

// A Mark is a moment in the life of one open store.
type Mark struct{ epoch, applied uint64 }

// Mark returns the present one. What is read after the call stays right for as long as IsUnchangedSince says so.
func (s *Store) Mark() Mark {
	c := &s.machine.changes
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.epoch == 0 {
		c.epoch = rand.Uint64()
	}
	return Mark{c.epoch, s.Applied()}
}

// IsUnchangedSince reports whether the samples from start to end are sure to be those that the store had at a mark.
// It says nothing of retention, for which a scan is refused.
func (s *Store) IsUnchangedSince(mark Mark, start, end int64) bool {
	c := &s.machine.changes
	c.mu.Lock()
	defer c.mu.Unlock()
	return mark.epoch == c.epoch && c.last(start, end) <= mark.applied
}

// Version identifies the present state of the days from start to end.
func (s *Store) Version(start, end int64) stream.Version {
	mark, c := s.Mark(), &s.machine.changes
	c.mu.Lock()
	defer c.mu.Unlock()
	changed := c.last(start, end)
	return stream.Version{ID: series.Mix(c.epoch + changed), Changed: changed, Applied: mark.applied}
}

// changes knows which entry has last changed each day, since the store was opened.
// Whatever changes a sample must note that here, and an entry must do so before it counts as applied.
type changes struct {
	mu     sync.Mutex
	epoch  uint64            // is drawn anew after a change that no entry has made
	days   map[uint64]uint64 // indexes, by DayNumber; only Apply writes it
	anyDay uint64            // the last entry that may have changed days which days does not list

	// latest spares all but an entry's first sample of a day the map. It is under Store.applying.
	latest struct {
		index uint64
		start int64
	}
}

// last returns the last entry that may have changed a sample from start to end.
func (c *changes) last(start, end int64) uint64 {
	first, last, changed := version.DayNumber(max(start, series.MinTime)), version.DayNumber(min(end, series.MaxTime)), c.anyDay
	for day, index := range c.days {
		if first <= day && day <= last {
			changed = max(changed, index)
		}
	}
	return changed
}

func (c *changes) noteSample(index uint64, t int64) {
	if c.latest.index != index || uint64(t-c.latest.start) >= uint64(chunk.Window) {
		c.noteDay(index, t)
	}
}

func (c *changes) noteDay(index uint64, t int64) {
	c.latest.index, c.latest.start = index, chunk.WindowStart(t)
	if c.days[version.DayNumber(t)] != index {
		c.note(index, piece.Range{Start: t, End: t})
	}
}

func (c *changes) note(index uint64, times piece.Range) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if times.Start > times.End {
		return
	}
	first, last := version.DayNumber(times.Start), version.DayNumber(times.End)
	if uint64(len(c.days))+last-first >= maxChangedDays {
		c.anyDay, c.days = index, nil
		return
	}
	if c.days == nil {
		c.days = make(map[uint64]uint64)
	}
	for day := first; day <= last; day++ {
		c.days[day] = index
	}
}

// noteMend voids all marks.
func (c *changes) noteMend() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.epoch = rand.Uint64()
}
