package csv

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/model/series"
)

// A number is taken for Unix time without being told the unit only if it falls in
// the years 1980 to 2100, where no two units overlap.
const likelyFrom, likelyTo = 315532800, 4133980800

func unitOf(name string) time.Duration {
	if len(name) > 2 {
		return 0
	}
	if unit, _ := time.ParseDuration("1" + name); unit <= time.Second {
		return unit
	}
	return 0
}

// A timeParser reads the times of one file.
type timeParser struct {
	dialect *Dialect // what is known so far
	told    Dialect  // what was known at the start

	dates, numbers bool // the kinds seen so far
	tookUTC        bool
	spelling       *regexp.Regexp
}

// parse returns Unix milliseconds, rounding what is finer.
func (p *timeParser) parse(cell string) (int64, error) {
	if cell == "" {
		return 0, errors.New("the time is empty")
	}
	var t time.Time
	var err error
	whole, fraction, _ := strings.Cut(strings.Replace(cell, ",", ".", 1), ".")
	if allDigits(strings.TrimPrefix(whole, "-")) && allDigits("0"+fraction) {
		p.numbers = true
		t, err = p.parseNumber(whole, fraction)
	} else {
		p.dates = true
		if t, err = time.Parse(time.RFC3339, cell); err != nil {
			t, err = p.parseDate(cell)
		}
	}
	if err != nil {
		return 0, fmt.Errorf("time %.60q %w", cell, err)
	}
	if p.dates && p.numbers && p.told.TimeUnit == "" {
		return 0, fmt.Errorf("time %.60q is not written like the times before it; if the file really mixes dates and numbers, name the numbers' unit with --time-unit", cell)
	}
	ms := t.Round(time.Millisecond).UnixMilli()
	if ms < series.MinTime || ms > series.MaxTime {
		return 0, fmt.Errorf("time %.60q is not within the years 1 to 9999", cell)
	}
	return ms, nil
}

func (p *timeParser) parseNumber(whole, fraction string) (time.Time, error) {
	n, err := strconv.ParseInt(whole, 10, 64)
	if err != nil {
		return time.Time{}, errors.New("is too large for a Unix time")
	}
	likely := ""
	for _, name := range []string{"s", "ms", "us", "ns"} {
		if seconds := n / int64(time.Second/unitOf(name)); seconds >= likelyFrom && seconds < likelyTo {
			likely = name
		}
	}
	switch unit := &p.dialect.TimeUnit; {
	case likely == "" && p.told.TimeUnit == "":
		return time.Time{}, errors.New("is not a Unix time of the years 1980 to 2100 in any unit; write it as a date, or name the unit with --time-unit")
	case *unit == "":
		*unit = likely
	case likely != *unit && likely != "":
		return time.Time{}, fmt.Errorf("is in the wrong unit: it looks like Unix time in %s, but the file's unit is %s; if it is meant so, write it as a date", likely, *unit)
	}
	unit := unitOf(p.dialect.TimeUnit)
	perSecond := int64(time.Second / unit)
	if seconds := n / perSecond; seconds < series.MinTime/1000 || seconds > series.MaxTime/1000 {
		return time.Time{}, errors.New("is not within the years 1 to 9999")
	}
	part, _ := strconv.ParseFloat("0."+fraction+"0", 64) // digits only
	if whole[0] == '-' {
		part = -part
	}
	return time.Unix(n/perSecond, n%perSecond*int64(unit)+int64(part*float64(unit))), nil
}

// dateSpelling matches three fields of a date, and perhaps a time of day and a zone.
const dateSpelling = `(?i)^(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,? )?` +
	`(?:(\d{4})(\d\d)(\d\d)|(\d{1,4}|[a-z]{3,9})(?:st|nd|rd|th)?([-/. ]) ?(\d{1,2}|[a-z]{3,9})(?:st|nd|rd|th)?[-/., ] ?(\d{1,4}))` +
	`(?:(?:T|,? +)(\d{1,2})[:.]?(\d\d)(?:[:.]?(\d\d)(?:[.,](\d+))?)?[ \x{202f}]?(am|pm)?` +
	` ?(z|utc|gmt)?(?:([-+])(\d\d):?(\d\d)?(?: utc)?)?)?$`

// The submatches of dateSpelling.
const (
	atCompactDate = 1
	atFirst       = iota + 3
	atSeparator
	atSecond
	atThird
	atHour
	atMinute
	atSeconds
	atFraction
	atHalfDay
	atUTC
	atOffsetSign
	atOffsetHours
	atOffsetMinutes
)

func (p *timeParser) parseDate(cell string) (time.Time, error) {
	if p.spelling == nil {
		p.spelling = regexp.MustCompile(dateSpelling)
	}
	m := p.spelling.FindStringSubmatch(cell)
	if m == nil {
		if isFloat(strings.Replace(cell, ",", ".", 1)) {
			return time.Time{}, errors.New("is not a whole Unix time; a spreadsheet may have cut its digits")
		}
		return time.Time{}, errors.New("is not a known spelling of a time; write it like 2027-01-03T10:30:00Z")
	}
	year, month, day, doubt := p.dateFields(m)
	if doubt != nil && !isAmbiguity(doubt) {
		return time.Time{}, doubt
	}
	hour, minute, second := atoi(m[atHour]), atoi(m[atMinute]), atoi(m[atSeconds])
	if half := strings.ToLower(m[atHalfDay]); half != "" {
		if hour < 1 || hour > 12 {
			return time.Time{}, errors.New("has an impossible hour")
		}
		if hour %= 12; half == "pm" {
			hour += 12
		}
	}
	wall := time.Date(year, time.Month(month), day, hour, minute, second, atoi((m[atFraction] + "000000000")[:9]), time.UTC)
	if int(wall.Month()) != month || wall.Day() != day || wall.Minute() != minute || wall.Second() != second || atoi(m[atOffsetHours]) > 23 {
		return time.Time{}, errors.New("is not on the calendar")
	}
	offset := time.Duration(atoi(m[atOffsetHours]))*time.Hour + time.Duration(atoi(m[atOffsetMinutes]))*time.Minute
	switch {
	case doubt != nil: // comes last, since no later row can mend the other faults
		return time.Time{}, doubt
	case m[atOffsetSign] == "-":
		return wall.Add(offset), nil
	case m[atOffsetSign] == "+" || m[atUTC] != "":
		return wall.Add(-offset), nil
	case p.dialect.Zone == nil:
		p.tookUTC = true
		return wall, nil
	}
	return inZone(wall, p.dialect.Zone)
}

func (p *timeParser) dateFields(m []string) (year, month, day int, err error) {
	if m[atCompactDate] != "" {
		return atoi(m[atCompactDate]), atoi(m[atCompactDate+1]), atoi(m[atCompactDate+2]), nil
	}
	first, second, third := m[atFirst], m[atSecond], m[atThird]
	if len(first) == 4 && allDigits(first) {
		return atoi(first), cmp.Or(monthNumber(second), atoi(second)), atoi(third), nil
	}
	switch year = atoi(third); {
	case len(third) == 2 && p.told.DateOrder != "":
		year += 2000
	case len(third) != 4:
		return 0, 0, 0, errors.New("has no four-digit year; if it ends with a year of this century, say so with --date-order dmy or mdy")
	}
	if !allDigits(first) {
		return year, monthNumber(first), atoi(second), nil
	}
	if !allDigits(second) {
		return year, monthNumber(second), atoi(first), nil
	}
	a, b, order := atoi(first), atoi(second), &p.dialect.DateOrder
	switch {
	case *order != "" || a == b:
	case b > 12:
		*order = MonthFirst
	case a > 12 || m[atSeparator] == ".": // nobody puts the month first and parts it with points
		*order = DayFirst
	default:
		return year, b, a, ambiguity{errors.New("may have the day or the month first; say which with --date-order dmy or --date-order mdy"), order}
	}
	if *order == MonthFirst {
		return year, a, b, nil
	}
	return year, b, a, nil
}

// atoi is for fields that the pattern has shown to be a few digits. Others give 0.
func atoi(digits string) int {
	n, _ := strconv.Atoi(digits)
	return n
}

// monthNumber returns 0 unless name begins an English month's name.
func monthNumber(name string) int {
	for month := time.January; month <= time.December && len(name) >= 3; month++ {
		if strings.HasPrefix(strings.ToLower(month.String()), strings.ToLower(name)) {
			return int(month)
		}
	}
	return 0
}

// inZone returns the one instant at which the clocks of a zone show wall.
func inZone(wall time.Time, zone *time.Location) (time.Time, error) {
	var found []time.Time
	for _, nearby := range []time.Time{wall.AddDate(0, 0, -1), wall.AddDate(0, 0, 1)} {
		_, offset := nearby.In(zone).Zone()
		t := wall.Add(-time.Duration(offset) * time.Second)
		if _, actual := t.In(zone).Zone(); actual == offset && (found == nil || !found[0].Equal(t)) {
			found = append(found, t)
		}
	}
	switch len(found) {
	case 0:
		return time.Time{}, fmt.Errorf("does not exist in %v, where the clocks skip it", zone)
	case 2:
		return time.Time{}, fmt.Errorf("happens twice in %v, where the clocks go back; add its offset, such as +01:00", zone)
	}
	return found[0], nil
}
