package mapping

import (
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"

	"kestrelgrid.example/sluice/internal/format/cell"
)

// This file accounts for all the text of a header. Each cell is saved in the labels of the series, is named by a
// flag or a mapping, or has only plain words. Any other is unsaved text, which may be all that tells two tables apart,
// as "North" does in the header "North,kw". The caller lets such a table join no saved series until the user has spoken.
//
// A word that the lists below lack therefore costs a question, and never a wrong answer.

// plainWords say when a reading was taken or what kind of cell follows, but never whose a reading is or what it measures.
// They may be joined, as in SETTLEMENTDATE. shortPlainWords count only by themselves.
var (
	plainWords = strings.Fields("time stamp date day month year hour minute min second sec milli millisecond epoch unix iso " +
		"utc gmt local zone offset start starting begin beginning end ending from interval period slot half quarter " +
		"read reading measured measurement recorded observed sample event created logged settlement trading delivery " +
		"value status quality flag unnamed index datum zeit stempel punkt uhr stunde dato tid fecha hora heure")
	shortPlainWords = strings.Fields("t ts dt ds at of on to s ms us ns h hh hr he hb mm ss dd yy yyyy sp am pm tz " +
		"cet cest eet eest bst est edt cst cdt mst mdt pst pdt aest")

	joinedPlainWords = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^((` + strings.Join(plainWords, "|") + `)s?)+$`) })
)

func (n name) isPlain() bool {
	return n.isTime() || !slices.ContainsFunc(n, func(word string) bool {
		return !slices.Contains(shortPlainWords, word) && !joinedPlainWords().MatchString(word)
	})
}

// Signs tell imported energy from exported, as in kWh+ and -A. A dash between two words or two spaces is none.
var plusSign, minusSign = regexp.MustCompile(`\+`), regexp.MustCompile(`(^|[^\pL\pN])[-−]([\pL\pN])|([\pL\pN])[-−]($|[^\pL\pN])`)

// signedNameOf is nameOf with a word for each sign.
func signedNameOf(text string) name {
	return nameOf(minusSign.ReplaceAllString(plusSign.ReplaceAllString(text, " plus "), "$1$3 minus $2$4"))
}

// within reports whether one of the texts has all the words of n.
func (n name) within(texts ...string) bool {
	return slices.ContainsFunc(texts, func(text string) bool {
		words := append(signedNameOf(text), signedNameOf(text).joined())
		return !slices.ContainsFunc(n, func(word string) bool { return !slices.Contains(words, word) })
	})
}

// findUnsaved returns the unsaved text among the names of the time and of empty columns, and in the rows of units.
func (l *layout) findUnsaved(first head, unitRows [][]string) (texts []string) {
	for _, c := range l.columns {
		switch {
		case c.stated || c.folder || c.words.isPlain() || c.isIndex():
		case c.role.isTime(), l.isIdle(c, first):
			texts = append(texts, c.header)
		}
	}
	for _, row := range unitRows {
		for i, text := range row {
			if i < len(l.columns) && (l.columns[i].role.isTime() || l.columns[i].role == Drop || signedNameOf(text).within(l.columns[i].name)) {
				continue
			}
			if unit := signedNameOf(text); !unit.isPlain() && !l.saves(unit) && !unit.is([]string{"unit"}, "s") {
				texts = append(texts, text)
			}
		}
	}
	return texts
}

// saves reports whether the user has put a name into a label of every series.
func (l *layout) saves(n name) bool {
	for _, value := range l.Labels {
		if n.within(value) {
			return true
		}
	}
	return false
}

// isIdle reports whether a column has nothing but its name, and that name is not like those of the table's other columns.
func (l *layout) isIdle(c *column, first head) bool {
	if !l.isCSV() || len(c.sample) > 0 || c.role != "" && c.role != Reading || c.isReserved() {
		return false
	}
	isEmpty := true
	first.each(c, func(text string, _ int64) bool { isEmpty = !cell.IsNumber(text); return isEmpty })
	return isEmpty && (l.standsApart(c) || !l.isSilentReading(c))
}

// isSilentReading recognises an empty column with a name like export_kw, or one that ends as another reading's does,
// or one in a sheet that has a column for each of several meters.
func (l *layout) isSilentReading(c *column) bool {
	filled := filter(l.values, func(other *column) bool { return len(other.sample) > 0 })
	if c.words.endsIn(unitNames) {
		endsAlike := func(other *column) bool { return other.words.endsIn(c.words[len(c.words)-1:]) && len(other.words) > 1 }
		return !strings.Contains(c.header, " ") || slices.ContainsFunc(filled, endsAlike)
	}
	return len(filter(filled, func(other *column) bool { return !other.words.endsIn(unitNames) })) > 1
}

// standsApart recognises a remark in the header's row, as in "time,kw,,Meter: 4711".
func (l *layout) standsApart(c *column) bool {
	return strings.Contains(c.header, ":") || c.index > 1 && l.columns[c.index-1].unnamed && len(l.columns[c.index-1].sample) == 0
}

// A LostName is the name of a table's readings, where their series do not have it: kWh in kWh_1 to kWh_48, or a
// lone column under --label __name__. It is empty if there is none, or if the user has said what becomes of it.
type LostName struct {
	Name string
	// BarsJoining says that neither a label nor a flag names this very column. Its readings may then not join a saved
	// series, since the same command would also save a column kvar where it has saved a column kw.
	BarsJoining bool
}

// wordsAroundSlot returns the words of a header like "kWh+ 00:30", without its time of day or its number.
func wordsAroundSlot(header string) name {
	header = dottedHalf.ReplaceAllString(header, "${1}m")
	parts := clockInName().FindStringSubmatch(header)
	if parts == nil {
		parts = numberInName().FindStringSubmatch(header)
	}
	if parts == nil {
		return nil
	}
	words := signedNameOf(parts[1] + "0" + parts[len(parts)-1]) // the dash of kWh-1 is no sign
	return strings.FieldsFunc(strings.Join(words, " "), func(r rune) bool { return !unicode.IsLetter(r) })
}

// lostName takes whether a label names the series.
func (l *layout) lostName(isNamed bool) (lost LostName) {
	var words name
	isStated := false
	switch _, isSettled := l.Labels[ColumnLabel]; {
	case isSettled:
		return LostName{}
	case l.slots != nil && (!l.FromFile || !l.states(func(role Role) bool { return role == Clock })):
		words = wordsAroundSlot(l.values[0].header)
		lost.Name = words.joined()
	case l.slots == nil && (isNamed || l.drops(metricName)) && !l.namesColumns && !nameOf(l.values[0].name).isValue():
		lost.Name, words, isStated = strings.ToLower(l.values[0].name), signedNameOf(l.values[0].name), l.values[0].stated
	}
	lost.BarsJoining = !isStated && !l.drops(metricName) && !words.isPlain() && !l.saves(words)
	return lost
}
