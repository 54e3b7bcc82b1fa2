package upload

import (
	"cmp"
	"fmt"
	"time"

	"kestrelgrid.example/sluice/internal/format/cell"
	"kestrelgrid.example/sluice/internal/format/mapping"
)

// A lateMidnight watches a day whose 00:00 stands below its other rows. If it is the very next
// after the day's last, the table may mean the day's end by it.
type lateMidnight struct {
	midnight     mapping.Sample
	last, before mapping.Sample
	rows         int // after midnight; 0 while no day is watched
}

// watchMidnight is shown each sample of a series that follows r.last in time.
func (r *resolver) watchMidnight(s mapping.Sample) error {
	w := &r.late
	if w.rows > 0 && s.Time < w.midnight.Time+cell.DayMillis+time.Hour.Milliseconds() &&
		w.last.Line < s.Line && s.Line < w.midnight.Line {
		w.before, w.last, w.rows = w.last, s, w.rows+1
		return nil
	}
	if err := r.endMidnight(); err != nil {
		return err
	}
	if s.Line < r.last.Line && sameFile(s.Line, r.last.Line) && r.Mapping.DayStart == nil && r.isMidnight(r.last.Time) {
		*w = lateMidnight{midnight: r.last, last: s, rows: 1}
	}
	return nil
}

func (r *resolver) endMidnight() error {
	const fewestRows = 3
	w := r.late
	r.late.rows = 0
	nextLine, nextTime := 2*w.last.Line-w.before.Line, 2*w.last.Time-w.before.Time
	if w.rows < fewestRows || w.midnight.Line > nextLine || !r.isMidnight(nextTime) {
		return nil
	}
	return fmt.Errorf("%s: the time 00:00 follows the last time of its own date, so it may mean the day's end; "+
		"if it does, add --day-start 00:01, and if not, --day-start 00:00", r.origins.place(w.midnight.Line))
}

func (r *resolver) isMidnight(millis int64) bool {
	hour, minute, second := time.UnixMilli(millis).In(cmp.Or(r.Mapping.Zone, time.UTC)).Clock()
	return hour+minute+second == 0
}
