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
	start, end, day, zone string
	allTime               bool
}

func (f *rangeFlags) register(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.start, "start", "",
		"first `time`, inclusive: RFC 3339, Unix seconds, a date, now, or so long ago, as in -7d")
	flags.StringVar(&f.end, "end", "", "last `time`, inclusive; a date includes the whole day")
	flags.StringVar(&f.day, "day", "",
		"a `date` such as 2027-01-03, yesterday or today: from midnight up to, but without, the next")
	flags.BoolVar(&f.allTime, "all-time", false, "all the time that the cluster keeps")
	flags.StringVar(&f.zone, "tz", "", "time `zone` of dates and of whole days in steps and queries, such as Europe/Oslo (default UTC)")
}

func (f *rangeFlags) given() bool { return *f != rangeFlags{} }

// resolve returns the range in Unix milliseconds, both ends inclusive.
func (f *rangeFlags) resolve(now time.Time) (start, end int64, err error) {
	location, err := time.LoadLocation(f.zone)
	if err != nil {
		return 0, 0, usagef("--tz: %v; names look like Europe/Oslo", err)
	}
	zone, err := calendar.In(location)
	if err != nil {
		return 0, 0, usagef("--tz: %v", err)
	}
	now = now.In(location)
	bounded := f.start != "" || f.end != ""
	switch {
	case f.day != "" && bounded, f.allTime && (bounded || f.day != ""):
		return 0, 0, usagef("give either --day, or --start and --end, or --all-time")
	case f.allTime:
		return series.MinTime, series.MaxTime, nil
	case f.day != "":
		return f.resolveDay(now, zone)
	case f.start == "" || f.end == "":
		return 0, 0, usagef("a range is needed: --day, or --start and --end, or --all-time")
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

func (f *rangeFlags) resolveDay(now time.Time, zone *calendar.Zone) (start, end int64, err error) {
	date, ok := parseDate(f.day, now)
	if !ok {
		return 0, 0, usagef("--day: %q is not yesterday, today or a date such as 2027-01-03", f.day)
	}
	start, end = dayRange(date, zone)
	if end < start {
		return 0, 0, usagef("--day: %s skipped %s", f.zone, f.day)
	}
	return start, end, nil
}

// date returns the date that --day stands for, given the start that resolve returned. It is empty without --day.
func (f *rangeFlags) date(start int64) string {
	location, err := time.LoadLocation(f.zone)
	if f.day == "" || err != nil {
		return ""
	}
	return time.UnixMilli(start).In(location).Format(time.DateOnly)
}

// parseTime returns the first and the last millisecond of what text names: a day in zone, which is now's, or an instant.
func parseTime(text string, now time.Time, zone *calendar.Zone) (first, last int64, err error) {
	if date, ok := parseDate(text, now); ok {
		first, last = dayRange(date, zone)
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
func parseDate(text string, now time.Time) (date time.Time, ok bool) {
	switch text {
	case "today":
		return dateOf(now), true
	case "yesterday":
		return dateOf(now).AddDate(0, 0, -1), true
	}
	date, err := time.Parse(time.DateOnly, text)
	return date, err == nil
}

func dayRange(date time.Time, zone *calendar.Zone) (first, last int64) {
	return zone.Reaches(date.UnixMilli()), zone.Reaches(date.UnixMilli()+calendar.Day) - 1
}

// dateOf returns the date on t's clock, as a midnight in UTC.
func dateOf(t time.Time) time.Time {
	return time.Date(t.Year(), t.Month(), t.Day(), 0, 0, 0, 0, time.UTC)
}
