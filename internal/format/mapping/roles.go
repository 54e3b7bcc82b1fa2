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
	r := rules{layout: a.layout, wide: a.values == nil, numbered: make(map[*column]bool)}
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
		case roles[0] == unread:
			a.unread = append(a.unread, c)
		default:
			a.guards = append(a.guards, guard{c, a.isAbsent, fmt.Sprintf("so it may hold readings; leave it out with %s, "+
				"or name it with --label-column or --value-column", dropping(c))})
		}
	}
	// A table has readings, so the only column that may hold them does.
	if a.values == nil && len(doubts) == 1 && a.unsureClocks == nil && slices.Contains(doubts[0].roles, asValue) {
		a.values, doubts = []*column{doubts[0].column}, nil
	}
	if doubts == nil {
		a.unknown = without(a.unknown, a.seriesColumns()...)
		return nil
	}
	question := a.askAbout(describeDoubts(doubts), doubts)
	for _, d := range doubts {
		question.Choices = append(question.Choices, a.asPartOfTime(d.column)...)
	}
	return question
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

// rules give a column its possible roles, by its name and its type.
type rules struct {
	*layout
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
	roles = slices.DeleteFunc(roles, func(may role) bool {
		return namesLabels && (may == asLabel || may == asUnknownLabel) || namesValues && may == asValue
	})
	switch {
	case len(roles) == 0:
		return []role{unread}
	case namesLabels && r.wide && roles[0] == asValue:
		return roles[:1]
	}
	return roles
}

func (r rules) rolesByItself(c *column) []role {
	isID := c.word.isIDOf(things+" "+measuredThings+" "+parts) || c.word.is(seriesNames) && !c.isNumeric()
	isThing := c.word.endsIn(things + " " + measuredThings)
	switch {
	case c.content == unreadable, c.content == clock, c.content == offset, c.holdsTimes(), c.word.is(calendarNames):
		return []role{unread}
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
		return r.rolesOfNumbers(c, isID, isThing)
	case isID, isThing && c.content != boolean && (c.content != empty || c.word.endsIn(things)):
		return []role{asLabel}
	case r.wide && (c.content == empty && !c.word.endsIn(idWords) || c.word.endsIn(units) && c.content != boolean):
		return []role{asValue}
	case c.holdsHalves() && r.times.mayTakeHalf():
		return []role{asLabel, unread}
	case r.spellsOutSeries:
		return []role{asLabel}
	}
	return []role{asUnknownLabel}
}

func (r rules) rolesOfNumbers(c *column, isID, isThing bool) []role {
	saysID := isID || c.word.endsIn(idWords)
	isMeasured := c.word.has(units) && !saysID && !isThing || r.numbered[c] && !saysID
	isFloatedID := (saysID || isThing || c.word.is(parts)) && c.holdsWholeFloats(0) || c.holdsWholeFloats(math.Pow10(floatDigits))
	switch {
	case isMeasured || c.content == fraction && !isFloatedID:
		if r.wide {
			return []role{asValue}
		}
		return []role{asValue, unread}
	case c.content == fraction:
	case isID, isThing && (!r.wide && r.ValueColumns == nil || c.content == code), c.word.endsIn(things) && !r.mayShowReadings(c):
		return []role{asLabel}
	case saysID || c.content == code && len(c.sample[0]) > len("0030"):
		return []role{asUnknownLabel}
	}
	return []role{asLabel, asValue, unread}
}

// mayShowReadings reports whether a column like meter may be what the meter shows: it changes, and no time comes twice.
func (r rules) mayShowReadings(c *column) bool {
	seen := make(map[string]bool)
	for row := range c.cells {
		var when strings.Builder
		for _, part := range r.times.all() {
			when.WriteString(part.cells[row] + "\x00")
		}
		if seen[when.String()] {
			return false
		}
		seen[when.String()] = true
	}
	return !c.all(func(text string) bool { return text == c.sample[0] })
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
