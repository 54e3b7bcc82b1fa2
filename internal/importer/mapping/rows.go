package mapping

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/format/cell"
	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A Sample is one cell of readings. It has 32 bytes, and sorting takes longer with each one more.
type Sample struct {
	Time  int64
	Value float64
	// Line is the row's entry in table.Batch.Lines.
	Line int64
	// Series is an index into Samples.Keys.
	Series int32
	// Offset is how far ahead of UTC the row writes the time, in minutes.
	Offset int16
	Kind   TimeKind
	// Absent is set only with Repeated, since there an empty cell holds a place in the order of rows.
	Absent bool
}

// A TimeKind says how a row's time has become an instant.
type TimeKind uint8

// The kinds.
const (
	// Exact times have an offset, or are in UTC.
	Exact TimeKind = iota
	// Local times have got their offset from Options.Zone.
	Local
	// Repeated times are local ones that the clocks show twice. Sample.Time is the first.
	Repeated
)

// IsLocal reports whether Options.Zone has given the row its offset.
func (s Sample) IsLocal() bool { return s.Kind != Exact }

// Written returns the date and the time of day that the row has, counted as if they were UTC.
func (s Sample) Written() int64 { return s.Time + int64(s.Offset)*minuteMillis }

// Samples are those of some rows, in the table's order.
type Samples struct {
	// Keys may have a key twice, and keys without a sample.
	Keys []series.Key
	List []Sample
	Counts
	// firstUntimed says why the first of the Untimed rows has no time.
	firstUntimed error
	// skipped has the Untimed rows.
	skipped       []skippedRow
	interruptions []interruption
	// tallies has one for each column of readings, of those below the last interruption.
	tallies  []tally
	ranges   cell.RangeOffsets
	longDays longDays
	// firstTimed and lastTimed are the lines of rows with a time, or 0 if there is none.
	firstTimed, lastTimed int64
}

// Counts say what was met in some rows.
type Counts struct {
	Rows int64
	// Absent counts the empty cells of readings, and Untimed the rows skipped for having no time.
	Absent, Untimed int64
	// LocalTimes counts the times that named no zone, and NullNaNs the nulls that were read as NaN.
	LocalTimes, NullNaNs int64
}

// Add adds other to c.
func (c *Counts) Add(other Counts) {
	c.Rows += other.Rows
	c.Absent += other.Absent
	c.Untimed += other.Untimed
	c.LocalTimes += other.LocalTimes
	c.NullNaNs += other.NullNaNs
}

// A mapper maps one batch.
type mapper struct {
	*layout
	keyCache *keyCache
	batch    *table.Batch
	parser   cell.Parser
	zone     cell.Zone
	out      Samples
	// doubt is the error for the first ambiguous cell.
	doubt error
	// headerLines has the repeats of the header that are yet to come.
	headerLines []int64
	extra       extraPeriod

	// Rows often repeat the time or the labels of the one before.
	lastTimeText, lastClockText string
	ambiguousTimeText           string
	lastTime, lastClock         cell.Time
	lastLabelRow                int
	lastSeries                  int32

	// firstSeries finds the first of a row's series in out.Keys by their entry in the keyCache.
	firstSeries map[*[]series.Key]int32
	labelCells  []byte
	labelSet    []series.Label
}

func newMapper(l *layout, batch *table.Batch, parser cell.Parser) *mapper {
	return &mapper{
		layout: l, batch: batch, parser: parser, zone: cell.Zone{Location: l.Zone, IntervalEnd: l.IntervalEnd},
		lastLabelRow: -1, firstSeries: make(map[*[]series.Key]int32),
	}
}

// A rowError is an error in a row of a batch.
type rowError struct {
	error
	row int
}

func (e rowError) Unwrap() error { return e.error }

// mapBatch returns the batch's samples, and what the parser knows after it. It goes on
// after an ambiguous cell, since a later one may settle it, and returns that error last.
func (r *Reader) mapBatch(batch *table.Batch, parser cell.Parser) (_ *Samples, _ cell.Dialect, err error) {
	m := newMapper(r.layout, batch, parser)
	m.keyCache, m.headerLines = &r.keyCache, batch.HeaderLines
	m.out = Samples{List: make([]Sample, 0, len(batch.Lines)*len(m.values)), tallies: make([]tally, len(m.values))}
	m.out.Rows = int64(len(batch.Lines))
	for row, line := range batch.Lines {
		m.noteHeaders(line)
		before := len(m.out.List)
		err := m.mapRow(row)
		if err == nil {
			err = m.accountFor(row, m.out.List[before:])
		}
		switch {
		case err == nil:
		case !cell.IsAmbiguity(err):
			return nil, m.parser.Known, rowError{err, row}
		case m.doubt == nil:
			m.doubt = rowError{err, row}
		}
	}
	m.noteHeaders(math.MaxInt64)
	m.out.ranges = m.zone.Ranges
	return &m.out, m.parser.Known, m.doubt
}

func (m *mapper) text(c *column, row int) string { return m.batch.Columns[c.index].Text(row) }

func (m *mapper) mapRow(row int) error {
	when, timeErr := m.rowTime(row)
	switch fault := m.batch.Faults[row]; {
	case timeErr != nil && errors.Is(timeErr, cell.ErrNoTime):
		return m.skipUntimed(row, cmp.Or(fault, timeErr))
	case fault != nil:
		return fault
	case timeErr != nil && !cell.IsAmbiguity(timeErr):
		return timeErr
	}
	m.out.firstTimed, m.out.lastTimed = cmp.Or(m.out.firstTimed, m.batch.Lines[row]), m.batch.Lines[row]
	if err := m.checkGuards(m.guards, row); err != nil {
		return err
	}
	first, err := m.seriesOf(row)
	if err != nil && !m.hasReading(row) { // as in the rows that a logger has yet to fill
		m.out.Absent += int64(len(m.values))
		return nil
	} else if err != nil {
		return err
	}
	// The values are read even if the time is in doubt, since they may settle the decimal mark.
	doubt := timeErr
	s := Sample{Line: m.batch.Lines[row], Series: first}
	var zoneErr error
	if m.slots == nil {
		zoneErr = m.setTime(&s, when)
	}
	for i, c := range m.values {
		if m.slots != nil {
			zoneErr = m.setSlot(&s, when, m.slots[i])
		} else {
			s.Series = first + int32(i)
		}
		s.Value, s.Absent, err = m.value(c, row)
		switch {
		case err != nil && !cell.IsAmbiguity(err):
			return err
		case err != nil || doubt != nil:
			doubt = cmp.Or(doubt, err)
		case s.Absent && s.Kind != Repeated: // even at a time that the clocks skip
			m.out.Absent++
		case zoneErr != nil:
			return zoneErr
		default:
			if m.out.List = append(m.out.List, s); !s.Absent && !math.IsNaN(s.Value) {
				m.out.tallies[i].add(s.Value)
			}
			if e := m.extra; e.number != 0 && e.start == s.Time {
				m.out.longDays.add(e.day, periodRange{e.number, e.number})
			}
		}
	}
	return doubt
}

func (m *mapper) instant(t cell.Time) (instant int64, repeated bool, err error) {
	if t.Local {
		m.out.LocalTimes++
	}
	instant, repeated, err = m.zone.Instant(t)
	if err != nil {
		err = m.askAboutInstant(t, err)
	} else if instant < series.MinTime || instant > series.MaxTime {
		err = errors.New("the time is not within the years 1 to 9999")
	}
	return instant, repeated, err
}

// firstInstant is instant for a date. Where the clocks skip midnight, the day begins when they do so.
func (m *mapper) firstInstant(day cell.Time) (instant int64, repeated bool, err error) {
	instant, repeated, err = m.instant(day)
	if err == nil || sinceMidnight(day.Written()) != 0 {
		return instant, repeated, err
	}
	day.Millis--
	if before, _, beforeErr := m.instant(day); beforeErr == nil {
		return before + 1, false, nil
	}
	return 0, false, err
}

func (m *mapper) setTime(s *Sample, t cell.Time) (err error) {
	var isRepeated bool
	if isDate := !m.times.hasTimeOfDay && m.times.clock == nil && m.slots == nil; isDate {
		s.Time, isRepeated, err = m.firstInstant(t)
	} else {
		s.Time, isRepeated, err = m.instant(t)
	}
	s.Offset, s.Kind = int16((t.Written()-s.Time)/minuteMillis), Exact
	if isRepeated {
		s.Kind = Repeated
	} else if t.Local && m.Zone != nil {
		s.Kind = Local
	}
	return err
}

func (m *mapper) setSlot(s *Sample, day cell.Time, at slot) error {
	if at.period != 0 {
		start, err := m.startOfPeriod(day, at.period)
		return cmp.Or(err, m.setTime(s, start))
	}
	err := m.setTime(s, day.At(at.clock))
	if err == nil && at.pass == secondPass {
		if s.Kind != Repeated {
			return errors.New("a time of day has readings in two columns, but the clocks do not show it twice on this day; " +
				"name the zone with --tz, and add --period or --interval-end if the columns are named for their ends")
		}
		shift := int64(s.Offset)*minuteMillis - m.offsetAt(cell.Time{Millis: s.Time + cell.DayMillis})
		s.Time, s.Offset = s.Time+shift, s.Offset-int16(shift/minuteMillis)
	}
	if s.Kind == Repeated && at.pass != anyPass {
		s.Kind = Local
	}
	return err
}

func (m *mapper) value(c *column, row int) (v float64, absent bool, err error) {
	vector := &m.batch.Columns[c.index]
	switch {
	case vector.IsNull(row):
		absent = true
	case vector.Kind == table.Float:
		v = vector.Floats[row]
	case vector.Kind == table.Integer:
		v = float64(vector.Integers[row])
	default:
		v, absent, err = m.parseValue(c, vector.Text(row))
	}
	absent = absent || err == nil && m.isAbsentNumber(vector, v)
	if !absent && err == nil && m.doubtfulMarkers != nil {
		err = m.checkMarkers(vector, v)
	}
	// An export has no absent samples, so a null in pandas's copy of one was a NaN.
	if absent && m.schema.FromPandas && m.allLabels != nil && c.words.isValue() {
		v, absent = math.Float64frombits(series.PlainNaN), false
		m.out.NullNaNs++
	}
	if m.stale == nil || err != nil {
		return v, absent, err
	}
	switch flag := m.text(m.stale, row); strings.ToLower(flag) {
	case "", "false", "0":
		return v, absent, nil
	case "true", "1":
		if absent {
			v = math.NaN()
		}
		v, err = table.MarkStale(v)
		return v, false, err
	default:
		return 0, false, fmt.Errorf("%s %.40q is neither true nor false", table.Stale, flag)
	}
}

// isAbsentNumber reports whether Options.Absent has a value of a vector, in any spelling.
func (l *layout) isAbsentNumber(vector *table.Vector, v float64) bool {
	for _, marker := range l.absentNumbers {
		if v == vector.Stored(marker) || math.IsNaN(v) && math.IsNaN(marker) {
			return true
		}
	}
	return false
}

func (m *mapper) parseValue(c *column, text string) (v float64, absent bool, err error) {
	if m.isAbsent(text) {
		return 0, true, nil
	}
	v, err = m.parser.Number(text)
	if m.parser.PreferPoint && m.Dialect.Decimal == "" {
		if question := m.askAboutPoint(c, text, err == nil); question != nil {
			return 0, false, question
		}
	}
	if err == nil {
		return v, false, nil
	} else if truth, ok := parseBoolean(text); ok && (c.stated || c.words.isValue()) {
		return truth, false, nil
	}
	return 0, false, m.askAboutValue(c, text, err)
}

// askAboutPoint is for a table in which 1.250 is a fraction unless a cell has a decimal comma. If one has, a correction
// may lack that cell, so the mark must be stated. It returns nil for a number that is read as it would be by itself.
func (m *mapper) askAboutPoint(c *column, text string, isRead bool) error {
	var reason string
	switch mark := m.parser.Known.Decimal; {
	case isRead && mark == "," && strings.Count(text, ".") == 1 && !strings.Contains(text, ","):
		reason = "has a point between thousands, as only the decimal commas of other cells show; by itself it would be a fraction"
	case !isRead && mark == "." && strings.Contains(text, ",") && cell.IsNumber(text):
		reason = "has a decimal comma, and an earlier one seemed to have a decimal point"
	default:
		return nil
	}
	return &Question{
		Reason:  fmt.Sprintf("value %.40q (column %s) %s", text, list(c), reason),
		Choices: []Choice{{"a decimal comma, here and in every correction", []string{"--decimal", ","}}},
	}
}

func parseBoolean(text string) (value float64, ok bool) {
	if strings.EqualFold(text, "true") {
		return 1, true
	}
	return 0, strings.EqualFold(text, "false")
}

// askAboutValue offers the flags for a cell that is no number, or may be two.
func (m *mapper) askAboutValue(c *column, text string, cause error) error {
	q := &Question{Reason: fmt.Sprintf("%v (column %s)", cause, list(c))}
	if cell.IsAmbiguity(cause) {
		q.Choices = []Choice{{"a decimal point", []string{"--decimal", "."}}, {"a decimal comma", []string{"--decimal", ","}}}
		return causedQuestion{q, cause}
	}
	if _, isBoolean := parseBoolean(text); isBoolean {
		q.Choices = m.choicesFor(mix{Reading: {c}})
	} else if !hasDigit(text) || strings.HasPrefix(text, "#") {
		q.Choices = append(q.Choices, Choice{fmt.Sprintf("%.40q for no reading", text), []string{"--absent", text}})
	}
	if !c.stated && len(m.values) > 1 && !c.most(cell.IsNumber) {
		q.Choices = slices.Concat(q.Choices, m.choicesFor(mix{Label: {c}}), m.choicesFor(mix{Drop: {c}}))
	}
	return q
}

// hasReading reports whether a row has anything in its columns of readings.
func (m *mapper) hasReading(row int) bool {
	return m.stale != nil || slices.ContainsFunc(m.values, func(c *column) bool { return !m.isAbsent(m.text(c, row)) })
}
