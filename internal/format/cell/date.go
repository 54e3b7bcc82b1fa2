package cell

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"
)

// dateSpelling matches the three fields of a date, or a year and a month, and what follows.
var dateSpelling = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?i)^(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,? )?` +
		`(?:(\d{4})(\d\d)(\d\d)|(\d{4})-(\d\d)$|` +
		`(\d{1,4}|[a-z]{3,9})(?:st|nd|rd|th)?([-/. ]) ?(\d{1,2}|[a-z]{3,9})(?:st|nd|rd|th)?[-/., ] ?(\d{1,4}))` +
		`(?:(?:[T_]|,? +)(.+))?$`)
})

// The submatches of dateSpelling.
const (
	atPackedDate = 1
	atYearMonth  = 4
	atFirst      = iota + 4
	atSeparator
	atSecond
	atThird
	atClock
)

// clockSpelling matches a time of day, and perhaps a zone.
var clockSpelling = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?i)^(\d{1,2}?)(?:[:.]?(\d\d)(?:[:.]?(\d\d)(?:[.,](\d+))?)?)? ?([ap]m|[ap]\.m\.)?` +
		` ?\(?(z|utc|gmt|(?-i:[A-Z]{1,4}T|ME[S]?Z))?\)?(?:([-+])(\d\d):?(\d\d)?(?: [a-z]{3,4})?)?$`)
})

// The submatches of clockSpelling.
const (
	atHour = iota + 1
	atMinute
	atSeconds
	atFraction
	atHalfDay
	atZone
	atOffsetSign
	atOffsetHours
	atOffsetMinutes
)

var errNotOnCalendar = errors.New("is not on the calendar")

func (p *Parser) date(cell string) (Time, error) {
	if t, ok := isoDate(cell); ok {
		return t, nil
	}
	start, end := cutInterval(cell)
	m := dateSpelling().FindStringSubmatch(start)
	if m == nil {
		if isFloat(strings.Replace(cell, ",", ".", 1)) && strings.ContainsAny(cell, "eE") {
			return Time{}, errors.New("is not a whole Unix time; a spreadsheet may have cut its digits")
		}
		return Time{}, ErrNoTime
	}
	year, month, day, doubt := p.dateFields(m)
	if doubt != nil && !IsAmbiguity(doubt) {
		return Time{}, doubt
	}
	t, err := Date(year, month, day)
	if err != nil {
		return t, errNotOnCalendar
	}
	switch {
	case m[atClock] != "":
	case IsClock(end): // as in 16.11.2026 - 17:30
		m[atClock], end = cutInterval(end)
	case end != "" && !dateSpelling().MatchString(end):
		return t, errors.New("has neither a date nor a time like 17:30 after its dash")
	case clockOfEnd(end) != "": // which may name the zone
		m[atClock] = "00:00"
	}
	if m[atClock] != "" {
		clock, err := parseStart(m[atClock], end)
		if err != nil {
			return t, err
		}
		t = t.At(clock)
	}
	if t.offsetOfEnd && dateSpelling().MatchString(end) {
		until, err := p.date(end)
		t.span, doubt = until.Written()-t.Written(), cmp.Or(doubt, err)
	}
	return t, doubt // comes last, since no other row can mend the other faults
}

// isoDate is the fast path, for what programs write.
func isoDate(cell string) (Time, bool) {
	const dateBytes = len(time.DateOnly)
	if len(cell) < dateBytes || cell[4] != '-' {
		return Time{}, false
	}
	layout, local := time.DateOnly, true
	switch {
	case len(cell) == dateBytes:
	case len(cell) == len("2006-01-02 15:04"):
		layout = "2006-01-02 15:04"
	case len(cell) == len(time.DateTime) && cell[dateBytes] == ' ':
		layout = time.DateTime
	case len(cell) == len(time.DateTime):
		layout = "2006-01-02T15:04:05"
	case cell[dateBytes] == ' ':
		layout, local = "2006-01-02 15:04:05Z07:00", false
	default:
		layout, local = time.RFC3339, false
	}
	t, err := time.Parse(layout, cell)
	_, offset := t.Zone()
	return Time{Millis: millis(t), Local: local, Offset: int64(offset) * 1000}, err == nil
}

// Date returns the local midnight at which a day begins.
func Date(year, month, day int) (Time, error) {
	t := time.Date(year, time.Month(month), day, 0, 0, 0, 0, time.UTC)
	if int(t.Month()) != month || t.Day() != day || year < 1 || year > 9999 {
		return Time{}, fmt.Errorf("the date %04d-%02d-%02d %w", year, month, day, errNotOnCalendar)
	}
	return Time{Millis: t.UnixMilli(), Local: true}, nil
}

// At returns the time that clock shows on the day that begins at t.
func (t Time) At(clock Time) Time {
	if clock.Abbreviation == "" {
		clock.Abbreviation, clock.ofEnd = t.Abbreviation, t.ofEnd
	}
	clock.Millis, clock.Offset, clock.Local = t.Millis+clock.Millis, t.Offset+clock.Offset, t.Local && clock.Local
	return clock
}

// Clock reads a time of day, up to 24:00, as a time on the first day of 1970.
func Clock(cell string) (Time, error) {
	t, err := parseStart(cutInterval(cell))
	if err != nil {
		return t, fmt.Errorf("time of day %.60q %w", cell, err)
	}
	return t, nil
}

// IsClock reports whether text is a time of day that can't be taken for a number.
func IsClock(text string) bool {
	_, err := parseStart(cutInterval(text))
	return err == nil && strings.ContainsAny(text, ":mM") && !IsNumber(text)
}

func parseClock(text string) (Time, error) {
	m := clockSpelling().FindStringSubmatch(text)
	if m == nil {
		return Time{}, ErrNoTime
	}
	hour, minute, second := atoi(m[atHour]), atoi(m[atMinute]), atoi(m[atSeconds])
	if half := strings.ToLower(m[atHalfDay]); half != "" {
		if hour < 1 || hour > 12 {
			return Time{}, errors.New("has an impossible hour")
		}
		hour %= 12
		if half[0] == 'p' {
			hour += 12
		}
	}
	nanos := atoi((m[atFraction] + "000000000")[:9])
	if hour > 24 || hour == 24 && minute+second+nanos > 0 || minute > 59 || second > 59 || atoi(m[atOffsetHours]) > 14 {
		return Time{}, errNotOnCalendar
	}
	t := Time{Millis: millis(time.Date(1970, 1, 1, hour, minute, second, nanos, time.UTC))}
	if offset, ok := offsetOf(m); ok {
		t.Millis, t.Offset = t.Millis-offset, offset
	} else {
		t.Local, t.Abbreviation = true, strings.ToUpper(m[atZone])
	}
	return t, nil
}

// offsetOf returns how far ahead of UTC a match of clockSpelling is, in milliseconds, if it says so.
func offsetOf(m []string) (offset int64, ok bool) {
	offset = int64(atoi(m[atOffsetHours])*60+atoi(m[atOffsetMinutes])) * time.Minute.Milliseconds()
	if m[atOffsetSign] == "-" {
		return -offset, true
	}
	zone := strings.ToUpper(m[atZone])
	return offset, m[atOffsetSign] == "+" || zone == "Z" || zone == "UTC" || zone == "GMT"
}

func (p *Parser) dateFields(m []string) (year, month, day int, err error) {
	first, second, third := m[atFirst], m[atSecond], m[atThird]
	switch {
	case m[atPackedDate] != "":
		return atoi(m[atPackedDate]), atoi(m[atPackedDate+1]), atoi(m[atPackedDate+2]), nil
	case m[atYearMonth] != "":
		return atoi(m[atYearMonth]), atoi(m[atYearMonth+1]), 1, nil
	case len(first) == 4 && allDigits(first):
		return atoi(first), cmp.Or(monthNumber(second), atoi(second)), atoi(third), nil
	case len(first) == 2 && len(third) <= 2 && p.Told.DateOrder == YearFirst:
		year, err = fullYear(first)
		return year, cmp.Or(monthNumber(second), atoi(second)), atoi(third), err
	case len(third) == 2 && p.Told.DateOrder != "":
		if year, err = fullYear(third); err != nil {
			return 0, 0, 0, err
		}
	case len(third) == 4:
		year = atoi(third)
	default:
		return 0, 0, 0, errors.New("has no four-digit year; if the year is from 1969 to 2050, " +
			"say where it stands with --date-order dmy, --date-order mdy or --date-order ymd")
	}
	if !allDigits(first) {
		return year, monthNumber(first), atoi(second), nil
	}
	if !allDigits(second) {
		return year, monthNumber(second), atoi(first), nil
	}
	a, b := atoi(first), atoi(second)
	switch {
	case p.Known.DateOrder == YearFirst:
		return 0, 0, 0, errors.New("does not have the year first, as --date-order says")
	case p.Known.DateOrder != "" || a == b:
	case b > 12:
		p.Known.DateOrder = MonthFirst
	case a > 12 || m[atSeparator] == ".": // nobody puts the month first and parts it with points
		p.Known.DateOrder = DayFirst
	default:
		err := errors.New("may have the day or the month first; say which with --date-order dmy or --date-order mdy")
		return year, b, a, Ambiguity{err, func(d Dialect) string { return d.DateOrder }}
	}
	if p.Known.DateOrder == MonthFirst {
		return year, a, b, nil
	}
	return year, b, a, nil
}

var errCentury = errors.New("may be of this century or the last; write its year in full")

// fullYear reads a year of two digits as POSIX does, but for those that a history and a forecast may both have.
func fullYear(digits string) (int, error) {
	switch year := atoi(digits); {
	case year <= 50:
		return 2000 + year, nil
	case year >= 69:
		return 1900 + year, nil
	}
	return 0, errCentury
}

// atoi is for fields that a pattern has shown to be a few digits. Others give 0.
func atoi(digits string) int {
	if !allDigits(digits) {
		return 0
	}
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
