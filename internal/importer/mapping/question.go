package mapping

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/format/cell"
)

// The flags that questions offer.
const (
	timeFlag, valueFlag, labelFlag, clockFlag = "--time-column", "--value-column", "--label-column", "--clock-column"
	dropFlag, zoneFlag, dayStartFlag          = "--drop-label", "--tz", "--day-start"
	dashFlag, dashEnd, dashOffset             = "--after-dash", "end", "offset"
)

// A Question is the error for a table that more flags can make readable.
type Question struct {
	Reason string
	// Choices has the likeliest first. One may lead to another Question, or fail: the caller can try them.
	Choices []Choice
	// Hint, if set, says how to get the readings that no choice has.
	Hint string
	// MayMerge says that the choices are wrong if they give a series two values for one time. --duplicates must not hide that.
	MayMerge bool
}

func (q *Question) Error() string { return q.Reason }

// A Choice is one way to read a table.
type Choice struct {
	Meaning string
	// Flags are the words to add to the command, without quotes.
	Flags []string
}

// And returns the choice that does what both do.
func (c Choice) And(other Choice) Choice {
	return Choice{strings.Trim(c.Meaning+"; "+other.Meaning, "; "), slices.Concat(c.Flags, other.Flags)}
}

const draftHint = "To state each column's role in a file, begin with --dry-run --draft FILE."

// A group is some columns in doubt that get one role together, and the roles that their cells allow.
type group struct {
	columns []*column
	roles   []Role
}

// askAboutRoles offers the mixes of roles that the cells allow, the likeliest first.
func (l *layout) askAboutRoles(doubts []doubt) *Question {
	slices.SortFunc(doubts, func(a, b doubt) int { return a.index - b.index })
	q := &Question{Reason: fmt.Sprintf("the column %s %s", list(doubts[0].column), doubts[0].why), Hint: draftHint}
	var columns []*column
	for _, d := range doubts {
		columns = append(columns, d.column)
	}
	if len(doubts) > 1 {
		q.Reason += "; nor is it clear what to make of " + list(columns[1:]...)
	}
	for _, mix := range mixes(l.groups(columns)) {
		q.Choices = append(q.Choices, l.choicesFor(mix)...)
	}
	if q.Choices == nil { // the likeliest roles of many columns may all exclude each other
		q.Choices = l.choicesFor(mix{Reading: columns})
	}
	return q
}

// groups keeps a few columns apart. Of more, it joins those whose cells allow the same roles,
// unless they may be a part of the time. The columns of a day's times always go together.
func (l *layout) groups(columns []*column) (groups []group) {
	const few, mostApart = 3, 8
	clocks, byKey := l.mayBeTimesOfDay(), make(map[string]int)
	joins := len(filter(columns, func(c *column) bool { return !clocks[c] })) > few
	for _, c := range columns {
		roles, apart := l.possibleRoles(c, clocks[c]), ""
		if clocks[c] {
			apart = stemOf(c)
		} else if !joins || slices.Contains(roles, Time) {
			apart = c.header
		}
		if _, ok := byKey[fmt.Sprint(roles, apart)]; !ok && len(groups) >= mostApart { // or the mixes would take too long
			roles, apart = slices.DeleteFunc(roles, func(role Role) bool { return role == Time || role == Clock }), ""
		}
		at, ok := byKey[fmt.Sprint(roles, apart)]
		if !ok {
			at, groups = len(groups), append(groups, group{roles: roles})
			byKey[fmt.Sprint(roles, apart)] = at
		}
		groups[at].columns = append(groups[at].columns, c)
	}
	return groups
}

// possibleRoles returns the roles that a column's cells allow, the likeliest first. It is the only guess in the
// package, and what it returns is only ever shown to the user.
func (l *layout) possibleRoles(c *column, mayBeClock bool) []Role {
	roles := l.rolesByType(c, mayBeClock)
	// As a label, a column that seldom repeats a cell would make a series of each sample.
	if distinct := len(slices.Compact(slices.Sorted(slices.Values(c.sample)))); distinct > 2 && 2*distinct > len(c.sample) && !c.words.isLabel() && roles[0] == Label {
		return append(roles[1:], Label)
	}
	return roles
}

func (l *layout) rolesByType(c *column, mayBeClock bool) []Role {
	mayRefine := l.mayTellTime(c)
	switch kind := c.content(); {
	case mayBeClock:
		return []Role{Clock, Reading, Drop}
	case kind == empty:
		return []Role{Drop}
	case c.folder && c.words.is(partOfDayNames) && mayRefine:
		return []Role{Time, Drop, Label}
	case c.folder && kind != text:
		return []Role{Drop, Label}
	case kind == text && (mayRefine || isZone(c.sample[0])), kind == text && l.times.mayTakeClock() && c.all(isSpeltAsRange):
		return []Role{Time, Label, Drop}
	case c.words.is(calendarNames) && !c.isNumeric() && !mayRefine:
		return []Role{Drop, Label}
	case kind == text && c.presumed && mayStandForReadings(wordsIn(c)):
		return []Role{Label, Drop, Reading}
	case kind == text, c.words.endsIn(idSuffixes) && !mayRefine:
		return []Role{Label, Drop}
	case !c.isNumeric() && mayRefine:
		return []Role{Time, Drop, Label}
	case !c.isNumeric():
		return []Role{Drop, Label}
	case mayRefine && (c.words.is(calendarNames) || mayCountHours(c)):
		return []Role{Time, Drop, Label, Reading}
	case c.isIndex() || c.words.is(calendarNames) || c.words.is(remarkNames):
		return []Role{Drop, Label, Reading}
	case mayRefine:
		return []Role{Label, Time, Reading, Drop}
	case kind == fraction && !c.words.isLabel():
		return []Role{Reading, Label, Drop}
	}
	return []Role{Label, Reading, Drop}
}

// mayCountHours tells the hours of a day from the numbers of a few devices.
func mayCountHours(c *column) bool {
	least, greatest := c.bounds()
	return least < greatest && greatest >= 10 && greatest <= 25 && (least <= 1 || greatest-least < len(c.sample))
}

// mayStandForReadings recognises true and false, and a single word, as for an outage.
func mayStandForReadings(words []string) bool {
	isOther := func(word string) bool { _, isBoolean := parseBoolean(word); return !isBoolean }
	return len(words) == 1 && !hasDigit(words[0]) || !slices.ContainsFunc(words, isOther)
}

// wordsIn returns the distinct cells of the sample that are no numbers.
func wordsIn(c *column) []string {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(c.sample))), cell.IsNumber)
}

// A mix has columns by the role that they are to get.
type mix map[Role][]*column

// mixes returns ways to give each group a role, in the order of how far they depart from the likeliest roles.
func mixes(groups []group) []mix {
	const most = 48
	type ranked struct {
		roles []Role
		rank  int
	}
	all := []ranked{{}}
	for _, g := range groups {
		var next []ranked
		for _, earlier := range all {
			for i, role := range g.roles {
				next = append(next, ranked{append(slices.Clip(earlier.roles), role), earlier.rank + i})
			}
		}
		slices.SortStableFunc(next, func(a, b ranked) int { return cmp.Compare(a.rank, b.rank) })
		all = next[:min(len(next), most)]
	}
	result := make([]mix, len(all))
	for i, r := range all {
		result[i] = make(mix)
		for j, role := range r.roles {
			result[i][role] = append(result[i][role], groups[j].columns...)
		}
	}
	return result
}

// choicesFor spells a mix as flags. There may be several ways to read the numbers of a day's parts, or none.
func (l *layout) choicesFor(m mix) []Choice {
	if m[Clock] != nil && (m[Time] != nil || m[Reading] != nil || stemOf(m[Clock][0]) != stemOf(m[Clock][len(m[Clock])-1])) ||
		m[Reading] != nil && l.slots != nil {
		return nil
	}
	inMix := make(map[int]bool)
	for _, columns := range m {
		for _, c := range columns {
			inMix[c.index] = true
		}
	}
	// A flag names all the columns of its kind, so those that have the role by their names must be named too.
	unstated := func(columns []*column) []*column {
		return filter(columns, func(c *column) bool { return !c.stated && !inMix[c.index] })
	}
	var choice Choice
	add := func(role Role, meaning string, flags []string) {
		if m[role] != nil {
			choice = choice.And(Choice{list(m[role]...) + " " + meaning, flags})
		}
	}
	add(Label, "as labels"+l.emptyLabelWarning(m[Label]), l.flagsFor(labelFlag, slices.Concat(unstated(l.labels), m[Label])))
	add(Reading, "as readings", l.readingFlags(slices.Concat(unstated(l.withRole(Reading)), m[Reading]), m[Reading]))
	add(Drop, "left out", headerFlags(dropFlag, m[Drop]...))
	switch {
	case m[Clock] != nil:
		return choice.each(l.asClockColumns(m[Clock]))
	case m[Time] != nil:
		return choice.each(l.asPartsOfTime(m[Time]))
	}
	return []Choice{choice}
}

// each returns c together with each of some others.
func (c Choice) each(others []Choice) (choices []Choice) {
	for _, other := range others {
		choices = append(choices, other.And(c))
	}
	return choices
}

func (l *layout) emptyLabelWarning(columns []*column) string {
	if slices.ContainsFunc(columns, func(c *column) bool { return len(c.sample) < len(l.times.all()[0].sample) }) {
		return ", which the rows with an empty cell then lack (fill in merged cells first)"
	}
	return ""
}

// readingFlags names all the readings, and makes the words of the added ones stand for no reading.
func (l *layout) readingFlags(all, added []*column) (flags []string) {
	const many = 8
	flags = l.flagsFor(valueFlag, all)
	if len(all) > many && len(l.withRole(Drop)) == 0 {
		flags = []string{valueFlag, Remaining}
	}
	for _, c := range filter(added, func(c *column) bool { return c.content() == text }) {
		for _, word := range wordsIn(c) {
			if _, isBoolean := parseBoolean(word); !isBoolean && !hasDigit(word) {
				flags = append(flags, "--absent", word)
			}
		}
	}
	return flags
}

// flagsFor names columns in the spelling under which they are saved now, since a flag's spelling is the one that is saved.
func (l *layout) flagsFor(flag string, columns []*column) (words []string) {
	for _, c := range columns {
		words = append(words, flag, l.defaultName(c))
	}
	return words
}

// respellingFlags returns the flags that save some columns under other names, and all the others as they are saved now.
func (l *layout) respellingFlags(names map[*column]string) (flags []string) {
	add := func(flag string, columns []*column) {
		if !slices.ContainsFunc(columns, func(c *column) bool { return names[c] != "" }) {
			return
		}
		for _, c := range columns {
			if names[c] != "" || !c.stated {
				flags = append(flags, flag, cmp.Or(names[c], l.defaultName(c)))
			}
		}
	}
	add(labelFlag, l.labels)
	add(valueFlag, l.withRole(Reading))
	return flags
}

func headerFlags(flag string, columns ...*column) (words []string) {
	for _, c := range columns {
		words = append(words, flag, c.header)
	}
	return words
}

func askForEncoding(reason string) *Question {
	return &Question{
		Reason:  reason + "; name the file's encoding",
		Choices: []Choice{{"as Windows saves it in western Europe and the Americas", []string{"--encoding", "windows-1252"}}},
	}
}

// AskForDayStart returns the error for times of day of which those before start may belong to the next date.
func AskForDayStart(reason string, start time.Duration) error {
	return &Question{Reason: reason, Choices: []Choice{
		{"times before " + formatClock(start) + " on the next day", []string{dayStartFlag, formatClock(start)}},
		{"all times on their rows' dates", []string{dayStartFlag, "00:00"}},
	}}
}

// CheckDayStart asks about a reading, at some place, for the very time of DayStart. It is saved as the first of its day,
// but an interval that ends then is the last. isFirst and isLast say where the order of a day's readings has it, if anywhere.
func (o Options) CheckDayStart(place string, isFirst, isLast bool) error {
	start := *o.DayStart
	isInDoubt := isLast && (o.IntervalEnd || start != 0) || o.IntervalEnd && start != 0 && !isFirst
	if !isInDoubt {
		return nil
	}
	clock := formatClock(start)
	q := &Question{
		Reason:  fmt.Sprintf("%s: the time %s may end its day, and %s %s makes it begin that day", place, clock, dayStartFlag, clock),
		Choices: []Choice{{clock + " as the end of the day, and so on the next date", []string{dayStartFlag, formatClock(start + time.Minute)}}},
	}
	if start != 0 {
		q.Choices = append(q.Choices, Choice{clock + " on its row's date", []string{dayStartFlag, formatClock(start - time.Minute)}})
	}
	return q
}

var plainWord = regexp.MustCompile(`^[\pL\pN_.:/-][\pL\pN_.:/=,+@-]*$`)

// ShellLine joins words so that they can be pasted into a shell.
func ShellLine(words ...string) string {
	words = slices.Clone(words)
	for i, word := range words {
		if !plainWord.MatchString(word) {
			words[i] = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
		}
	}
	return strings.Join(words, " ")
}
