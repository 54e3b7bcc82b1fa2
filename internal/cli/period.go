package cli

import (
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/model/calendar"
)

// A periodUnit is a day, a month or a year of the calendar. Each period is known by its first date, as a midnight in UTC.
type periodUnit struct {
	// name is that of the flag, and of the placeholder in paths.
	name string
	// layout spells a period, as do the words for the present one and for the one before.
	layout, present, previous string
	// months and days are its length.
	months, days int
}

var (
	dayUnit   = periodUnit{name: "day", layout: time.DateOnly, present: "today", previous: "yesterday", days: 1}
	monthUnit = periodUnit{name: "month", layout: "2006-01", present: "this", previous: "last", months: 1}
	yearUnit  = periodUnit{name: "year", layout: "2006", present: "this", previous: "last", months: 12}
)

func (u periodUnit) placeholder() string { return "{" + u.name + "}" }

// fillDate replaces {day}, {month} and {year} in a path by those of a date such as 2027-01-03.
func fillDate(path, date string) string {
	for _, u := range []periodUnit{dayUnit, monthUnit, yearUnit} {
		path = strings.ReplaceAll(path, u.placeholder(), date[:min(len(u.layout), len(date))])
	}
	return path
}

// isDated reports whether a path has a placeholder for a date.
func isDated(path string) bool { return fillDate(path, "") != path }

// tellsApart reports whether a path differs from one period to the next.
func (u periodUnit) tellsApart(path string) bool {
	first := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	return fillDate(path, first.Format(time.DateOnly)) != fillDate(path, u.add(first, 1).Format(time.DateOnly))
}

// add returns the period that lies n after another.
func (u periodUnit) add(first time.Time, n int) time.Time {
	return first.AddDate(0, n*u.months, n*u.days)
}

// parse returns the period that text names, where now is in the user's zone.
func (u periodUnit) parse(text string, now time.Time) (first time.Time, ok bool) {
	if text == u.present || text == u.previous {
		first, _ = time.Parse(u.layout, now.Format(u.layout)) // which it has just written
		if text == u.previous {
			first = u.add(first, -1)
		}
		return first, true
	}
	first, err := time.Parse(u.layout, text)
	return first, err == nil
}

// times returns the first and the last millisecond of a period.
func (u periodUnit) times(first time.Time, zone *calendar.Zone) (start, end int64) {
	return zone.Reaches(first.UnixMilli()), zone.Reaches(u.add(first, 1).UnixMilli()) - 1
}

// resolve returns the times of the period that a flag names.
func (u periodUnit) resolve(text string, now time.Time, zone *calendar.Zone) (start, end int64, err error) {
	first, ok := u.parse(text, now)
	if !ok {
		example := time.Date(2027, 1, 3, 0, 0, 0, 0, time.UTC).Format(u.layout)
		return 0, 0, usagef("--%s: %q is not %s, %s or a date such as %s", u.name, text, u.previous, u.present, example)
	}
	if start, end = u.times(first, zone); end < start {
		return 0, 0, usagef("--%s: %s skipped %s", u.name, zone.Name(), text)
	}
	return start, end, nil
}
