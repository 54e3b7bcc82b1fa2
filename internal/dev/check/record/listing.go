package record

import (
	"slices"

	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

// JudgeListing judges a whole list of series, which was asked for at a tick by a query that covers all times.
func (r *Record) JudgeListing(name string, q wire.Query, began Tick, listed []wire.Labels) {
	for _, s := range r.series {
		shown := len(listed) > 0 && listed[0].Compare(s.Labels) == 0
		if shown {
			listed = listed[1:]
		}
		var sent, due bool
		if q.Selects(s.Labels) {
			sent, due = s.written(began)
		}
		if shown && !sent || !shown && due {
			r.tally.Broken(Listed, "%s, begun at tick %d: %.200s: listed in its place: %t, saved: %t", name, began, s.Labels, shown, due)
			return
		}
	}
	r.tally.Require(Listed, len(listed) == 0, "%s, begun at tick %d: %.200s is doubled, out of order or unknown", name, began, listed[:min(1, len(listed))])
}

// written reports whether any sample has been sent, and whether one had been answered by a tick.
func (s *Series) written(by Tick) (sent, answered bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.claims, func(c claim) bool { return c.sent != 0 }),
		slices.ContainsFunc(s.claims, func(c claim) bool { return c.answered.before(by) })
}
