// Package cell reads numbers and times as people and spreadsheets write them.
//
// It never guesses between two meanings. A cell that has two is an [Ambiguity], unless the [Dialect] settles it. A
// [Parser] learns the dialect from the cells that leave no doubt.
//
// For example, 01/02/2027 is ambiguous by itself, but is 1 February in a file that also has 13/02/2027.
package cell

import "errors"

// A Dialect says how to read cells that have two meanings. A Parser fills in the
// empty fields from the cells that leave no doubt.
type Dialect struct {
	// Decimal is the mark before a number's fraction: "." or ",".
	Decimal string
	// DateOrder is DayFirst, MonthFirst or YearFirst, for dates like 01/02/2027.
	DateOrder string
	// TimeUnit is s, ms, us, ns or Excel, for times that are numbers.
	TimeUnit string

	// These are the kinds of time seen so far.
	dates, numbers bool
}

// The values of Dialect.DateOrder.
const (
	DayFirst   = "dmy"
	MonthFirst = "mdy"
	YearFirst  = "ymd"
)

// Excel is the TimeUnit of a spreadsheet, which counts local days from the end of 1899.
const Excel = "excel"

// Validate reports a field with an impossible value, by the name of its flag.
func (d Dialect) Validate() error {
	switch {
	case d.Decimal != "" && d.Decimal != "." && d.Decimal != ",":
		return errors.New(`--decimal must be "." or ","`)
	case d.DateOrder != "" && d.DateOrder != DayFirst && d.DateOrder != MonthFirst && d.DateOrder != YearFirst:
		return errors.New("--date-order must be dmy, mdy or ymd")
	case d.TimeUnit != "" && d.TimeUnit != Excel && unitOf(d.TimeUnit) == 0:
		return errors.New("--time-unit must be s, ms, us, ns or excel")
	}
	return nil
}

// A Parser reads the cells of one table. A copy is independent of the original.
type Parser struct {
	// Told is what the user said, and Known is that and what the cells have shown.
	Told, Known Dialect
	// PreferPoint makes 1.234 a fraction. Whoever parts cells with commas writes decimal points.
	PreferPoint bool
}

// An Ambiguity is the error for a cell with two readings, which another cell may decide between.
type Ambiguity struct {
	error
	setting func(Dialect) string
}

// SettledBy reports whether the cell has only one reading in d.
func (a Ambiguity) SettledBy(d Dialect) bool { return a.setting(d) != "" }

// IsAmbiguity reports whether err wraps an Ambiguity.
func IsAmbiguity(err error) bool {
	_, ok := errors.AsType[Ambiguity](err)
	return ok
}
