package mapping

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/format/cell"
	"kestrelgrid.example/sluice/internal/format/table"
)

// A role is what becomes of a column that is no part of the time and that no flag names.
type role int

const (
	asLabel role = iota
	asValue
	unread
	// blank is for a column with neither a name nor cells, as a comma at the end of each line makes.
	blank
	inDoubt
)

// calendarNames are the columns that only repeat a part of the time.
const calendarNames = "year month week weekday dayofweek day_of_week dayofyear day_of_year quarter"

// assignOthers gives the remaining columns their roles.
func (p *plan) assignOthers() error {
	wide := p.values == nil
	rows, named := p.groupRows(p.labels), len(p.labels)
	hashes := p.take(func(c *column) bool { return c.holdsHashes() || p.allLabels != nil && called(table.SeriesID)(c) })
	// Columns that are labels by their name come first, since they decide what the others tell apart.
	others := p.free(func(*column) bool { return true })
	others = slices.Concat(p.unsureClocks, without(others, p.unsureClocks...))
	var ordered []*column
	for _, sure := range []bool{true, false} {
		for _, c := range others {
			if sure == (c.isIdentifier() && (c.content == text || c.content == integer) && !c.mayHoldMilliseconds()) {
				ordered = append(ordered, c)
			}
		}
	}
	var doubts []*column
	for _, c := range ordered {
		switch p.roleOf(c, wide, rows) {
		case asLabel:
			p.labels = append(p.labels, c)
			rows.split(c)
		case asValue:
			p.values = append(p.values, c)
		case unread:
			p.unread = append(p.unread, c)
		case inDoubt:
			doubts = append(doubts, c)
		case blank:
		}
	}
	if hashes != nil {
		p.assignHashes(hashes, rows)
	}
	doubts = append(doubts, p.weighGuesses(p.labels[named:], wide)...)
	if doubts = union(doubts, p.unsureClocks); len(doubts) > 0 {
		return p.askAbout(doubts, p.unsureClocks...)
	}
	p.watchLabels(p.labels[named:])
	return nil
}

// groupRows groups the first rows by their time and some labels.
func (p *plan) groupRows(labels []*column) *rowGroups {
	rows := newRowGroups(p.times.all())
	for _, c := range labels {
		rows.split(c)
	}
	return rows
}

func (p *plan) roleOf(c *column, wide bool, rows *rowGroups) role {
	numeric := c.isNumeric()
	switch {
	case p.isBookkeeping(c, rows):
		return unread
	case c.partition:
		return p.roleOfPartition(c)
	case c.unnamed && c.content == empty:
		p.guardRole(c, p.isAbsent)
		return blank
	case c.isIndex() && p.LabelColumns == nil && p.allLabels == nil:
		return inDoubt
	case c.isIndex() || c.content == offset:
		return unread
	case c.unnamed && p.LabelColumns == nil:
		return inDoubt
	case c.unnamed || c.content == unreadable || c.content == clock || c.holdsTimes():
		return unread
	case c.named("day hour minute second"):
		return unread
	case (c.named(calendarNames) || c.named(periodNames) && numeric) && !rows.splitBy(c):
		return unread
	case c.named("note notes comment comments remark remarks") && !rows.splitBy(c):
		return unread
	case p.LabelColumns == nil && p.allLabels == nil && c.mayBeFloatedID():
		return inDoubt
	case p.LabelColumns == nil && p.allLabels == nil && c.content == fraction && p.mayNumberDevices(c, rows):
		return inDoubt // one empty cell makes pandas write floats
	case wide && (c.content == fraction || c.content == empty && !c.isIdentifier()):
		return asValue
	case p.LabelColumns != nil || p.allLabels != nil:
		if wide && numeric && !c.isIdentifier() {
			return asValue
		}
		return unread
	case wide && c.isIdentifier() && c.content == integer && rows.cutUpBy(c) && 4*c.distinct() > len(c.cells):
		return inDoubt // "meter" may be what the meter shows
	case c.isIdentifier() && c.content != fraction && !c.mayHoldMilliseconds():
		return asLabel
	case c.content == empty:
		p.guardRole(c, isNoNumber)
		return asLabel
	case c.content == text || c.content == boolean:
		return p.roleOfText(c, wide, rows)
	}
	return p.roleOfNumbers(c, wide, rows)
}

// roleOfPartition takes a folder's name for a label, unless it says when: a series goes on from day to day.
func (p *plan) roleOfPartition(c *column) role {
	const timeParts = calendarNames + " day hour minute second yyyy yy mm dd hh yr mo hr ym ymd yyyymm yyyymmdd"
	switch isNumber := c.content == integer; {
	case p.LabelColumns != nil, c.content == clock, c.holdsTimes(), c.named(timeParts):
		return unread
	case isNumber && (cell.NamesTime(c.name) || c.named(periodNames)):
		return unread
	case isNumber && !c.isIdentifier() && cell.IsPackedDate(c.sample[0]):
		return inDoubt
	}
	return asLabel
}

// manyRows is how many rows it takes to see a pattern in a column.
const manyRows = 20

// roleOfText takes text for a label, unless it would cut a series up.
func (p *plan) roleOfText(c *column, wide bool, rows *rowGroups) role {
	switch cutsUp := rows.cutUpBy(c); {
	case cutsUp && wide && c.content == boolean:
		return unread
	case cutsUp && (wide || 2*c.distinct() > len(c.cells)):
		return inDoubt
	case wide && c.isMeasured() && !c.isIdentifier(): // its text may stand for readings that are yet to come
		p.guardRole(c, isNoNumber)
	}
	return asLabel
}

func isNoNumber(text string) bool { return !cell.IsNumber(text) }

// A float holds any whole number of floatDigits. Few readings have idDigits, and those change.
// Fewer still have the meterDigits of a British meter's number, and those seldom repeat.
const floatDigits, idDigits, meterDigits = 15, 10, 13

// roleOfNumbers tells identifiers from readings. An identifier tells apart the rows of one time, or never changes.
func (p *plan) roleOfNumbers(c *column, wide bool, rows *rowGroups) role {
	distinct := c.distinct()
	_, greatest := c.bounds()
	whole := c.content == integer && !c.isMeasured()
	identifies := rows.splitBy(c) && (2*distinct <= len(c.cells) || !wide)
	countsPeriods := p.times.holdsDays() && c.spansDay()
	switch {
	case identifies && whole && (countsPeriods || c.mayHoldMilliseconds()):
		return inDoubt
	case identifies && whole:
		return asLabel
	case whole && c.digits() > floatDigits && (distinct == 1 || rows.splitBy(c)):
		p.guardRole(c, func(text string) bool { return len(text) > floatDigits })
		return asLabel
	case wide && whole && (c.digits() > floatDigits || c.digits() >= idDigits && distinct == 1 && len(c.cells) > 1):
		return inDoubt
	case wide && whole && c.digits() >= meterDigits && (distinct == 1 || 2*distinct <= len(c.cells) && rows.changes(c)):
		return inDoubt // the numbers of meters that report at their own moments, perhaps
	case wide && whole && p.mayNumberDevices(c, rows):
		return inDoubt
	case wide && c.content != quantity:
		return asValue
	case whole && distinct == 1 && greatest != 0:
		first := c.cells[0]
		p.guardRole(c, func(text string) bool { return text == first })
		return asLabel
	case !whole && !identifies && (wide || p.slots != nil || p.ValueColumns != nil && (distinct > 1 || c.isMeasured())):
		return unread
	}
	return inDoubt
}

// askAbout returns an error with the flags for each thing that the columns may be. Some may be clocks.
func (p *plan) askAbout(doubts []*column, clocks ...*column) error {
	var message strings.Builder
	fmt.Fprintf(&message, "it is not clear what to make of the columns %s", list(doubts...))
	if len(doubts) == 1 {
		message.Reset()
		fmt.Fprintf(&message, "it is not clear what to make of the column %s, with cells like %.40q", list(doubts[0]),
			strings.Join(doubts[0].sample[:min(len(doubts[0].sample), 1)], ""))
	}
	if slices.ContainsFunc(doubts, func(c *column) bool { return c.unnamed }) {
		message.WriteString(" (a column that has no name in the header is called by its number)")
	}
	fmt.Fprintf(&message, "; add the flags that fit:\n  to leave out: %s", flags("--drop-label", doubts...))
	fmt.Fprintf(&message, "\n  as labels:    %s", flags("--label-column", union(p.labels, doubts)...))
	if slices.ContainsFunc(doubts, (*column).hasNaN) {
		message.WriteString(" --absent NaN") // or the rows of an outage would make a series of their own
	}
	if !slices.ContainsFunc(doubts, func(c *column) bool { return !c.isNumeric() }) &&
		!slices.ContainsFunc(doubts, func(c *column) bool { return c.partition }) {
		fmt.Fprintf(&message, "\n  as readings:  %s", flags("--value-column", union(p.values, doubts)...))
		if p.times.holdsDays() && p.times.main != nil && len(doubts) == 1 && doubts[0].content == integer && clocks == nil {
			fmt.Fprintf(&message, "\n  as the hour:  %s", flags("--time-column", p.times.main, doubts[0]))
		}
	}
	for _, c := range clocks {
		fmt.Fprintf(&message, "\n  as the hour or period, if %s has just the dates: %s, and their zone with --tz",
			list(p.times.main), flags("--time-column", p.times.main, c))
	}
	if t := &p.times; t.main != nil && len(doubts) == 1 && doubts[0].mayHoldMilliseconds() {
		fmt.Fprintf(&message, "\n  as a part of the time: %s", flags("--time-column", without([]*column{t.main, t.clock, doubts[0]}, (*column)(nil))...))
	}
	return errors.New(message.String())
}

func union(a, b []*column) []*column { return append(without(a, b...), b...) }

func without(columns []*column, others ...*column) []*column {
	return slices.DeleteFunc(slices.Clone(columns), func(c *column) bool { return slices.Contains(others, c) })
}
