package upload

import (
	"cmp"
	"fmt"
	"time"

	"kestrelgrid.example/sluice/internal/format/cell"
	"kestrelgrid.example/sluice/internal/format/mapping"
)

// A lateMidnight watches a date whose earliest times stand below its other rows. If they are the very next
// after the date's last, the table may mean the day's end by 00:00, or the next morning by 00:00 to 05:00.
type lateMidnight struct {
	// early is the last of the earliest times, and first the time after it, whose row stands above.
	early, first mapping.Sample
	last, before mapping.Sample
	rows         int // from first to last; 0 while no date is watched
}

// watchMidnight is shown each sample of a series that follows r.last in time.
func (r *resolver) watchMidnight(s mapping.Sample) error {
	negated := func(s mapping.Sample) mapping.Sample { return mapping.Sample{Time: s.Time, Line: -s.Line} }
	mayBegin := sameFile(s.Line, r.last.Line) && r.Mapping.DayStart == nil
	if err := r.watchOrder(&r.rising, r.last, s, mayBegin); err != nil {
		return err
	}
	return r.watchOrder(&r.falling, negated(r.last), negated(s), mayBegin)
}

func (r *resolver) watchOrder(w *lateMidnight, last, s mapping.Sample, mayBegin bool) error {
	if w.rows > 0 && s.Time < w.early.Time+cell.DayMillis+time.Hour.Milliseconds() &&
		w.last.Line < s.Line && s.Line < w.early.Line {
		w.before, w.last, w.rows = w.last, s, w.rows+1
		return nil
	}
	if err := r.endMidnight(w); err != nil {
		return err
	}
	if mayBegin && s.Line < last.Line {
		*w = lateMidnight{early: last, first: s, last: s, rows: 1}
	}
	return nil
}

func (r *resolver) endMidnight(w *lateMidnight) error {
	const fewestRows = 3
	rows := int64(w.rows)
	w.rows = 0
	lines, step := w.last.Line-w.before.Line, w.last.Time-w.before.Time
	if rows < fewestRows || r.clock(w.last.Time+step) != 0 {
		return nil
	}
	early, start := r.clock(w.early.Time), r.clock(w.first.Time)
	place := func() string { return r.origins.place(max(w.early.Line, -w.early.Line)) }
	if early == 0 && w.early.Line <= w.last.Line+lines {
		return fmt.Errorf("%s: the time 00:00 follows the last time of its own date, so it may mean the day's end; "+
			"if it does, add --day-start 00:01, and if not, --day-start 00:00", place())
	}
	// Shuffled rows have short runs by chance, so here the rows must fill the rest of the day at one pace.
	fillsDay := early < start && start <= 12*time.Hour && w.last.Time-w.early.Time == rows*step &&
		w.last.Line-w.first.Line == (rows-1)*lines
	if !fillsDay || w.early.Line != w.last.Line+(1+early.Milliseconds()/step)*lines {
		return nil
	}
	return fmt.Errorf("%s: the times up to this one follow the last time of their own date, so they may belong to "+
		"the next; if they do, add --day-start %s, and if not, --day-start 00:00",
		place(), time.Time{}.Add(start).Format("15:04"))
}

// clock returns the local time of day.
func (r *resolver) clock(millis int64) time.Duration {
	hour, minute, second := time.UnixMilli(millis).In(cmp.Or(r.Mapping.Zone, time.UTC)).Clock()
	return time.Duration((hour*60+minute)*60+second) * time.Second
}
