package mapping

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/format/cell"
)

// A slot is the time of day that a column's name stands for, in a table with a row for each day.
type slot struct {
	clock cell.Time
	// period counts from 1. If it is set, it replaces the clock.
	period int
	pass   pass
	// bareHour says that the name has only the number of an hour.
	bareHour bool
}

func (s slot) isBareHour() bool { return s.bareHour }

// A pass says which is meant of the two times that the clocks show alike when they go back.
type pass int

const (
	anyPass pass = iota
	firstPass
	secondPass
)

// A slotName is a header with a time of day or a number in it, such as 00:30, HE01 or "kWh 0030".
type slotName struct {
	// stem is the rest of the header. The columns of one day share it.
	stem string
	// clock is set for a time with a colon.
	clock *cell.Time
	// digits are those of any other number, and minutes those after its point, as in 00.30.
	digits, minutes string
	// end has the digits after a dash, as in 0030-0100.
	end string
}

var clockInName, numberInName = sync.OnceValue(func() *regexp.Regexp {
	const clock = `\d\d?:\d\d(?::\d\d)?(?: ?[ap]m\b)?`
	return regexp.MustCompile(`(?i)^(\D*)(` + clock + `(?: ?[-–] ?` + clock + `)?)(\D*)$`)
}), sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^(\D*)(\d{1,4})(?:[.,_h](\d\d))?(?: ?[-–] ?(\d{1,4}))?(\D*)$`)
})

var dottedHalf = regexp.MustCompile(`(?i)\b([ap])\. ?m\.`)

// obisCode matches the name of a meter's register, such as 1-0:32.24.0, which could pass for a range of times.
var obisCode = regexp.MustCompile(`\d-\d+:\d+\.\d+\.\d`)

func slotNameOf(c *column) (_ slotName, ok bool) {
	if c.unnamed || c.folder || c.twinOf != nil || !hasDigit(c.header) || obisCode.MatchString(c.header) {
		return slotName{}, false
	}
	header := dottedHalf.ReplaceAllString(c.header, "${1}m")
	stem, clock := "", strings.Replace(header, "-", " - ", 1) // in a name, no offset follows a dash
	if m := clockInName().FindStringSubmatch(header); m != nil && !cell.IsClock(clock) {
		stem, clock = m[1]+" "+m[3], strings.Replace(m[2], "-", " - ", 1)
	}
	if cell.IsClock(clock) {
		at, _ := cell.Clock(clock) // IsClock has read it
		return slotName{stem: nameOf(stem).joined() + ":", clock: &at}, true
	}
	m := numberInName().FindStringSubmatch(c.header)
	if m == nil {
		return slotName{}, false
	}
	return slotName{stem: nameOf(m[1]+" "+m[5]).joined() + "#", digits: m[2], minutes: m[3], end: m[4]}, true
}

// stemOf returns "" for a column that can be no slot.
func stemOf(c *column) string {
	n, _ := slotNameOf(c)
	return n.stem
}

func (n slotName) number() int {
	number, _ := strconv.Atoi(n.digits) // digits only
	return number
}

// packedMinutes reads the name as hours and minutes, as in 0130 or 01.30.
func (n slotName) packedMinutes() (_ int, ok bool) {
	packed, _ := strconv.Atoi(n.digits + n.minutes) // digits only
	return packed/100*60 + packed%100, packed <= 2400 && packed%100 < 60
}

// mayBeTimesOfDay returns the unstated columns that are named like the parts of a day, if each row may be a day.
func (l *layout) mayBeTimesOfDay() map[*column]bool {
	found, alike := make(map[*column]bool), make(map[string]int)
	columns := filter(l.columns, func(c *column) bool { return !c.stated && (c.role == "" || c.role == Reading) })
	for _, c := range columns {
		alike[stemOf(c)]++
	}
	for _, c := range columns {
		n, ok := slotNameOf(c)
		isPlainReading := c.words.endsIn(unitNames) && n.clock == nil && alike[n.stem] == 1 // as h2_kw is
		if ok && l.slots == nil && l.times.mayTakeClock() && !isPlainReading && (len(c.sample) == 0 && alike[n.stem] > 1 || c.isNumeric()) {
			found[c] = true
		}
	}
	return found
}

// takeSlots takes the columns that are times of day: those that are stated so and their like, or else names like 06:00
// beside dates, or else with Options.Period the only numbered columns.
func (l *layout) takeSlots() error {
	stems := make(map[string]bool)
	for _, c := range l.withRole(Clock) {
		if stemOf(c) == "" || !l.times.mayTakeClock() {
			return fmt.Errorf("the column %s is no time of day; that takes a name like 12:00 or H17, beside plain dates", list(c))
		}
		stems[stemOf(c)] = true
	}
	for _, s := range l.missing { // a correction may have only other hours than the one that is stated
		if stem := stemOf(&column{header: s.Header}); s.Role == Clock && stem != "" && l.times.mayTakeClock() {
			stems[stem] = true
		}
	}
	if len(stems) == 0 && l.times.mayTakeClock() && (l.holdsPlainDates() || l.times.isStated()) && !l.hasOtherReadings() {
		for _, c := range l.free() {
			if stem := stemOf(c); stem == ":" || stem != "" && l.Period != 0 {
				stems[stem] = true
			}
		}
	}
	columns := filter(l.columns, func(c *column) bool { return (c.role == "" || c.role == Clock) && stems[stemOf(c)] })
	switch {
	case len(columns) == 0, len(stems) > 1 && len(l.withRole(Clock)) == 0:
		return nil
	case slices.ContainsFunc(columns, func(c *column) bool { return stemOf(c) != stemOf(columns[0]) }):
		return fmt.Errorf("the columns %s are several sets of times of day, and a table may have one", list(columns...))
	}
	for _, c := range columns {
		c.role, c.stated = Clock, true
	}
	l.values = columns
	if err := l.placeSlots(); err != nil {
		return err
	}
	return l.takeSecondPass()
}

func (l *layout) hasOtherReadings() bool {
	return l.states(func(role Role) bool { return role == Reading }) || slices.ContainsFunc(l.free(), func(c *column) bool { return c.words.isValue() })
}

// placeSlots reads each column's time from its name, wherever it stands.
func (l *layout) placeSlots() error {
	var names []slotName
	for _, c := range l.values {
		n, _ := slotNameOf(c)
		names = append(names, n)
	}
	if names[0].end != "" && l.Period != 0 {
		return l.numberRanges(names)
	} else if names[0].clock == nil && l.Period != 0 {
		return l.numberPeriods(names)
	}
	arePacked := l.ClockDigits != 0 || slices.ContainsFunc(names, func(n slotName) bool { return len(n.digits+n.minutes) > 2 })
	for i, n := range names {
		minutes, ok := n.packedMinutes()
		if !arePacked {
			minutes, ok = 60*n.number(), n.number() <= 24
		}
		switch {
		case n.clock != nil:
			l.slots = append(l.slots, slot{clock: *n.clock})
		case ok && arePacked && len(n.digits+n.minutes) <= 2 && l.ClockDigits == 0:
			return askAboutClockDigits(l.values[i], n.digits, len("1430"))
		case ok && (n.minutes != "") == (names[0].minutes != ""):
			l.slots = append(l.slots, slot{clock: cell.Time{Millis: int64(minutes) * minuteMillis, Local: true}, bareHour: !arePacked})
		default:
			return &Question{
				Reason:  fmt.Sprintf("the column %s is no time of day; if it numbers a period, --period must give their length", list(l.values[i])),
				Choices: periodChoices(numberBounds(names)),
			}
		}
	}
	if arePacked && names[0].minutes != "" && !slices.ContainsFunc(names, func(n slotName) bool { return n.minutes != "00" && n.minutes != "50" }) &&
		slices.ContainsFunc(names, func(n slotName) bool { return n.minutes == "50" }) {
		return fmt.Errorf("in the columns %s, .50 may be half past or ten to; write their times with a colon", list(l.values...))
	}
	return l.checkSlotOrder()
}

func numberBounds(names []slotName) (least, greatest int) {
	least = names[0].number()
	for _, n := range names {
		least, greatest = min(least, n.number()), max(greatest, n.number())
	}
	return least, greatest
}

// checkSlotOrder asks if the order of the columns suggests that a row runs past midnight, and else applies Options.DayStart.
func (l *layout) checkSlotOrder() error {
	drops := 0
	for i, s := range l.slots[1:] {
		if s.clock.Millis <= l.slots[i].clock.Millis {
			drops++
		}
	}
	reason := fmt.Sprintf("the columns %s are not in the order of time, so some may belong to the next day", list(l.values...))
	switch first, last := l.slots[0].clock.Millis, l.slots[len(l.slots)-1].clock.Millis; {
	case l.DayStart != nil || drops == 0 || drops > 1 && drops == len(l.slots)-1: // they rise, or fall throughout
	case drops == 1 && last <= first && first < cell.DayMillis: // they go once round the clock
		return AskForDayStart(reason, time.Duration(first)*time.Millisecond)
	case slices.ContainsFunc(l.slots, func(s slot) bool { return s.clock.Millis == 0 }):
		return AskForDayStart(reason, time.Minute)
	}
	for i, s := range l.slots {
		l.slots[i].clock.Millis = l.inDay(s.clock.Millis)
	}
	return l.checkFirstSlot()
}

// checkFirstSlot asks about a column for the very time at which the day begins, unless the order of the columns shows that it does so.
func (l *layout) checkFirstSlot() error {
	at := slices.IndexFunc(l.slots, func(s slot) bool { return l.DayStart != nil && s.clock.Millis == l.DayStart.Milliseconds() })
	if at < 0 {
		return nil
	}
	isInOrder := func(slots []slot) bool {
		earlier := func(a, b slot) int { return cmp.Compare(a.clock.Millis, b.clock.Millis) }
		return len(slots) > 2 && (slices.IsSortedFunc(slots, earlier) || slices.IsSortedFunc(slots, func(a, b slot) int { return earlier(b, a) }))
	}
	asEnd := slices.Clone(l.slots)
	asEnd[at].clock.Millis += cell.DayMillis
	return l.CheckDayStart("the column "+list(l.values[at]), isInOrder(l.slots), isInOrder(asEnd))
}

// numberPeriods takes names for the numbers of periods. Names that are too large for that, or that are spelt like 0030,
// give the time at which a period ends, or with Options.PeriodsFromZero begins, as hours and minutes or as minutes.
func (l *layout) numberPeriods(names []slotName) error {
	most, length := int(25*time.Hour/l.Period), max(int(l.Period/time.Minute), 1)
	_, greatest := numberBounds(names)
	// A correction may have only small numbers, so a statement must show that the feed's are no periods.
	greatestStated := 0
	for _, s := range l.Columns {
		if n, ok := slotNameOf(&column{header: s.Header}); ok && s.Role == Clock {
			greatestStated = max(greatestStated, n.number())
		}
	}
	isSmall := func(n slotName) bool { return n.number() <= most && len(n.digits+n.minutes) < len("0030") }
	if at := slices.IndexFunc(names, isSmall); at >= 0 && greatest > most && greatestStated <= most && l.ClockDigits == 0 {
		last := l.values[slices.IndexFunc(names, func(n slotName) bool { return n.number() == greatest })]
		return &Question{
			Reason:  fmt.Sprintf("only a column like %s shows that %s is a time of day, and not the number of a period", list(last), list(l.values[at])),
			Choices: []Choice{{"all of them as times of day", headerFlags(clockFlag, last)}},
		}
	}
	greatest = max(greatest, greatestStated)
	isOnStep := func(minutes int) bool { return minutes%length == 0 && minutes <= 25*60 }
	areTimes := l.ClockDigits != 0 || greatest > most || slices.ContainsFunc(names, func(n slotName) bool { return len(n.digits+n.minutes) == 4 })
	arePacked := areTimes && !slices.ContainsFunc(names, func(n slotName) bool { minutes, ok := n.packedMinutes(); return !ok || !isOnStep(minutes) })
	for i, n := range names {
		number := n.number()
		switch minutes, _ := n.packedMinutes(); {
		case arePacked:
			number = minutes / length
		case n.minutes == "" && greatest > most && isOnStep(number):
			number /= length
		case n.minutes != "" || greatest > most:
			return fmt.Errorf("the column %s is no period of %v in a day; write the columns' times like 00:30, "+
				"or name them with %s to make each a series", list(l.values[i]), l.Period, valueFlag)
		}
		if number < l.firstPeriod() {
			return askAboutPeriodZero(l.values[i])
		}
		l.addPeriod(number + 1 - l.firstPeriod())
	}
	return nil
}

// addPeriod adds the slot of a period, which counts from 1.
func (l *layout) addPeriod(n int) {
	if l.PeriodsByClock {
		l.slots = append(l.slots, slot{clock: l.clockOfPeriod(n)})
	} else {
		l.slots = append(l.slots, slot{period: n})
	}
}

// numberRanges takes names like 0-1, 0-30 or 0030-0100 for the periods that they span. It tries hours, minutes, and both
// together, and goes on if all that give each range the length of a period agree. Only minutes count the time since midnight.
func (l *layout) numberRanges(names []slotName) error {
	length := max(int(l.Period/time.Minute), 1)
	inHours := func(n slotName) (int, bool) { return 60 * n.number(), len(n.digits) <= 2 }
	inMinutes := func(n slotName) (int, bool) { return n.number(), n.digits == strconv.Itoa(n.number()) }
	var found []int
	areClocks := false
	for i, minutesOf := range []func(slotName) (int, bool){inMinutes, inHours, slotName.packedMinutes} {
		var periods []int
		for _, n := range names {
			from, fromOK := minutesOf(n)
			to, toOK := minutesOf(slotName{digits: n.end})
			if fromOK && toOK && n.end != "" && from%length == 0 && from < 25*60 && (to-from+dayMinutes)%dayMinutes == length%dayMinutes {
				periods = append(periods, from/length+1)
			}
		}
		if len(periods) == len(names) && found != nil && !slices.Equal(found, periods) {
			return fmt.Errorf("the columns %s may count minutes, or hours and minutes; write their times like 00:30", list(l.values...))
		} else if len(periods) == len(names) {
			found, areClocks = periods, i > 0
		}
	}
	if found == nil {
		return fmt.Errorf("the columns %s are no ranges of %v; leave out --period, or write their times like 00:30", list(l.values...), l.Period)
	}
	// No clock shows a range from 24:00 on. A table has that for the day with 25 hours, and so counts elapsed time.
	l.PeriodsByClock = l.PeriodsByClock || areClocks && (slices.Max(found)-1)*length < dayMinutes
	for _, n := range found {
		l.addPeriod(n)
	}
	return nil
}

func askAboutPeriodZero(c *column) error {
	return &Question{
		Reason:  fmt.Sprintf("the column %s has a period 0, and periods count from 1", list(c)),
		Choices: []Choice{{"period 0 begins at midnight", []string{"--periods-from-zero"}}},
	}
}

// takeSecondPass takes the columns that repeat the name of a time of day, for the hour that the clocks show twice.
func (l *layout) takeSecondPass() error {
	count := len(l.slots)
	for _, twin := range filter(l.free(), func(c *column) bool { return c.twinOf != nil && c.twinOf.role == Clock }) {
		if at := slices.Index(l.values, twin.twinOf); l.slots[at].pass == anyPass {
			second := l.slots[at]
			l.slots[at].pass, second.pass = firstPass, secondPass
			twin.role, twin.stated = Clock, true
			l.values, l.slots = append(l.values, twin), append(l.slots, second)
		}
	}
	if len(l.slots) > count && l.slots[0].period != 0 {
		return &Question{
			Reason: fmt.Sprintf("the column %s repeats a period, so the periods are numbered by the clock; "+
				"a table without that column would not show it", list(l.values[count])),
			Choices: []Choice{periodsByClock},
		}
	}
	return nil
}

// asClockColumns offers the ways in which some columns with like names may be the parts of a day.
func (l *layout) asClockColumns(columns []*column) (choices []Choice) {
	var names []slotName
	for _, c := range columns {
		n, _ := slotNameOf(c)
		names = append(names, n)
	}
	choice := Choice{list(columns...) + " as times of day of one series", headerFlags(clockFlag, columns[0])}
	if !l.holdsPlainDates() && !l.times.main.stated {
		choice.Flags = append(choice.Flags, headerFlags(timeFlag, l.times.main)...)
	}
	if l.Period != 0 || slices.ContainsFunc(names, func(n slotName) bool { return n.clock != nil || len(n.digits+n.minutes) == 4 }) {
		return []Choice{choice}
	}
	least, greatest := numberBounds(names)
	if _, ok := (slotName{digits: strconv.Itoa(greatest)}).packedMinutes(); greatest <= 24 || ok && greatest > 300 {
		choices = append(choices, choice)
	}
	return append(choices, choice.each(periodChoices(least, greatest))...)
}
