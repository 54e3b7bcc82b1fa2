package store

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

const (
	// maxChangedDays bounds the days that changes tells apart. It tells the minutes of recentDays before today apart too.
	maxChangedDays, recentDays = 4096, 2
	minuteMillis               = 60_000
)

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

// Version identifies the present state of the samples from start to end.
func (s *Store) Version(start, end int64) stream.Version {
	mark, c := s.Mark(), &s.machine.changes
	c.mu.Lock()
	defer c.mu.Unlock()
	changed := c.last(start, end)
	return stream.Version{ID: series.Mix(c.epoch + changed), Changed: changed, Applied: mark.applied}
}

// changes knows which entry has last changed each day since the store was opened, and each minute of the days around now.
// Whatever changes a sample must note that here, and an entry must do so before it counts as applied.
type changes struct {
	mu     sync.Mutex
	epoch  uint64                // is drawn anew after a change that no entry has made
	days   map[uint64]dayChanges // by DayNumber; only Apply writes it
	anyDay uint64                // the last entry that may have changed days which days does not list

	// latest is times that an entry has noted, which spares its further samples the lock. It is under Store.applying.
	latest struct {
		index uint64
		times piece.Range
	}
}

// dayChanges has the indexes of the last entries that have changed a day, and if it is recent, each of its minutes.
type dayChanges struct {
	index   uint64
	minutes []uint64
}

// minutesOf returns those of the day's minutes that some times touch.
func (d dayChanges) minutesOf(day uint64, times piece.Range) []uint64 {
	start := series.MinTime + int64(day)*chunk.Window
	first, last := max(times.Start, start)-start, min(times.End, start+chunk.Window-1)-start
	return d.minutes[first/minuteMillis : last/minuteMillis+1]
}

// last returns the last entry that may have changed a sample from start to end.
func (c *changes) last(start, end int64) uint64 {
	times, changed := piece.Range{Start: max(start, series.MinTime), End: min(end, series.MaxTime)}, c.anyDay
	first, last := version.DayNumber(times.Start), version.DayNumber(times.End)
	for day, d := range c.days {
		switch {
		case day < first || day > last:
		case d.minutes == nil || times.Start > times.End:
			changed = max(changed, d.index)
		default:
			changed = max(changed, slices.Max(d.minutesOf(day, times)))
		}
	}
	return changed
}

// noteSamples is note for times within one day.
func (c *changes) noteSamples(index uint64, times piece.Range) {
	noted := &c.latest
	if noted.index == index && noted.times.Start <= times.Start && times.End <= noted.times.End {
		return
	}
	day := version.DayNumber(times.Start)
	if noted.index == index && version.DayNumber(noted.times.Start) == day {
		times = times.Hull(noted.times)
	}
	if d := c.days[day]; d.index != index || d.minutes != nil {
		c.note(index, times)
	}
	unit := int64(minuteMillis)
	if c.days[day].minutes == nil {
		unit = chunk.Window
	}
	floor := func(t int64) int64 { return t - (t-series.MinTime)%unit }
	noted.index, noted.times = index, piece.Range{Start: floor(times.Start), End: floor(times.End) + unit - 1}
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
		c.days = make(map[uint64]dayChanges)
	}
	for day := first; day <= last; day++ {
		d, isListed := c.days[day]
		if !isListed && c.isRecent(day) {
			d.minutes = make([]uint64, chunk.Window/minuteMillis)
		}
		if d.index = index; d.minutes != nil {
			for i, minutes := 0, d.minutesOf(day, times); i < len(minutes); i++ {
				minutes[i] = index
			}
		}
		c.days[day] = d
	}
}

// isRecent reports whether a new day gets minutes. If so, the days that are no longer recent lose theirs.
// A wrong clock only makes versions coarser.
func (c *changes) isRecent(day uint64) bool {
	today := version.DayNumber(time.Now().UnixMilli())
	isNear := func(day uint64) bool { return today-recentDays <= day && day <= today+1 }
	if !isNear(day) {
		return false
	}
	for other, d := range c.days {
		if !isNear(other) {
			c.days[other] = dayChanges{index: d.index}
		}
	}
	return true
}

// noteMend voids all marks.
func (c *changes) noteMend() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.epoch = rand.Uint64()
}
