package csv

import (
	"errors"
	"time"
)

// A Dialect says how to read what a file does not settle itself. Empty fields are
// learnt from the file where it leaves no doubt.
type Dialect struct {
	// Encoding is a name such as windows-1252, for a file that is neither UTF-8
	// nor marked by a byte-order mark.
	Encoding string
	// TimeColumn and ValueColumn replace the usual names in the header.
	TimeColumn, ValueColumn string
	// Decimal is the mark before a number's fraction: "." or ",".
	Decimal string
	// DateOrder is DayFirst or MonthFirst, for dates like 01/02/2027.
	DateOrder string
	// TimeUnit is s, ms, us or ns, for times that are numbers.
	TimeUnit string
	// Zone is for times that name none. Nil means UTC.
	Zone *time.Location
}

// The values of Dialect.DateOrder.
const (
	DayFirst   = "dmy"
	MonthFirst = "mdy"
)

// Validate reports a field with an impossible value, by the name of its flag.
func (d Dialect) Validate() error {
	switch _, err := d.decoder(); {
	case err != nil:
		return err
	case d.Decimal != "" && d.Decimal != "." && d.Decimal != ",":
		return errors.New(`--decimal must be "." or ","`)
	case d.DateOrder != "" && d.DateOrder != DayFirst && d.DateOrder != MonthFirst:
		return errors.New("--date-order must be dmy or mdy")
	case d.TimeUnit != "" && unitOf(d.TimeUnit) == 0:
		return errors.New("--time-unit must be s, ms, us or ns")
	}
	return nil
}

func isAmbiguity(err error) bool { return errors.As(err, new(ambiguity)) }

// An ambiguity is a cell with two readings, which a later row may decide between.
type ambiguity struct {
	error
	setting *string // the field of the reader's Dialect that would decide
}
