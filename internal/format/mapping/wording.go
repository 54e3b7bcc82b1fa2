package mapping

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/format/cell"
)

// titleKind stands in flags for a title's words, where nothing shows which kind of thing they name.
const titleKind = "title"

// A wording is what a title says apart from its periods and figures: all in which two things' titles may differ.
// Unlike a subject, it needs no known word. One that no list has counts as a name, and so raises a question.
type wording []string

func wordingOf(lines ...string) (w wording) {
	for _, line := range lines {
		if notesDelimiter(line) {
			continue
		}
		// withoutPeriods takes its first word for a name, so each part begins after the word for a thing.
		fields := append([]string{""}, titleWords(line)...)
		hasFigures, isZone := givesFigures(line), false
		for len(fields) > 0 {
			end := slices.IndexFunc(fields, isKindOfThing) + 1
			if end == 0 {
				end = len(fields)
			}
			for _, word := range withoutPeriods(fields[:end]) {
				word = strings.Trim(word, ",;:#")
				switch {
				case nameOf(word) == "", hasFigures && cell.IsNumber(word):
				case isZone: // it changes with summer time
					isZone = false
				default:
					w = append(w, word)
					isZone = w.endsIn("timezone")
				}
			}
			fields = afterKind(fields, end-1)
		}
	}
	return w
}

// notesDelimiter recognises the line that tells a spreadsheet how cells are parted.
func notesDelimiter(line string) bool { return strings.HasPrefix(line, "sep=") }

// givesFigures recognises a line like "Total, 1.5".
func givesFigures(line string) bool {
	return nameOf(line).has(statistics) && !slices.ContainsFunc(titleWords(line), isKindOfThing)
}

// isFigure tells the number in "Total, 2035" from that in "Peak load forecast 2035".
func isFigure(word, line string) bool {
	return givesFigures(line) && cell.IsNumber(word) && (!shortPeriod().MatchString(word) || strings.Contains(line, ", "+word))
}

// titleLabel spells a title as a label. Unlike a wording it keeps 2035 and Q2, which may be names.
// It drops only dates, times of day and totals.
func titleLabel(lines []string) string {
	var words []string
	for _, line := range slices.DeleteFunc(slices.Clone(lines), notesDelimiter) {
		for word := range strings.FieldsSeq(line) {
			word = strings.Trim(word, ",;:#")
			isClock := strings.Contains(word, ":") && strings.Trim(word, "0123456789:") == ""
			if nameOf(word) != "" && !isFullDate(word) && !isClock && !isFigure(word, line) {
				words = append(words, word)
			}
		}
	}
	return strings.Join(words, " ")
}

// endsIn reports whether the last word, or the last two as one, are in a list.
func (w wording) endsIn(list string) bool {
	return nameOf(w[max(len(w)-1, 0):].String()).is(list) || nameOf(w[max(len(w)-2, 0):].String()).is(list)
}

// withoutStamps drops what dates or numbers a report, but might be an id in a table that had no other.
func (w wording) withoutStamps() (kept wording) {
	for i, word := range w {
		from, to, _ := strings.Cut(word, "-")
		isStamp := cell.IsPackedDate(word) || isFullDate(from) && isFullDate(to) || nameOf(word).is(dateParts) ||
			hasDigit(word) && w[:i].endsIn(reportNumbers)
		if !isStamp || slices.ContainsFunc(w[max(i-1, 0):i], isKindOfThing) {
			kept = append(kept, word)
		}
	}
	return kept
}

func (w wording) String() string { return strings.Join(w, " ") }

func (w wording) equals(other wording) bool { return slices.EqualFunc(w, other, strings.EqualFold) }

// names returns the words that may say whose a table is, and that none of some texts has.
func (w wording) names(known ...string) wording {
	all := "_" + string(nameOf(strings.Join(known, " "))) + "_"
	return slices.DeleteFunc(slices.Clone(w), func(word string) bool {
		return isReportWord(word) || isKindOfThing(word) || nameOf(word).is(captions) || strings.Contains(all, "_"+string(nameOf(word))+"_")
	})
}

// unreadNames returns the names in the title that are in no column's name, no label, no subject that a flag
// deals with, and none of some other subjects.
func (l *layout) unreadNames(subjects []subject) wording {
	known := []string{fmt.Sprint(subjects)}
	for _, s := range l.subjects {
		if _, isStated := l.Labels[s.kind]; isStated {
			known = append(known, s.full)
		}
	}
	for _, c := range l.columns {
		known = append(known, c.name)
	}
	for _, c := range l.labels {
		// The first of the feeders 1, 2 and 3 does not account for "Substation 1".
		if first := c.cells[l.firstTimedRow()]; !cell.IsNumber(first) || c.distinct() <= 1 {
			known = append(known, first)
		}
	}
	return l.comparedTitle().names(slices.AppendSeq(known, maps.Values(l.Labels))...)
}

// comparedTitle returns the part of the title that may tell the table from others.
func (l *layout) comparedTitle() wording {
	if l.isAnonymous() {
		return l.title
	}
	return l.title.withoutStamps()
}

// heedsTitle reports whether the title's wording may tell the table from others. It cannot if a meter does,
// and need not if a flag has dealt with it.
func (l *layout) heedsTitle() bool {
	_, isStated := l.Labels[titleKind]
	return !isStated && len(l.title) > 0 && len(l.columns[0].cells) > 0 && l.allLabels == nil &&
		!slices.ContainsFunc(l.labelsAndFlags(), (*column).namesMeter)
}

// labelsAndFlags adds to the labels a column without cells for each that a flag sets.
func (l *layout) labelsAndFlags() []*column {
	all := slices.Clone(l.labels)
	for label, value := range l.Labels {
		if value != "" {
			all = append(all, &column{name: label, word: nameOf(label)})
		}
	}
	return all
}

// isAnonymous reports whether neither the labels nor the names of the readings say whose those are.
func (l *layout) isAnonymous() bool {
	saysWhose := func(c *column) bool {
		return c.name != metricName && c.namesDevice() || c.namesPlace() || c.namesKind() ||
			slices.Contains(l.unknown, c) && l.saysWhose(c)
	}
	return !slices.ContainsFunc(l.labelsAndFlags(), saysWhose) && !l.hasColumnsOfNames()
}

// hasColumnsOfThings reports whether the readings are in several columns, of which none is a known quantity.
func (l *layout) hasColumnsOfThings() bool {
	isQuantity := func(c *column) bool { return c.word.has(units + " " + reportWords) }
	return len(l.values) > 1 && l.slots == nil && !slices.ContainsFunc(l.values, isQuantity)
}

// hasColumnsOfNames is true for Harbour and Mill, and not for L1 and L2.
func (l *layout) hasColumnsOfNames() bool {
	isCode := func(c *column) bool { return !isName(c.name) || hasDigit(c.name) }
	return l.hasColumnsOfThings() && !slices.ContainsFunc(l.values, isCode)
}
