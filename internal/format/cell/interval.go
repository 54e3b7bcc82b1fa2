package cell

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"time"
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
		t.ofEnd, t.span = true, until.Written()-shown
		t.offsetOfEnd = !until.Local && (to[atOffsetSign] != "" || strings.EqualFold(to[atZone], "GMT")) // UTC never changes
	}
	t.Millis = shown - t.Offset
	return t, nil
}

// A RangeError says that the clocks of some zone change within a range that has only the offset of its end.
type RangeError struct{ Zone *time.Location }

func (e RangeError) Error() string {
	return fmt.Sprintf("the range has an offset only after its end, and in %v the clocks change to that within it", e.Zone)
}

// RangeOffsets says how the offsets after the ends of some ranges compare with a zone's clocks.
type RangeOffsets struct {
	// HasMoved says that the zone has given a start another offset than its end's, which is Offset.
	HasMoved bool
	Offset   int64
	// HasOtherOffset says that an end has an offset which the zone does not have at that time.
	HasOtherOffset bool
}

// Add adds what other ranges have shown.
func (r *RangeOffsets) Add(other RangeOffsets) {
	if other.HasMoved {
		r.HasMoved, r.Offset = true, other.Offset
	}
	r.HasOtherOffset = r.HasOtherOffset || other.HasOtherOffset
}

// startOfRange returns the instant of a start that has the offset of its end. Only a zone can say whether the offset
// holds for both. If Location does not have it at the end, and the clocks of any other zone change to it, that is an error.
func (z *Zone) startOfRange(t Time) (int64, error) {
	if z.Location != nil {
		_, at := z.at(t.Millis + t.span)
		_, before := z.at(t.Millis + t.span - 1)
		if start, ok := startBeforeChange(t, z.Location); ok {
			z.Ranges.HasMoved, z.Ranges.Offset = true, t.Offset
			return start, nil
		} else if at == t.Offset || before == t.Offset {
			return start, nil
		}
		if _, atStart := z.at(t.Millis); atStart != t.Offset { // or the range only runs past midnight
			z.Ranges.HasOtherOffset = true
		}
	}
	for _, location := range changingZones()[t.Offset] {
		if _, ok := startBeforeChange(t, location); ok {
			return 0, RangeError{location}
		}
	}
	return t.Millis, nil
}

// startBeforeChange returns the instant of a range's start in a zone, and whether that has another offset than its end.
func startBeforeChange(t Time, location *time.Location) (start int64, ok bool) {
	spans := []int64{t.span}
	if t.span <= 0 { // the clocks go back, or the range runs past midnight
		spans = append(spans, t.span+DayMillis)
	}
	z := Zone{Location: location}
	start, _, err := z.instant(Time{Millis: t.Written(), Local: true})
	for _, span := range spans {
		end := t.Millis + span
		change, _ := time.UnixMilli(end).In(location).ZoneBounds()
		if _, offset := z.at(end); err != nil || offset != t.Offset || start == t.Millis || start >= change.UnixMilli() {
			continue
		}
		// A range of the second pass, or a short one in a table that keeps winter time all year, is right as it is written.
		if isAsWritten := span > 0 && (t.Millis >= change.UnixMilli() || span <= t.Millis-start); !isAsWritten {
			return start, true
		}
	}
	return t.Millis, false
}

// changingZones has a zone for each way in which the world's clocks change, by each of its two offsets.
var changingZones = sync.OnceValue(func() map[int64][]*time.Location {
	zones := make(map[int64][]*time.Location)
	for name := range strings.FieldsSeq("Europe/Oslo Europe/London Europe/Helsinki Europe/Chisinau Atlantic/Azores " +
		"America/New_York America/Chicago America/Denver America/Los_Angeles America/Anchorage America/Adak America/Halifax " +
		"America/St_Johns America/Miquelon America/Nuuk America/Havana America/Santiago Pacific/Easter Africa/Cairo Africa/Casablanca " +
		"Asia/Jerusalem Asia/Beirut Asia/Gaza Australia/Sydney Australia/Adelaide Australia/Lord_Howe Pacific/Norfolk Pacific/Auckland Pacific/Chatham") {
		location, err := time.LoadLocation(name)
		for month := time.March; err == nil && month <= time.July; month += 4 {
			_, seconds := time.Date(2025, month, 1, 0, 0, 0, 0, location).Zone()
			zones[int64(seconds)*1000] = append(zones[int64(seconds)*1000], location)
		}
	}
	return zones
})
