// Package calendar counts days in a time zone, where they may have 23 or 25 hours. Times are Unix milliseconds.
package calendar

import (
	"errors"
	"math"
	"sort"
	"time"
	_ "time/tzdata" // zones must be known on machines without a database of them
)

// Day is the length of most days.
const Day = 24 * 60 * 60 * 1000

// A Zone is a time zone. As text it is its name.
type Zone struct{ location *time.Location }

// Load returns the zone with a name such as Europe/Oslo.
func Load(name string) (*Zone, error) {
	z := new(Zone)
	return z, z.UnmarshalText([]byte(name))
}

// In returns the zone of a location.
func In(location *time.Location) *Zone { return &Zone{location} }

// MarshalText returns z's name.
func (z *Zone) MarshalText() ([]byte, error) { return []byte(z.location.String()), nil }

// UnmarshalText sets z to the zone of that name.
func (z *Zone) UnmarshalText(name []byte) (err error) {
	if string(name) == "Local" {
		return errors.New("the zone Local differs from machine to machine")
	}
	z.location, err = time.LoadLocation(string(name))
	return err
}

// offset returns how far the zone's clocks are ahead of UTC at t.
func (z *Zone) offset(t int64) int64 {
	_, seconds := time.UnixMilli(t).In(z.location).Zone()
	return int64(seconds) * 1000
}

// Changes returns the last change of the clocks up to t, and the next. Without one it gives the extreme time.
func (z *Zone) Changes(t int64) (last, next int64) {
	last, next = math.MinInt64, math.MaxInt64
	start, end := time.UnixMilli(t).In(z.location).ZoneBounds()
	if !start.IsZero() {
		last = start.UnixMilli()
	}
	if !end.IsZero() {
		next = end.UnixMilli()
	}
	return last, next
}

// Reaches returns when the zone's clocks first show a reading, or jump past it. The reading is given as if
// it were a time in UTC. time.Date will not do: for a reading that comes twice or never, it picks either side.
func (z *Zone) Reaches(reading int64) int64 {
	before, after := z.offset(reading-Day), z.offset(reading+Day) // no clock is a day from UTC
	switch {
	case before == after || z.offset(reading-before) == before:
		return reading - before
	case z.offset(reading-after) == after:
		return reading - after
	}
	from := reading - after
	return from + int64(sort.Search(int(after-before), func(i int) bool { return z.offset(from+int64(i)) == after }))
}

// AddDays returns the time, some days after t, at which the clocks show the same. The start of a day gives
// the start of a day, also where midnight is skipped. More days always give a later time.
func (z *Zone) AddDays(t, days int64) int64 {
	if days == 0 {
		return t
	}
	reading := t + z.offset(t)
	if unchanged := t + z.offset(t-1); unchanged%Day == 0 && unchanged < reading {
		reading = unchanged // the clocks have just jumped past midnight
	}
	reading += days * Day
	later := z.Reaches(reading)
	if later+z.offset(later) >= reading+Day { // a zone that crossed the date line skipped this whole day
		return later - 1
	}
	return later
}

// Ticks are evenly spaced times, numbered from 0.
type Ticks struct {
	Start, Step int64
	// Zone, if set, makes Step, which is whole days, count the days of its calendar.
	Zone *Zone `json:",omitempty"`
}

// NewTicks returns ticks that follow the calendar of the named zone if step is whole days.
// An empty name is UTC, whose days are all alike.
func NewTicks(start, step int64, zone string) (Ticks, error) {
	ticks := Ticks{Start: start, Step: step}
	z, err := Load(zone)
	if err == nil && z.location != time.UTC && step > 0 && step%Day == 0 {
		ticks.Zone = z
	}
	return ticks, err
}

// Time returns the time of tick i.
func (t Ticks) Time(i int) int64 {
	if t.Zone == nil {
		return t.Start + int64(i)*t.Step
	}
	return t.Zone.AddDays(t.Start, int64(i)*t.Step/Day)
}

// Through returns the number of ticks up to and including the time end.
func (t Ticks) Through(end int64) int {
	if end < t.Start {
		return 0
	}
	n := int((end-t.Start)/t.Step) + 1
	if t.Zone != nil {
		for t.Time(n) <= end {
			n++
		}
		for t.Time(n-1) > end {
			n--
		}
	}
	return n
}
