package token

import (
	"cmp"
	"slices"
)

// Usage is what a token has done since its servers started.
type Usage struct {
	Name string `json:"name"`
	// Exports counts requests for exports and tasks, and Edits those that replace or delete.
	Exports int64 `json:"exports"`
	Edits   int64 `json:"edits"`
	// NewSeries counts the series that it has begun, and RecentSeries those of the last hour.
	NewSeries    int64 `json:"new_series"`
	RecentSeries int64 `json:"new_series_last_hour"`
	// RefusedSeries and RefusedExports count what its limits have kept out.
	RefusedSeries  int64 `json:"refused_series"`
	RefusedExports int64 `json:"refused_exports"`
	// IsAtLimit says that it may begin no series now.
	IsAtLimit bool `json:"at_limit"`
}

// Sum adds up the usage of each name, in order of name. It reorders parts.
func Sum(parts []Usage) (sums []Usage) {
	slices.SortFunc(parts, func(a, b Usage) int { return cmp.Compare(a.Name, b.Name) })
	for i, part := range parts {
		if i == 0 || part.Name != parts[i-1].Name {
			sums = append(sums, part)
			continue
		}
		sum := &sums[len(sums)-1]
		sum.Exports += part.Exports
		sum.Edits += part.Edits
		sum.NewSeries += part.NewSeries
		sum.RecentSeries += part.RecentSeries
		sum.RefusedSeries += part.RefusedSeries
		sum.RefusedExports += part.RefusedExports
		sum.IsAtLimit = sum.IsAtLimit || part.IsAtLimit
	}
	return sums
}
