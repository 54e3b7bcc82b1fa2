package mapping

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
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

// askAbout offers the roles of some columns. It asks about the unknown labels too, since a flag would end their check.
func (l *layout) askAbout(reason string, doubts []doubt) *Question {
	for _, c := range without(l.unknown, columnsOf(doubts)...) {
		roles := []role{asLabel, unread}
		if c.content == boolean && l.slots == nil {
			roles = append(roles, asValue)
		}
		doubts = append(doubts, doubt{c, roles})
	}
	q := &Question{Reason: reason}
	if len(doubts) > 1 {
		q.Hint = fmt.Sprintf("Any of these columns may have %s, %s or %s before it.", labelFlag, valueFlag, dropFlag)
	}
	for _, mix := range mixes(doubts) {
		if choice, ok := l.choose(doubts, mix); ok {
			q.Choices = append(q.Choices, choice)
		}
	}
	return q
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

// choose reports false if the roles would leave no readings.
func (l *layout) choose(doubts []doubt, roles []role) (choice Choice, ok bool) {
	chosen := make(map[role][]*column)
	for i, d := range doubts {
		chosen[roles[i]] = append(chosen[roles[i]], d.column)
	}
	columns := columnsOf(doubts)
	labels, values := without(l.labels, columns...), without(l.values, columns...)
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
	choice.Meaning = strings.Join(meanings, "; ")
	return choice, len(values)+len(chosen[asValue]) > 0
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
