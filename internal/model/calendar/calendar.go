// Package calendar counts days and months in a time zone, where a day may have 23 or 25 hours. Times are Unix milliseconds.
//
// A [Zone] carries its rules with it, so all nodes compute one result by the same rules, whatever tzdata they have. A
// nil Zone is UTC.
//
//	oslo, err := calendar.Load("Europe/Oslo", "")
//	days := calendar.NewTicks(midnight, 24*60*60*1000, oslo)
package calendar

import (
	"errors"
	"fmt"
	"math"
	"sort"
	"time"
	_ "time/tzdata" // zones must be known on machines without a database of them

	"github.com/cespare/xxhash/v2"
)

// Day is the length of most days.
const Day = 24 * 60 * 60 * 1000

// maxName is above the length of any zone's name.
const maxName = 64

// A Zone is a time zone with its rules. A name means other rules in other releases of
// tzdata, so it is looked up once for a result, and its Rules go wherever it goes.
type Zone struct {
	name string
	rules
}

// Load returns the zone with a name such as Europe/Oslo. It has the given Rules, or without any those
// of this machine. It is nil for UTC, whose days are all alike, and which an empty name stands for.
func Load(name, rules string) (*Zone, error) {
	switch isUTC := name == "" || name == "UTC"; {
	case isUTC && rules == "":
		return nil, nil
	case isUTC:
		return nil, errors.New("the zone UTC takes no rules")
	case name == "Local":
		return nil, errors.New("the zone Local differs from machine to machine")
	case len(name) > maxName:
		return nil, fmt.Errorf("a zone's name has at most %d bytes", maxName)
	case rules != "":
		parsed, err := parseRules(rules)
		if err != nil {
			return nil, err
		}
		return &Zone{name, parsed}, nil
	}
	location, err := time.LoadLocation(name)
	if err != nil {
		return nil, err
	}
	return In(location)
}

// In returns the zone of a location.
func In(location *time.Location) (*Zone, error) {
	rules, err := rulesOf(location)
	if err != nil {
		return nil, err
	}
	return &Zone{location.String(), rules}, nil
}

// Name returns z's name.
func (z *Zone) Name() string { return z.name }

// Rules returns all the changes of z's clocks as a text of up to about 4 KB. It is empty for nil.
func (z *Zone) Rules() string {
	if z == nil {
		return ""
	}
	return z.text()
}

// Digest returns a short text that differs if the Rules do.
func (z *Zone) Digest() string { return fmt.Sprintf("%016x", xxhash.Sum64String(z.Rules())) }

// Bytes returns the memory that z holds.
func (z *Zone) Bytes() int {
	if z == nil {
		return 0
	}
	return 16 * cap(z.listed)
}

// MarshalText returns z's name alone, since many values may share a zone.
func (z *Zone) MarshalText() ([]byte, error) { return []byte(z.name), nil }

// UnmarshalText gives z a name and no rules. The caller must put what Load returns in its place.
func (z *Zone) UnmarshalText(name []byte) error {
	*z = Zone{name: string(name)}
	return nil
}

// Changes returns the last change of the clocks up to t, and the next. Without one it gives the extreme time.
func (z *Zone) Changes(t int64) (last, next int64) {
	i := z.inForce(t)
	if i == 0 {
		return math.MinInt64, z.change(1).at
	}
	return z.change(i).at, z.change(i + 1).at
}

// Agrees reports whether the clocks of two zones show the same from start to end.
func (z *Zone) Agrees(other *Zone, start, end int64) bool {
	for t := start; t <= end; {
		if z.offset(t) != other.offset(t) {
			return false
		}
		_, next := z.Changes(t)
		_, otherNext := other.Changes(t)
		t = min(next, otherNext)
	}
	return true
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

// FirstStep returns where steps begin if the user has named no start. earliest is a midnight in UTC,
// and steps of whole days begin at a midnight of the zone after it.
func (z *Zone) FirstStep(earliest, step int64) int64 {
	if z == nil || step == 0 || step%Day != 0 {
		return earliest
	}
	return z.Reaches(earliest + Day)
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

// Ticks are times that are evenly spaced, by the clock or by the calendar, numbered from 0.
type Ticks struct {
	Start, Step int64
	// Zone, if set, makes Step, which is whole days, count the days of its calendar.
	Zone *Zone `json:",omitempty"`
	// Months, if set, puts the ticks at the starts of months, so many apart. Step is then only their mean distance.
	Months int `json:",omitempty"`
}

// AreEven reports whether all ticks lie Step apart.
func (t Ticks) AreEven() bool { return t.Zone == nil && t.Months == 0 }

// NewTicks returns ticks that follow the calendar of zone, which may be nil, if step is whole days.
func NewTicks(start, step int64, zone *Zone) Ticks {
	if step <= 0 || step%Day != 0 {
		zone = nil
	}
	return Ticks{Start: start, Step: step, Zone: zone}
}

// Time returns the time of tick i.
func (t Ticks) Time(i int) int64 {
	if t.AreEven() {
		return t.Start + int64(i)*t.Step
	}
	return t.calendarTime(i)
}

func (t Ticks) calendarTime(i int) int64 {
	if t.Months != 0 {
		return t.Zone.MonthStart(t.Zone.MonthOf(t.Start) + i*t.Months)
	}
	return t.Zone.AddDays(t.Start, int64(i)*t.Step/Day)
}

// Through returns the number of ticks up to and including the time end.
func (t Ticks) Through(end int64) int {
	if end < t.Start {
		return 0
	}
	n := int((end-t.Start)/t.Step) + 1
	if !t.AreEven() {
		for t.Time(n) <= end {
			n++
		}
		for t.Time(n-1) > end {
			n--
		}
	}
	return n
}
