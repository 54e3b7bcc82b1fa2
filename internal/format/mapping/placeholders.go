package mapping

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"kestrelgrid.example/sluice/internal/format/table"
)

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

// namesClock reports whether the name says that c has a row's time of day, as start_time does and run_time does not.
func (c *column) namesClock() bool {
	const (
		clocks = hourNames + " timestamp clock tod timeofday starttime endtime zeit uhrzeit uhr startzeit tid klokke " +
			"klokkeslett klokkeslag klockslag tijd tijdstip ora orario horario horário aika kellonaika czas godzina kl " +
			"ablesezeit messzeit readtime readingtime logtime"
		others = " of day start begin end from to von bis reading read sample measurement log record event interval period " +
			"ending beginning meter obs observation mm ss local utc gmt " + zoneWords + " " + lastZoneWords
	)
	words := c.spaced()
	return c.named(hourNames+" t start begin end from to von bis van fra") || words.mentions(clocks) && !slices.ContainsFunc(strings.Split(words.word, "_"),
		func(word string) bool { return !isAmong(clocks+others, word) })
}

// holdsRowDates reports whether c may have the dates of the readings.
func (c *column) holdsRowDates() bool {
	return c.holdsTimes() && placeholderOf(c) == 0 && !c.isAboutRecord() && !c.isAboutThing()
}

// findPlaceholders takes times on a placeholder day for times of day, if their name or a flag says so and other columns have
// the dates. Beside such a column, or a plain one, midnights with an offset are dates too.
func (p *plan) findPlaceholders() error {
	if slices.ContainsFunc(p.columns, called(table.Labels)) { // an export's times are what they say
		return nil
	}
	clocks := p.free(func(c *column) bool {
		return (c.content == clock || placeholderOf(c) != 0) && (c.namesClock() || p.givesTime(c))
	})
	dates := p.free(func(c *column) bool {
		return c.holdsRowDates() && (c.holdsDays() || c.all(spellings().midnight.MatchString))
	})
	if len(clocks) == 0 || len(dates) == 0 && !p.hasCalendar() {
		return nil
	}
	for _, c := range clocks {
		c.content, c.placeholder = clock, placeholderOf(c)
	}
	for _, c := range dates {
		if c.content == dateTime {
			c.content = date
		}
	}
	return nil
}

// checkPlaceholder asks if the column that was guessed to be the time lies on a placeholder day, and another has dates.
// It may be the time of day, a duration, or a time that was never set.
func (p *plan) checkPlaceholder() error {
	main, dates := p.times.main, p.free((*column).holdsRowDates)
	switch {
	case main == nil || placeholderOf(main) == 0:
	case len(dates) > 0:
		return fmt.Errorf("the column %s lies on a day that programs write for no date, and %s has dates; give %s "+
			"if it is their time of day, or else %s", list(main), list(dates[0]),
			flags("--time-column", dates[0], main), flags("--drop-label", main))
	case p.hasCalendar():
		return fmt.Errorf("the column %s lies on a day that programs write for no date, and others have dates; "+
			"rename it to time if it is their time of day, or else give %s", list(main), flags("--drop-label", main))
	}
	return nil
}

// withoutPlaceholder leaves a cell of another day as it is, which is then no time of day.
func (c *column) withoutPlaceholder(text string) string {
	switch day, rest := cutPlaceholder(text); {
	case day == c.placeholder:
		return cmp.Or(rest, "00:00")
	case day == c.placeholder+1 && (rest == "" || isMidnight(text)):
		return "24:00"
	}
	return text
}
