package mapping

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/format/cell"
)

// learnDash decides whether cells like 04:00-08:00 are ranges, or times with an offset. It tries both on the first rows,
// and asks unless just one fits, and no part of the rows would fit only the other.
func (l *layout) learnDash(c *column, first head) error {
	if !c.most(isSpeltAsRange) {
		return l.checkLongDash(c)
	}
	cells := slices.DeleteFunc(slices.Clone(c.sample), func(text string) bool { return !isSpeltAsRange(text) })
	// Only these have two meanings, and a correction may have no others.
	doubtful := slices.DeleteFunc(slices.Clone(cells), func(text string) bool { return !mayEndInOffset(text) })
	// Beside a date, one steady time of day may be a range of any length, as the gas day 06:00-06:00 is.
	isSteadyClock := c == l.times.clock && len(slices.Compact(slices.Clone(doubtful))) == 1
	ranges, offsets := fitRanges(doubtful) || isSteadyClock, fitOffsets(cells)
	// The times of several zones fit neither way. They are offsets only if no part of them could pass for ranges.
	areOffsetsOfZones := len(doubtful) == len(cells) && !slices.ContainsFunc(cells, func(text string) bool { return fitRanges([]string{text}) })
	// Ranges of several days may overlap, and that of autumn's repeated hour may be empty. So offsets need a cell that is too long for one.
	areOffsets := (offsets || areOffsetsOfZones) && slices.ContainsFunc(cells, isTooLongForRange) && !l.zoneRulesOut(cells[0])
	switch {
	case len(doubtful) == 0:
		c.ranges = true
	case l.AfterDash == "" && ranges && offsets, l.AfterDash == "" && !ranges && !areOffsets:
		return askAboutDash(fmt.Sprintf("the column %s %s", list(c), l.cite(c, doubtful[0], first)))
	case l.AfterDash == dashOffset && len(doubtful) < len(cells):
		return fmt.Errorf("the column %s has ranges that can't end in an offset, so %s %s does not fit it", list(c), dashFlag, dashOffset)
	case l.AfterDash != "" && l.AmongOthers && ranges != offsets && ranges != (l.AfterDash == dashEnd) && len(doubtful) == len(cells):
		return fmt.Errorf("the column %s has cells like %.40q, which speak against %s; if the flag is for another table, "+
			"import this one by itself", list(c), cells[0], dashFlag)
	default:
		c.ranges = l.AfterDash == dashEnd || l.AfterDash == "" && ranges
	}
	return nil
}

// checkLongDash asks about cells like 10:30–05:00, where an editor may have lengthened the sign of an offset.
func (l *layout) checkLongDash(c *column) error {
	var cells []string
	for _, text := range c.sample {
		if short := strings.Replace(text, "–", "-", 1); short != text && isSpeltAsRange(short) {
			cells = append(cells, short)
		}
	}
	if l.AfterDash == dashEnd || !fitOffsets(cells) || !slices.ContainsFunc(cells, isTooLongForRange) {
		return nil
	}
	return &Question{
		Reason:  fmt.Sprintf("the column %s has a long dash, as ranges do, but what follows it looks like an offset from UTC", list(c)),
		Choices: []Choice{{"ranges, each read as its start", []string{dashFlag, dashEnd}}},
		Hint:    "If those are offsets, replace each long dash by a minus sign.",
	}
}

// zoneRulesOut reports whether the user has stated a zone that is never as far behind UTC as the end of a cell would say.
// UTC rules out nothing, since a mapping file must name some zone.
func (l *layout) zoneRulesOut(text string) bool {
	if l.Zone == nil || l.Zone == time.UTC {
		return false
	}
	_, to, _ := cutRange(text)
	has := func(month time.Month) bool {
		_, seconds := time.Date(2025, month, 1, 0, 0, 0, 0, l.Zone).Zone() // the cell may have no date
		return int64(seconds)*1000 == -to
	}
	return !has(time.January) && !has(time.July)
}

// checkRange refuses a range with its date that by itself would be read as a time with an offset. learnDash sees only some rows.
func (l *layout) checkRange(c *column, text string) error {
	if !c.ranges || l.AfterDash != "" || !isSpeltAsRange(text) || fitRanges([]string{text}) || !mayEndInOffset(text) {
		return nil
	}
	return askAboutDash(fmt.Sprintf("the column %s has %.40q, ", list(c), text))
}

func askAboutDash(citation string) error {
	return &Question{
		Reason: citation + "which may end in an offset or be a range",
		Choices: []Choice{
			{"ranges, each read as its start", []string{dashFlag, dashEnd}},
			{"times with an offset from UTC", []string{dashFlag, dashOffset}},
		},
	}
}

// cutRange returns the two times of day of a cell that ends like 08:00-09:00, 0800-0900 or 08-09, in milliseconds.
func cutRange(text string) (from, to int64, ok bool) {
	if !strings.Contains(text, "-") {
		return 0, 0, false
	}
	m := spellings().timeRange.FindStringSubmatch(text)
	if m == nil || strings.Count(m[1], ":") != strings.Count(m[2], ":") || (len(m[1]) > 2) != (len(m[2]) > 2) {
		return 0, 0, false
	}
	start, startErr := cell.Clock(m[1])
	end, endErr := cell.Clock(m[2])
	return start.Millis, end.Millis, startErr == nil && endErr == nil
}

// isSpeltAsRange reports whether a cell's last minus sign may part a range. In "10:00 to 11:00-03:00" it can't.
func isSpeltAsRange(text string) bool {
	_, _, ok := cutRange(text)
	return ok && !cell.IsRangeOfClocks(text) && (!cell.IsTime(text) || cell.IsTime(rangeStart(text)))
}

func rangeStart(text string) string { return text[:strings.LastIndexByte(text, '-')] }

// mayEndInOffset is true for 08:00-05:00, and false for 08:00-17:00 and 07-08.
func mayEndInOffset(text string) bool {
	_, to, _ := cutRange(text)
	return to <= 12*hourMillis && (cell.IsTime(text) || cell.IsClock(text))
}

// isTooLongForRange reports whether a cell would last for over 12 hours.
func isTooLongForRange(text string) bool {
	from, to, _ := cutRange(text)
	return sinceMidnight(to-from) > 12*hourMillis
}

// fitRanges reports whether the cells may be parts of one day. Those are neither empty nor too long, and do not overlap.
func fitRanges(cells []string) bool {
	lengths := make(map[int64]int64)
	for _, text := range cells {
		from, to, _ := cutRange(text)
		length := sinceMidnight(to - from)
		if length == 0 || isTooLongForRange(text) || lengths[from] != 0 && lengths[from] != length {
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
	return true
}

// fitOffsets reports whether the cells may be the times of one zone, which has two offsets at most, an hour apart.
func fitOffsets(cells []string) bool {
	var offsets []int64
	for _, text := range cells {
		if !mayEndInOffset(text) {
			return false
		}
		_, to, _ := cutRange(text)
		offsets = append(offsets, to)
	}
	offsets = slices.Compact(slices.Sorted(slices.Values(offsets)))
	return len(offsets) == 1 || len(offsets) == 2 && offsets[1]-offsets[0] == hourMillis
}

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
