package mapping

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/format/cell"
)

// repeatsTime reports whether c says nothing in the first rows that their times do not.
func (a *assigner) repeatsTime(c *column) bool {
	if c.content == text { // the name of a day or a month, in any language, or Q1
		hasClock := a.times.hasTimeOfDay || a.times.clock != nil
		isNumbered := c.all(hasDigit) && (hasClock || !c.word.is("hour minute second"))
		return (isNumbered || c.word.is("day weekday dayofweek month")) && !c.changesWithin(a.times.all())
	}
	return slices.ContainsFunc([]string{cell.DayFirst, cell.MonthFirst}, func(order string) bool {
		dialect := a.Dialect
		dialect.DateOrder = cmp.Or(dialect.DateOrder, order)
		return a.repeatsTimeIn(dialect, c)
	})
}

func (a *assigner) repeatsTimeIn(dialect cell.Dialect, c *column) bool {
	parser := cell.Parser{Told: dialect, Known: dialect}
	compared := false
	for _, batch := range a.head {
		m := newMapper(a.layout, batch, parser)
		for row := range min(len(batch.Lines), sampleCells) {
			t, err := m.rowTime(row)
			text := m.text(c, row)
			if err != nil || a.isAbsent(text) {
				continue
			}
			shown := []int64{t.Written()}
			if instant, _, err := m.zone.Instant(t); err == nil {
				shown = append(shown, instant, instant+a.offsetAt(cell.Time{Millis: instant}))
			}
			if !slices.ContainsFunc(shown, func(millis int64) bool { return c.shows(text, millis, parser) }) {
				return false
			}
			compared = true
		}
	}
	return compared
}

// shows reports whether a cell of c is a time, its date, its time of day, or the part of it that c is named for.
func (c *column) shows(text string, millis int64, parser cell.Parser) bool {
	if isDayNumber(text) {
		parser.Told.TimeUnit = cell.Excel
	}
	if t, err := parser.Time(c.timeText(text)); err == nil {
		return t.Written() == millis || c.holdsDays() && t.Written() == millis-sinceMidnight(millis)
	}
	if c.content == clock {
		t, err := cell.Clock(c.timeText(text))
		return err == nil && sinceMidnight(t.Written()) == sinceMidnight(millis)
	}
	n, err := strconv.Atoi(strings.TrimSuffix(text, ".0"))
	// A time that ends an interval may count to the hour or the day before.
	return err == nil && (slices.Contains(partsOf(millis, c.word), n) || slices.Contains(partsOf(millis-1, c.word), n))
}

// partsOf returns the numbers that programs write for one of the calendarNames.
func partsOf(millis int64, part name) []int {
	t := time.UnixMilli(millis).UTC()
	weekYear, week := t.ISOWeek()
	fromSunday, fromMonday := int(t.Weekday()), int(t.Weekday()+6)%7
	weekdays := []int{fromSunday, fromSunday + 1, fromMonday, fromMonday + 1}
	switch strings.Join(part.words(), "") {
	case "year":
		return []int{t.Year(), t.Year() % 100, weekYear}
	case "quarter":
		return []int{int(t.Month()+2) / 3, t.Minute()/15 + 1, 4*t.Hour() + t.Minute()/15 + 1}
	case "month":
		return []int{int(t.Month()), 100*t.Year() + int(t.Month())}
	case "week":
		sundays := (t.YearDay() + 6 - fromSunday) / 7
		return []int{week, sundays, sundays + 1}
	case "weekday", "dayofweek":
		return weekdays
	case "day", "dayofyear":
		return append(weekdays, t.Day(), t.YearDay())
	case "hour":
		return []int{t.Hour(), t.Hour() + 1}
	case "minute":
		return []int{t.Minute(), 60*t.Hour() + t.Minute()}
	case "second":
		return []int{t.Second()}
	}
	return nil
}
