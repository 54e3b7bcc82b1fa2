package mapping

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/format/table"
)

var errTimeColumns = errors.New("--time-column is given once for a time, or twice for a date and a time of day, " +
	"and once more for a column of AM and PM, of milliseconds, or of offsets from UTC")

// findTimes takes the columns that give a row's time: those that the user names, and then those with known names.
func (a *assigner) findTimes() error {
	t := &a.times
	if a.allLabels != nil && a.TimeColumns == nil {
		if t.main = a.take(func(c *column) bool { return c.name == table.Timestamp && c.content != clock }); t.main != nil {
			return nil // the other columns of an export are labels, whatever they look like
		}
	}
	a.findPlaceholders()
	if err := a.takeGivenTimes(); err != nil {
		return err
	}
	if t.main == nil && t.year == nil {
		if err := a.findDate(); err != nil {
			return err
		}
	}
	t.spelling = spelling{mayBeDates: true, areMidnights: true}
	if t.main != nil {
		t.spelling = t.main.spelling(a.Dialect.TimeUnit)
	}
	if t.mayTakeClock() {
		if err := a.findClock(); err != nil {
			return err
		}
	}
	a.guardRanges(t.main, t.clock)
	if t.clock == nil && !t.hasTimeOfDay && t.half != nil {
		return fmt.Errorf("the column %s has AM and PM, and none has times of day", list(t.half))
	}
	if t.mayTakeHalf() && a.Period == 0 {
		t.half = a.take(func(c *column) bool { return c.holdsHalves() && c.word.is(halfNames) })
	}
	if t.millisecond == nil && (t.clock != nil || t.hasTimeOfDay) {
		t.millisecond = a.take(func(c *column) bool { return c.isWhole() && c.word.is(milliNames) })
	}
	return cmp.Or(a.checkRanges(t.main, t.clock), a.checkClock(), a.findZone(), a.checkAgainstUTC())
}

// checkAgainstUTC asks if local times would be read as UTC, although a column like time_utc has other times.
func (a *assigner) checkAgainstUTC() error {
	t := &a.times
	local := cmp.Or(t.clock, t.main)
	if local == nil || local.given || a.Zone != nil || t.hasZone || t.zone != nil || t.namedOffset != nil {
		return nil
	}
	for _, c := range a.find(func(c *column) bool { return c.content == local.content && c.word.isClock() && c.isUTC() }) {
		if c.word.has(endWords) || a.repeatsTime(c) {
			continue
		}
		q := &Question{Reason: fmt.Sprintf("%s differs from %s, so it is not in UTC; name its zone as in --tz Europe/Oslo", list(local), list(c))}
		if t.clock == nil {
			q.Choices = []Choice{{"times from " + list(c), flagWords(timeFlag, c)}}
		}
		return q
	}
	return nil
}

// takeGivenTimes tells the parts of the time apart by their types.
func (a *assigner) takeGivenTimes() error {
	t := &a.times
	given, err := a.takeGiven(timeFlag, a.TimeColumns)
	t.half = cut(&given, (*column).holdsHalves)
	t.zone = cut(&given, func(c *column) bool { return c.content == offset })
	if len(given) > 1 {
		t.millisecond = cut(&given, func(c *column) bool { return c.isWhole() && c.word.is(milliNames+" "+mayBeMilliNames) })
	}
	if slices.ContainsFunc(given, named(yearNames)) && slices.ContainsFunc(given, named(monthNames)) {
		t.year, t.month, t.day = cut(&given, named(yearNames)), cut(&given, named(monthNames)), cut(&given, (*column).holdsDaysOfMonth)
	}
	if len(given) > 2 || slices.ContainsFunc(given, named(hourNames)) {
		t.minute, t.second = cut(&given, named(minuteNames)), cut(&given, named(secondNames))
	}
	switch {
	case err != nil:
		return err
	case len(given) > 2, len(given) > 1 && t.year != nil:
		return errTimeColumns
	case len(given) == 2 && given[1].holdsTimes():
		t.main, t.clock = given[1], given[0]
	case len(given) == 2:
		t.main, t.clock = given[0], given[1]
	case len(given) == 1 && (given[0].content == clock || t.year != nil || a.hasCalendar() && !given[0].mayHoldTimes()):
		t.clock = given[0]
	case len(given) == 1:
		t.main = given[0]
	}
	return nil
}

func (a *assigner) hasCalendar() bool {
	return a.hasMonths() && slices.ContainsFunc(a.free, (*column).holdsDaysOfMonth)
}

func (a *assigner) hasMonths() bool {
	return slices.ContainsFunc(a.free, named(yearNames)) && slices.ContainsFunc(a.free, named(monthNames))
}

// holdsDaysOfMonth recognises a column day, and small numbers under a name like dd or date.
func (c *column) holdsDaysOfMonth() bool {
	if c.word.is(dayNames) || !c.isWhole() || !c.word.is("dd date") && (!c.partition || !c.word.is(timeWords+" d")) {
		return c.word.is(dayNames)
	}
	least, greatest := c.bounds()
	return least >= 1 && greatest <= 31
}

func (a *assigner) findDate() error {
	t := &a.times
	found := leading(a.find((*column).holdsTimes), outranks)
	// Times under other names may be those of a meter's installation, or of a correction.
	if len(found) > 1 || len(found) == 1 && a.hasMonths() && a.isRivalOfCalendar(found[0]) {
		return a.askForDate(found)
	} else if len(found) == 1 {
		t.main, a.free = found[0], without(a.free, found[0])
		return nil
	}
	t.year, t.month, t.day = a.take(named(yearNames)), a.take(named(monthNames)), a.take((*column).holdsDaysOfMonth)
	if t.year != nil && t.month != nil {
		return nil
	}
	if t.main = a.take(func(c *column) bool { return c.word.is(timeNames+" date") && c.content != clock }); t.main != nil {
		a.free = append(a.free, without([]*column{t.year, t.month, t.day}, nil)...)
		t.year, t.month, t.day = nil, nil, nil
		return nil // its cells will say what is wrong with them
	}
	q := &Question{Reason: fmt.Sprintf("none of the columns %s holds dates in a known spelling; name the one with --time-column, "+
		"or if the file has no header, name its columns with --header", list(a.columns...))}
	for _, c := range a.find((*column).mayHoldTimes) {
		q.Choices = append(q.Choices, a.withSpelling(c, Choice{"times from " + list(c), flagWords(timeFlag, c)})...)
	}
	return q
}

// isRivalOfCalendar reports whether c may be another time than the one in a table's own year, month and day.
func (a *assigner) isRivalOfCalendar(c *column) bool {
	year, month := a.find(named(yearNames))[0], a.find(named(monthNames))[0]
	if c.word.is(timeNames+" date") || year.partition && c.saysWhen() {
		return false
	}
	trial := assigner{layout: &layout{Options: a.Options, times: timeColumns{main: c}}, head: a.head}
	return a.hasCalendar() && !year.partition || !trial.repeatsTime(year) || !trial.repeatsTime(month)
}

// leading returns the columns that no other outranks. If they all outrank each other, none leads more than another.
func leading(columns []*column, outranks func(c, other *column) bool) []*column {
	found := slices.DeleteFunc(slices.Clone(columns), func(c *column) bool {
		return slices.ContainsFunc(columns, func(other *column) bool { return other != c && outranks(other, c) })
	})
	if len(found) == 0 {
		return columns
	}
	return found
}

// outranks reports whether the names of two columns of times show c to be the one that is meant.
func outranks(c, other *column) bool {
	rank := func(c *column) int { // 0 is last
		order := strings.Fields(timeNames + " date")
		slices.Reverse(order)
		return 1 + slices.IndexFunc(order, c.word.is)
	}
	switch {
	case c.partition != other.partition:
		return other.partition
	case c.holdsDays() && !other.holdsDays(), c.word.is("date") && !other.holdsDays():
		return false
	case rank(c) != rank(other):
		return rank(c) > rank(other)
	}
	isTwin := c.word.words()[0] == other.word.words()[0] || other.word.has("local")
	return c.word.has(startWords) && other.word.has(endWords) || c.isUTC() && !other.isUTC() && isTwin && !c.word.has(endWords)
}

// findClock looks for the time of day that goes with dates. Only a known name beside plain dates needs no flag.
func (a *assigner) findClock() error {
	t := &a.times
	found, best := a.clocks()
	if len(found) == 0 || !t.areMidnights && t.main.word.is(timeNames) {
		return nil
	}
	c := best[0]
	isKnown := c.word.isClock() || c.word.is(periodNames) && a.Period != 0
	if c.placeholder != 0 && t.main != nil { // it may be a true time of 1970, and the dates those of something else
		isKnown = isKnown && t.main.word.is("date datum dato day")
	}
	switch {
	case len(best) == 1 && isKnown && a.holdsPlainDates() && (t.main == nil || !t.main.given || a.Period != 0):
		t.clock, a.free = c, without(a.free, c)
		return nil
	case !slices.ContainsFunc(best, func(c *column) bool { return c.content == clock }):
		a.unsureClocks = best
		return nil
	}
	q := &Question{Reason: fmt.Sprintf("it is not clear whether %s gives the rows' times of day", list(best...))}
	for _, c := range best {
		q.Choices = append(q.Choices, a.asClock(c)...)
	}
	q.Choices = append(q.Choices, Choice{list(found...) + " left out", flagWords(dropFlag, found...)})
	return q
}

// clocks returns the free columns that may say when in the day a row is, and the best of them by their names.
func (a *assigner) clocks() (found, best []*column) {
	// If the folders give a day that is not the table's, their hour is not the table's either.
	otherDay := slices.ContainsFunc(a.free, func(c *column) bool { return c.partition && (c.holdsTimes() || c.word.is("day dd")) })
	found = a.find(func(c *column) bool {
		counts := c.isNumeric() && c.word.is(hourNames+" "+periodNames) && !c.holdsTimes()
		return (c.content == clock || counts || c.holdsRangesOfHours()) && (!c.partition || !otherDay)
	})
	isKnown := func(c *column) bool { return c.word.isClock() || c.word.is(periodNames) }
	return found, leading(found, func(c, other *column) bool {
		if main := a.times.main; isKnown(other) && c.isUTC() && !other.isUTC() && (main == nil || !main.isUTC()) {
			return false // the date may go with either
		}
		return isKnown(c) && (!isKnown(other) || c.content == clock && other.content != clock || outranks(c, other))
	})
}

// holdsPlainDates reports whether nothing suggests that the dates are whole times, or midnights of another zone.
func (a *assigner) holdsPlainDates() bool {
	t := &a.times
	if !t.hasTimeOfDay {
		return true
	}
	isUTC := func(text string) bool { at, _ := t.main.parseTime(text, a.Dialect.TimeUnit); return at.Offset == 0 }
	return t.areMidnights && !t.main.word.is(timeNames) && (!t.hasZone || a.Zone == nil && t.main.all(isUTC))
}

// asClock offers the ways in which c may say when in the day a row is.
func (a *assigner) asClock(c *column) (choices []Choice) {
	t, what := &a.times, list(c)
	if t.hasZone && a.Zone == nil {
		what = "with --tz for the zone of the dates, " + what
	}
	named := flagWords(timeFlag, without([]*column{t.main, c}, nil)...)
	least, greatest := c.bounds()
	isPeriod := c.isNumeric() && c.packedDigits() == 0 && a.Period == 0
	if !isPeriod || greatest <= 24 && !c.word.is(periodNames) {
		choices = append(choices, Choice{what + " as the time of day", named})
	}
	if isPeriod && least > 0 && c.content != fraction {
		choices = append(choices, periodChoice(what, greatest, slices.Clip(named)...))
	}
	return choices
}

// asPartOfTime offers what else a column in doubt may be.
func (a *assigner) asPartOfTime(c *column) []Choice {
	t := &a.times
	switch least, greatest := c.bounds(); {
	case c.holdsHalves() && t.mayTakeHalf():
		return []Choice{{list(c) + " as a part of the time", flagWords(timeFlag, c)}}
	case c.isWhole() && c.word.is(mayBeMilliNames) && t.main != nil:
		return []Choice{{list(c) + " as a part of the time", flagWords(timeFlag, without([]*column{t.main, t.clock, c}, nil)...)}}
	case slices.Contains(a.unsureClocks, c) && t.clock != nil:
		return []Choice{{list(c) + " as a part of the time", flagWords(timeFlag, without([]*column{t.main, t.clock, t.minute, c}, nil)...)}}
	case slices.Contains(a.unsureClocks, c):
	case !c.isWhole() || c.partition || c.word.is("year month week day") || !t.mayTakeClock() || a.slots != nil || least < 0 || greatest > 2400:
		return nil
	case !t.areMidnights && t.main.word.is(timeNames):
		return nil
	}
	return a.asClock(c)
}

// checkClock works out what the numbers in the clock column count.
func (a *assigner) checkClock() error {
	t := &a.times
	if t.clock == nil || !t.clock.isNumeric() || a.Period != 0 {
		return nil
	}
	_, greatest := t.clock.bounds()
	t.packedDigits = t.clock.packedDigits()
	if greatest > 25*60 && t.packedDigits == 0 {
		return fmt.Errorf("the column %s has %d, which is no hour or period; write its times like 14:30", list(t.clock), greatest)
	}
	if t.clock.word.is(periodNames) && !t.clock.ranges || greatest > 24 && t.packedDigits == 0 {
		return &Question{
			Reason:  fmt.Sprintf("the column %s seems to count the periods of each day from 1, and --period must give their length", list(t.clock)),
			Choices: []Choice{periodChoice(list(t.clock), greatest)},
		}
	}
	if t.clock.isWhole() && t.packedDigits == 0 {
		if t.minute == nil {
			t.minute = a.takeSixtieths(t.clock, "minute", minuteNames)
		}
		if t.minute != nil && t.second == nil {
			t.second = a.takeSixtieths(t.minute, "second", secondNames)
		}
	}
	if t.clock.content == fraction && t.clock.holdsDecimalHours() {
		return fmt.Errorf("the column %s seems to hold hours with a fraction, so 0.50 may be 00:30 or 00:50; "+
			"write its times with a colon", list(t.clock))
	}
	return nil
}

// takeSixtieths takes the column of minutes or of seconds that divide whole. Under any but the plain name, they may be
// readings, such as a minimum or a duration.
func (a *assigner) takeSixtieths(whole *column, plain, names string) *column {
	if c := a.take(named(plain)); c != nil {
		return c
	}
	for _, c := range a.find(named(names)) {
		least, greatest := c.bounds()
		switch {
		case !c.isWhole() && !c.holdsWholeFloats(0) || least < 0 || greatest > 59:
		case (c.dividesSixty() || c.continues(whole)) && !slices.ContainsFunc(without(a.columns, c), named(statistics)):
			a.free = without(a.free, c)
			return c
		default:
			a.unsureClocks = append(a.unsureClocks, c)
		}
	}
	return nil
}
