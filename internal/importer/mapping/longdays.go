package mapping

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/format/cell"
)

// longDays has the least and the greatest period that a table has for each day on which the clocks go back, by the
// day's midnight as it is written. Periods count elapsed time, so such a day has more of them than others. If it has
// just as many, they may follow the clock, and all from the change on would be saved an hour early.
type longDays map[int64]periodRange

type periodRange struct{ least, greatest int }

// An extraPeriod is one that only a long day has. It counts once it has a reading, since a form may have its cells on every day.
type extraPeriod struct {
	day, start int64
	number     int
}

func (d *longDays) add(day int64, periods periodRange) {
	if *d == nil {
		*d = make(longDays)
	}
	if earlier, ok := (*d)[day]; ok {
		periods = periodRange{min(periods.least, earlier.least), max(periods.greatest, earlier.greatest)}
	}
	(*d)[day] = periods
}

// check is for the whole table.
func (d longDays) check(o Options) error {
	for _, day := range slices.Sorted(maps.Keys(d)) {
		periods := d[day]
		if periods.least > 1 || int64(periods.greatest)*o.Period.Milliseconds() != cell.DayMillis || o.Period > time.Hour || o.RepeatedHour == Unbroken {
			continue
		}
		return &Question{
			Reason: fmt.Sprintf("the clocks go back on %s in %v, and yet that day has %d periods, as others do",
				time.UnixMilli(day).UTC().Format(time.DateOnly), o.Zone, periods.greatest),
			Choices: []Choice{
				periodsByClock,
				{"periods that follow each other from midnight, without the day's last hour", []string{"--repeated-hour", Unbroken}},
			},
		}
	}
	return nil
}

var periodsByClock = Choice{"periods as the clock shows them", []string{"--periods-by-clock"}}
