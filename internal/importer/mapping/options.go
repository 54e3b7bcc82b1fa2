package mapping

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"kestrelgrid.example/sluice/internal/format/cell"
	"kestrelgrid.example/sluice/internal/format/csv"
)

const (
	metricName = "__name__"
	// ColumnLabel tells apart the columns of readings, if a series has a name already.
	ColumnLabel = "column"
	// TitleLabel stands for a table's title in --label and --drop-label.
	TitleLabel = "title"
	// Remaining is the Header of a Statement about all columns that have no other role.
	Remaining = "*"
)

// The values of Options.Duplicates and Options.RepeatedHour.
const (
	Fail  = "fail"
	First = "first"
	Last  = "last"
	// ByRows and Unbroken are only for Options.RepeatedHour. ByRows says that no sort has moved a row, which holds
	// for any part of a table too. Unbroken adds that no row is left out. That is false of a correction, so no mapping file may say it.
	ByRows   = "rows"
	Unbroken = "unbroken"
)

// A Role is what becomes of a column. Its text is the word for it in a mapping file.
type Role string

// The roles.
const (
	// Time is a whole time, or a date, a time of day, AM and PM, or an offset. Those parts differ in their spelling.
	Time Role = "time"
	// The parts of a time that are numbers. Hour may also be a time of day, or the number of a period.
	Year        Role = "year"
	Month       Role = "month"
	Day         Role = "day"
	Hour        Role = "hour"
	Minute      Role = "minute"
	Second      Role = "second"
	Millisecond Role = "millisecond"

	Label Role = "label"
	// OptionalLabel is a Label whose cells may be empty.
	OptionalLabel Role = "optional label"
	Reading       Role = "reading"
	// Clock holds readings at the time of day that its name gives, such as H17. So do the columns with like names.
	Clock Role = "clock"
	Drop  Role = "drop"
)

var timeRoles = []Role{Time, Year, Month, Day, Hour, Minute, Second, Millisecond}

func (r Role) isTime() bool  { return slices.Contains(timeRoles, r) }
func (r Role) isLabel() bool { return r == Label || r == OptionalLabel }

// A Statement gives a column its role.
type Statement struct {
	// Header finds the column, in any letter case. It is also the name of the label or the series, unless Name is set.
	Header string
	Role   Role
	Name   string
}

// Options are what the user states about a table, by flags or in a mapping file. All may be empty.
type Options struct {
	// Columns has the statements about columns. Of two about one column, the later holds.
	Columns []Statement
	// FromFile says that a mapping file describes the feed. A table may then lack some of its readings.
	FromFile bool
	// Labels are set on every series. An empty value drops the label, and the column of that name.
	Labels map[string]string
	// Title, if set, is a pattern that the lines above the header must match. See parseTitlePattern.
	Title string

	// CSV is for tables in that format. CSVOptions adds how to know the header.
	CSV     csv.Options
	Dialect cell.Dialect
	// Zone is for times that name none. Nil means that the user has not stated one.
	Zone *time.Location
	// Period, if set, is the length of the periods that are numbered in each day.
	Period time.Duration
	// PeriodsFromZero says that the first period of a day has the number 0, and not 1.
	PeriodsFromZero bool
	// PeriodsByClock says that periods are numbered as the clock shows them, and not by the time that has passed.
	PeriodsByClock bool
	// ClockDigits is 4 if numbers for times of day are like 1430, even 15 for 00:15, and 6 if they are like 143000.
	ClockDigits int
	// DayStart, if set, is when the day of a row's date begins. Earlier times of day belong to the next date.
	DayStart *time.Duration
	// IntervalEnd says that local times end their intervals. At a change of the clocks, they have the old offset.
	IntervalEnd bool
	// AfterDash, if set, says whether 05:00 in 04:00-05:00 is the "end" of a range, or an "offset" from UTC.
	AfterDash string
	// Absent are more texts that stand for no reading.
	Absent []string
	// SkipUntimed skips and counts the rows that have no time, such as units and totals.
	SkipUntimed bool
	// Duplicates chooses between two values for one series and time. RepeatedHour chooses between the two meanings
	// of a local time in the hour that the clocks show twice. Empty means Fail.
	Duplicates, RepeatedHour string
	// IsFeedsRepeatedHour says that a mapping file states RepeatedHour, for the whole tables of its feed, and no flag for this one.
	IsFeedsRepeatedHour bool

	// AmongOthers says that the options are for several tables, so that one may lack a column of labels or readings.
	AmongOthers bool
}

// Validate reports an impossible value, by the name of its flag.
func (o Options) Validate() error {
	switch {
	case o.Period < 0 || o.Period > 24*time.Hour || o.Period%time.Second != 0:
		return errors.New("--period must be whole seconds, and a day at most")
	case o.AfterDash != "" && o.AfterDash != dashEnd && o.AfterDash != dashOffset:
		return errors.New(dashFlag + " must be end or offset")
	case o.ClockDigits != 0 && o.ClockDigits != 4 && o.ClockDigits != 6:
		return errors.New("--clock-digits must be 4 or 6")
	case o.Period != 0 && o.DayStart != nil:
		return errors.New("--day-start goes with times of day, and --period counts from midnight")
	case !slices.Contains([]string{"", Fail, First, Last}, o.Duplicates):
		return errors.New("--duplicates must be fail, first or last")
	case !slices.Contains([]string{"", Fail, First, Last, ByRows, Unbroken}, o.RepeatedHour):
		return errors.New("--repeated-hour must be fail, rows, unbroken, first or last")
	}
	return cmp.Or(o.Dialect.Validate(), o.CSV.Validate())
}

// ParseDayStart reads a value for Options.DayStart.
func ParseDayStart(text string) (*time.Duration, error) {
	start, err := time.Parse("15:04", text)
	if err != nil {
		return nil, errors.New("--day-start must be a time of day like 06:00")
	}
	return new(time.Duration(60*start.Hour()+start.Minute()) * time.Minute), nil
}

func formatClock(sinceMidnight time.Duration) string {
	return time.Time{}.Add(sinceMidnight).Format("15:04")
}

// State adds a statement for each of some columns.
func (o *Options) State(role Role, headers ...string) {
	for _, header := range headers {
		o.Columns = append(o.Columns, Statement{Header: header, Role: role})
	}
}

// NamesColumns reports whether the user gave any column a role.
func (o Options) NamesColumns() bool { return len(o.Columns) > 0 }

// PicksDuplicates reports whether several rows may be for one series and time.
func (o Options) PicksDuplicates() bool { return o.Duplicates == First || o.Duplicates == Last }

// states reports whether some statement has a role of the given kind.
func (o Options) states(isOfKind func(Role) bool) bool {
	return slices.ContainsFunc(o.Columns, func(s Statement) bool { return isOfKind(s.Role) })
}

// inDay moves a time of day, in milliseconds, past the midnight that follows DayStart.
func (o Options) inDay(clock int64) int64 {
	if o.DayStart != nil && clock < o.DayStart.Milliseconds() {
		return clock + cell.DayMillis
	}
	return clock
}

func (o Options) drops(name string) bool {
	value, ok := o.Labels[name]
	return ok && value == ""
}

func (o Options) isAbsent(text string) bool {
	return cell.IsAbsent(text) || slices.Contains(o.Absent, text)
}

// isDecoded reports whether text is UTF-8, and has lost no letter to a wrong encoding.
func (o Options) isDecoded(text string) bool {
	return utf8.ValidString(text) && (o.CSV.Encoding == "" || !strings.ContainsRune(text, utf8.RuneError))
}

func (o Options) firstPeriod() int {
	if o.PeriodsFromZero {
		return 0
	}
	return 1
}

// offsetAt returns how many milliseconds Zone is ahead of UTC at an instant.
func (o Options) offsetAt(t cell.Time) int64 {
	if o.Zone == nil {
		return 0
	}
	_, seconds := time.UnixMilli(t.Millis).In(o.Zone).Zone()
	return int64(seconds) * 1000
}
