package selector

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// Excludes reports whether f and other are sure to pick no series in common.
// It sees that only where one spells out the values of a label, and the other refuses them all.
func (f Filter) Excludes(other Filter) bool {
	for _, a := range f {
		for _, b := range other {
			if !refusesValuesOf(a, b) && !refusesValuesOf(b, a) {
				return false
			}
		}
	}
	return true
}

func refusesValuesOf(refusing, spelling []*Compiled) bool {
	return slices.ContainsFunc(spelling, func(s *Compiled) bool {
		var values []string
		switch s.Type {
		case labels.MatchEqual:
			values = []string{s.Value}
		case labels.MatchRegexp:
			values = s.SetMatches()
		default:
		}
		return len(values) > 0 && slices.ContainsFunc(refusing, func(r *Compiled) bool {
			return r.Name == s.Name && !slices.ContainsFunc(values, r.Matches)
		})
	})
}
