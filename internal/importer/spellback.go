package importer

import (
	"fmt"
	"math"
	"time"

	"kestrelgrid.example/sluice/internal/importer/mapping"
)

// A zoneClock spells instants as the clocks of a zone show them. It shares no code with the reading of local times,
// and so checks the result of that, whatever rules and flags have led to it.
type zoneClock struct {
	zone *time.Location
	// The clocks change at from and at to. offset holds between them, and before up to from. Both are in minutes.
	from, to       int64
	offset, before int16
	// hasChange says that the present series has a row at from.
	hasChange bool
}

func (c *zoneClock) moveTo(instant int64) {
	if c.from <= instant && instant < c.to {
		return
	}
	minutesAt := func(t time.Time) int16 { _, seconds := t.Zone(); return int16(seconds / 60) }
	at := time.UnixMilli(instant).In(c.zone)
	from, to := at.ZoneBounds()
	*c = zoneClock{zone: c.zone, from: from.UnixMilli(), to: to.UnixMilli(), offset: minutesAt(at), before: minutesAt(from.Add(-time.Second))}
	if to.IsZero() {
		c.to = math.MaxInt64
	}
}

// endsRepeatedHour reports whether the clocks show an instant as the time from which they have just gone back.
func (c *zoneClock) endsRepeatedHour(instant int64) bool {
	return c.before > c.offset && instant == c.from+int64(c.before-c.offset)*time.Minute.Milliseconds()
}

// spellBack fails unless the clocks show a sample's instant as its row writes it. They show a change in two ways.
func (r *resolver) spellBack(s mapping.Sample) error {
	c := &r.clock
	c.moveTo(s.Time)
	c.hasChange = c.hasChange || s.Time == c.from
	if s.Offset == c.offset || s.Time == c.from && s.Offset == c.before {
		return nil
	}
	return fmt.Errorf("%s: the time %s would be saved at %s in %v; %s", r.origins.place(s.Line), written(s),
		time.UnixMilli(s.Time).In(c.zone).Format(time.DateTime), c.zone, offsetAdvice)
}

var intervalEnd = mapping.Choice{Meaning: "the clocks have just gone back, and times mark the end of an interval", Flags: []string{"--interval-end"}}

// checkCollision is for two rows of one file whose local times have become one instant. Beside a change of the clocks
// they may be two readings, even if their values are equal: they are spelt differently, or the series has no row
// at another instant that is spelt like them.
func (r *resolver) checkCollision(a, b mapping.Sample) error {
	c := &r.clock
	switch {
	case a.Offset != b.Offset:
		return fmt.Errorf("%s: the times %s and %s would be one instant in %v; if the file keeps winter time all year, name a fixed zone, "+
			"such as --tz Etc/GMT-1 for UTC+1, and if one of the two only fills a place, choose with --duplicates",
			r.origins.pair(a.Line, b.Line), written(a), written(b), c.zone)
	case c.endsRepeatedHour(b.Time) && !c.hasChange && !r.Mapping.IntervalEnd:
		return &mapping.Question{
			Reason: fmt.Sprintf("%s both have the time %s, and %v has no row for the instant at which the clocks go back from that time",
				r.origins.pair(a.Line, b.Line), written(b), r.key),
			Choices: []mapping.Choice{intervalEnd},
			Hint:    "If one row only repeats the other, choose with --duplicates.",
		}
	}
	return nil
}

func written(s mapping.Sample) string { return time.UnixMilli(s.Written()).UTC().Format(time.DateTime) }
