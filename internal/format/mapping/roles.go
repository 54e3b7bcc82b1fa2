package mapping

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/format/cell"
	"kestrelgrid.example/sluice/internal/format/table"
)

// A role is what becomes of a column that is no part of the time.
type role int

const (
	asLabel role = iota
	asValue
	unread
	// asUnknownLabel is for text and ids under a name that says nothing.
	asUnknownLabel
	// blank is for a column with neither a name nor cells, as a comma at the end of each line makes.
	blank
)

// assignOthers gives the remaining columns their roles, or asks about those that may have several.
func (a *assigner) assignOthers() error {
	r := rules{assigner: a, wide: a.values == nil, numbered: make(map[*column]bool)}
	r.spellsOutSeries = slices.ContainsFunc(a.columns, called(metricName))
	for _, f := range families(a.free) {
		for _, c := range f.columns {
			r.numbered[c] = len(f.columns) > 2
		}
	}
	var doubts []doubt
	for _, c := range a.free {
		switch roles := r.rolesOf(c); {
		case slices.Contains(a.unsureClocks, c):
			doubts = append(doubts, doubt{c, []role{asLabel, asValue, unread}})
		case len(roles) > 1:
			doubts = append(doubts, doubt{c, roles})
		case roles[0] == asLabel:
			a.labels = append(a.labels, c)
		case roles[0] == asUnknownLabel:
			a.labels, a.unknown = append(a.labels, c), append(a.unknown, c)
		case roles[0] == asValue:
			a.values = append(a.values, c)
			if slices.Contains(r.rolesByItself(c), asLabel) {
				a.unsureValues = append(a.unsureValues, c)
			}
		case roles[0] == unread:
			a.leaveOut(c, !slices.Equal(r.rolesByItself(c), roles))
		default:
			a.guards = append(a.guards, guard{c, a.isAbsent, fmt.Sprintf("unlike in the first rows, so it may hold readings; leave it out with %s, "+
				"or name it with --label-column or --value-column", dropping(c))})
		}
	}
	// A table has readings, so the only column that may hold them does.
	if a.values == nil && len(doubts) == 1 && a.unsureClocks == nil && slices.Contains(doubts[0].roles, asValue) {
		a.values, doubts = []*column{doubts[0].column}, nil
	}
	if doubts == nil {
		a.markStates()
		a.unknown = without(a.unknown, a.seriesColumns()...)
		return nil
	}
	question := a.askAbout(describeDoubts(doubts), doubts)
	for _, d := range doubts {
		question.asTimes = append(question.asTimes, a.asPartOfTime(d.column)...)
	}
	question.offer()
	return question
}

func (a *assigner) leaveOut(c *column, byFlags bool) {
	a.unread, a.hasUnnamed = append(a.unread, c), a.hasUnnamed || byFlags
	if a.isCSV && c.word.is(remarks) && c.index > 0 && a.columns[c.index-1].isNumeric() {
		a.guards = append(a.guards, guard{c, func(text string) bool { return !cell.MayFollowThousands(text) },
			"which may be the end of a number like 1,025.5; put such numbers in quotes, or leave the column out with " + dropping(c)})
	}
}

func describeDoubts(doubts []doubt) string {
	columns := columnsOf(doubts)
	reason := fmt.Sprintf("it is not clear what to make of the columns %s", list(columns...))
	if c := columns[0]; len(columns) == 1 && len(c.sample) > 0 {
		reason = fmt.Sprintf("it is not clear what to make of the column %s, with cells like %.40q", list(c), c.sample[0])
	}
	if slices.ContainsFunc(columns, func(c *column) bool { return c.unnamed }) {
		reason += " (a column that has no name in the header is called by its number)"
	}
	return reason
}

// rules give a column its possible roles, by its name and its type. Whatever speaks against a role adds another.
type rules struct {
	*assigner
	// wide says that neither a flag nor the name value has shown the readings.
	wide bool
	// spellsOutSeries says that the table has a column __name__, and so was made from labels.
	spellsOutSeries bool
	// numbered has the columns like s1, s2 and s3.
	numbered map[*column]bool
}

// rolesOf returns one role if the column is clear.
func (r rules) rolesOf(c *column) []role {
	roles := r.rolesByItself(c)
	// The flags name all the labels, or all the readings. So does an export's column of labels, but for the folders.
	namesLabels := r.LabelColumns != nil || r.allLabels != nil && !c.partition
	namesValues := r.ValueColumns != nil || r.slots != nil || r.allLabels != nil && !r.wide
	if r.slots != nil && roles[0] == asValue && !c.word.has(statistics) { // no flag has left it out
		if c.content == empty {
			return []role{blank}
		}
		return []role{unread, asLabel}
	}
	roles = slices.DeleteFunc(roles, func(may role) bool {
		return namesLabels && (may == asLabel || may == asUnknownLabel) || namesValues && may == asValue
	})
	switch {
	case len(roles) == 0:
		return []role{unread}
	case namesLabels && r.wide && roles[0] == asValue && !r.mayBeSpareID(c):
		return roles[:1]
	case r.Labels[c.name] != "" && slices.Contains(roles, asLabel): // the flag overrules its cells
		return []role{asLabel}
	}
	return roles
}

// mayBeSpareID recognises numbers that are spelt or named like an id, and never change within a series.
func (r rules) mayBeSpareID(c *column) bool {
	return (c.content == code || c.isWhole() && c.word.endsIn(things)) && !c.changesWithin(r.identifying(c))
}

func (r rules) rolesByItself(c *column) []role {
	isID, isThing := c.namesID(), c.namesThing()
	switch {
	case c.content == unreadable, c.content == offset:
		return []role{unread}
	case c.content == clock, c.holdsTimes(), c.word.is(calendarNames):
		return r.rolesOfOtherTime(c)
	case c.partition:
		return rolesOfPartition(c)
	case c.word.is(remarks), c.isNumeric() && c.word.is(periodNames+" "+zoneNames+" "+offsetNames):
		return []role{unread}
	case r.times.main != nil && r.times.main.name == "_time" && c.word.is("result table start stop"): // InfluxDB's
		return []role{unread}
	case c.unnamed && c.content == empty:
		return []role{blank}
	case c.isWhole() && (c.unnamed && c.index == 0 || c.name == "#" || c.word.is(indexNames)):
		if c.numbersRows() {
			return []role{unread}
		}
		return []role{unread, asLabel}
	case c.unnamed && c.isNumeric():
		return []role{unread, asLabel, asValue}
	case c.unnamed, c.content == quantity && !isID && !isThing, c.content == code && called(table.SeriesID)(c):
		return []role{unread, asLabel}
	case c.isNumeric():
		return r.rolesOfNumbers(c)
	case r.wide && !r.spellsOutSeries && !c.word.endsIn(units) && r.mayBeDead(c):
		return []role{asLabel, asValue, unread}
	case (isID || isThing) && !r.spellsOutSeries && r.mayHoldStatus(c):
		return []role{asLabel, unread}
	case isID, isThing && c.content != boolean && (c.content != empty || c.word.endsIn(things)):
		return []role{asLabel}
	case r.wide && (c.content == empty && !c.word.endsIn(idWords) || c.word.endsIn(units) && c.content != boolean):
		return []role{asValue}
	case c.holdsHalves() && r.times.mayTakeHalf():
		return []role{asLabel, unread}
	case r.spellsOutSeries:
		return []role{asLabel}
	case r.wide && c.mayHideReadings():
		return []role{asLabel, asValue, unread}
	}
	return []role{asUnknownLabel}
}

// rolesOfOtherTime leaves a column out unasked only if it repeats the time, or if it can be nothing but a time.
func (r rules) rolesOfOtherTime(c *column) []role {
	isPlainTime := c.content == dateTime || c.placeholder != 0 || c.holdsTimes() && c.word.has(endWords) ||
		(c.content == date || c.content == clock || c.all(cell.IsPackedDate)) && (c.saysWhen() || c.word.is(events))
	switch {
	case c.partition, c.content == empty, isPlainTime && !r.mayBeDashedID(c), r.repeatsTime(c):
		return []role{unread}
	case c.isNumeric():
		return []role{unread, asValue, asLabel}
	}
	return []role{unread, asLabel}
}

// mayBeDashedID recognises 2104-01 and 12-03-14 in a table that spells its own dates otherwise,
// under a name that need not say when, as line_from does.
func (r rules) mayBeDashedID(c *column) bool {
	isShort := func(text string) bool { return len(text) <= len("12-03-14") && strings.Contains(text, "-") }
	return c.content == date && c.all(isShort) && !c.word.has(plainTimeWords+" "+calendarNames+" "+periodNames+" "+events) &&
		(r.times.main == nil || !r.times.main.all(isShort))
}

// mayHoldStatus reports whether text under the name of a thing may be a status, which would cut series up.
func (r rules) mayHoldStatus(c *column) bool {
	if !c.word.endsIn(places) && !c.holdsStatuses() {
		return false
	}
	others := r.identifying(c)
	isDevice := func(other *column) bool { return other.word.has("meter device sensor serial") }
	return c.holdsStatuses() && c.distinct() > 1 ||
		slices.ContainsFunc(others, isDevice) && c.changesWithin(others) && !r.tellsRowsApart(c)
}

// mayBeDead recognises a column of readings that has none in these rows. It has a spreadsheet's errors or words
// for an outage, or else any one word under a name like that of other readings.
func (r rules) mayBeDead(c *column) bool {
	if c.content != text || c.word.has(statusNames) {
		return false
	}
	isOutage := func(text string) bool {
		return nameOf(text).is(outageWords) || text[0] == '#' && strings.ContainsAny(text, "!?")
	}
	isSibling := func(other *column) bool {
		return other.content == fraction && c.word.isLike(other.word) && !c.word.endsIn(classNames)
	}
	return c.all(isOutage) || len(c.words()) == 1 && !hasDigit(c.words()[0]) && slices.ContainsFunc(r.columns, isSibling)
}

// mayHideReadings recognises text that is readings with a mark, as (1.5) is, or mostly a word in place of them.
func (c *column) mayHideReadings() bool {
	return slices.ContainsFunc(c.sample, spellings().markedNumber.MatchString) ||
		slices.ContainsFunc(c.sample, func(text string) bool { return hasDigit(text) && cell.IsNumber(text) }) && len(c.words()) == 1 && !hasDigit(c.words()[0])
}

// words returns the distinct cells of the sample that are no numbers.
func (c *column) words() []string {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(c.sample))), cell.IsNumber)
}

func (r rules) rolesOfNumbers(c *column) []role {
	isThing := c.namesThing()
	saysID := c.namesID() || c.word.endsIn(idWords)
	isMeasured := c.word.has(units) && !saysID && !isThing || r.numbered[c] && !saysID
	isFloatedID := (saysID || isThing || c.word.is(parts) || r.standsForDevice(c)) && c.holdsWholeFloats(0) ||
		c.holdsWholeFloats(math.Pow10(floatDigits)) ||
		!c.word.has(statistics) && c.mayNumberDevices() && c.changesWithin(r.identifying(c))
	switch {
	case isMeasured || c.content == fraction && !isFloatedID && !c.namesID():
		if r.wide {
			return []role{asValue}
		}
		return []role{asValue, unread}
	case c.content == fraction:
	case c.namesID(), isThing && r.numbersThings(c):
		return []role{asLabel}
	case saysID, !isThing && c.mayBeOnlyID():
		return []role{asUnknownLabel}
	}
	return []role{asLabel, asValue, unread}
}

// standsForDevice reports whether whole floats may say whose the readings of a known unit are:
// under a name like pump, they are one or two, or recur before the readings. Under a name that is no known quantity,
// they are one or two, and stand before the readings.
func (r rules) standsForDevice(c *column) bool {
	at := slices.IndexFunc(r.columns, func(other *column) bool { return other.isNumeric() && other.word.has(units+" "+table.Value) })
	if at < 0 || !c.holdsWholeFloats(1) || c.word.has(statistics) {
		return false
	}
	if !c.namesKind() {
		return c.index < at && c.distinct() <= 2 && !c.word.has(steadyQuantities)
	}
	return c.distinct() <= 2 || c.index < at && c.recurs() && c.word.is(kinds)
}

// numbersThings reports whether whole numbers under a name like meter are ids, and not what the meter shows.
func (r rules) numbersThings(c *column) bool {
	hasValue := !r.wide && r.ValueColumns == nil
	switch {
	case c.word.has(units) && !c.word.endsIn(registered), !hasValue && c.content != code && !c.word.endsIn(things):
		return false
	case c.mayBeOnlyID():
		return true
	case len(c.word.words()) > 1 && !c.word.endsIn(registered): // as "main meter" and "A phase" have
		return c.recurs() && r.tellsRowsApart(c)
	}
	return hasValue || r.tellsRowsApart(c) || len(slices.Compact(slices.Clone(c.cells[r.firstTimedRow():]))) == 1 ||
		!c.changesWithin(r.identifying(c))
}

// mayBeOnlyID tells a code from a register that is padded with zeros.
func (c *column) mayBeOnlyID() bool {
	const registerDigits = 10
	digits := len(c.sample[0])
	return c.content == code && (digits > registerDigits || (digits > len("0030") || c.namesThing()) && c.recurs())
}

// identifying returns the columns other than c that plainly say whose a row is.
func (r rules) identifying(c *column) []*column {
	return slices.DeleteFunc(without(r.columns, append(r.times.all(), c)...), func(other *column) bool {
		isLabel := other.content == text || other.namesID() || other.isWhole() && other.word.is(things)
		return r.drops(other.name) || !isLabel && (!other.given || !slices.Contains(r.labels, other))
	})
}

// tellsRowsApart reports whether two of the first rows would be of one series and one time but for c.
func (r rules) tellsRowsApart(c *column) bool {
	return c.changesWithin(append(r.times.all(), r.identifying(c)...))
}

// rolesOfPartition takes a folder's name for a label, unless it says when: a series goes on from day to day.
func rolesOfPartition(c *column) []role {
	const shortTimes = "yyyy yy mm dd hh yr mo hr ym ymd yyyymm yyyymmdd"
	switch {
	case c.word.is(shortTimes), c.isWhole() && (c.word.has(timeWords) || c.word.is(periodNames)):
		return []role{unread}
	case c.isWhole() && !c.word.endsIn(things+" "+measuredThings+" "+idWords) && cell.IsPackedDate(c.sample[0]):
		return []role{unread, asLabel}
	}
	return []role{asLabel}
}
