package mapping

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/format/cell"
	"kestrelgrid.example/sluice/internal/format/csv"
)

// A file is a mapping file. Its keys are the names of flags.
type file struct {
	Title           string            `json:"title,omitempty"`
	Zone            string            `json:"zone"`
	RepeatedHour    string            `json:"repeated_hour,omitempty"`
	IntervalEnd     scalar            `json:"interval_end,omitempty"`
	AfterDash       string            `json:"after_dash,omitempty"`
	Period          string            `json:"period,omitempty"`
	PeriodsFromZero scalar            `json:"periods_from_zero,omitempty"`
	PeriodsByClock  scalar            `json:"periods_by_clock,omitempty"`
	ClockDigits     scalar            `json:"clock_digits,omitempty"`
	DayStart        string            `json:"day_start,omitempty"`
	DateOrder       string            `json:"date_order,omitempty"`
	TimeUnit        string            `json:"time_unit,omitempty"`
	Decimal         string            `json:"decimal,omitempty"`
	Absent          []string          `json:"absent,omitempty"`
	SkipUntimed     scalar            `json:"skip_untimed,omitempty"`
	Duplicates      string            `json:"duplicates,omitempty"`
	Encoding        string            `json:"encoding,omitempty"`
	Header          []string          `json:"header,omitempty"`
	HeaderLine      scalar            `json:"header_line,omitempty"`
	Labels          map[string]string `json:"labels,omitempty"`
	Columns         columnRoles       `json:"columns"`
}

// A scalar is the text of a boolean or a number. In JSON it may stand in quotes, so that a draft can mark it.
type scalar string

// scalarOf returns "" for the zero value.
func scalarOf[T bool | int](v T) scalar {
	if v == *new(T) {
		return ""
	}
	return scalar(fmt.Sprint(v))
}

func (s scalar) MarshalJSON() ([]byte, error) {
	if json.Valid([]byte(s)) {
		return []byte(s), nil
	}
	return marshal(string(s))
}

func (s *scalar) UnmarshalJSON(text []byte) error {
	*s = scalar(strings.Trim(string(text), `"`))
	return nil
}

// parse sets a *bool or an *int, unless s is empty.
func (s scalar) parse(key string, to any) error {
	if s != "" && json.Unmarshal([]byte(s), to) != nil {
		return fmt.Errorf("%q can't be %.40s", key, s)
	}
	return nil
}

// columnRoles is a JSON object from headers to roles that keeps its order.
type columnRoles []columnRole

type columnRole struct{ header, role string }

func (c columnRoles) MarshalJSON() ([]byte, error) {
	var pairs [][]byte
	for _, entry := range c {
		header, headerErr := marshal(entry.header)
		role, roleErr := marshal(entry.role)
		if err := cmp.Or(headerErr, roleErr); err != nil {
			return nil, err
		}
		pairs = append(pairs, slices.Concat(header, []byte(":"), role))
	}
	return slices.Concat([]byte("{"), bytes.Join(pairs, []byte(",")), []byte("}")), nil
}

func (c *columnRoles) UnmarshalJSON(text []byte) error {
	errShape := errors.New(`"columns" must be an object from headers to roles, like {"Datum": "time"}`)
	decoder, seen := json.NewDecoder(bytes.NewReader(text)), make(map[string]bool)
	if opening, err := decoder.Token(); err != nil || opening != json.Delim('{') {
		return errShape
	}
	for decoder.More() {
		var entry columnRole
		key, _ := decoder.Token() // the text is valid JSON
		if entry.header, _ = key.(string); decoder.Decode(&entry.role) != nil {
			return errShape
		} else if seen[entry.header] {
			return fmt.Errorf("the column %.60q is listed twice", entry.header)
		}
		seen[entry.header], *c = true, append(*c, entry)
	}
	return nil
}

// marshal writes JSON for people to edit.
func marshal(v any) ([]byte, error) {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", "  ")
	err := encoder.Encode(v)
	return text.Bytes(), err
}

// ParseFile reads a mapping file.
func ParseFile(text []byte) (Options, error) {
	var f file
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(text, []byte("\ufeff"))))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(&f)
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return Options{}, fmt.Errorf("line %d: %w", 1+bytes.Count(text[:min(int(syntax.Offset), len(text))], []byte("\n")), err)
	} else if err != nil {
		return Options{}, fmt.Errorf("it is no mapping: %w", err)
	} else if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return Options{}, errors.New("more text follows the mapping")
	}
	if keys := f.removeMarks(); keys != nil {
		return Options{}, fmt.Errorf("%w: %s", ErrGuesses, strings.Join(keys[:min(len(keys), 20)], ", "))
	}
	return f.options()
}

func (f *file) options() (o Options, err error) {
	o = Options{
		FromFile: true, Title: f.Title, Labels: f.Labels, RepeatedHour: f.RepeatedHour, AfterDash: f.AfterDash,
		Absent: f.Absent, Duplicates: f.Duplicates, IsFeedsRepeatedHour: true,
		Dialect: cell.Dialect{Decimal: f.Decimal, DateOrder: f.DateOrder, TimeUnit: f.TimeUnit},
		CSV:     csv.Options{Encoding: f.Encoding, Header: f.Header},
	}
	if err := cmp.Or(
		f.IntervalEnd.parse("interval_end", &o.IntervalEnd), f.SkipUntimed.parse("skip_untimed", &o.SkipUntimed),
		f.PeriodsFromZero.parse("periods_from_zero", &o.PeriodsFromZero), f.PeriodsByClock.parse("periods_by_clock", &o.PeriodsByClock),
		f.ClockDigits.parse("clock_digits", &o.ClockDigits), f.HeaderLine.parse("header_line", &o.CSV.HeaderLine),
	); err != nil {
		return o, err
	}
	if o.Zone, err = ParseZone(f.Zone); err != nil || f.Zone == "" {
		return o, errors.New(`"zone" must name the zone of the times, such as "Europe/Oslo" or "UTC"`)
	}
	if f.RepeatedHour == Unbroken {
		return o, errors.New(`"repeated_hour" can't be "unbroken", since a correction leaves rows out; state "rows", and give the flag for the files that need it`)
	}
	if o.Period, err = time.ParseDuration(cmp.Or(f.Period, "0")); err != nil {
		return o, errors.New(`"period" must be a length like "30m"`)
	}
	if f.DayStart != "" {
		if o.DayStart, err = ParseDayStart(f.DayStart); err != nil {
			return o, err
		}
	}
	for _, entry := range f.Columns {
		s, err := parseStatement(entry.header, strings.TrimSpace(entry.role))
		if err != nil {
			return o, err
		}
		o.Columns = append(o.Columns, s)
	}
	if _, err := parseTitlePattern(o.Title); err != nil {
		return o, err
	}
	return o, o.Validate()
}

// parseStatement reads a role like "drop" or "label feeder".
func parseStatement(header, text string) (Statement, error) {
	s := Statement{Header: header, Role: Role(text)}
	for _, role := range []Role{Label, OptionalLabel, Reading} {
		if name, ok := strings.CutPrefix(text, string(role)+" "); ok {
			s.Role, s.Name = role, strings.TrimSpace(name)
		}
	}
	if s.Role == "date" {
		s.Role = Time
	}
	switch isKnown := s.Role.isTime() || s.Role.isLabel() || s.Role == Reading || s.Role == Clock || s.Role == Drop; {
	case !isKnown:
		return s, fmt.Errorf("the column %.60q has the role %.60q; the roles are time, year, month, day, hour, minute, second, "+
			"millisecond, label, optional label, reading, clock and drop, and a name may follow those of labels and readings", header, text)
	case header == Remaining && (s.Name != "" || s.Role.isTime() || s.Role == Clock):
		return s, fmt.Errorf("%q stands for the remaining columns, which may be labels, readings or dropped, and keep their names", Remaining)
	}
	return s, nil
}

// With returns the options of a mapping file together with those of flags, which overrule them.
func (o Options) With(flags Options) Options {
	o.Columns, o.Absent = slices.Concat(o.Columns, flags.Columns), slices.Concat(o.Absent, flags.Absent)
	labels := make(map[string]string)
	maps.Copy(labels, o.Labels)
	maps.Copy(labels, flags.Labels)
	o.Labels, o.Zone, o.DayStart, o.Period = labels, cmp.Or(flags.Zone, o.Zone), cmp.Or(flags.DayStart, o.DayStart), cmp.Or(flags.Period, o.Period)
	o.PeriodsFromZero, o.IntervalEnd = o.PeriodsFromZero || flags.PeriodsFromZero, o.IntervalEnd || flags.IntervalEnd
	o.PeriodsByClock, o.ClockDigits = o.PeriodsByClock || flags.PeriodsByClock, cmp.Or(flags.ClockDigits, o.ClockDigits)
	o.SkipUntimed, o.AfterDash = o.SkipUntimed || flags.SkipUntimed, cmp.Or(flags.AfterDash, o.AfterDash)
	o.Duplicates, o.RepeatedHour = cmp.Or(flags.Duplicates, o.Duplicates), cmp.Or(flags.RepeatedHour, o.RepeatedHour)
	o.IsFeedsRepeatedHour = flags.RepeatedHour == ""
	o.Dialect = cell.Dialect{
		Decimal: cmp.Or(flags.Dialect.Decimal, o.Dialect.Decimal), DateOrder: cmp.Or(flags.Dialect.DateOrder, o.Dialect.DateOrder),
		TimeUnit: cmp.Or(flags.Dialect.TimeUnit, o.Dialect.TimeUnit),
	}
	o.CSV.Encoding, o.CSV.HeaderLine = cmp.Or(flags.CSV.Encoding, o.CSV.Encoding), cmp.Or(flags.CSV.HeaderLine, o.CSV.HeaderLine)
	if flags.CSV.Header != nil {
		o.CSV.Header = flags.CSV.Header
	}
	return o
}
