package verdict

import (
	"slices"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// An attachment has no values that a recheck could compare. So any sample in its day after the base makes it stale,
// and to later verdicts it is an edit of that day.

// Attach makes v that of a command.Attach for a day. newIDs are its series without a number.
func (v *Verdict) Attach(cmd []byte, day piece.Range, newIDs []series.ID) {
	v.command, v.times, v.newIDs = cmd, day, newIDs
	v.isCompared.Store(true)
}

func (v *Verdict) attaches() bool { return command.KindOf(v.command) == command.Attach }

// writesIn reports whether s may add a sample to the day of a time.
func (s *stretch) writesIn(t int64) bool {
	var at itemRange
	at.setTimes(t, t)
	return slices.ContainsFunc(s.verdicts, func(v *Verdict) bool {
		return slices.ContainsFunc(v.claims, func(c itemRange) bool { return c.day == at.day })
	})
}
