package mapping

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"kestrelgrid.example/sluice/internal/format/cell"
	"kestrelgrid.example/sluice/internal/format/table"
)

const (
	timeFlag, valueFlag, labelFlag, dropFlag = "--time-column", "--value-column", "--label-column", "--drop-label"
	// maxMixed is the most columns for which a Question has every mix of roles.
	maxMixed = 3
)

// A Question is the error for a table that can be read in several ways.
type Question struct {
	Reason  string
	Choices []Choice
	// Hint, if set, says how to get the readings that no choice has.
	Hint string

	// The rest is set if the question is about the roles of columns. own is the layout of the table that raised it.
	own *layout
	// doubts, labels and values are the columns of all the tables that the Choices are for.
	doubts         []doubt
	labels, values []*column
	// asTimes are the choices that make a column a part of the time.
	asTimes []Choice
}

func (q *Question) Error() string { return q.Reason }

// A Choice is one way to read a table.
type Choice struct {
	Meaning string
	// Flags are the words to add to the command, without quotes.
	Flags []string
}

// A doubt is a column that may have several roles.
type doubt struct {
	*column
	roles []role
}

func columnsOf(doubts []doubt) (columns []*column) {
	for _, d := range doubts {
		columns = append(columns, d.column)
	}
	return columns
}

// askAbout offers the roles of some columns.
func (l *layout) askAbout(reason string, doubts []doubt) *Question {
	q := &Question{Reason: reason, own: l}
	q.include(l, doubts)
	return q
}

// IsAboutRoles reports whether the Choices name all the labels or readings, and so must Cover every table.
func (q *Question) IsAboutRoles() bool { return q.own != nil }

// Cover makes the Choices fit another table too. It passes over one with a fault, which no role would mend.
func (q *Question) Cover(source table.Source) {
	head, _, err := readHead(source)
	if err != nil {
		return
	}
	l, err := newLayout(source.Schema(), head, q.own.Options)
	if other, ok := errors.AsType[*Question](err); ok && other.IsAboutRoles() {
		q.include(other.own, other.doubts)
	} else if err == nil {
		q.include(l, nil)
	}
}

// include adds a table's columns. Its unknown labels are in doubt too, since a flag would end their check.
func (q *Question) include(l *layout, doubts []doubt) {
	for _, c := range l.unknown {
		roles := []role{asLabel, unread}
		if c.content == boolean && l.slots == nil {
			roles = append(roles, asValue)
		}
		doubts = append(doubts, doubt{c, roles})
	}
	for _, d := range doubts {
		if !slices.ContainsFunc(columnsOf(q.doubts), d.isNamesake) {
			q.doubts = append(q.doubts, d)
		}
	}
	q.labels = append(q.labels, withoutNames(l.labels, q.labels)...)
	if l.slots == nil {
		q.values = append(q.values, withoutNames(l.values, q.values)...)
	}
	q.offer()
}

func (c *column) isNamesake(other *column) bool { return c.name == other.name }

func withoutNames(columns, others []*column) []*column {
	return slices.DeleteFunc(slices.Clone(columns), func(c *column) bool { return slices.ContainsFunc(others, c.isNamesake) })
}

// offer works out the Choices.
func (q *Question) offer() {
	if len(q.doubts) > 1 {
		q.Hint = fmt.Sprintf("Any of these columns may have %s, %s or %s before it.", labelFlag, valueFlag, dropFlag)
	}
	q.Choices = nil
	for _, mix := range mixes(q.doubts) {
		if choice, ok := q.choose(mix); ok {
			q.Choices = append(q.Choices, choice)
		}
	}
	q.Choices = append(q.Choices, q.asTimes...)
}

// mixes returns lists with a role for each doubt. Of several columns, it takes only the two likeliest roles.
func mixes(doubts []doubt) (all [][]role) {
	if len(doubts) == 1 {
		return slices.Collect(slices.Chunk(doubts[0].roles, 1))
	}
	count := 2
	if len(doubts) <= maxMixed {
		count = 1 << len(doubts)
	}
	for n := range count {
		var mix []role
		for i, d := range doubts {
			if len(doubts) <= maxMixed {
				mix = append(mix, d.roles[n>>(len(doubts)-1-i)&1])
			} else {
				mix = append(mix, d.roles[n])
			}
		}
		all = append(all, mix)
	}
	return all
}

// choose reports false if the roles would leave no readings, or the first rows show that they would fail.
func (q *Question) choose(roles []role) (choice Choice, ok bool) {
	chosen := make(map[role][]*column)
	for i, d := range q.doubts {
		chosen[roles[i]] = append(chosen[roles[i]], d.column)
	}
	columns := columnsOf(q.doubts)
	labels, values := withoutNames(q.labels, columns), withoutNames(q.values, columns)
	var meanings []string
	for _, r := range []struct {
		role
		flag, meaning string
		// others must be named too, since the flag names all of its kind.
		others []*column
	}{{asLabel, labelFlag, "as labels", labels}, {asValue, valueFlag, "as readings", values}, {unread, dropFlag, "left out", nil}} {
		if chosen[r.role] != nil {
			meanings = append(meanings, list(chosen[r.role]...)+" "+r.meaning)
			choice.Flags = append(choice.Flags, flagWords(r.flag, slices.Concat(r.others, chosen[r.role])...)...)
		}
	}
	if slices.ContainsFunc(chosen[asLabel], func(c *column) bool { return slices.ContainsFunc(c.cells, isNaN) }) {
		choice.Flags = append(choice.Flags, "--absent", "NaN") // or the rows of an outage would make a series of their own
	}
	for _, c := range chosen[asValue] {
		if c.content != text {
			continue
		}
		for _, word := range c.words() {
			if hasDigit(word) {
				return choice, false
			}
			choice.Flags = append(choice.Flags, "--absent", word)
		}
	}
	readings := slices.Concat(q.own.values, chosen[asValue])
	if needed := q.own.neededAmong(without(columns, chosen[asLabel]...), slices.Concat(labels, chosen[asLabel]), readings); len(needed) > 0 {
		// Only a status leaves a choice between two rows: the later corrects the earlier.
		if slices.ContainsFunc(needed, func(c *column) bool { return !c.mayBeStatus() || slices.Contains(chosen[asValue], c) }) {
			return choice, false
		}
		meanings, choice.Flags = append(meanings, "of two rows for one time, the last"), append(choice.Flags, "--duplicates", "last")
	}
	choice.Meaning = strings.Join(meanings, "; ")
	return choice, len(values)+len(chosen[asValue])+len(q.own.slots) > 0
}

// neededAmong returns those of some columns that tell apart rows with the same time and labels, but other readings.
func (l *layout) neededAmong(columns, labels, readings []*column) []*column {
	own := func(some []*column) []*column { return without(l.columns, withoutNames(l.columns, some)...) }
	key := slices.Concat(l.times.all(), own(labels), []*column{l.unplaced()})
	changes := func(c *column) bool { return c.changesWithin(key) }
	if l.HasDuplicates || !slices.ContainsFunc(own(readings), changes) {
		return nil
	}
	return slices.DeleteFunc(own(columns), func(c *column) bool { return !changes(c) })
}

// unplacedRows returns a made-up column that sets each of those first rows apart which cannot clash with
// another of the same cells: it has no time, or one that the clocks show twice.
func (l *layout) unplacedRows(head []*table.Batch) *column {
	c := &column{cells: make([]string, len(l.columns[0].cells))}
	for _, order := range []string{cell.DayFirst, cell.MonthFirst} {
		dialect, at := l.Dialect, 0
		dialect.DateOrder = cmp.Or(dialect.DateOrder, order)
		for _, batch := range head {
			m := newMapper(l, batch, cell.Parser{Told: dialect, Known: dialect})
			for row := range batch.Lines {
				if batch.Faults[row] != nil {
					continue
				}
				t, err := m.rowTime(row)
				if _, repeated, _ := m.zone.Instant(t); repeated || errors.Is(err, cell.ErrNoTime) {
					c.cells[at] = strconv.Itoa(at)
				}
				at++
			}
		}
	}
	return c
}

// flagWords returns a flag for each column that the command does not name yet.
func flagWords(flag string, columns ...*column) (words []string) {
	for _, c := range columns {
		if !c.given {
			words = append(words, flag, c.name)
		}
	}
	return words
}

// dropping spells the flag that leaves a column out.
func dropping(c *column) string { return ShellLine(dropFlag, c.name) }

// ShellLine joins words so that they can be pasted into a shell.
func ShellLine(words ...string) string {
	plain := regexp.MustCompile(`^[\pL\pN_.:/-][\pL\pN_.:/=,+@-]*$`)
	words = slices.Clone(words)
	for i, word := range words {
		if !plain.MatchString(word) {
			words[i] = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
		}
	}
	return strings.Join(words, " ")
}

// list names columns in a message.
func list(columns ...*column) string {
	const most = 12
	var names []string
	for _, c := range columns[:min(len(columns), most)] {
		names = append(names, fmt.Sprintf("%.60q", c.name))
	}
	if len(columns) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names, ", "), len(columns)-most)
	}
	return strings.Join(names, ", ")
}
