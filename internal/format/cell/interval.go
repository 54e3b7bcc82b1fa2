package cell

import (
	"errors"
	"regexp"
	"strings"
	"sync"
)

// cutInterval cuts "from - to" at a dash that can't be the sign of an offset. Any other cell has no end.
// It also makes every space a plain one, since web pages and spreadsheets put in those that don't break.
func cutInterval(cell string) (start, end string) {
	cell = strings.Join(strings.Fields(cell), " ")
	for _, dash := range []string{" - ", "–", " to ", " bis "} {
		if start, end, ok := strings.Cut(cell, dash); ok && (dash != "–" || !mayBeOffset(start, end)) {
			return strings.TrimSpace(start), strings.TrimSpace(end)
		}
	}
	return cell, ""
}

// IsRangeOfClocks reports whether a cell has a time of day, and then an end that is plainly set off, as in "10:00 to 11:00".
func IsRangeOfClocks(cell string) bool {
	start, end := cutInterval(cell)
	return end != "" && strings.Contains(start, ":")
}

// mayBeOffset recognises 10:30:00–05:00, where an editor has lengthened the sign. Both ends of a range would have seconds.
func mayBeOffset(start, end string) bool {
	return strings.Count(start, ":") == 2 && strings.Count(end, ":") < 2 && strings.Trim(end, "0123456789:") == ""
}

// clockOfEnd returns the time of day in an interval's end. It is empty if the end is only a date.
func clockOfEnd(end string) string {
	if date := dateSpelling().FindStringSubmatch(end); date != nil {
		end = date[atClock]
	}
	return bothSeasons.Replace(aroundClock().ReplaceAllString(end, ""))
}

// aroundClock matches what may stand around an end's time of day, and says nothing of the start: a date without its year, or a word for o'clock.
var aroundClock = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?i)^(?:\d\d?\.\d\d?\.|\d\d?/\d\d?),? | ?(?:h|hrs|uhr)$`)
})

// bothSeasons shortens the zones of Europe's grid operators. Either abbreviation after an end only calls for --tz.
var bothSeasons = strings.NewReplacer("WET/WEST", "WET", "CET/CEST", "CET", "EET/EEST", "EET")

var errUnreadableEnd = errors.New("is a range whose end can't be read, although that may hold the zone, AM or PM of its start; " +
	"write it like 10:00 - 11:00, 1:00 - 2:00 PM or 10:00 - 11:00+01:00, or name the zone only with --tz")

// parseStart reads the time of day at which an interval starts. A zone, AM or PM that stands
// only after the end, as in "10:00 - 11:00 UTC", is meant for both.
func parseStart(start, end string) (Time, error) {
	t, err := parseClock(start)
	if end = clockOfEnd(end); err != nil || end == "" {
		return t, err
	}
	until, err := parseClock(end)
	if err != nil {
		return t, errUnreadableEnd
	}
	from, to := clockSpelling().FindStringSubmatch(start), clockSpelling().FindStringSubmatch(end)
	shown := t.Written()
	if hour := atoi(from[atHour]); from[atHalfDay] == "" && to[atHalfDay] != "" && hour >= 1 && hour <= 12 {
		// Of the two readings, the start is the one that comes last before the end.
		const halfDay = DayMillis / 2
		endsAt := until.Written() + 2*DayMillis
		shown = (endsAt - 1 - (endsAt-1-shown)%halfDay) % DayMillis
	}
	if t.Local && t.Abbreviation == "" {
		t = until
		t.ofEnd = true
	}
	t.Millis = shown - t.Offset
	return t, nil
}
