package mapping

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/format/cell"
	"kestrelgrid.example/sluice/internal/format/table"
)

// A Draft is a proposal for a mapping file.
type Draft struct {
	Text []byte
	// Guesses counts the values that are marked for the user to confirm.
	Guesses int
	// Options are what the file will state once the marks are removed.
	Options Options
}

// NewDraft describes a table as it is read with the guessed options, which add to the stated ones. It marks all that
// follows from neither the stated options nor a reserved name. Where even the guesses give no role, the type of the cells does.
func NewDraft(source table.Source, stated, guessed Options) (Draft, error) {
	first, _, err := readHead(source)
	if err != nil {
		return Draft{}, err
	}
	l, _ := assignRoles(source.Schema(), first, guessed) // the preview reports what is wrong
	sure := sureRoles(source.Schema(), first, stated)
	f, given := fileOf(guessed), fileOf(stated)
	titleLines, _ := l.titleLines(first)
	title := strings.Join(titleLines, lineBreak)
	if f.Zone == "" {
		var texts []string
		for _, c := range l.times.all() {
			texts = append(texts, c.header)
		}
		f.Zone = cmp.Or(likelyZone(strings.Join(texts, " ")), likelyZone(title), "UTC")
	}
	if _, ok := f.Labels[TitleLabel]; !ok && title != "" && f.Title == "" {
		if !guessed.isDecoded(title) {
			return Draft{}, askAboutTitlesEncoding(title)
		}
		f.Title = quoteTitle(title)
	}
	for _, c := range l.times.all() {
		if offset, _ := offsetInName(c.header); offset != nil && *offset == 0 && c != l.times.zone { // the header overrules --tz, but not a file
			f.Zone, given.Zone = "UTC", "UTC"
		}
	}
	if l.times.hasZone && given.Zone == "" && f.Zone == "UTC" && l.times.clock == nil && l.slots == nil { // no time needs one
		given.Zone = f.Zone
	}
	// A correction may be too short to show what this table does.
	shown := l.shownDialect()
	if f.DateOrder = cmp.Or(f.DateOrder, shown.DateOrder); f.Decimal == "" && (shown.Decimal == "," || !prefersPoint(l.schema)) {
		f.Decimal = shown.Decimal
	}
	for _, c := range l.columns {
		role := l.draftedRole(c)
		if c == l.allLabels || c == l.stale || c.unnamed && len(c.sample) == 0 {
			continue
		} else if _, isDropped := stated.Labels[c.header]; !isDropped && f.Labels[c.header] == "" {
			delete(f.Labels, c.header)
		}
		if isRespelt := c.name != c.header && strings.EqualFold(c.name, c.header) && !c.words.isValue(); !sure[c.index] || isRespelt && !stated.FromFile {
			role = guessMark + " " + role
		}
		f.Columns = append(f.Columns, columnRole{c.header, role})
	}
	f.markGuesses(given)
	var d Draft
	if d.Text, err = marshal(f); err != nil {
		return d, err
	}
	d.Guesses = len(f.removeMarks())
	if d.Options, err = f.options(); guessed.RepeatedHour == Unbroken {
		d.Options.RepeatedHour = Unbroken
	}
	return d, err
}

// shownDialect returns the decimal mark and the order of dates that the first rows show.
func (l *layout) shownDialect() cell.Dialect {
	var parser cell.Parser
	for _, c := range l.values {
		for _, text := range c.sample {
			_, _ = parser.Number(text) // the preview reports a bad cell
		}
	}
	for _, c := range present(l.times.main) {
		for _, text := range c.sample {
			_, _ = parser.Time(text)
		}
	}
	return parser.Known
}

// sureRoles returns the indices of the columns whose roles are stated or follow from reserved names, and that no cell contradicts.
func sureRoles(schema table.Schema, first head, o Options) map[int]bool {
	l, err := assignRoles(schema, first, o)
	sure := make(map[int]bool)
	for _, c := range l.columns {
		isReserved := !c.role.isTime() || c.words.isTime() || c.words.timeRole() != Time
		sure[c.index] = c.stated || c.role != "" && !c.presumed && isReserved && (c.role != Reading || c.words.endsIn(unitNames) || c.words.isValue())
	}
	if err == nil {
		for _, d := range l.findDoubts(first) {
			sure[d.index] = false
		}
	}
	return sure
}

// draftedRole spells a column's role for a mapping file.
func (l *layout) draftedRole(c *column) string {
	t := &l.times
	parts := map[*column]Role{t.year: Year, t.month: Month, t.day: Day, t.minute: Minute, t.second: Second, t.millisecond: Millisecond}
	role := cmp.Or(parts[c], c.role)
	switch {
	case c == t.clock && c.isNumeric():
		role = Hour
	case role == "" && (c.mayHoldTimes() && !t.hasDate() || c.content() == clock):
		role = Time
	case role == "" && c.words.isLabel():
		role = Label
	case role == "" && (c.words.endsIn(unitNames) || c.words.isValue()):
		role = Reading
	case role == "":
		role = l.possibleRoles(c, false)[0]
	case role == OptionalLabel && !l.spellsOutSeries && len(c.sample) == len(t.all()[0].sample):
		role = Label
	}
	if name := cmp.Or(c.name, l.defaultName(c)); name != c.header && (role.isLabel() || role == Reading) {
		return string(role) + " " + name
	}
	return string(role)
}

// fileOf returns the settings of a mapping file, without its columns.
func fileOf(o Options) *file {
	chosen := func(choice string) string { return strings.TrimPrefix(choice, Fail) }
	f := &file{
		Title: o.Title, Labels: maps.Clone(o.Labels), RepeatedHour: chosen(o.RepeatedHour), IntervalEnd: scalarOf(o.IntervalEnd), AfterDash: o.AfterDash,
		PeriodsFromZero: scalarOf(o.PeriodsFromZero), PeriodsByClock: scalarOf(o.PeriodsByClock), ClockDigits: scalarOf(o.ClockDigits),
		Absent: slices.Clone(o.Absent), SkipUntimed: scalarOf(o.SkipUntimed), Duplicates: chosen(o.Duplicates),
		Decimal: o.Dialect.Decimal, DateOrder: o.Dialect.DateOrder, TimeUnit: o.Dialect.TimeUnit,
		Encoding: o.CSV.Encoding, Header: slices.Clone(o.CSV.Header), HeaderLine: scalarOf(o.CSV.HeaderLine),
	}
	if o.RepeatedHour == Unbroken {
		f.RepeatedHour = ByRows
	}
	if o.Zone != nil {
		f.Zone = o.Zone.String()
	}
	if o.Period != 0 {
		f.Period = o.Period.String()
	}
	if o.DayStart != nil {
		f.DayStart = formatClock(*o.DayStart)
	}
	if o.drops(TitleLabel) {
		f.Title = anyText
		delete(f.Labels, TitleLabel)
	}
	return f
}
