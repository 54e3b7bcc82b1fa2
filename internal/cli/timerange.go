package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/series"
)

// rangeFlags are the flags that give a range of time.
type rangeFlags struct {
	start, end, zone string
	day, month, year string
	allTime          bool
}

func (f *rangeFlags) register(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.start, "start", "",
		"first `time`, inclusive: RFC 3339, Unix seconds, a date, now, or so long ago, as in -7d")
	flags.StringVar(&f.end, "end", "", "last `time`, inclusive; a date includes the whole day")
	flags.StringVar(&f.day, "day", "",
		"a `date` such as 2027-01-03, yesterday or today: from midnight up to, but without, the next")
	flags.StringVar(&f.month, "month", "", "a `month` of the calendar, such as 2026-03, last or this")
	flags.StringVar(&f.year, "year", "", "a `year` of the calendar, such as 2026, last or this")
	flags.BoolVar(&f.allTime, "all-time", false, "all the time that the cluster keeps")
	flags.StringVar(&f.zone, "tz", "", "time `zone` of dates, and of whole days and months in steps and queries, such as Europe/Oslo (default UTC)")
}

func (f *rangeFlags) given() bool { return *f != rangeFlags{} }

func (f *rangeFlags) loadZone() (*calendar.Zone, *time.Location, error) {
	location, err := time.LoadLocation(f.zone)
	if err != nil {
		return nil, nil, usagef("--tz: %v; names look like Europe/Oslo", err)
	}
	zone, err := calendar.In(location)
	if err != nil {
		return nil, nil, usagef("--tz: %v", err)
	}
	return zone, location, nil
}

// resolve returns the range in Unix milliseconds, both ends inclusive.
func (f *rangeFlags) resolve(now time.Time) (start, end int64, err error) {
	zone, location, err := f.loadZone()
	if err != nil {
		return 0, 0, err
	}
	now = now.In(location)
	bounded := f.start != "" || f.end != ""
	unit, text := f.period()
	switch {
	case text != "" && bounded, f.allTime && (bounded || text != ""), text != f.day+f.month+f.year:
		return 0, 0, usagef("give either --day, or --start and --end, or --all-time, or --month, or --year")
	case f.allTime:
		return series.MinTime, series.MaxTime, nil
	case text != "":
		return unit.resolve(text, now, zone)
	case f.start == "" || f.end == "":
		return 0, 0, usagef("a range is needed: --day, or --start and --end, or --all-time, or --month, or --year")
	}
	start, _, err = parseTime(f.start, now, zone)
	if err != nil {
		return 0, 0, usagef("--start: %v", err)
	}
	_, end, err = parseTime(f.end, now, zone)
	if err != nil {
		return 0, 0, usagef("--end: %v", err)
	}
	if end < start {
		return 0, 0, usagef("--end lies before --start")
	}
	return start, end, nil
}

// period returns which of --day, --month and --year is given, and its value, which is empty if none is.
func (f *rangeFlags) period() (periodUnit, string) {
	switch {
	case f.month != "":
		return monthUnit, f.month
	case f.year != "":
		return yearUnit, f.year
	}
	return dayUnit, f.day
}

// setPeriod makes the flag that is given name another period, by its first date.
func (f *rangeFlags) setPeriod(first time.Time) {
	unit, _ := f.period()
	*map[periodUnit]*string{dayUnit: &f.day, monthUnit: &f.month, yearUnit: &f.year}[unit] = first.Format(unit.layout)
}

// date returns the first date of --day, --month or --year, given the start that resolve returned. It is empty without those.
func (f *rangeFlags) date(start int64) string {
	location, err := time.LoadLocation(f.zone)
	if _, text := f.period(); text == "" || err != nil {
		return ""
	}
	return time.UnixMilli(start).In(location).Format(time.DateOnly)
}

// parseTime returns the first and the last millisecond of what text names: a day in zone, which is now's, or an instant.
func parseTime(text string, now time.Time, zone *calendar.Zone) (first, last int64, err error) {
	if date, ok := parseDate(text, now); ok {
		first, last = dayUnit.times(date, zone)
		return first, last, nil
	}
	if text == "now" {
		return now.UnixMilli(), now.UnixMilli(), nil
	}
	if age, isPast := strings.CutPrefix(strings.TrimPrefix(text, "now"), "-"); isPast {
		if duration, err := model.ParseDuration(age); err == nil && duration > 0 {
			first = now.Add(-time.Duration(duration)).UnixMilli()
			return first, first, nil
		}
	}
	first, err = params.ParseTime(text)
	if err != nil {
		return 0, 0, fmt.Errorf("%w; a date, now and -7d work too", err)
	}
	return first, first, nil
}

// parseDate returns the date that text names, as a midnight in UTC.
func parseDate(text string, now time.Time) (date time.Time, ok bool) { return dayUnit.parse(text, now) }
