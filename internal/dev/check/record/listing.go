package record

import (
	"fmt"
	"maps"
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

// JudgeValues judges a whole list of one label's values in the same way.
func (r *Record) JudgeValues(name string, q wire.Query, began Tick, label string, listed []string) {
	due := map[string]bool{} // of the values that were sent
	for _, s := range r.series {
		if value := s.Labels.Get(label); value != "" && q.Selects(s.Labels) {
			if sent, answered := s.written(began); sent {
				due[value] = due[value] || answered
			}
		}
	}
	want := slices.DeleteFunc(slices.Sorted(maps.Keys(due)), func(value string) bool {
		return !due[value] && !slices.Contains(listed, value)
	})
	r.tally.Require(Listed, slices.Equal(listed, want), "%s, begun at tick %d: got %.500q, want %.500q",
		name, began, fmt.Sprint(listed), fmt.Sprint(want))
}

// written reports whether any sample has been sent, and whether one had been answered by a tick.
func (s *Series) written(by Tick) (sent, answered bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.claims, func(c sentValue) bool { return c.sent != 0 }),
		slices.ContainsFunc(s.claims, func(c sentValue) bool { return c.answered.before(by) })
}
