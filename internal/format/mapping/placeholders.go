package mapping

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"sync"

	"kestrelgrid.example/sluice/internal/format/table"
)

// placeholderDay matches the dates that Access, Excel, pandas, Java and .NET put before a bare time of day.
var placeholderDay = sync.OnceValue(func() *regexp.Regexp {
	const years = `(?:0001|1900|1904|1970)`
	return regexp.MustCompile(`^(?:1899[-/]12[-/]3[01]|12/3[01]/1899|3[01][-/.]12[-/.]1899|` +
		years + `[-/]01[-/]01|0?1[-/.]0?1[-/.]` + years + `)(?:[T ]|$)`)
})

// findPlaceholders takes columns whose times all lie on such a day for times of day, if others have the dates.
func (p *plan) findPlaceholders() error {
	isPlaced := func(c *column) bool { return c.content != empty && c.all(placeholderDay().MatchString) }
	holdsDates := func(c *column) bool {
		return c.holdsTimes() && c.holdsDays() && !isPlaced(c) && !c.isAboutRecord() && !c.isAboutThing()
	}
	hasDates := p.has(holdsDates) || p.hasCalendar()
	if !hasDates || slices.ContainsFunc(p.columns, called(table.Labels)) { // an export's times are what they say
		return nil
	}
	for _, c := range p.free(func(c *column) bool { return c.content == dateTime && isPlaced(c) }) {
		c.content, c.onPlaceholder = clock, true
	}
	return nil
}

func withoutPlaceholder(text string) string {
	day := placeholderDay().FindString(text)
	if day == "" {
		return text
	}
	return cmp.Or(strings.TrimPrefix(text, day), "00:00")
}
