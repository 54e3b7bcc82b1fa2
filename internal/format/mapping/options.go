// Package mapping turns the columns of a table into series, whatever the table's format.
//
// A column's role follows from a flag, or from its name and its type. The first rows can speak against that role,
// but never give another. Where several readings are left, the error is a Question with the flags for each.
// An assigner makes a table's layout from the first rows, and a Reader maps all rows by it.
// docs/importing.md has the main rules, and names.go the known names.
package mapping

import (
	"errors"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/format/cell"
)

const (
	metricName = "__name__"
	// ColumnLabel tells apart the columns of readings, if a series has a name already.
	ColumnLabel = "column"

	dashFlag, dashEnd, dashOffset = "--after-dash", "end", "offset"

	dayStartFlag, clockFlag = "--day-start", "--clock-column"
)

// Options are what the user says about a table. All may be empty.
type Options struct {
	// TimeColumns are a time, or a date and a time of day, and perhaps columns of AM and PM, milliseconds and offsets.
	TimeColumns, ValueColumns, LabelColumns []string
	// ClockColumns hold readings under their time of day, such as 12:00 or H17. So do those with like names.
	ClockColumns []string
	// Labels are set on every series. An empty value drops the label, and the column of that name.
	Labels  map[string]string
	Dialect cell.Dialect
	// Zone is for times that name none. Nil means UTC.
	Zone *time.Location
	// Period, if set, is the length of the periods that a column counts from 1 each day.
	Period time.Duration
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
	// HasDuplicates says that several rows may be for one series and time.
	HasDuplicates bool
	// Replaces says that the samples will replace saved ones.
	Replaces bool
	// AmongOthers says that the flags are for several tables, so that one may lack a column of labels or readings.
	AmongOthers bool
}

// Validate reports an impossible value, by the name of its flag.
func (o Options) Validate() error {
	switch {
	case len(o.TimeColumns) > 5:
		return errTimeColumns
	case o.Period < 0 || o.Period > 24*time.Hour || o.Period%time.Second != 0:
		return errors.New("--period must be whole seconds, and a day at most")
	case o.AfterDash != "" && o.AfterDash != dashEnd && o.AfterDash != dashOffset:
		return errors.New(dashFlag + " must be end or offset")
	case o.Period != 0 && o.DayStart != nil:
		return errors.New("--day-start goes with times of day, and --period counts from midnight")
	}
	return o.Dialect.Validate()
}

// NamesColumns reports whether the user gave any column a role.
func (o Options) NamesColumns() bool {
	return len(o.TimeColumns)+len(o.ValueColumns)+len(o.LabelColumns) > 0
}

// inDay moves a time of day, in milliseconds, past the midnight that follows DayStart.
func (o Options) inDay(clock int64) int64 {
	if o.DayStart != nil && clock < o.DayStart.Milliseconds() {
		return clock + cell.DayMillis
	}
	return clock
}

// namesAsTime reports whether c is one of the TimeColumns.
func (o Options) namesAsTime(c *column) bool {
	return slices.ContainsFunc(o.TimeColumns, func(header string) bool { return called(header)(c) })
}

func (o Options) drops(name string) bool {
	value, ok := o.Labels[name]
	return ok && value == ""
}

func (o Options) isAbsent(text string) bool {
	return cell.IsAbsent(text) || slices.Contains(o.Absent, text)
}
