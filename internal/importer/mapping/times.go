package mapping

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"kestrelgrid.example/sluice/internal/format/cell"
)

const (
	minuteMillis = 60 * 1000
	hourMillis   = 60 * minuteMillis
	dayMinutes   = 24 * 60
)

// timeColumns are the columns that together give a row's time. Absent ones are nil.
type timeColumns struct {
	// Either main is set, or year and month are.
	main, year, month, day *column
	// clock holds a time of day, an hour or the number of a period.
	clock, minute, second, millisecond *column
	// half holds AM or PM, and zone an offset or an abbreviation.
	half, zone *column

	spelling
	// packedDigits is 4 if 30 means 00:30, as it does beside 2330, and 6 if it means 00:00:30. Otherwise it is 0.
	packedDigits int
	// namedOffset is how far ahead of UTC a column's name says that the times are, as in time_utc.
	namedOffset *int64
	// needsZone, if set, is the error for a time that names no zone.
	needsZone error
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
	return present(t.main, t.year, t.month, t.day, t.clock, t.minute, t.second, t.millisecond, t.half, t.zone)
}

// isStated reports whether the user has named main, and clock if there is one.
func (t *timeColumns) isStated() bool {
	return t.main != nil && t.main.stated && (t.clock == nil || t.clock.stated)
}

func (t *timeColumns) mayTakeClock() bool { return t.clock == nil && t.mayBeDates }

func (t *timeColumns) hasDate() bool { return t.main != nil || t.year != nil && t.month != nil }

// takeTimes takes the columns that the user states to be the time. If those give no date, reserved names supply it.
func (l *layout) takeTimes() error {
	t := &l.times
	stated := filter(l.columns, func(c *column) bool { return c.role.isTime() })
	if err := l.placeParts(stated); err != nil {
		return err
	}
	if !t.hasDate() {
		if err := l.takeReservedDate(); err != nil {
			return err
		}
	}
	if !t.hasDate() {
		if err := l.takeOnlyDate(); err != nil {
			return err
		}
	}
	t.spelling = spelling{mayBeDates: true, areMidnights: true}
	if t.main != nil {
		t.spelling = t.main.spelling(l.Dialect.TimeUnit)
	}
	if l.holdsPlainDates() && (t.main == nil || !t.main.stated || l.Period != 0) && !l.isExport() {
		l.takeReservedClock()
	}
	if t.zone == nil && !t.hasZone && !l.FromFile && !l.isExport() {
		isZoneColumn := func(c *column) bool { return c.words.is(zoneNames) && c.most(isZone) }
		if t.zone = cmp.Or(filter(l.free(), isZoneColumn)...); t.zone != nil {
			t.zone.role = Time
		}
	}
	if l.Period != 0 && t.clock == nil { // a column named minute may number periods too
		t.clock, t.minute = t.minute, nil
	}
	if l.Period != 0 && (t.minute != nil || t.second != nil) {
		return fmt.Errorf("%s has minutes or seconds, and --period makes the time that of a period's start", list(cmp.Or(t.minute, t.second)))
	}
	return t.check()
}

// check fails if some part would be passed over, or has nothing to count from.
func (t *timeColumns) check() error {
	switch calendar := present(t.year, t.month, t.day); {
	case t.main != nil && calendar != nil:
		return fmt.Errorf("the columns %s both give the date; name only one of them as the time", list(t.main, calendar[0]))
	case t.month != nil && t.day == nil && t.clock != nil:
		return fmt.Errorf("%s give a month, and the rows have times of day, but no column gives the day", list(t.year, t.month))
	case t.clock == nil && (t.minute != nil || t.second != nil):
		return fmt.Errorf("%s has minutes or seconds, and no column gives the hour", list(cmp.Or(t.minute, t.second)))
	}
	return nil
}

// placeParts finds the part of the time that each of some stated columns has. The spellings of the parts exclude
// each other, but for numbers, which go by their roles or names.
func (l *layout) placeParts(columns []*column) error {
	t := &l.times
	hasDates := slices.ContainsFunc(l.columns, func(c *column) bool {
		mayBeTaken := c.role.isTime() || c.role == "" && (c.words.isTime() || c.words.timeRole() != Time)
		return mayBeTaken && (c.role == Year || c.words.timeRole() == Year || c.mayHoldTimes() && placeholderOf(c) == 0)
	})
	for _, c := range columns {
		role := c.role
		if role == Time && !c.mayHoldTimes() && (len(columns) > 1 || hasDates) {
			role = c.words.timeRole()
		}
		parts := map[Role]**column{Year: &t.year, Month: &t.month, Day: &t.day, Hour: &t.clock, Minute: &t.minute, Second: &t.second, Millisecond: &t.millisecond}
		part := parts[role]
		switch {
		case part != nil:
		case c.content() == half:
			part = &t.half
		case c.content() == offset, c.most(isZone):
			part = &t.zone
		case hasDates && placeholderOf(c) != 0:
			part, c.placeholder = &t.clock, placeholderOf(c)
		case c.content() == clock, hasDates && !c.mayHoldTimes(), !hasDates && t.main != nil:
			part = &t.clock
		case t.main != nil && c.isNumeric(): // 143000 may pass for a date too
			part = &t.clock
		default:
			part = &t.main
		}
		if *part != nil {
			return fmt.Errorf("the columns %s give the same part of the time; name only one of them as the time", list(*part, c))
		}
		*part = c
	}
	return nil
}

// takeReservedDate takes the column with a reserved name that has dates, or else the year, month and day.
// A table's own columns come before the names of its folders.
func (l *layout) takeReservedDate() error {
	t := &l.times
	for _, inFolders := range []bool{false, true} {
		free := filter(l.free(), func(c *column) bool { return c.folder == inFolders && c.twinOf == nil })
		named := filter(free, func(c *column) bool { return c.words.isTime() || inFolders && c.words.is(folderDateNames) })
		if l.allLabels != nil && slices.ContainsFunc(named, isTimestamp) { // an export's other columns are labels
			named = filter(named, isTimestamp)
		}
		// Beside another, a name like time may have only times of day.
		year, month, day := withTimeRole(free, Year), withTimeRole(free, Month), withTimeRole(free, Day)
		if inFolders && day == nil && month != nil { // as in yr=2026/mo=12/dt=14
			day = cmp.Or(filter(named, func(c *column) bool { return c.isWhole() && !c.mayHoldTimes() && !c.words.isZoned("time", "timestamp") })...)
		}
		isAlone := len(named) == 1 && day == nil
		dates := filter(named, func(c *column) bool { return c.mayHoldTimes() && (isAlone || placeholderOf(c) == 0) })
		switch {
		case len(dates) > 1:
			return l.askForTime(fmt.Sprintf("the columns %s may each give the time", list(dates...)))
		case len(dates) == 1:
			t.main = dates[0]
		case year != nil && month != nil && !inFolders && l.possibleTimes() != nil:
			return l.askForTime(fmt.Sprintf("the time may be in %s, or in %s", list(present(year, month, day)...), list(l.possibleTimes()...)))
		case year != nil && month != nil:
			t.year, t.month, t.day = year, month, cmp.Or(t.day, day)
		case day != nil && day.mayHoldTimes():
			t.main = day
		case !inFolders && slices.ContainsFunc(free, (*column).mayHoldTimes):
			return nil
		case len(named) > 0 && named[0].content() != clock && (inFolders || !slices.ContainsFunc(l.free(), isFolderOfDates)):
			t.main = named[0] // its cells will say what is wrong with them
		default:
			continue
		}
		for _, c := range t.all() {
			c.role = cmp.Or(c.role, Time)
		}
		break
	}
	return nil
}

// isExport reports whether the table has an export's columns. Its others are then labels, whatever their names.
func (l *layout) isExport() bool {
	return l.allLabels != nil && l.times.main != nil && isTimestamp(l.times.main)
}

func isTimestamp(c *column) bool { return c.words.joined() == "timestamp" }
func isFolderOfDates(c *column) bool {
	return c.folder && (c.mayHoldTimes() || c.words.timeRole() == Year || c.words.timeRole() == Day)
}

// withTimeRole returns the column whose name is the word for a part of the time, or nil. Only a folder's may be short.
func withTimeRole(columns []*column, role Role) *column {
	return cmp.Or(filter(columns, func(c *column) bool {
		return c.words.is([]string{string(role)}, "utc") || c.folder && c.words.timeRole() == role
	})...)
}

// takeOnlyDate is for a header that names no time. A table has one, so if the cells of all columns but one refuse to be
// dates, that one is the time. An id is too easily a Unix time by chance, as the week 2027-01 is a month, so those need a name that says so.
func (l *layout) takeOnlyDate() error {
	candidates := l.possibleTimes()
	hasOthers := slices.ContainsFunc(l.free(), func(c *column) bool { return !c.folder && c.words.isTime() && c.content() != clock })
	mayBeChance := func(c *column) bool {
		return c.isNumeric() && !saysWhen(c.header) && !c.words.is(numericTimeNames) || c.words.endsIn([]string{"week", "quarter"})
	}
	if len(candidates) != 1 || hasOthers || l.FromFile || mayBeChance(candidates[0]) {
		return l.askForTime(fmt.Sprintf("the header does not say which of the columns %s gives the time", list(l.columns...)))
	}
	l.times.main, candidates[0].role = candidates[0], Time
	return nil
}

func (l *layout) possibleTimes() []*column {
	return filter(l.free(), func(c *column) bool {
		isClock := placeholderOf(c) != 0 && c.words.isTime()
		return !c.folder && c.mayHoldTimes() && !isClock && !c.words.isLabel() && (!c.isNumeric() || !c.words.endsIn(unitNames) && !c.words.isValue())
	})
}

func (l *layout) askForTime(reason string) error {
	q := &Question{Reason: reason, Hint: draftHint}
	// A sheet with a column for each meter may have the word meter in its corner, above the dates.
	corner := filter(l.free(), func(c *column) bool { return c.index == 0 && c.words.isLabel() && c.mayHoldTimes() })
	candidates := append(l.possibleTimes(), corner...)
	isWritten := func(c *column) bool { return !c.isNumeric() } // and so likelier
	for _, c := range append(filter(candidates, isWritten), filter(candidates, (*column).isNumeric)...) {
		if placeholderOf(c) != 0 {
			continue
		}
		q.Choices = append(q.Choices, Choice{"times from " + list(c), headerFlags(timeFlag, c)})
	}
	isPartOfDate := func(c *column) bool {
		return slices.Contains([]Role{Year, Month, Day}, c.words.timeRole()) && !c.folder
	}
	if parts := filter(l.free(), isPartOfDate); len(parts) > 1 {
		q.Choices = append(q.Choices, Choice{"times from " + list(parts...), headerFlags(timeFlag, parts...)})
	}
	if q.Choices == nil {
		q.Reason += ", and none holds dates in a known spelling; write them like 2027-01-03T10:30:00Z"
	}
	return q
}

// takeReservedClock takes the column named time or hour beside dates, and minute and second beside an hour.
func (l *layout) takeReservedClock() {
	t := &l.times
	for _, inFolders := range []bool{false, true} {
		free := filter(l.free(), func(c *column) bool { return c.folder == inFolders && c.twinOf == nil })
		clocks := filter(free, func(c *column) bool {
			return c.words.isZoned("time", "timestamp", "hour") && (!c.mayHoldTimes() || placeholderOf(c) != 0) ||
				l.Period != 0 && c.words.joined() == "period"
		})
		// If the folders give a day that is not the table's, their hour is not the table's either.
		if t.clock != nil || len(clocks) != 1 || inFolders && slices.ContainsFunc(free, isFolderOfDates) {
			continue
		}
		t.clock, clocks[0].placeholder = clocks[0], placeholderOf(clocks[0])
		if t.clock.isWhole() && l.Period == 0 && t.clock.packedDigits() == 0 {
			if t.minute = cmp.Or(t.minute, withTimeRole(free, Minute)); t.minute != nil {
				t.second = cmp.Or(t.second, withTimeRole(free, Second))
			}
		}
	}
	for _, c := range t.all() {
		c.role = cmp.Or(c.role, Time)
	}
}

// holdsPlainDates reports whether nothing suggests that the dates are whole times, or midnights of another zone.
func (l *layout) holdsPlainDates() bool {
	t := &l.times
	if !t.hasTimeOfDay {
		return true
	}
	isUTC := func(text string) bool { at, _ := t.main.parseTime(text, l.Dialect.TimeUnit); return at.Offset == 0 }
	return t.areMidnights && t.main.words.isZoned("date", "day") && (!t.hasZone || l.Zone == nil && t.main.all(isUTC))
}

// asPartsOfTime offers the ways in which some more columns may refine the time.
func (l *layout) asPartsOfTime(columns []*column) (choices []Choice) {
	choice := Choice{Flags: headerFlags(timeFlag, filter(l.times.all(), func(c *column) bool { return !c.stated })...)}
	var counter *column
	for _, c := range columns {
		if zone := zoneNamed(c.sample[0]); zone != nil && len(wordsIn(c)) == 1 {
			choice = choice.And(Choice{"times in the zone of " + list(c), []string{zoneFlag, zone.String(), dropFlag, c.header}})
			continue
		}
		choice = choice.And(Choice{list(c) + " as a part of the time", headerFlags(timeFlag, c)})
		if c.isWhole() && l.times.clock == nil && slices.Contains([]Role{Time, Hour}, c.words.timeRole()) {
			counter = c
		}
	}
	if counter == nil || l.Period != 0 || counter.packedDigits() != 0 {
		return []Choice{choice}
	}
	least, greatest := counter.bounds()
	if greatest <= 24 && counter.words.joined() != "period" {
		choices = append(choices, choice)
	}
	return append(choices, choice.each(periodChoices(least, greatest))...)
}

// periodChoices offers the usual lengths of which a day has periods with these numbers, the longest first.
func periodChoices(least, greatest int) (choices []Choice) {
	const most = 3
	for _, minutes := range []int{60, 30, 15, 10, 5, 1} {
		if greatest*minutes > 25*60 || len(choices) == most {
			continue
		}
		choice := Choice{fmt.Sprintf("periods of %d minutes from midnight", minutes), []string{"--period", fmt.Sprint(minutes, "m")}}
		if least == 0 {
			choice.Flags = append(choice.Flags, "--periods-from-zero")
		}
		if choices = append(choices, choice); greatest*minutes >= 22*60 { // they fill the day
			break
		}
	}
	return choices
}

// mayHoldTimes recognises dates, Unix times, packed dates, and a spreadsheet's numbers for days.
func (c *column) mayHoldTimes() bool {
	if len(c.sample) == 0 {
		return false
	} else if first := c.sample[0]; cell.IsNumber(first) && !isDayNumber(first) && !cell.IsTime(first) { // the quick way out
		return false
	}
	return c.content() == date || c.content() == dateTime ||
		c.isNumeric() && c.most(func(text string) bool { return isDayNumber(text) || cell.IsTime(text) })
}

// isDayNumber recognises a spreadsheet's numbers for the days of 1982 to 2064.
func isDayNumber(text string) bool {
	day, _ := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
	return day > 30_000 && day < 60_000 && text[0] != '0' // 040000 is a time of day
}
