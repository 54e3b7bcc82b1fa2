package compact

import (
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A Calendar is what the ticks have learned of the days that the writers are busy with.
type Calendar struct {
	delay time.Duration // from the end of a day to its last merge

	now       int64
	idleTicks int
	busyDays  []int64 // those that took many of the latest samples
	scattered bool    // the latest samples were spread over many days

	due     map[int64]bool // the days that are ready for their last merge
	waiting bool           // a day has ended, and its delay has not
}

const (
	// After so many ticks without a sample, the store counts as idle.
	idleTicks = 3
)

// lastMergeDelay spreads the last merges of a fleet over five hours. They leave
// the first hour of a day to the export of the day before.
func lastMergeDelay(id version.Identity) time.Duration { return time.Hour + spread(id, 5*time.Hour) }

// next returns the calendar after a tick, given the samples since the last one and the starts of the store's days.
func (c Calendar) next(now time.Time, recent *version.DayCounts, days []int64) Calendar {
	c.now, c.busyDays, c.scattered = now.UnixMilli(), recent.Above(version.BusyShare), recent.Scattered()
	c.idleTicks++
	if recent.Total > 0 {
		c.idleTicks = 0
	}
	c.due, c.waiting = make(map[int64]bool), false
	for _, day := range days {
		switch since := c.now - (day + chunk.Window); {
		case !c.HasEnded(day):
		case since < 0 || since >= c.delay.Milliseconds(): // writers may be ahead of the clock
			c.due[day] = true
		default:
			c.waiting = true
		}
	}
	return c
}

// IsIdle reports whether no sample has come for some ticks.
func (c Calendar) IsIdle() bool { return c.idleTicks >= idleTicks }

// HasEnded reports whether the writers have left the day of a time.
func (c Calendar) HasEnded(t int64) bool {
	day := chunk.WindowStart(t)
	if c.idleTicks > 0 {
		// Some senders pause for many minutes, so that does not end the present day.
		return day+chunk.Window <= c.now
	}
	return !c.scattered && !slices.Contains(c.busyDays, day)
}
