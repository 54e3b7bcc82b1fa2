package mapping

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"

	"kestrelgrid.example/sluice/internal/format/cell"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A subject is a thing that a title names, as "Meter no. 12" does.
type subject struct {
	kind, name string
	// full is the name with what else may tell its tables apart, as in "12 Phase A" or "12 MVAr".
	full string
	// isSure says that a number or a colon shows the name to be one. It is only likely in "Substation North",
	// which has the shape of "Line Losses", and neither in "Smart Meter Web".
	isSure, isLikely bool
}

func (s subject) String() string { return strings.TrimPrefix(s.kind+" "+s.full, titleKind+" ") }

// subjectsOf returns the things that some lines name.
func subjectsOf(lines ...string) (found []subject) {
	for _, line := range lines {
		fields := titleWords(line)
		for i, field := range fields {
			word := nameOf(field)
			describesReport := word.is("unit job user series") ||
				i > 0 && (word.is("zone phase") || nameOf(fields[i-1]).is("by per each every all pro je"))
			if !isKindOfThing(field) || describesReport {
				continue
			}
			rest := afterKind(fields, i)
			s := subject{kind: string(word), name: nameIn(rest, i == 0)}
			s.isSure = hasDigit(s.name) || s.name != "" && strings.ContainsAny(field, ":,")
			s.isLikely = s.isSure || i == 0 && isProperName(s.name)
			if s.full = fullName(s.name, rest, i == 0); s.full != "" {
				found = append(found, s)
			}
		}
	}
	return found
}

// afterKind returns what follows the word for a thing at i. If a place's name came first, as in
// "Mill Substation 2027-01-04", an empty word takes its position, so that a period does not.
func afterKind(fields []string, i int) []string {
	rest := afterIDWords(fields[i+1:])
	followsName := i > 0 && !isReportWord(fields[i-1]) && nameOf(fields[i]).is(places+" substation")
	if followsName && len(rest) > 0 && (isFullDate(rest[0]) || nameOf(rest[0]).is("week "+monthWords)) {
		return append([]string{""}, rest...)
	}
	return rest
}

// afterIDWords skips the likes of "no." and "#".
func afterIDWords(fields []string) []string {
	for len(fields) > 0 && (nameOf(fields[0]) == "" || nameOf(fields[0]).is(idWords)) {
		fields = fields[1:]
	}
	return fields
}

// mostWords is the length of the longest name.
const mostWords = 3

func areFew(fields []string) bool {
	return len(fields) < mostWords || len(fields) == mostWords && slices.ContainsFunc(fields, hasDigit)
}

// fullName returns all of a short line but its periods. In another, it adds further groups of digits
// to the name, and a phase, unit or zone. Either ends where the next thing begins.
func fullName(name string, fields []string, beganLine bool) string {
	isPart := func(field string) bool { return nameOf(field).is("phase unit zone") }
	for i, field := range fields {
		beginsThing := isKindOfThing(field) && !isPart(field) && nameIn(afterIDWords(fields[i+1:]), false) != ""
		if beginsThing || nameOf(field) == "time" { // as in "time zone"
			fields = fields[:i]
			break
		}
	}
	words := withoutPeriods(fields)
	if beganLine && areFew(fields) {
		name = strings.Join(words, " ")
	} else if name != "" {
		for i := 1; i < len(words); i++ {
			word := strings.TrimRight(words[i], ",;")
			if isPart(words[i-1]) {
				name += " " + words[i-1] + " " + word
			} else if strings.HasSuffix(" "+name, " "+words[i-1]) && len(word) <= len("7890") && cell.IsNumber(word) {
				name += " " + word
			}
		}
	}
	return strings.TrimSpace(strings.NewReplacer(",", "", ";", "").Replace(name))
}

// titleWords parts a line at its spaces and brackets, and between the word for a thing and its id, as in meter=12 or Meter12.
func titleWords(line string) (words []string) {
	for field := range strings.FieldsSeq(strings.NewReplacer("(", " ", ")", " ").Replace(line)) {
		if at := strings.IndexAny(field, "0123456789=#:"); at > 0 && (isKindOfThing(field[:at]) || nameOf(field[:at]).is(idWords)) {
			words, field = append(words, field[:at]+":"), strings.TrimLeft(field[at:], "=#:")
		}
		if field != "" {
			words = append(words, field)
		}
	}
	return words
}

func isKindOfThing(field string) bool {
	const all = things + " " + measuredThings + " " + equipment + " point anlage standort"
	word := name(strings.TrimSuffix(string(nameOf(field)), "nummer"))
	return word.is(all) || word.isIDOf(all)
}

// nameIn returns the name among the words that follow that for a thing, or "". If that word began a short line, all the
// rest is the name. Otherwise the name has capitals or digits, and ends with its number or at a comma.
func nameIn(fields []string, beganLine bool) string {
	endsName := func(field string) bool { return isKindOfThing(field) || nameOf(field).is("all type model count") }
	if next := slices.IndexFunc(fields, endsName); next >= 0 {
		fields = fields[:next]
	}
	if at := slices.IndexFunc(fields, func(field string) bool { return nameOf(field).is("kv") }); at > 1 && hasDigit(fields[at-1]) {
		fields = slices.Concat(fields[:at-1], fields[at:]) // a rating, as in "Transformer loading 132/33 kV"
	}
	fields = slices.DeleteFunc(withoutPeriods(fields), isReportWord)
	isShort := beganLine && areFew(fields)
	var words []string
	for _, field := range fields[:min(len(fields), mostWords)] {
		if !isShort && !isProperName(field) {
			break
		}
		word := strings.TrimRight(field, ",;")
		if words = append(words, word); !isShort && (hasDigit(word) || word != field) {
			break
		}
	}
	return strings.Join(words, " ")
}

func isReportWord(field string) bool {
	return nameOf(field) == "" || len(nameOf(field)) > 1 && nameOf(field).is(reportWords+" "+units)
}

func isProperName(text string) bool {
	return hasDigit(text) || strings.ContainsFunc(text, unicode.IsUpper)
}

const yearInTitle = `(19[89]|20[0-6])\d`

var periodInTitle = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?i)^((week|wk|cw|kw|woche|day|month|quarter|page),? \d\d?( of \d\d?)?|(q[1-4]|[ck]?w\d\d?|\d\d?)[-/.]` + yearInTitle + `|q[1-4]|` +
		`v\d|\d\d?[./]\d\d?[./]\d\d|(mon|tues|wednes|thurs|fri|satur|sun)day|\d+[- ]?(min|minutes?|hours?)|` +
		yearInTitle + `([-/.]([wq]?\d\d?))?|(\d\d?\.? )?(` + strings.ReplaceAll(monthWords, " ", "|") + `)\.?( \d\d?)?|\d\d?:\d\d(:\d\d)?)[,;]?( |$)`)
})

// withoutPeriods drops the dates, months and weeks in which the titles of one thing differ.
// The first word and its number are the thing's name however they look, as in "Feeder MAR 2001" and
// "Line 2001 to 2002", unless that word is a month's whole name before a year.
func withoutPeriods(fields []string) (kept []string) {
	periodAt := func(i int) (words int) {
		if i < len(fields) && isFullDate(fields[i]) {
			return 1
		}
		return len(strings.Fields(periodInTitle().FindString(strings.Join(fields[i:min(i+4, len(fields))], " "))))
	}
	for i := 0; i < len(fields); {
		isMonth := len(fields[i]) > len("MAR") && !hasDigit(fields[i]) && periodAt(i+1) > 0
		followsName := i == 1 && len(kept) == 1 && !hasDigit(kept[0]) && !isReportWord(kept[0]) ||
			i == 2 && len(kept) == 2 && cell.IsNumber(kept[0]) && nameOf(kept[1]).is(endWords)
		numbersName := followsName && cell.IsNumber(strings.TrimRight(fields[i], ",;"))
		if words := periodAt(i); words > 0 && (i > 0 || isMonth || strings.Contains(fields[i], "min")) && !numbersName {
			i += words
		} else {
			kept, i = append(kept, fields[i]), i+1
		}
	}
	return kept
}

var recentYear = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`\b(19|20)\d\d\b`) })

// isFullDate is false for what may be an id, such as 2104-01 or 4711-01-02.
func isFullDate(field string) bool {
	field = strings.TrimRight(field, ",;")
	return len(field) > len("12-03-14") && cell.IsTime(field) && !cell.IsNumber(field) && recentYear().MatchString(field)
}

// unlabelled returns the subjects of the title that neither a label nor a flag accounts for.
func (l *layout) unlabelled() []subject {
	if len(l.columns[0].cells) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(l.subjects), func(s subject) bool {
		return l.drops(s.kind) || l.drops(l.nameInFlags(s)) || slices.ContainsFunc(l.labels, s.isImpliedBy)
	})
}

// isImpliedBy reports whether a label names a device that only one thing of s's kind has. A feeder has many meters,
// and one substation or plant has many transformers or turbines.
func (s subject) isImpliedBy(c *column) bool {
	kind := name(s.kind)
	isEquipment := s.isSure && kind.has("feeder "+measuredThings+" "+equipment) && !kind.has(places) && !c.word.has(kind.words()[0])
	mayHold := kind.has(meters) && s.name != "" || isEquipment && c.distinct() <= 1
	return c.namesDevice() && !c.word.is("job "+seriesNames) && (c.word.has(meters) || !mayHold)
}

// firstLabels returns the labels that the columns give to the first row.
func (l *layout) firstLabels() map[string]string {
	labels := make(map[string]string)
	for _, c := range l.labels {
		labels[c.name] = c.cells[l.firstTimedRow()]
	}
	return labels
}

// nameInFlags returns the name by which to drop s. Its kind won't do if a column or a label would go with it.
func (l *layout) nameInFlags(s subject) string {
	if l.Labels[s.kind] != "" || slices.ContainsFunc(l.columns, func(c *column) bool { return string(c.word) == s.kind }) {
		return titleKind
	}
	return s.kind
}

// asOneThing is the choice that passes some subjects over.
func (l *layout) asOneThing(meaning string, subjects []subject) Choice {
	choice := Choice{Meaning: meaning}
	for _, s := range subjects {
		if label := l.nameInFlags(s); !slices.Contains(choice.Flags, label) {
			choice.Flags = append(choice.Flags, dropFlag, label)
		}
	}
	return choice
}

// rivalSubjects is for a table in which only the title says whose the readings are.
// Other samples in its series may be those of another thing. If the table seems to say so too, only those count
// that it would replace.
func (a *assigner) rivalSubjects() {
	subjects := slices.DeleteFunc(a.unlabelled(), func(s subject) bool { return a.takesForTopic(s) || a.hasLabelFor(s) })
	saysNotWhose := func(c *column) bool { return !c.word.has(meters+" feeder") || c.word.has(units+" reading value") }
	// Columns like "Feeder 1" say whose they are, but unlike meters they recur in each substation.
	hasDevices := !slices.ContainsFunc(a.values, saysNotWhose)
	if hasDevices && (a.values[0].word.has(meters) || !nameOf(a.title.String()).has(places+" substation")) {
		return
	}
	// A known device's channels come for the same times, so only those can show another.
	namesOwner := slices.ContainsFunc(subjects, func(s subject) bool { return !name(s.kind).is(sides) || a.isAnonymous() })
	if a.heedsTitle() {
		if names := a.unreadNames(subjects); len(names) > 0 {
			mayBeOwner := func(word string) bool { return !nameOf(word).is(topics) }
			subjects = append(subjects, subject{kind: titleKind, full: titleLabel(a.titleLines)})
			namesOwner = namesOwner || a.isAnonymous() && slices.ContainsFunc(names, mayBeOwner)
		}
	}
	namesOwner = namesOwner && !hasDevices
	if len(subjects) == 0 || !namesOwner && !a.Replaces {
		return
	}
	r := Rival{id: fmt.Sprint("title ", namesOwner), Overwrites: namesOwner, ask: func() *Question { return a.askWhose(subjects) }}
	if namesOwner {
		r.Reach = series.MaxTime - series.MinTime
	}
	a.addRival(r, a.values...)
}

// askWhose asks whether a table with some subjects belongs to the saved series.
func (a *assigner) askWhose(subjects []subject) *Question {
	own := Choice{Meaning: "as series of its own"}
	for _, s := range subjects {
		own.Flags = append(own.Flags, "--label", s.kind+"="+s.full)
	}
	if a.Replaces {
		own.Flags = append(own.Flags, "--new-series")
	}
	q := &Question{
		Reason:  fmt.Sprintf("only the title names %.60q, and the cluster has other readings in the table's series, which may be another's", subjects[0]),
		Choices: []Choice{own, a.asOneThing("into the saved series", subjects)},
	}
	if a.AmongOthers { // a label would hold for those too
		q.Choices, q.Hint = q.Choices[1:], "For series of its own, import that table by itself."
	} else if !a.isAnonymous() && !slices.ContainsFunc(a.title, isKindOfThing) && !nameOf(a.title.String()).has(kinds+" "+versions) {
		slices.Reverse(q.Choices) // the title is likely a vendor's, and a label would count a correction twice
	}
	return q
}

// takesForTopic reports whether mere words say what is measured, since the table says whose that is.
// Columns like Harbour and Mill do. Under a title with a word like "report", so does a site, or any columns but units.
func (a *assigner) takesForTopic(s subject) bool {
	if s.isSure || !s.isLikely {
		return !s.isSure
	}
	if slices.ContainsFunc(strings.Fields(s.full), isReportWord) {
		return a.hasColumnsOfThings() || slices.ContainsFunc(a.labels, (*column).namesPlace)
	}
	return a.hasColumnsOfNames()
}

// hasLabelFor reports whether the series tell s from others of its kind.
func (a *assigner) hasLabelFor(s subject) bool {
	for _, labels := range []map[string]string{a.firstLabels(), a.Labels} {
		for label, value := range labels {
			c, words := &column{word: nameOf(label)}, "_"+string(nameOf(value))+"_"
			hasName := strings.Contains(strings.ReplaceAll(words, s.kind, "_"), "_"+string(nameOf(s.name))+"_")
			if value != "" && (c.word.has(s.kind) || label == s.kind || s.isImpliedBy(c) || hasName) {
				return true
			}
		}
	}
	return false
}
