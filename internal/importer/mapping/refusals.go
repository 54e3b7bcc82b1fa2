package mapping

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"

	"kestrelgrid.example/sluice/internal/format/cell"
	"kestrelgrid.example/sluice/internal/format/table"
)

// A guard refuses the cells of a column that contradict a role which the user has not stated.
type guard struct {
	*column
	refuses func(text string) bool
	// why follows the cell in a message.
	why string
}

// A doubt is a column whose role the user must state.
type doubt struct {
	*column
	// why says what is wrong, and where.
	why string
}

// checkRoles asks about all the columns at once that the first rows show to be in doubt. It leaves guards for later rows.
func (l *layout) checkRoles(first head, isWhole bool) error {
	doubts := l.findDoubts(first)
	if doubts != nil || isWhole {
		doubts = append(doubts, l.unprovenDoubts(l.unproven)...)
	}
	switch {
	case doubts != nil:
		return l.askAboutRoles(doubts)
	case len(l.values) == 0:
		q := &Question{Reason: fmt.Sprintf("none of the columns %s holds readings by its name; name those that do with %s", list(l.columns...), valueFlag)}
		for _, c := range filter(l.columns, func(c *column) bool { return !c.stated && !c.role.isTime() && c.isNumeric() }) {
			q.Choices = append(q.Choices, Choice{list(c) + " as readings", []string{valueFlag, c.header}})
		}
		return q
	case l.Period != 0 && l.times.clock == nil && l.slots == nil:
		return errors.New("--period needs a column of dates and one that counts periods; name both with " + timeFlag)
	}
	return nil
}

func (l *layout) findDoubts(first head) (doubts []doubt) {
	clockNames, statesLabels := l.mayBeTimesOfDay(), l.states(Role.isLabel) && l.newRules().mayOmit
	rowSeries := sync.OnceValue(func() []string { return l.seriesOfRows(first) })
	for _, c := range filter(l.columns, func(c *column) bool { return !c.stated && !c.role.isTime() }) {
		why := l.objection(c, first)
		if clockNames[c] {
			why = "is named like a time of day, or a period, and the rows may each be a day"
		}
		if g, ok := l.guardFor(c); ok && why == "" {
			if c.role.isLabel() {
				l.labelGuards = append(l.labelGuards, g)
			} else {
				l.guards = append(l.guards, g)
			}
			if at := slices.IndexFunc(c.sample, g.refuses); at >= 0 {
				why = l.cite(c, c.sample[at], first) + g.why
			}
		}
		if why != "" {
			doubts = append(doubts, doubt{c, why})
		} else if c.presumed && c.role == Reading {
			// Once the labels are named, whole numbers are readings too, unless they may be another id of each series.
			if v := varietyOf(c, first); !v.showsReadings() && (!statesLabels || l.mayTellTime(c) || !changesWithin(c, rowSeries(), first)) {
				l.unproven = append(l.unproven, v)
			}
		}
	}
	return doubts
}

// seriesOfRows returns the labels of each of the first rows, as one text.
func (l *layout) seriesOfRows(first head) (rows []string) {
	first.each(l.columns[0], func(string, int64) bool { rows = append(rows, ""); return true })
	for _, c := range l.labels {
		row := 0
		first.each(c, func(text string, _ int64) bool { rows[row], row = rows[row]+"\x00"+text, row+1; return true })
	}
	return rows
}

// changesWithin reports whether two of the first rows have the same labels, and other numbers in c.
func changesWithin(c *column, seriesOfRows []string, first head) (changes bool) {
	numbers, row := make(map[string]string), 0
	first.each(c, func(text string, _ int64) bool {
		if hasDigit(text) {
			earlier, ok := numbers[seriesOfRows[row]]
			numbers[seriesOfRows[row]], changes = text, ok && earlier != text
		}
		row++
		return !changes
	})
	return changes
}

func (l *layout) guardFor(c *column) (guard, bool) {
	followsNumber := l.schema.Delimiter == ',' && c.index > 0 && l.columns[c.index-1].role == Reading
	switch {
	case c.role == "":
		return guard{c, func(text string) bool { return !l.isAbsent(text) }, "and its name gives it no role"}, true
	case c.folder && c.role != "":
	case c.role == Label && !l.spellsOutSeries && (c.words.is(textLabelNames) || c.words.isID()):
		return guard{c, func(text string) bool { return hasDigit(text) && cell.IsNumber(text) }, "which may be an id or a reading"}, true
	case c.role == Label && !l.spellsOutSeries:
		return guard{c, isFraction, "which may be an id or a reading"}, true
	case c.role == Drop && c.words.is(remarkNames) && followsNumber:
		mayEndNumber := func(text string) bool {
			return cell.MayFollowThousands(text) || text != "" && strings.Trim(text, "0123456789") == ""
		}
		return guard{c, mayEndNumber, "which may be the end of a number like 1,025.5 or 41,5 that lacks its quotes"}, true
	case !c.isOmitted() || len(c.sample) > 0 || l.allLabels != nil || c == l.stale: // the first rows have shown what it holds
	case c.presumed:
		return guard{c, func(text string) bool { return !l.isAbsent(text) && !isFraction(text) }, "and its name gives it no role"}, true
	default:
		isPartOfTime := func(text string) bool {
			return hasDigit(text) && slices.Contains([]content{clock, offset}, contentOf(text))
		}
		return guard{c, isPartOfTime, "which may be a part of the time"}, true
	}
	return guard{}, false
}

// isOmitted reports whether an unstated column is left out only because flags name others of its kind.
func (c *column) isOmitted() bool {
	return c.role == Drop && !c.folder && !c.isIndex() && !c.words.is(remarkNames)
}

// isFraction recognises 1.5 and 7.0, but neither 1.2.3 nor NaN.
func isFraction(text string) bool {
	return hasDigit(text) && slices.ContainsFunc([]byte(text), func(b byte) bool { return b == '.' || b == ',' }) && cell.IsNumber(text)
}

// objection says what speaks against a column's role in the first rows as a whole, or returns "".
func (l *layout) objection(c *column, first head) string {
	switch {
	case c.unreadable && l.FromFile:
		return "holds lists or another type that can't be read, and the mapping does not drop it"
	case c.unreadable && l.mayHideLabels(c):
		return "holds structs, lists or another type that can't be read, and may say whose the readings are; " +
			"if so, give what it holds columns of its own, or import each table with its own --label"
	}
	if c.role == "" || len(c.sample) == 0 || c == l.allLabels || c == l.stale || l.allLabels != nil && c.role == Drop {
		return ""
	}
	isOmitted := c.isOmitted()
	var why string
	switch {
	case c.role == Drop && c.isIndex() && !numbersRows(c, first):
		why = "and does not number the rows"
	case c.folder && c.role.isLabel() && !c.words.isLabel() && !c.words.endsIn(unitNames) && (c.isWhole() || c.content() == date || c.content() == dateTime):
		why = "and as a label would make new series if it says when the rows are"
	case c.folder && c.role == Drop && c.content() == text && !l.states(Role.isLabel):
		why = "which is no time, although its name says so"
	case c.folder && c.role == Drop && c.words.is(partOfDayNames) && l.mayTellTime(c) && !slices.ContainsFunc(l.withRole(Drop), isFolderOfDates):
		why = "which may be a part of the time"
	case c.role == Label && !c.folder && c.words.isID() && !repeatsCells(c, first):
		why = "and as a label would make a series of nearly every row"
	case c.role == OptionalLabel && !c.folder && c.content() != text && !c.words.isLabel():
		why = "which may be a label or not"
	case c.presumed && !c.most(cell.IsNumber), isOmitted && c.words.endsIn(unitNames) && c.content() == text && !l.states(Role.isLabel):
		why = "and its name gives it no role"
	case c.role == Reading && hasDigit(c.header) && cell.IsTime(c.header) && (!cell.IsNumber(c.header) || len(c.header) == len("20270501")):
		why = "and is named like a date; for the readings of a date, give the table a row for each"
	case c.presumed && c.role == Reading && c.mayHoldTimes() && (!isDayNumber(c.sample[0]) || saysWhen(c.header)):
		why = "which may be a time"
	case c.presumed && c.role == Drop && !varietyOf(c, first).showsReadings():
		why = "which may be an id or a status"
	case isOmitted && l.mayTellTime(c):
		why = "which may be a part of the time"
	case isOmitted && c.words.isLabel() && c.isNumeric() && !l.states(func(role Role) bool { return role == Reading }):
		why = "which may be an id or a reading"
	default:
		return ""
	}
	return l.cite(c, c.sample[0], first) + why
}

// mayHideLabels reports whether neither the header nor the flags rule out that a column has labels in it.
func (l *layout) mayHideLabels(c *column) bool {
	rules := l.newRules()
	isOmitted := rules.mayOmit && rules.statesLabels && rules.statesReadings
	return !isOmitted && l.allLabels == nil && !c.words.is(remarkNames)
}

// cite quotes a cell of the first rows, with its line.
func (l *layout) cite(c *column, text string, first head) string {
	return fmt.Sprintf("has %.40q in %s, ", text, Place("", first.lineOf(c, text), l.isCSV()))
}

func saysWhen(header string) bool {
	return slices.ContainsFunc(timeNames, func(word string) bool { return strings.Contains(strings.ToLower(header), word) })
}

// mayTellTime reports whether a column's cells could refine the time that the columns of times give.
func (l *layout) mayTellTime(c *column) bool {
	switch c.content() {
	case empty:
		return false
	case clock:
		return l.times.mayTakeClock()
	case date, dateTime:
		return l.times.mayTakeClock() && placeholderOf(c) != 0
	case offset, half:
		return !l.times.hasZone
	case whole, code:
		least, greatest := c.bounds()
		role := c.words.timeRole()
		dividesClock := role == Millisecond || (role == Minute || role == Second) && l.times.clock != nil
		return !c.words.isLabel() && !c.words.endsIn(unitNames) && least >= 0 && greatest <= 2400 &&
			(l.times.mayTakeClock() && l.slots == nil || dividesClock)
	}
	return !l.times.hasZone && zoneNamed(c.sample[0]) != nil
}

// numbersRows reports whether the cells are consecutive numbers, in any order. Without a name they may be the ids of
// neighbouring meters, and must begin at 0 or 1. So must a row or two.
func numbersRows(c *column, first head) bool {
	seen, least, greatest, ok := make(map[int]bool), math.MaxInt, 0, true
	first.each(c, func(text string, _ int64) bool {
		if text == "" { // as in a row of units
			return true
		}
		n, err := wholeNumber(text)
		ok = err == nil && !seen[n]
		seen[n], least, greatest = true, min(least, n), max(greatest, n)
		return ok
	})
	return ok && greatest-least+1 == len(seen) && (least == 0 || least == 1 || len(seen) > 2 && !c.unnamed)
}

// repeatsCells reports whether the first rows have each of a column's cells twice, on average.
func repeatsCells(c *column, first head) bool {
	distinct, rows := make(map[string]bool), 0
	first.each(c, func(text string, _ int64) bool { distinct[text], rows = true, rows+1; return true })
	return rows >= 2*len(distinct)
}

// A variety sums up the numbers of a column, as far as they tell readings from ids and statuses.
type variety struct {
	*column
	// first is the column's first number, and line its line.
	first                          string
	line                           int64
	repeats, hasOther, hasFraction bool
}

func varietyOf(c *column, first head) variety {
	v := variety{column: c}
	for _, batch := range first {
		v.add(batch)
	}
	return v
}

func (v *variety) add(batch *table.Batch) {
	parser := cell.Parser{PreferPoint: true}
	for row := 0; row < len(batch.Lines) && !v.showsReadings(); row++ {
		text := batch.Columns[v.index].Text(row)
		if text == v.first || !hasDigit(text) {
			v.repeats = v.repeats || hasDigit(text)
			continue
		}
		number, err := parser.Number(text)
		if err != nil && !cell.IsAmbiguity(err) {
			continue // the row's own error will name it
		}
		v.hasOther = v.hasOther || v.first != ""
		v.hasFraction = v.hasFraction || err != nil || number != math.Trunc(number)
		if v.first == "" {
			v.first, v.line = text, batch.Lines[row]
		}
	}
}

func (v variety) showsReadings() bool { return v.hasOther && v.hasFraction }

// unprovenDoubts returns the doubts about presumed readings that are all whole, or all alike. An empty column saves nothing,
// and one number cannot be said to stay the same.
func (l *layout) unprovenDoubts(columns []variety) (doubts []doubt) {
	for _, v := range columns {
		what := "a single value"
		if !v.hasFraction {
			what = "whole numbers"
		}
		if isLoneFraction := v.hasFraction && !v.repeats; v.first != "" && !v.showsReadings() && !isLoneFraction {
			doubts = append(doubts, doubt{v.showing(v.first), fmt.Sprintf("has only %s, such as %.40q in %s, and so may be an id or a status",
				what, v.first, Place("", v.line, l.isCSV()))})
		}
	}
	return doubts
}

func (m *mapper) checkGuards(guards []guard, row int) error {
	for _, g := range guards {
		if text := m.text(g.column, row); g.refuses(text) {
			return m.askAboutRoles([]doubt{{g.showing(text), fmt.Sprintf("has %.40q, %s", text, g.why)}})
		}
	}
	return nil
}

// showing returns c, or if its first rows were empty, a copy whose sample is one later cell.
func (c *column) showing(text string) *column {
	if len(c.sample) > 0 {
		return c
	}
	later := *c
	later.sample, later.content = []string{text}, func() content { return contentOf(text) }
	return &later
}
