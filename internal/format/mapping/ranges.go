package mapping

import (
	"fmt"
	"strings"

	"kestrelgrid.example/sluice/internal/format/cell"
)

// cutRange returns the two times of day of a cell that ends like 08:00-09:00, 0800-0900 or 08-09, in milliseconds.
func cutRange(text string) (from, to int64, ok bool) {
	m := spellings().timeRange.FindStringSubmatch(text)
	if m == nil || strings.Count(m[1], ":") != strings.Count(m[2], ":") || (len(m[1]) > 2) != (len(m[2]) > 2) {
		return 0, 0, false
	}
	start, startErr := cell.Clock(m[1])
	end, endErr := cell.Clock(m[2])
	return start.Millis, end.Millis, startErr == nil && endErr == nil
}

// holdsRanges tells 08:00-09:00 from a time with an offset, like 08:00-05:00. An offset has up to
// 12 hours, whereas the end of a range follows its start, and is the start of the next.
// With neither a date nor a colon, the cells are ranges only in a column that isTime.
func (c *column) holdsRanges(isTime bool) bool {
	starts, ends, lengths := make(map[int64]bool), make(map[int64]bool), make(map[int64]bool)
	var length, latest int64
	count, forward := 0, true
	for _, text := range c.sample {
		if from, to, ok := cutRange(text); ok && (isTime || strings.Contains(text, ":") || cell.IsTime(rangeStart(text))) {
			length, latest = (to-from+cell.DayMillis)%cell.DayMillis, max(latest, to)
			starts[from], ends[to], lengths[length] = true, true, true
			count, forward = count+1, forward && (from < to || to == 0)
		}
	}
	links := 0
	for end := range ends {
		if starts[end] {
			links++
		}
	}
	regular := len(lengths) == 1 && (len(ends) > 1 || length > 0 && length <= hourMillis)
	if count > 0 && (isISO(c.sample[0]) || !strings.Contains(c.sample[0], ":")) {
		regular = regular && (len(ends) > 2 || len(ends) == 2 && !isISO(c.sample[0])) // summer time makes two offsets
	}
	return 2*count > len(c.sample) && (regular || forward && links > 1 || latest > 12*hourMillis)
}

// isISO reports whether a T stands between the date and the time, as programs write it.
func isISO(text string) bool {
	at := strings.IndexAny(text, "T_")
	return at > 0 && hasDigit(text[at:])
}

// checkRanges fails for cells like 06-09 that may all be ranges, although they are not plainly so.
func checkRanges(columns ...*column) error {
	mayBeRange := func(text string) bool {
		from, to, ok := cutRange(text)
		return ok && from < to && !isISO(text) && !strings.Contains(text, ":")
	}
	for _, c := range without(columns, nil) {
		if !c.ranges && len(c.sample) > 0 && c.all(mayBeRange) && (!cell.IsTime(c.sample[0]) || cell.IsTime(rangeStart(c.sample[0]))) {
			return fmt.Errorf("the column %s has cells like %.40q, which may end in an offset or be ranges; "+
				"write an offset as in 06:00:00-09:00, or a range as in 06:00 - 09:00", list(c), c.sample[0])
		}
	}
	return nil
}

func rangeStart(text string) string { return text[:strings.LastIndexByte(text, '-')] }

// timeText returns a cell with its range in a form that can't be taken for an offset.
func (c *column) timeText(text string) string {
	if c.placeholder != 0 {
		return c.withoutPlaceholder(text)
	}
	at := strings.LastIndexByte(text, '-')
	switch {
	case !c.ranges || at <= 0 || !strings.Contains(text[:at], ":") && !spellings().timeRange.MatchString(text):
		return text
	case strings.Trim(text[at+1:], "0123456789:") == "":
		return text[:at]
	}
	return text[:at] + " - " + text[at+1:] // a zone follows
}

// guardRanges is for first rows that all have one range, such as 04:00-05:00. If that end comes back
// with other starts, it was an offset.
func (a *assigner) guardRanges(columns ...*column) {
	for _, c := range columns {
		if c == nil || !c.ranges {
			continue
		}
		start, end, _ := cutRange(c.sample[0])
		if end > 12*hourMillis || !c.all(func(text string) bool { _, to, _ := cutRange(text); return to == end }) {
			continue
		}
		suffix := c.sample[0][strings.LastIndexByte(c.sample[0], '-')+1:]
		a.guards = append(a.guards, guard{c, func(text string) bool {
			from, _, _ := cutRange(text)
			return !strings.HasSuffix(text, suffix) || from == start
		}, fmt.Sprintf("unlike in the first rows, so -%s may be an offset or the end of a range; write an offset after the seconds, "+
			"as in 04:00:00-05:00, or a range with spaces, as in 04:00 - 05:00", suffix)})
	}
}
