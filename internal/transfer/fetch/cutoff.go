package fetch

import (
	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/calendar"
)

// FollowCutoff reports whether err names a retention cutoff after known that query can live with, and returns it.
// The cutoff moves every midnight, so that may happen at any point of an export.
//
// A start at or before the Unix epoch means "from the beginning", and moves up to the cutoff.
// Any other range must be whole. But the server may have lost only a step's look-back.
func (c *Client) FollowCutoff(query Query, known int64, err error) (cutoff int64, ok bool) {
	named := fault.From(err).EarliestStart
	if named == nil || *named <= known {
		return known, false
	}
	start := query.StartFrom(*named)
	if start < *named || start > query.End {
		return known, false
	}
	if start > query.Start {
		c.notifyCutoff(*named)
	}
	return *named, true
}

// StartFrom returns the first time to ask for, given a cutoff. With a step, it stays on the query's grid.
func (q Query) StartFrom(cutoff int64) int64 {
	if q.Start > 0 || q.Start >= cutoff {
		return q.Start
	}
	// A zone that is unknown here counts as UTC, and the server then refuses or follows it.
	zone, _ := calendar.Load(q.Zone, q.ZoneRules)
	ticks := calendar.NewTicks(q.Start, max(q.Step, 1), zone)
	return ticks.Time(ticks.Through(cutoff - 1))
}
