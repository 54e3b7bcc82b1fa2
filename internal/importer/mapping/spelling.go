package mapping

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"kestrelgrid.example/sluice/internal/format/cell"
)

// learnSpelling works out from the first rows how the columns of times are written, or asks where two ways fit.
func (l *layout) learnSpelling(first head) error {
	t := &l.times
	for _, c := range present(t.main, t.clock) {
		if err := l.learnDash(c, first); err != nil {
			return err
		}
	}
	if t.main != nil && t.main.ranges {
		t.spelling = t.main.spelling(l.Dialect.TimeUnit)
	}
	if t.clock == nil && !t.hasTimeOfDay && t.half != nil {
		return fmt.Errorf("the column %s has AM and PM, and none has times of day", list(t.half))
	}
	if t.clock != nil {
		if err := l.checkMidnights(t.clock, first); err != nil {
			return err
		}
	}
	l.findZone()
	if t.clock == nil || !t.clock.isNumeric() || l.Period != 0 {
		return nil
	}
	t.packedDigits = cmp.Or(l.ClockDigits, t.clock.packedDigits())
	if t.clock.content() == fraction && t.clock.holdsDecimalHours() {
		return fmt.Errorf("the column %s seems to hold hours with a fraction, so 0.50 may be 00:30 or 00:50; "+
			"write its times with a colon", list(t.clock))
	}
	if least, greatest := t.clock.bounds(); t.packedDigits == 0 && (greatest > 24 || t.clock.words.endsIn([]string{"period"})) {
		return &Question{
			Reason:  fmt.Sprintf("the column %s seems to number the periods of each day, and --period must give their length", list(t.clock)),
			Choices: periodChoices(least, greatest),
		}
	}
	return nil
}

func (c *column) spelling(unit string) spelling {
	holdsDays := c.content() == date || c.content() == whole && len(c.sample[0]) <= len("20060102")
	if holdsDays && (unit == "" || unit == cell.Excel) {
		return spelling{mayBeDates: true, areMidnights: true}
	}
	s := spelling{hasTimeOfDay: true, mayBeDates: true, areMidnights: true}
	s.isUnix = c.isNumeric() && unit != cell.Excel && !slices.ContainsFunc(c.sample, cell.IsPackedDate)
	var instants []int64
	for _, text := range c.sample {
		t, ok := c.parseTime(text, unit)
		if !ok {
			s.mayBeDates = s.mayBeDates && !isSpeltAsRange(text)
			continue
		}
		isMidnight := sinceMidnight(t.Written()) == 0
		s.hasZone, s.areMidnights = s.hasZone || !t.Local, s.areMidnights && isMidnight
		// Summer time moves a midnight by an hour.
		instants = append(instants, t.Millis)
		shift := sinceMidnight(t.Millis - instants[0] + hourMillis)
		fitsSomeZone := !t.Local && t.Offset == 0 && t.Millis%(15*minuteMillis) == 0 && shift%hourMillis == 0 && shift <= 2*hourMillis
		s.mayBeDates = s.mayBeDates && (isMidnight || fitsSomeZone)
	}
	return s
}

// parseTime reads one of the first rows for its time of day, before the order of day and month is known.
func (c *column) parseTime(text, unit string) (cell.Time, bool) {
	for _, order := range []string{cell.DayFirst, cell.MonthFirst} {
		dialect := cell.Dialect{DateOrder: order, TimeUnit: unit}
		if t, err := (&cell.Parser{Told: dialect, Known: dialect}).Time(c.timeText(text)); err == nil {
			return t, true
		}
	}
	return cell.Time{}, false
}

// holdsDecimalHours tells 0.50 for half past from 0.30, which some countries write for it.
func (c *column) holdsDecimalHours() bool {
	fraction := func(text string) string { return strings.TrimRight(text[strings.IndexAny(text+".", ".,"):], "0") }
	isWhole := func(text string) bool { return len(fraction(text)) < 2 }
	isQuarter := func(text string) bool {
		return isWhole(text) || slices.Contains([]string{"25", "5", "75"}, fraction(text)[1:])
	}
	return !c.all(isWhole) && c.all(isQuarter)
}

// packedDigits returns 4 for times of day like 1430, 6 for those like 143000, and otherwise 0.
func (c *column) packedDigits() int {
	for _, digits := range []int{6, 4} {
		if c.isWhole() && slices.ContainsFunc(c.sample, func(text string) bool { return len(text) == digits }) {
			return digits
		}
	}
	return 0
}

// askAboutClockDigits is for a number that only its neighbours show to lack leading zeros, as a correction's would not.
func askAboutClockDigits(c *column, text string, digits int) error {
	return &Question{
		Reason:  fmt.Sprintf("%s has %.40q among times of %d digits; by itself it could be another time of day", list(c), text, digits),
		Choices: []Choice{{"all such numbers as times of day without their leading zeros", []string{"--clock-digits", strconv.Itoa(digits)}}},
	}
}

// askAboutTime offers the settings under which a cell that is no time would be one.
func (l *layout) askAboutTime(text string, cause error) error {
	if _, err := new(cell.Parser).Time(text); err == nil { // it is sound by itself, and unlike the other rows
		return cause
	}
	q := &Question{Reason: cause.Error()}
	offer := func(meaning string, dialect cell.Dialect, flags ...string) {
		if _, err := (&cell.Parser{Told: dialect, Known: dialect}).Time(text); err == nil {
			q.Choices = append(q.Choices, Choice{meaning, flags})
		}
	}
	if l.Dialect.DateOrder == "" {
		offer("the day first", cell.Dialect{DateOrder: cell.DayFirst}, "--date-order", cell.DayFirst)
		offer("the month first", cell.Dialect{DateOrder: cell.MonthFirst}, "--date-order", cell.MonthFirst)
		offer("the year first", cell.Dialect{DateOrder: cell.YearFirst}, "--date-order", cell.YearFirst)
	}
	if l.Dialect.TimeUnit == "" && cell.IsNumber(text) {
		if isDayNumber(text) {
			offer("a spreadsheet's days", cell.Dialect{TimeUnit: cell.Excel}, "--time-unit", cell.Excel)
		}
		offer("seconds since 1970", cell.Dialect{TimeUnit: "s"}, "--time-unit", "s")
		offer("milliseconds since 1970", cell.Dialect{TimeUnit: "ms"}, "--time-unit", "ms")
	}
	return causedQuestion{q, cause}
}

// A causedQuestion is a Question about a cell, whose error can still be matched.
type causedQuestion struct {
	*Question
	cause error
}

func (q causedQuestion) Unwrap() []error { return []error{q.Question, q.cause} }
