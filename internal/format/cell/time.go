package cell

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/model/series"
)

// A Time is an instant, or what a clock showed.
type Time struct {
	// Millis is Unix time. For a Local time, it counts as if the clock showed UTC.
	Millis int64
	Local  bool
	// Offset is how far ahead of UTC an instant is written, in milliseconds.
	Offset int64
	// Abbreviation, such as CEST, is what a Local time says of its zone.
	Abbreviation string
	// ofEnd says that the Abbreviation is that of an interval's end, by when the clocks may have changed.
	ofEnd bool
	// offsetOfEnd says the same of the Offset. span is then how far the end's clock is ahead of the start's.
	offsetOfEnd bool
	span        int64
}

// Written returns what the clock showed, counted as if that were UTC.
func (t Time) Written() int64 { return t.Millis + t.Offset }

// ErrNoTime is wrapped by the error for a cell that does not even look like a time.
var ErrNoTime = errors.New("is not a known spelling of a time; write it like 2027-01-03T10:30:00Z")

// A number is taken for Unix time without being told the unit only if it falls in
// the years 1980 to 2100, where no two units overlap.
const likelyFrom, likelyTo = 315532800, 4133980800

var units = []struct {
	name   string
	length time.Duration
}{{"s", time.Second}, {"ms", time.Millisecond}, {"us", time.Microsecond}, {"ns", time.Nanosecond}}

func unitOf(name string) time.Duration {
	for _, unit := range units {
		if unit.name == name {
			return unit.length
		}
	}
	return 0
}

// Time reads a date, a date with a time of day, or a Unix time, and rounds it to the
// millisecond. Of an interval, "from - to", it reads the start.
func (p *Parser) Time(cell string) (t Time, err error) {
	whole, fraction, _ := strings.Cut(strings.Replace(cell, ",", ".", 1), ".")
	if allDigits(strings.TrimPrefix(whole, "-")) && (fraction == "" || allDigits(fraction)) {
		t, err = p.digits(whole, fraction)
	} else if t, err = p.date(cell); err == nil {
		p.Known.dates = true
	}
	switch {
	case err != nil:
		return t, fmt.Errorf("time %.60q %w", cell, err)
	case p.Known.dates && p.Known.numbers && p.Told.TimeUnit == "":
		return t, fmt.Errorf("time %.60q is not written like the times before it; "+
			"if the file really mixes dates and numbers, name the numbers' unit with --time-unit", cell)
	case t.Millis < series.MinTime || t.Millis > series.MaxTime:
		return t, fmt.Errorf("time %.60q is not within the years 1 to 9999", cell)
	}
	return t, nil
}

// digits reads a Unix time, or a date that is packed like 202701031030.
func (p *Parser) digits(whole, fraction string) (Time, error) {
	if p.Told.TimeUnit == Excel {
		const days1970 = 25569
		days, _ := strconv.ParseFloat(whole+"."+fraction+"0", 64) // digits only
		seconds := math.Round((min(days, 1e7) - days1970) * 24 * 60 * 60)
		return Time{Millis: int64(max(seconds, -1e12)) * 1000, Local: true}, nil
	}
	if p.Known.TimeUnit == "" && fraction == "" {
		packed, ok := packedDate(whole)
		// Ten digits are also a Unix time of the 2030s.
		if ok && len(whole) == 10 && p.Told.DateOrder != YearFirst {
			err := errors.New("may be a date and an hour, or Unix time; " +
				"say which with --date-order ymd or --time-unit s")
			return Time{}, Ambiguity{err, func(d Dialect) string { return d.TimeUnit }}
		}
		if ok {
			p.Known.dates = true
			return packed, nil
		}
		// Meters log 2603201015 for 20 March 2026. As a Unix time that lies decades ahead.
		if len(whole) == 10 && whole >= "19" && IsPackedDate("20"+whole) {
			err := errors.New("may be a date with a year of two digits, or Unix time; " +
				"write the year in full, or say that it is Unix time with --time-unit s")
			return Time{}, Ambiguity{err, func(d Dialect) string { return d.TimeUnit }}
		}
	}
	t, err := p.unixTime(whole, fraction)
	p.Known.numbers = p.Known.numbers || err == nil
	return Time{Millis: millis(t)}, err
}

// IsPackedDate reports whether text is a date like 20270103, perhaps with a time of day after it.
func IsPackedDate(text string) bool {
	_, ok := packedDate(text)
	return ok
}

func packedDate(digits string) (Time, bool) {
	if n := len(digits); n < 8 || n > 14 || n%2 != 0 || digits < "19" || digits >= "21" {
		return Time{}, false
	}
	clock := (digits[8:] + "000000")[:6]
	t, err := new(Parser).date(digits[:8] + "T" + clock)
	return t, err == nil
}

func (p *Parser) unixTime(whole, fraction string) (time.Time, error) {
	n, err := strconv.ParseInt(whole, 10, 64)
	if err != nil {
		return time.Time{}, errors.New("is too large for a Unix time")
	}
	likely := ""
	for _, unit := range units {
		if seconds := n / int64(time.Second/unit.length); seconds >= likelyFrom && seconds < likelyTo {
			likely = unit.name
		}
	}
	switch known := p.Known.TimeUnit; {
	case likely == "" && p.Told.TimeUnit == "" && len(whole) == 5:
		return time.Time{}, errors.New("may be a spreadsheet's number for a day; if so, add --time-unit excel")
	case likely == "" && p.Told.TimeUnit == "":
		return time.Time{}, errors.New("is not a Unix time of the years 1980 to 2100 in any unit; " +
			"write it as a date, or name the unit with --time-unit")
	case known == "":
		p.Known.TimeUnit = likely
	case likely != known && likely != "":
		return time.Time{}, fmt.Errorf("is in the wrong unit: it looks like Unix time in %s, "+
			"but the file's unit is %s; if it is meant so, write it as a date", likely, known)
	}
	unit := unitOf(p.Known.TimeUnit)
	perSecond := int64(time.Second / unit)
	if seconds := n / perSecond; seconds < series.MinTime/1000 || seconds > series.MaxTime/1000 {
		return time.Time{}, errors.New("is not within the years 1 to 9999")
	}
	var part float64
	if fraction != "" {
		part, _ = strconv.ParseFloat("0."+fraction, 64) // digits only
	}
	if whole[0] == '-' {
		part = -part
	}
	return time.Unix(n/perSecond, n%perSecond*int64(unit)+int64(part*float64(unit))), nil
}

func millis(t time.Time) int64 { return t.Add(time.Millisecond / 2).UnixMilli() }

// IsTime reports whether text is a date or a Unix time in some dialect.
func IsTime(text string) bool {
	for _, order := range []string{"", DayFirst, MonthFirst} {
		p := Parser{Told: Dialect{DateOrder: order}, Known: Dialect{DateOrder: order}}
		if _, err := p.Time(text); err == nil || errors.Is(err, errCentury) || errors.Is(err, ErrNoTime) {
			return !errors.Is(err, ErrNoTime)
		}
		if _, ok := packedDate(text); ok {
			return true
		}
	}
	return false
}
