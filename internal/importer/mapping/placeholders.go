package mapping

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/format/cell"
)

const endOfDay = "24:00"

// placeholderDay matches the dates that Access, Excel, pandas, Java and .NET put before a bare time of day,
// and those after them, which stand for 24:00.
var placeholderDay = sync.OnceValue(func() *regexp.Regexp {
	const years = `(?:0001|1900|1904|1970)`
	return regexp.MustCompile(`^(?:1899[-/]12[-/]3[01]|12/3[01]/1899|3[01][-/.]12[-/.]1899|` +
		years + `[-/]01[-/]0[12]|0?[12][-/.]0?[12][-/.]` + years + `)(?:[T ]|$)`)
})

// cutPlaceholder returns a number for the placeholder that begins text, or 0, and the rest of text.
// Days that follow each other have numbers that do, and each year's first day has a multiple of ten.
func cutPlaceholder(text string) (day int, rest string) {
	date := placeholderDay().FindString(text)
	year := 0
	for part := range strings.FieldsFuncSeq(date, func(r rune) bool { return r < '0' || r > '9' }) {
		if n, _ := strconv.Atoi(part); len(part) == 4 { // digits
			year = n
		} else {
			day = max(day, n)
		}
	}
	switch year {
	case 0:
		return 0, text
	case 1899:
		year, day = 1900, day-31
	}
	return 10*year + day - 1, text[len(date):]
}

// placeholderOf returns the placeholder day on which most of c's cells lie, or end, and otherwise 0.
func placeholderOf(c *column) int {
	var days []int
	for _, text := range c.sample {
		if day, _ := cutPlaceholder(text); day != 0 {
			days = append(days, day)
		}
	}
	if 2*len(days) <= len(c.sample) || slices.Min(days)%10 == 1 {
		return 0
	}
	return slices.Min(days)
}

// checkMidnights refuses times of day that are all the midnight of a day which also follows a placeholder.
// 1899-12-31 00:00 begins a day in Excel's tables, and ends one in those of Access.
func (l *layout) checkMidnights(c *column, first head) error {
	dayOf := func(text string) int { day, _ := cutPlaceholder(text); return day }
	isMidnight := func(text string) bool {
		at, err := cell.Clock(c.withoutPlaceholder(text))
		return err != nil || at.Written()%cell.DayMillis == 0
	}
	mayFollowOne := c.placeholder == dayOf("1899-12-31") || c.placeholder == dayOf("1900-01-01")
	showsPlaceholder := slices.ContainsFunc(c.sample, func(text string) bool { return !isMidnight(text) || dayOf(text) == c.placeholder+1 })
	if !mayFollowOne || showsPlaceholder || l.DayStart != nil {
		return nil
	}
	return AskForDayStart(fmt.Sprintf("the column %s %swhich may be 00:00 or 24:00, and has no other time to show which",
		list(c), l.cite(c, c.sample[0], first)), time.Minute)
}

// withoutPlaceholder leaves a cell of another day as it is, which is then no time of day.
func (c *column) withoutPlaceholder(text string) string {
	switch day, rest := cutPlaceholder(text); day {
	case c.placeholder:
		return cmp.Or(rest, "00:00")
	case c.placeholder + 1:
		if at, err := cell.Clock(cmp.Or(rest, "00:00")); err == nil && at.Written() == 0 {
			return endOfDay
		}
	}
	return text
}
