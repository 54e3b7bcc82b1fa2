package mapping

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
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
func (c *column) holdsRanges(isTime bool, o Options) bool {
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
	switch {
	case 2*count <= len(c.sample):
		return false
	case o.AfterDash != "" && !o.AmongOthers: // the flag can be meant for no other table
		return o.AfterDash == dashEnd || c.lacksOffsets() || latest > 12*hourMillis
	}
	return regular || forward && (links > 1 || c.lacksOffsets()) || latest > 12*hourMillis || o.AfterDash == dashEnd && c.hasUnclearDash()
}

// lacksOffsets reports whether no cell can be read as a time with an offset.
func (c *column) lacksOffsets() bool {
	return c.all(func(text string) bool { return !cell.IsTime(text) && !cell.IsClock(text) })
}

// isISO reports whether a T stands between the date and the time, as programs write it.
func isISO(text string) bool { return spellings().isoBreak.MatchString(text) }

const dashAdvice = "write an offset after the seconds, as in 04:00:00-05:00, or a range with spaces, as in 04:00 - 05:00"

// checkRanges asks about cells that are not plainly ranges, unless they are plainly none.
// The answer may be meant for another table, so one whose rows speak against it is an error.
func (a *assigner) checkRanges(columns ...*column) error {
	for _, c := range without(columns, nil) {
		switch {
		case a.AfterDash == "" && !c.ranges && c.hasUnclearDash(),
			// An hourly series has samples at both times, so the cluster cannot tell which would be overwritten rightly.
			a.AfterDash == "" && c.ranges && a.Replaces && c.mayShareOffset() && !c.lacksOffsets():
			return askAboutDash(c, "")
		case a.AfterDash == dashEnd && !c.ranges && slices.ContainsFunc(c.sample, isSpeltAsRange),
			a.AfterDash == dashOffset && c.ranges && !c.lacksOffsets():
			return fmt.Errorf("the column %s has cells like %.40q, which are read otherwise without %s; "+
				"if the flag is for another table, import this one by itself; else %s",
				list(c), c.sample[0], dashFlag, dashAdvice)
		}
	}
	return nil
}

// hasUnclearDash reports whether ranges are as likely as offsets. By ISO 8601 a time ends in an offset. To raise a doubt
// there, a range must be one of a day's equal parts, and not the midnights by which programs in America write dates.
func (c *column) hasUnclearDash() bool {
	if !c.mayHoldRanges() {
		return false
	}
	return c.all(func(text string) bool {
		from, to, ok := cutRange(text)
		length := sinceMidnight(to - from)
		return !ok || !isISO(text) || cell.DayMillis%length == 0 && from%length == 0 && (from > 0 || length < 3*hourMillis)
	})
}

// rivalRanges is for a few times that are read with an offset, and may be cut from a table of ranges.
// A saved sample at the start of such a range shows it, if no other lies within the range.
func (a *assigner) rivalRanges() {
	c := cmp.Or(a.times.clock, a.times.main)
	if c == nil || c.ranges || a.AfterDash != "" || !c.mayHoldRanges() && c.distinct() > 1 {
		return
	}
	o, lengths := a.Options, make(map[int64]int64)
	for _, text := range c.sample {
		if from, to, _ := cutRange(text); isSpeltAsRange(text) && from != to {
			lengths[from] = sinceMidnight(to - from)
		}
	}
	if len(lengths) == 0 {
		return
	}
	q := askAboutDash(c, ", and the cluster has readings where such ranges start")
	if a.AmongOthers {
		q.Choices, q.Hint = q.Choices[1:], "If they are ranges, import that table by itself."
	}
	const reach = 2 * cell.DayMillis
	fits := func(at, next int64) bool {
		from := sinceMidnight(at + o.offsetAt(cell.Time{Millis: at}))
		length, ok := lengths[from]
		// With the zone's own offset, before or after a change of its clocks, both readings give one time.
		isZonesOwn := func(near int64) bool { return sinceMidnight(from+length) == -o.offsetAt(cell.Time{Millis: near}) }
		return ok && !isZonesOwn(at-reach) && !isZonesOwn(at+reach) && next-at >= length
	}
	a.addRival(Rival{
		id: fmt.Sprint("ranges", lengths), ask: func() *Question { return q }, Reach: reach, Fits: fits,
		MovesTimes: true, Overwrites: c.mayHoldRanges(),
	}, a.values...)
}

func askAboutDash(c *column, more string) *Question {
	return &Question{
		Reason: fmt.Sprintf("the column %s has cells like %.40q, which may end in an offset or be ranges%s", list(c), c.sample[0], more),
		Choices: []Choice{
			{"ranges, each read as its start", []string{dashFlag, dashEnd}},
			{"times with an offset from UTC", []string{dashFlag, dashOffset}},
		},
	}
}

// holdsRangesOfHours recognises text like 07-08 or 0700-0730, under a name that does not say what it is.
func (c *column) holdsRangesOfHours() bool {
	return c.content == text && !c.namesID() && !c.namesThing() && c.all(func(text string) bool {
		from, to, ok := cutRange(text)
		isPadded := len(text) >= len("07-08") || c.word.has(clockAdjectives)
		isRound := (to-from)%(5*minuteMillis) == 0 // unlike the years 2026-2027
		return ok && isPadded && isRound && strings.Trim(text, "0123456789") == "-" && (from < to || to == 0)
	})
}

// mayShareOffset reports whether the ranges all have one end, which is early enough for an offset.
func (c *column) mayShareOffset() bool {
	_, end, _ := cutRange(c.sample[0])
	return end <= 12*hourMillis && c.all(func(text string) bool { _, to, _ := cutRange(text); return to == end })
}

// mayHoldRanges reports whether the cells may be parts of a day. Those have up to 12 hours, and do not overlap.
func (c *column) mayHoldRanges() bool {
	lengths := make(map[int64]int64)
	for _, text := range c.sample {
		from, to, ok := cutRange(text)
		if !ok && !cell.IsTime(text) && !cell.IsClock(text) { // units, or a total
			continue
		}
		length := sinceMidnight(to - from)
		if !isSpeltAsRange(text) || length == 0 || length > 12*hourMillis || lengths[from] != 0 && lengths[from] != length {
			return false
		}
		lengths[from] = length
	}
	starts := slices.Sorted(maps.Keys(lengths))
	for i, from := range starts {
		if next := starts[(i+1)%len(starts)]; next != from && sinceMidnight(next-from) < lengths[from] {
			return false
		}
	}
	return len(starts) > 0
}

func isSpeltAsRange(text string) bool {
	_, _, ok := cutRange(text)
	return ok && (!cell.IsTime(text) || cell.IsTime(rangeStart(text)))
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
		if c == nil || !c.ranges || !c.mayShareOffset() {
			continue
		}
		start, _, _ := cutRange(c.sample[0])
		suffix := c.sample[0][strings.LastIndexByte(c.sample[0], '-')+1:]
		a.guards = append(a.guards, guard{c, func(text string) bool {
			from, _, _ := cutRange(text)
			return !strings.HasSuffix(text, suffix) || from == start
		}, fmt.Sprintf("unlike in the first rows, so -%s may be an offset or the end of a range; %s", suffix, dashAdvice)})
	}
}
