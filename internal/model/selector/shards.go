package selector

import (
	"slices"

	"kestrelgrid.example/sluice/internal/model/series"
)

// Shards returns, in rising order, those that can hold a series which the selectors pick.
// isNarrow is false if any shard can, because some selector does not spell out its values of the placement's label.
func Shards(selectors []Selector, p series.Placement) (_ []int, isNarrow bool) {
	if p.By == "" {
		return nil, false
	}
	shards := []int{}
	for _, s := range selectors {
		values := s.Values(p.By)
		if values == nil {
			return nil, false
		}
		for _, value := range values {
			shards = append(shards, p.ShardOfValue([]byte(value)))
		}
	}
	slices.Sort(shards)
	return slices.Compact(shards), true
}
