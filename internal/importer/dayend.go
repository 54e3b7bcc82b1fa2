package importer

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/format/cell"
	"kestrelgrid.example/sluice/internal/importer/mapping"
)

// A midnightWatch finds files whose days may run past midnight under one date, as from 01:00 to 00:00 or from
// 06:00 to 05:00. The rows of such a date are rotated: they are in order, but for its earliest, which follow its last.
// If the user has said when the days start, it counts dates and times of day from then, and checks the rows at that very time.
type midnightWatch struct {
	*mapping.Options
	origins origins
	// date is the series' latest. It has no rows before the series' first sample.
	date dateRows
	// files are by the bits of a line that name its file.
	files map[int64]*dateCounts
}

// dateRows are one series' samples of one date and one file.
type dateRows struct {
	rows        int
	first, last mapping.Sample
	// midnight is when the date begins as it is written, and lineBefore is of the series' sample before first.
	midnight, lineBefore int64
	// rising is for rows that are oldest first, and falling for those that are newest first.
	rising, falling orderBreaks
}

// orderBreaks counts the samples whose rows are out of order, and keeps the last such with the one before it.
type orderBreaks struct {
	count       int
	early, late mapping.Sample
}

// dateCounts say how the rows of one file's dates are ordered.
type dateCounts struct {
	ordered, rotated, shuffled int
	// together says that some rotated date has no neighbour's rows among its own, as it has if rows came late.
	together bool
	// Of the rotated dates, line is that of an early row, latest is the latest of the
	// early rows' times of day, and start is the earliest of the other rows'.
	line          int64
	latest, start time.Duration
	// atStart is the line of a row at which a date starts, or 0. startsFirst and startsLast count
	// the dates that are in order with such a row as their first, and as their last.
	atStart                 int64
	startsFirst, startsLast int
}

const noLine = -1

// add is shown a series' samples in the order of time.
func (w *midnightWatch) add(s mapping.Sample) {
	d := &w.date
	midnight := s.Written() - w.clock(s).Milliseconds()
	if d.rows == 0 || midnight != d.midnight || !sameFile(s.Line, d.last.Line) {
		lineBefore := int64(noLine)
		if d.rows > 0 {
			lineBefore = d.last.Line
		}
		w.endDate(s.Line)
		*d = dateRows{rows: 1, first: s, last: s, midnight: midnight, lineBefore: lineBefore}
		return
	}
	if s.Line <= d.last.Line {
		d.rising = orderBreaks{d.rising.count + 1, d.last, s}
	}
	if s.Line >= d.last.Line {
		d.falling = orderBreaks{d.falling.count + 1, d.last, s}
	}
	d.rows, d.last = d.rows+1, s
}

// endDate counts the latest date. It takes the line of the series' next sample, or noLine.
func (w *midnightWatch) endDate(lineAfter int64) {
	// Any order of so few rows is sorted or rotated, so they count only if they stand together, and end at 00:00 or are three shifts.
	const fewestRows = 3
	d := w.date
	if w.date.rows = 0; d.rows == 0 || d.rows < fewestRows && w.DayStart == nil {
		return
	}
	file := d.first.Line >> lineBits
	if w.files[file] == nil {
		w.files[file] = &dateCounts{start: 24 * time.Hour}
	}
	counts := w.files[file]
	hasStart := w.clock(d.first) == 0
	if hasStart {
		counts.atStart = cmp.Or(counts.atStart, d.first.Line)
	}
	if d.rows < fewestRows {
		return
	}
	at, isRotated := d.rotation()
	areShifts := at.late.Time-at.early.Time == cell.DayMillis/fewestRows
	isAmong := func(line int64) bool { return (at.early.Line < line) != (at.late.Line < line) }
	switch together := !isAmong(d.lineBefore) && !isAmong(lineAfter); {
	case d.rising.count == 0 || d.falling.count == 0:
		if counts.ordered++; hasStart {
			counts.startsFirst++
		}
	case isRotated && !d.isPaged(lineAfter) && (d.rows > fewestRows || together && (w.clock(at.early) == 0 || areShifts)):
		if counts.rotated++; w.clock(at.early) == 0 {
			counts.startsLast++
		}
		counts.together = counts.together || together
		counts.line = cmp.Or(counts.line, at.early.Line)
		counts.latest, counts.start = max(counts.latest, w.clock(at.early)), min(counts.start, w.clock(at.late))
	default:
		counts.shuffled++
	}
}

// rotation reports whether the rows would be in order with the early ones on the next day, and where those end.
func (d dateRows) rotation() (at orderBreaks, ok bool) {
	// Hours of daylight that are sorted as text, from 10:00 round to 9:00, skip more than this at midnight.
	const longestGap = 4 * time.Hour
	if at = d.falling; d.last.Line < d.first.Line {
		at = d.rising
	}
	overMidnight := d.first.Time + cell.DayMillis - d.last.Time
	return at, at.count == 1 && overMidnight <= max(longestGap.Milliseconds(), at.late.Time-at.early.Time)
}

// isPaged recognises a date that is cut between two pages, where the pages run against the order of their rows.
// The next date then goes on from its last row, and the one before leads up to its first, on the other page.
func (d dateRows) isPaged(lineAfter int64) bool {
	lines := []int64{d.last.Line, lineAfter, d.lineBefore, d.first.Line}
	if d.first.Line < d.last.Line {
		slices.Reverse(lines)
	}
	return slices.IsSorted(lines)
}

// check fails for a file with more rotated dates than shuffled, paged or late rows explain.
func (w *midnightWatch) check() error {
	for _, file := range slices.Sorted(maps.Keys(w.files)) {
		switch c := w.files[file]; {
		case w.DayStart != nil && c.atStart != 0:
			isLast := c.startsLast > 2*c.shuffled && c.startsLast >= c.startsFirst
			if err := w.CheckDayStart(w.origins.place(c.atStart), c.startsFirst > c.shuffled+c.rotated, isLast); err != nil {
				return err
			}
		case w.DayStart != nil, c.rotated <= 2*c.shuffled || c.rotated <= c.ordered && !c.together:
		case c.latest == 0:
			return mapping.AskForDayStart(w.origins.place(c.line)+
				": the time 00:00 follows the last time of its own date, so it may mean the day's end", time.Minute)
		default:
			return mapping.AskForDayStart(w.origins.place(c.line)+
				": the times up to this one follow the last time of their own date, so they may belong to the next", c.start)
		}
	}
	return nil
}

// clock returns the time of day as it is written, counted from the start of the day.
func (w *midnightWatch) clock(s mapping.Sample) time.Duration {
	millis := s.Written()
	if w.DayStart != nil {
		millis -= w.DayStart.Milliseconds()
	}
	return time.Duration((millis%cell.DayMillis+cell.DayMillis)%cell.DayMillis) * time.Millisecond
}
