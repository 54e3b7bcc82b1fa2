package calendar

import "time"

const (
	// MeanMonth is the mean length of a month. It stands for a step of months wherever an estimate will do.
	MeanMonth = cycle / (400 * 12)
	// MaxMonths limits a step of months to 100 years.
	MaxMonths = 1200
)

// MonthOf returns the number of the month that holds t, counted from January of the year 0. A nil z is UTC.
func (z *Zone) MonthOf(t int64) int {
	reading := t
	if z != nil {
		reading += z.offset(t)
	}
	year, month, _ := time.UnixMilli(reading).UTC().Date()
	n := 12*year + int(month) - 1
	// Clocks that go back just after midnight show the old month once more.
	if z != nil && z.MonthStart(n+1) <= t {
		n++
	}
	return n
}

// MonthStart returns when a month begins, by the numbers of MonthOf. A nil z is UTC.
func (z *Zone) MonthStart(month int) int64 {
	midnight := time.Date(0, time.Month(month+1), 1, 0, 0, 0, 0, time.UTC).UnixMilli()
	if z == nil {
		return midnight
	}
	return z.Reaches(midnight)
}

// FirstYear returns where steps of months begin if the user has named no start: with the first whole year from earliest on.
func (z *Zone) FirstYear(earliest int64) int64 {
	return z.MonthStart((z.MonthOf(earliest-1) + 12) / 12 * 12)
}

// MonthTicks returns ticks that lie so many months of zone apart. start must begin a month.
func MonthTicks(start int64, months int, zone *Zone) Ticks {
	return Ticks{Start: start, Step: int64(months) * MeanMonth, Zone: zone, Months: months}
}
