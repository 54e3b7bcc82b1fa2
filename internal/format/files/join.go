package files

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
)

// IsPart reports whether v holds only a range of keys of its query.
func (v Verified) IsPart() bool {
	return v.Manifest != nil && (len(v.Manifest.Query.After) > 0 || len(v.Manifest.Query.Through) > 0)
}

// IsPlanned reports whether v is a part of a split job, even the only one.
func (v Verified) IsPlanned() bool {
	return v.Manifest != nil && (!v.Manifest.Planned.IsZero() || !v.Manifest.JobMinimum.IsZero())
}

// Join proves that parts, in any order, are one job with no gap and no overlap,
// and returns the trailer that the job would have had in one piece.
//
// Each part was checked to lie within its range of keys and to match its trailer.
// So it remains to show that the ranges, laid end to end, cover all keys.
func Join(parts []Verified) (whole result.Trailer, err error) {
	if len(parts) == 0 {
		return whole, errors.New("there is no part")
	}
	if err := checkOneJob(parts); err != nil {
		return whole, err
	}
	parts = slices.SortedStableFunc(slices.Values(parts), func(a, b Verified) int {
		if order := bytes.Compare(a.Manifest.Query.After, b.Manifest.Query.After); order != 0 {
			return order
		}
		return compareEnds(a.Manifest.Query.Through, b.Manifest.Query.Through)
	})
	for i, part := range parts {
		if i == 0 && len(part.Manifest.Query.After) > 0 {
			return whole, fmt.Errorf("gap: no part holds the series up to %v, where %s begins",
				part.Manifest.Query.After, part.Name)
		}
		if i > 0 {
			switch before := parts[i-1]; {
			case len(before.Manifest.Query.Through) == 0 ||
				bytes.Compare(before.Manifest.Query.Through, part.Manifest.Query.After) > 0:
				return whole, fmt.Errorf("overlap: %s begins before %s ends", part.Name, before.Name)
			case !bytes.Equal(before.Manifest.Query.Through, part.Manifest.Query.After):
				return whole, fmt.Errorf("gap: no part holds the series after %v, where %s ends, "+
					"up to %v, where %s begins",
					before.Manifest.Query.Through, before.Name, part.Manifest.Query.After, part.Name)
			}
		}
		if i == len(parts)-1 && len(part.Manifest.Query.Through) > 0 {
			return whole, fmt.Errorf("gap: no part holds the series after %v, where %s ends",
				part.Manifest.Query.Through, part.Name)
		}
		whole.Join(part.Trailer.Through(part.Manifest.Query.Through))
	}
	return whole, nil
}

// checkOneJob reports how parts differ in more than their ranges of keys.
func checkOneJob(parts []Verified) error {
	var table Verified // the first part that has columns
	for _, part := range parts {
		first, m := parts[0], part.Manifest
		switch {
		case m == nil:
			return fmt.Errorf("%s has no manifest, so its range of keys is unknown", part.Name)
		case m.Query.AfterTime != nil:
			return fmt.Errorf("%s begins inside a series, and trailers join only between two", part.Name)
		case m.Cluster != first.Manifest.Cluster && m.Cluster != "" && first.Manifest.Cluster != "":
			return fmt.Errorf("%s and %s come from different clusters", first.Name, part.Name)
		case !m.Query.sameJob(&first.Manifest.Query):
			return fmt.Errorf("%s and %s are not parts of one job: their selectors, times, steps or shards differ",
				first.Name, part.Name)
		case m.Format == "ndjson" || m.Format == "native":
		case table.Manifest == nil:
			table = part
		case !slices.Equal(m.LabelColumns, table.Manifest.LabelColumns):
			return fmt.Errorf("%s and %s have different label columns: %q and %q",
				table.Name, part.Name, table.Manifest.LabelColumns, m.LabelColumns)
		}
	}
	return checkOnePlan(parts)
}

// checkOnePlan finds a part that an earlier job has left, which may have had the same query and the same borders.
// A part that names no plan, as those of earlier releases do, must have begun after the others' plan was made.
func checkOnePlan(parts []Verified) error {
	newest := slices.MaxFunc(parts, func(a, b Verified) int { return a.Manifest.Planned.Compare(b.Manifest.Planned) })
	planned := newest.Manifest.Planned
	for _, part := range parts {
		m := part.Manifest
		if m.Planned.Equal(planned) || m.Planned.IsZero() && !m.Began.Before(planned.Truncate(time.Second)) {
			continue
		}
		return fmt.Errorf("%s is older than the plan of %s, which was made at %s; export that part again",
			part.Name, newest.Name, planned.Format(time.RFC3339))
	}
	return nil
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
		q.Zone == other.Zone && q.Lookback == other.Lookback &&
		q.PromQL == other.PromQL && slices.Equal(q.Shards, other.Shards) &&
		slices.Equal(slices.Sorted(slices.Values(q.Match)), slices.Sorted(slices.Values(other.Match)))
}
