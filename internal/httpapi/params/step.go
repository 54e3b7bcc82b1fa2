package params

import (
	"fmt"
	"regexp"
	"strconv"
	"time"

	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/stream"
)

var calendarStep = regexp.MustCompile(`^(\d+)(mo|y)$`)

// ParseStep sets the step of an export, whose Agg must be set already. With an Agg, 1mo and 1y are months and years of the calendar.
// inYears says that the range must begin with a year.
func ParseStep(text string, req *stream.Query) (inYears bool, _ error) {
	match := calendarStep.FindStringSubmatch(text)
	if match == nil || match[2] == "y" && req.Agg == "" {
		step, err := ParseDuration(text)
		if req.Step = step.Milliseconds(); err == nil && step == 0 {
			err = fmt.Errorf("%.64q is too short: a step must be 1ms or more", text)
		}
		return false, err
	}
	months, _ := strconv.Atoi(match[1]) // too many digits give the largest number
	if inYears = match[2] == "y"; inYears {
		months = 12 * min(months, calendar.MaxMonths)
	}
	if months < 1 || months > calendar.MaxMonths {
		return false, fmt.Errorf("%.64q is not between a month and 100 years", text)
	}
	req.Months, req.Step = months, int64(months)*calendar.MeanMonth
	return inYears, nil
}

// CheckFirstMonth refuses steps of months whose range does not begin with a month, or with inYears a year.
func CheckFirstMonth(req stream.Query, inYears bool) error {
	if req.Months == 0 {
		return nil
	}
	zone, err := loadZone(req)
	if err != nil {
		return err
	}
	month, noun, length := zone.MonthOf(req.Start), "month", 1
	if inYears {
		month, noun, length = month/12*12, "year", 12
	}
	if zone.MonthStart(month) == req.Start {
		return nil
	}
	text := func(month int) string { return time.UnixMilli(zone.MonthStart(month)).UTC().Format(time.RFC3339) }
	return badRequest("step counts %ss of the calendar, so the range must begin with one; check --tz (tz), or set --start (start) to %s or %s",
		noun, text(month), text(month+length))
}

func loadZone(req stream.Query) (*calendar.Zone, error) {
	zone, err := calendar.Load(req.Zone, req.ZoneRules)
	if err != nil {
		return nil, badRequest("tz: %.100v; names look like Europe/Oslo", err)
	}
	return zone, nil
}
