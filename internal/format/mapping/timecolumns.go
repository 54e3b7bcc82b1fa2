package mapping

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"kestrelgrid.example/sluice/internal/format/cell"
)

const (
	minuteMillis = 60 * 1000
	hourMillis   = 60 * minuteMillis
)

// timeColumns are the columns that together give a row's time. Absent ones are nil.
type timeColumns struct {
	// Either main or the other three are set.
	main, year, month, day *column
	// clock holds a time of day, an hour or the number of a period.
	clock, minute, second, millisecond *column
	// half holds AM or PM, and zone an offset or an abbreviation.
	half, zone *column
	// zoneName holds names like Europe/Oslo, or numbers. It has another role too, and is only compared with Options.Zone.
	zoneName *column

	spelling
	// packedDigits is 4 if 30 means 00:30, as it does beside 2330, and 6 if it means 00:00:30. Otherwise it is 0.
	packedDigits int
	// namedOffset is how far ahead of UTC a column's name says that the times are, as in time_utc.
	namedOffset *int64
	// namesZone is one of them whose name gives a zone that can't be read, as "Time (EST)" does.
	namesZone *column
}

// A spelling is how the first rows write the main column of times.
type spelling struct {
	hasTimeOfDay, isUnix bool
	// hasZone says that the times are instants.
	hasZone bool
	// mayBeDates says that they may all be midnights in some zone, as programs write dates. So may the first
	// rows of a large table that is ordered by time. Those that areMidnights are so as they are written.
	mayBeDates, areMidnights bool
}

func (t *timeColumns) all() []*column {
	return without([]*column{t.main, t.year, t.month, t.day, t.clock, t.minute, t.second, t.millisecond, t.half, t.zone}, nil)
}

// isGiven reports whether the user has named main, and clock if there is one.
func (t *timeColumns) isGiven() bool {
	return t.main != nil && t.main.given && (t.clock == nil || t.clock.given)
}

func (t *timeColumns) mayTakeClock() bool { return t.clock == nil && t.mayBeDates }

func (t *timeColumns) mayTakeHalf() bool {
	return t.half == nil && (t.clock != nil || t.hasTimeOfDay && !t.hasZone)
}

// holdsTimes reports whether the cells are dates, or numbers for times under a name that says so.
func (c *column) holdsTimes() bool {
	if c.isNumeric() {
		isTimeWord := func(word string) bool { return isAmong(timeWords, word) }
		isNamed := c.word.has(plainTimeWords) || c.word.is(timeWords) ||
			slices.ContainsFunc(c.word.words(), isTimeWord) && !isDayNumber(c.sample[0])
		return isNamed && !c.word.has(units) && c.mayHoldTimes()
	}
	return c.content == date || c.content == dateTime
}

// mayHoldTimes recognises Unix times, packed dates, and a spreadsheet's numbers for days.
func (c *column) mayHoldTimes() bool {
	isTime := func(text string) bool { return isDayNumber(text) || cell.IsTime(text) }
	return len(c.sample) > 0 && isTime(c.sample[0]) && isTime(c.sample[len(c.sample)-1])
}

// isDayNumber recognises a spreadsheet's numbers for the days of 1982 to 2064.
func isDayNumber(text string) bool {
	day, _ := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
	return day > 30_000 && day < 60_000 && text[0] != '0' // 040000 is a time of day
}

// holdsDays reports whether the cells are written without a time of day.
func (c *column) holdsDays() bool {
	return c.content == date || c.content == integer && len(c.sample[0]) <= len("20060102")
}

func (c *column) spelling(unit string) spelling {
	if c.holdsDays() && (unit == "" || unit == cell.Excel) {
		return spelling{mayBeDates: true, areMidnights: true}
	}
	s := spelling{hasTimeOfDay: true, mayBeDates: true, areMidnights: true}
	s.isUnix = c.isNumeric() && unit != cell.Excel && !slices.ContainsFunc(c.sample, cell.IsPackedDate)
	var instants []int64
	for _, text := range c.sample {
		t, ok := c.parseTime(text, unit)
		if !ok {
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

// halfOfDay returns "am" or "pm" for their spellings.
func halfOfDay(text string) string { return strings.ToLower(strings.ReplaceAll(text, ".", "")) }

func (c *column) holdsHalves() bool {
	return c.content == text && c.all(func(text string) bool { return isAmong("am pm", halfOfDay(text)) })
}

// usualPeriods are in minutes.
func usualPeriods() []int { return []int{60, 30, 15, 10, 5, 1} }

// periodChoice offers the longest usual period of which a day has so many.
func periodChoice(what string, count int, flags ...string) Choice {
	at := slices.IndexFunc(usualPeriods(), func(minutes int) bool { return count*minutes <= 25*60 })
	minutes := usualPeriods()[max(at, 0)]
	return Choice{
		fmt.Sprintf("%s as periods of %d minutes from midnight", what, minutes), append(flags, "--period", fmt.Sprint(minutes, "m")),
	}
}

// holdsDecimalHours tells 0.50 for half past from 0.30, which some countries write for it.
func (c *column) holdsDecimalHours() bool {
	fraction := func(text string) string { return strings.TrimRight(text[strings.IndexAny(text+".", ".,"):], "0") }
	isWhole := func(text string) bool { return len(fraction(text)) < 2 }
	isQuarter := func(text string) bool { return isWhole(text) || isAmong("25 5 75", fraction(text)[1:]) }
	return !c.all(isWhole) && c.all(isQuarter)
}

// packedDigits returns 4 for times of day like 1430, 6 for those like 143000, and otherwise 0.
func (c *column) packedDigits() int {
	for _, digits := range []int{6, 4} {
		if c.isWhole() && slices.ContainsFunc(c.cells, func(text string) bool { return len(text) == digits }) {
			return digits
		}
	}
	return 0
}

// dividesSixty reports whether the cells are all the steps of an hour or a minute, as 0, 15, 30 and 45 are.
func (c *column) dividesSixty() bool {
	step := 60 / c.distinct()
	return step*c.distinct() == 60 && c.all(func(text string) bool {
		n, err := strconv.Atoi(strings.TrimSuffix(text, ".0"))
		return err == nil && n%step == 0
	})
}

// continues reports whether c has round minutes or seconds, right after the column whole. A plural, such as mins,
// may be a duration, unless several rows have one time by it.
func (c *column) continues(whole *column) bool {
	isRound := func(text string) bool {
		n, err := strconv.Atoi(strings.TrimSuffix(text, ".0"))
		return err == nil && n%5 == 0
	}
	return c.index == whole.index+1 && c.all(isRound) && (!strings.HasSuffix(string(c.word), "s") || c.recurs() && whole.distinct() == 1)
}
