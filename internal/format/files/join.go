package files

import (
	"bytes"
	"fmt"
	"slices"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
)

// IsPart reports whether v holds only a range of keys of its query.
func (v Verified) IsPart() bool {
	return v.Query != nil && (len(v.Query.After) > 0 || len(v.Query.Through) > 0)
}

// Join proves that parts, in any order, are one job with no gap and no overlap,
// and returns the trailer that the job would have had in one piece.
//
// Each part was checked to lie within its range of keys and to match its trailer.
// So it remains to show that the ranges, laid end to end, cover all keys.
func Join(parts []Verified) (whole result.Trailer, err error) {
	for _, part := range parts {
		if part.Query == nil {
			return whole, fmt.Errorf("%s has no manifest, so its range of keys is unknown", part.Name)
		}
		if part.Query.AfterTime != nil {
			return whole, fmt.Errorf("%s begins inside a series, and trailers join only between two", part.Name)
		}
		if first := parts[0]; part.Cluster != first.Cluster && part.Cluster != "" && first.Cluster != "" {
			return whole, fmt.Errorf("%s and %s come from different clusters", first.Name, part.Name)
		}
		if !part.Query.sameJob(parts[0].Query) {
			return whole, fmt.Errorf("%s and %s are not parts of one job: "+
				"their selectors, times, steps or shards differ",
				parts[0].Name, part.Name)
		}
	}
	parts = slices.SortedStableFunc(slices.Values(parts), func(a, b Verified) int {
		if order := bytes.Compare(a.Query.After, b.Query.After); order != 0 {
			return order
		}
		return compareEnds(a.Query.Through, b.Query.Through)
	})
	for i, part := range parts {
		if i == 0 && len(part.Query.After) > 0 {
			return whole, fmt.Errorf("gap: no part holds the series up to %v, where %s begins",
				part.Query.After, part.Name)
		}
		if i > 0 {
			switch before := parts[i-1]; {
			case len(before.Query.Through) == 0 || bytes.Compare(before.Query.Through, part.Query.After) > 0:
				return whole, fmt.Errorf("overlap: %s begins before %s ends", part.Name, before.Name)
			case !bytes.Equal(before.Query.Through, part.Query.After):
				return whole, fmt.Errorf("gap: no part holds the series after %v, where %s ends, "+
					"up to %v, where %s begins",
					before.Query.Through, before.Name, part.Query.After, part.Name)
			}
		}
		if i == len(parts)-1 && len(part.Query.Through) > 0 {
			return whole, fmt.Errorf("gap: no part holds the series after %v, where %s ends",
				part.Query.Through, part.Name)
		}
		whole.Join(part.Trailer.Through(part.Query.Through))
	}
	return whole, nil
}

// compareEnds orders the ends of ranges, where an empty one lies after all keys.
func compareEnds(a, b series.Key) int {
	if len(a) == 0 || len(b) == 0 {
		return len(b) - len(a)
	}
	return bytes.Compare(a, b)
}

func (q *Query) sameJob(other *Query) bool {
	return q.Start == other.Start && q.End == other.End && q.Step == other.Step && q.Agg == other.Agg &&
		q.PromQL == other.PromQL && slices.Equal(q.Shards, other.Shards) &&
		slices.Equal(slices.Sorted(slices.Values(q.Match)), slices.Sorted(slices.Values(other.Match)))
}
