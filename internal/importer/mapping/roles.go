package mapping

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/format/table"
)

// assignRoles gives the columns the roles that the statements and the reserved names decide. Others keep the empty role.
// Cells are looked at only for how the parts of a time are spelt. After an error, the layout has the roles given so far.
func assignRoles(schema table.Schema, first head, o Options) (l *layout, err error) {
	header := strings.Join(schema.Names[:len(schema.Names)-schema.Partitions], "")
	l = &layout{Options: o, schema: schema, inCapitals: header == strings.ToUpper(header)}
	if l.columns, err = newColumns(schema, first, o); err != nil {
		return l, err
	}
	if err := l.applyStatements(); err != nil {
		return l, err
	}
	l.takeExportColumns()
	if err := l.takeTimes(); err != nil {
		return l, err
	}
	if err := l.takeSlots(); err != nil {
		return l, err
	}
	l.takeOthers()
	l.labels = filter(l.columns, func(c *column) bool { return c.role.isLabel() })
	if l.slots == nil {
		l.values = l.withRole(Reading)
	}
	lacksReading := l.FromFile && slices.ContainsFunc(l.missing, func(s Statement) bool { return s.Role == Reading })
	mayLackReading := l.FromFile && slices.Contains(l.Columns, Statement{Header: Remaining, Role: Reading}) && len(l.values) == 1 && !l.values[0].words.isValue()
	l.namesColumns = l.slots == nil && (len(l.values) > 1 || lacksReading || mayLackReading)
	return l, l.nameColumns()
}

// free returns the columns that have no role yet.
func (l *layout) free() []*column { return l.withRole("") }

// applyStatements finds a statement's column by its exact header, or else in another letter case.
func (l *layout) applyStatements() error {
	exact, folded := make(map[string]*column), make(map[string]*column)
	for _, c := range slices.Backward(l.columns) {
		exact[c.header], folded[strings.ToLower(c.header)] = c, c
		if c.unnamed {
			exact[""] = c
		}
	}
	find := func(header string) *column {
		if c := exact[header]; c != nil {
			return c
		}
		return folded[strings.ToLower(strings.TrimSpace(header))]
	}
	for header, value := range l.Labels {
		if c := find(header); c != nil && value == "" {
			c.role, c.stated = Drop, true
		}
	}
	statedExactly := make(map[*column]bool)
	for _, s := range l.Columns {
		statedExactly[exact[s.Header]] = true
	}
	for _, s := range l.Columns {
		c := find(s.Header)
		isAnothers := c != nil && exact[s.Header] == nil && statedExactly[c] // as T is, to a statement about t
		if isAnothers && l.FromFile {
			c = nil
		}
		switch {
		case c != nil && isAnothers:
		case c != nil && l.FromFile && c.role != "" && !statedExactly[c] && !l.drops(c.header):
			return fmt.Errorf("the column %s may be either of two that the mapping lists in other letter cases", list(c))
		case c == nil && (s.Header == Remaining || s.Role == Drop):
		case c == nil && !s.Role.isTime() && (l.AmongOthers && !l.FromFile || l.FromFile && !s.Role.isLabel()):
			l.missing = append(l.missing, s)
		case c == nil:
			return s.notFoundIn(l.columns)
		case c.unreadable && s.Role != Drop:
			return fmt.Errorf("the column %s holds lists or another type that can't be read", list(c))
		case l.FromFile && l.drops(c.header): // a flag overrules the file
		case c.twinOf != nil && s.Role == Clock: // takeSecondPass takes it
		case !l.FromFile && c.role != "" && c.role != Drop && c.role != s.Role:
			return fmt.Errorf("the flags give the column %s two roles", list(c))
		default:
			c.role, c.stated, c.name = s.Role, true, s.Name
			if c.name == "" && !c.unnamed {
				c.name = strings.TrimSpace(s.Header)
			}
		}
	}
	return nil
}

func (s Statement) notFoundIn(columns []*column) error {
	return fmt.Errorf("no column is called %.60q; the columns are %s", s.Header, list(columns...))
}

// takeExportColumns takes the columns whose names a format has fixed: those of Sluice's exports, and of InfluxDB's.
func (l *layout) takeExportColumns() {
	headed := func(header string) *column {
		at := slices.IndexFunc(l.columns, func(c *column) bool { return strings.EqualFold(c.header, header) })
		if at < 0 {
			return nil
		}
		return l.columns[at]
	}
	isFromInflux := headed("_time") != nil && headed("_value") != nil && headed("_field") != nil
	l.spellsOutSeries = isFromInflux || headed(metricName) != nil
	if c := headed(table.Labels); c != nil && (c.role == "" || c.role.isLabel()) {
		l.allLabels, c.role = c, Drop
	}
	if c := headed(table.Stale); c != nil && c.role == "" {
		l.stale, c.role = c, Drop
	}
	for _, c := range l.free() {
		isInfluxDetail := isFromInflux && slices.Contains([]string{"result", "table", "_start", "_stop"}, c.header)
		if isInfluxDetail || l.allLabels != nil && strings.EqualFold(c.header, table.SeriesID) {
			c.role, c.stated = Drop, true
		}
	}
}

// takeOthers gives their roles to the columns that are neither stated nor a part of the time.
func (l *layout) takeOthers() {
	rules := l.newRules()
	for _, c := range l.free() {
		c.role, c.presumed = rules.roleOf(c)
	}
	// A table has readings, so if only one column may hold them, it need not bear that out.
	if readings := l.withRole(Reading); len(readings) == 1 && !rules.statesReadings && !hasDigit(readings[0].header) {
		readings[0].presumed = readings[0].presumed && !readings[0].isNumeric()
	}
}

// rules hold what the role of one column depends on, beside its own name.
type rules struct {
	*layout
	statesLabels, statesReadings bool
	// remaining is the role that the user has stated for all remaining columns, if any.
	remaining Role
	// hasValue says that the readings are in a column named value, or in times of day. No other column is then one unasked.
	hasValue bool
	// hasOnlyID says that nothing but a column named id can say whose the readings are. Beside a label, it may number the rows.
	hasOnlyID bool
	// mayOmit says that flags leave out the columns that they omit. A file must list them all. So must flags
	// that name a column which this table lacks, since it may be here under another name.
	mayOmit bool
}

func (l *layout) newRules() rules {
	r := rules{layout: l, statesLabels: l.states(Role.isLabel), mayOmit: !l.FromFile && l.missing == nil}
	r.statesReadings = l.states(func(role Role) bool { return role == Reading })
	r.hasValue = l.slots != nil || !r.statesReadings && slices.ContainsFunc(l.free(), func(c *column) bool { return c.words.isValue() })
	for _, s := range l.Columns {
		if s.Header == Remaining {
			r.remaining = s.Role
		}
	}
	r.hasOnlyID = !r.statesLabels && !r.statesReadings && r.remaining == "" && !l.FromFile && !l.spellsOutSeries && l.allLabels == nil &&
		!slices.ContainsFunc(l.columns, func(c *column) bool { return c.words.isLabel() })
	return r
}

// roleOf returns the empty role for a column that the header does not decide.
func (r rules) roleOf(c *column) (_ Role, presumed bool) {
	switch n := c.words; {
	case c.twinOf != nil && r.remaining == "":
		return "", false
	case c.unreadable && !n.isLabel() && !n.isValue() && !n.endsIn(unitNames), n.is(remarkNames), c.isIndex():
		return Drop, false
	case c.folder && (n.is(folderDateNames) || n.is(folderTimeNames) || n.isTime() || n.is(calendarNames) || n.timeRole() != Time):
		return Drop, false
	case r.allLabels != nil && !c.folder && (r.hasValue || r.statesReadings) && !n.isValue(): // the others repeat the JSON
		return Drop, false
	case r.remaining == Drop && !c.folder:
		c.stated = true
		return Drop, false
	case n.isLabel() && r.allLabels == nil, c.folder, strings.EqualFold(c.header, metricName):
		return r.unlessOmitted(Label, r.statesLabels), false
	case n.isID() && r.hasOnlyID && len(c.sample) > 0:
		return Label, false
	case n.is(zoneNames) && !r.times.hasZone: // it may say that the times are local, so only its own statement leaves it out
		return "", false
	case r.remaining != "" && (!c.unnamed || len(c.sample) > 0) && (r.remaining == Reading || !n.isValue() && !n.endsIn(unitNames)):
		c.stated = true
		return r.remaining, false
	case n.isValue():
		return r.unlessOmitted(Reading, r.statesReadings), false
	case n.isTime(), n.is(calendarNames), n.is(zoneNames), c.unnamed:
		return r.unlessOmitted("", r.statesLabels && r.statesReadings), false
	case r.spellsOutSeries && !r.statesLabels && !n.endsIn(unitNames) && (r.hasValue || r.statesReadings):
		return OptionalLabel, false
	case r.hasValue:
		return "", false
	case n.endsIn(unitNames):
		return r.unlessOmitted(Reading, r.statesReadings), false
	case r.statesLabels && r.statesReadings:
		return r.unlessOmitted("", true), false
	case n.endsIn(idSuffixes), n.isLabel():
		return "", false
	}
	return r.unlessOmitted(Reading, r.statesReadings), true
}

// unlessOmitted returns role, unless the user has named all the columns of that kind.
func (r rules) unlessOmitted(role Role, isOmitted bool) Role {
	switch {
	case !isOmitted:
		return role
	case r.mayOmit:
		return Drop
	}
	return ""
}

// isIndex recognises the header of a column that numbers the rows. pandas leaves it empty.
func (c *column) isIndex() bool {
	return c.unnamed && c.index == 0 || c.header == "#" || c.words.is(indexNames)
}

// defaultName spells a name that the user has not stated. A reserved name gets lower case, so that Meter and meter
// are one label. So does every name of a header in capitals, which is how databases write any name.
func (l *layout) defaultName(c *column) string {
	if c.isReserved() || l.inCapitals && !c.folder {
		return strings.ToLower(c.header)
	}
	return c.header
}

func (c *column) isReserved() bool {
	return c.words.isLabel() || c.words.isValue() || c.words.is(unitNames)
}

// nameColumns gives the labels and readings their names, which must differ.
func (l *layout) nameColumns() error {
	type saved struct {
		isLabel bool
		name    string
	}
	first := make(map[saved]*column)
	for _, c := range slices.Concat(l.labels, l.withRole(Reading)) {
		if c.name = cmp.Or(c.name, l.defaultName(c)); strings.EqualFold(c.name, metricName) {
			c.name = metricName
		}
		if c.unreadable {
			return fmt.Errorf("the column %s holds lists or another type that can't be read", list(c))
		}
		if other := first[saved{c.role.isLabel(), c.name}]; other != nil {
			return &Question{
				Reason:  fmt.Sprintf("the columns %s would both be saved as %.60q", list(other, c), c.name),
				Choices: []Choice{{"each under its own header", l.respellingFlags(map[*column]string{other: other.header, c: c.header})}},
			}
		}
		first[saved{c.role.isLabel(), c.name}] = c
	}
	if l.slots != nil && len(l.withRole(Reading)) > 0 {
		return errors.New("a table has either columns of readings or columns for times of day, and this one would have both")
	}
	return nil
}
