package cell

import (
	"fmt"
	"time"
)

// DayMillis is the length of a day on which the clocks don't change.
const DayMillis = 24 * 60 * 60 * 1000

// A Zone turns local times into instants. It is for one goroutine.
type Zone struct {
	// Ranges says what Instant has met so far.
	Ranges RangeOffsets

	// Location is nil for UTC.
	Location *time.Location
	// IntervalEnd says that local times end their intervals, so that the instant at which the clocks change
	// may have the offset before it.
	IntervalEnd bool

	// The local times from one to the other have this offset, and are far from a change of the clocks.
	from, to, offset int64
}

// Instant returns t in Unix milliseconds. If the clocks show t twice, it returns
// the first time, and reports that.
func (z *Zone) Instant(t Time) (instant int64, repeated bool, err error) {
	// Some mark summer time with DST, and some the hour that repeats, which is winter time. So it shows nothing.
	if (t.Abbreviation == "DST" || t.ofEnd) && z.Location != nil {
		t.Abbreviation = ""
	}
	t.Abbreviation = inEnglish(t.Abbreviation)
	if t.offsetOfEnd {
		instant, err = z.startOfRange(t)
		return instant, false, err
	}
	if z.IntervalEnd {
		inside := t
		inside.Millis--
		// The file may also give the change by the new offset: 03:00 in spring, and in autumn a second 02:00.
		if instant, repeated, err := z.instant(inside); err == nil {
			_, isRepeatedItself, _ := z.instant(t)
			return instant + 1, repeated || isRepeatedItself, nil
		}
	}
	return z.instant(t)
}

func (z *Zone) instant(t Time) (instant int64, repeated bool, err error) {
	switch {
	case !t.Local || z.Location == nil && t.Abbreviation == "":
		return t.Millis, false, nil
	case z.Location == nil:
		example, _ := ZoneWith(t.Abbreviation)
		return 0, false, fmt.Errorf("the zone %q means different things in different countries; "+
			"name it as in --tz %s", t.Abbreviation, example)
	case t.Abbreviation == "" && z.from <= t.Millis && t.Millis < z.to:
		return t.Millis - z.offset, false, nil
	}
	_, before := z.at(t.Millis - DayMillis)
	_, after := z.at(t.Millis + 2*DayMillis)
	shows := func(offset int64) bool {
		abbreviation, actual := z.at(t.Millis - offset)
		return actual == offset && (t.Abbreviation == "" || t.Abbreviation == abbreviation)
	}
	if before == after {
		z.from, z.to, z.offset = t.Millis, t.Millis+DayMillis, before
	}
	switch {
	case shows(before):
		return t.Millis - before, before != after && shows(after), nil
	case shows(after):
		return t.Millis - after, false, nil
	}
	wall := time.UnixMilli(t.Millis).UTC().Format(time.DateTime)
	if t.Abbreviation != "" {
		return 0, false, fmt.Errorf("time %s %s does not exist in %v", wall, t.Abbreviation, z.Location)
	}
	advice := "if the file keeps winter time all year, name a fixed zone, such as --tz Etc/GMT-1 for UTC+1"
	if !z.IntervalEnd {
		advice = "if times mark the end of an interval, add --interval-end, and " + advice
	}
	return 0, false, fmt.Errorf("time %s does not exist in %v, where the clocks skip it; %s", wall, z.Location, advice)
}

// ZoneWith returns a well-known zone that has the abbreviation. If there is none, it returns another as an example.
func ZoneWith(abbreviation string) (name string, ok bool) {
	examples := []string{
		"Europe/Oslo", "Europe/London", "Europe/Helsinki", "America/New_York", "America/Chicago", "America/Denver",
		"America/Los_Angeles", "Australia/Sydney",
	}
	for _, name := range examples {
		location, err := time.LoadLocation(name)
		for month := time.January; err == nil && month <= time.July; month += 6 {
			if shown, _ := time.Date(2025, month, 1, 0, 0, 0, 0, location).Zone(); shown == inEnglish(abbreviation) {
				return name, true
			}
		}
	}
	return examples[0], false
}

// inEnglish translates German abbreviations, since the database of zones has only the English ones.
func inEnglish(abbreviation string) string {
	switch abbreviation {
	case "MEZ":
		return "CET"
	case "MESZ":
		return "CEST"
	}
	return abbreviation
}

func (z *Zone) at(instant int64) (abbreviation string, offset int64) {
	abbreviation, seconds := time.UnixMilli(instant).In(z.Location).Zone()
	return abbreviation, int64(seconds) * 1000
}
