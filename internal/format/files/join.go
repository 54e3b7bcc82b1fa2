package files

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// ErrUnproven marks parts that meet, but whose manifests cannot show that they are one result.
var ErrUnproven = errors.New("not proven")

// IsPart reports whether v holds only a range of its job's keys.
func (v Verified) IsPart() bool {
	m := v.Manifest
	return m != nil && (!bytes.Equal(m.Query.After, m.JobKeys.After) || !bytes.Equal(m.Query.Through, m.JobKeys.Through))
}

// IsPlanned reports whether v is a part of a split job, even the only one.
func (v Verified) IsPlanned() bool {
	return v.Manifest != nil && (!v.Manifest.Planned.IsZero() || !v.Manifest.JobMinimum.IsZero())
}

// Join proves that parts, in any order, are one job with no gap and no overlap,
// and returns the trailer that the job would have had in one piece.
//
// Each part was checked to lie within its range of keys and to match its trailer.
// So it remains to show that the ranges, laid end to end, cover the job's keys.
// With ErrUnproven, the trailer is valid.
func Join(parts []Verified) (whole result.Trailer, err error) {
	if len(parts) == 0 {
		return whole, errors.New("there is no part")
	}
	if err := checkOneJob(parts); err != nil {
		return whole, err
	}
	parts = inKeyOrder(parts)
	for i, part := range parts {
		if i > 0 && part.Manifest.Query.beginsInside(parts[i-1].Manifest.Query.Through) {
			return result.Trailer{}, fmt.Errorf("overlap: %s begins before %s ends", part.Name, parts[i-1].Name)
		}
		whole.Join(part.Trailer.Through(part.Manifest.Query.Through))
	}
	return whole, cmp.Or(CheckNoGap(parts), checkUnexpired(parts), checkOneCutoff(parts))
}

// CheckNoGap fails if some of the job's keys lie in none of the parts, which have manifests and may overlap.
func CheckNoGap(parts []Verified) error {
	parts = inKeyOrder(parts)
	furthest := parts[0]
	if after := furthest.Manifest.Query.After; !bytes.Equal(after, furthest.Manifest.JobKeys.After) {
		return fmt.Errorf("gap: no part holds the series up to %v, where %s begins", after, furthest.Name)
	}
	for _, part := range parts[1:] {
		q, end := &part.Manifest.Query, furthest.Manifest.Query.Through
		if !q.beginsInside(end) && !bytes.Equal(q.After, end) {
			return fmt.Errorf("gap: no part holds the series after %v, where %s ends, up to %v, where %s begins",
				end, furthest.Name, q.After, part.Name)
		}
		if compareEnds(q.Through, end) > 0 {
			furthest = part
		}
	}
	if end := furthest.Manifest.Query.Through; !bytes.Equal(end, furthest.Manifest.JobKeys.Through) {
		return fmt.Errorf("gap: no part holds the series after %v, where %s ends", end, furthest.Name)
	}
	return nil
}

func inKeyOrder(parts []Verified) []Verified {
	return slices.SortedStableFunc(slices.Values(parts), func(a, b Verified) int {
		p, q := &a.Manifest.Query, &b.Manifest.Query
		return cmp.Or(bytes.Compare(p.After, q.After), compareEnds(p.Through, q.Through))
	})
}

// beginsInside reports whether q begins before the end of another range of keys.
func (q *Query) beginsInside(end series.Key) bool {
	return len(end) == 0 || bytes.Compare(q.After, end) < 0
}

// checkUnexpired fails if some part has samples of a time that had expired when another was exported.
func checkUnexpired(parts []Verified) error {
	oldest := slices.MinFunc(parts, func(a, b Verified) int { return cmp.Compare(a.oldest(), b.oldest()) })
	for _, part := range parts {
		if from := part.Manifest.WholeFrom; from != nil && oldest.oldest() < *from {
			return fmt.Errorf("%s has samples from before %s, which had expired when %s was exported, so only some series have them; "+
				"export the first of the two again", oldest.Name, result.FormatTime(*from), part.Name)
		}
	}
	return nil
}

// checkOneCutoff fails if the steps of one part have looked back at time that had expired for another's.
// A step with most Aggs does not look back.
func checkOneCutoff(parts []Verified) error {
	latest := slices.MaxFunc(parts, func(a, b Verified) int { return cmp.Compare(a.cutoff(), b.cutoff()) })
	if !stream.Agg(latest.Manifest.Query.Agg).LooksBack() {
		return nil
	}
	if latest.cutoff() == series.MinTime {
		return checkCutoffsRecorded(parts)
	}
	for _, part := range parts {
		switch {
		case part.Manifest.Cutoff == nil:
			return fmt.Errorf("%s may count samples from before %s, which had expired when %s was exported; an earlier release "+
				"did not record that, so export the first of the two again, with an upgraded client and server",
				part.Name, result.FormatTime(latest.cutoff()), latest.Name)
		case part.cutoff() < latest.cutoff():
			return fmt.Errorf("%s counts samples from before %s, which had expired when %s was exported, so only some series count them; "+
				"export the first of the two again", part.Name, result.FormatTime(latest.cutoff()), latest.Name)
		}
	}
	return nil
}

// checkCutoffsRecorded is for the manifests of 3d8839f and the releases before it.
func checkCutoffsRecorded(parts []Verified) error {
	for _, part := range parts {
		if part.Manifest.Query.HasSteps() && part.Manifest.Cutoff == nil {
			return fmt.Errorf("%w: an earlier release did not record the retention cutoff of %s, "+
				"so the parts' steps may count different days; export that part again", ErrUnproven, part.Name)
		}
	}
	return nil
}

func (v Verified) cutoff() int64 {
	if v.Manifest.Cutoff == nil {
		return series.MinTime
	}
	return *v.Manifest.Cutoff
}

func (v Verified) oldest() int64 {
	if !v.times.any {
		return series.MaxTime
	}
	return v.times.min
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
	return cmp.Or(checkOneCalendar(parts), checkOnePlan(parts))
}

// checkOneCalendar finds parts of one query whose clients had other rules for its zone.
func checkOneCalendar(parts []Verified) error {
	var first Verified
	var firstZone *calendar.Zone
	for _, part := range parts {
		q := part.Manifest.Query
		if q.ZoneRules == "" {
			continue
		}
		zone, err := calendar.Load(q.Zone, q.ZoneRules)
		if q.PromQL != "" { // its offsets can reach any time
			q.Start, q.End = series.MinTime, series.MaxTime
		}
		switch {
		case err != nil:
			return fmt.Errorf("%s: %w", part.Name, err)
		case firstZone == nil:
			first, firstZone = part, zone
		case q.ZoneRules != first.Manifest.Query.ZoneRules && !zone.Agrees(firstZone, q.Start, min(q.End, series.MaxTime)):
			return fmt.Errorf("%s and %s follow different rules of %s, from different releases of tzdata; "+
				"export them on one machine, or with --plan", first.Name, part.Name, q.Zone)
		}
	}
	return nil
}

// checkOnePlan finds a part that an earlier job has left, which may have had the same query and the same borders.
func checkOnePlan(parts []Verified) error {
	newest := slices.MaxFunc(parts, func(a, b Verified) int { return a.Manifest.Planned.Compare(b.Manifest.Planned) })
	planned := newest.Manifest.Planned
	for _, part := range parts {
		if !part.Manifest.FollowsPlan(planned) {
			return fmt.Errorf("%s is older than the plan of %s, which was made at %s; export that part again",
				part.Name, newest.Name, planned.Format(time.RFC3339))
		}
	}
	return nil
}

// FollowsPlan reports whether m counts as a part of the plan that was made at a time.
// One that names no plan, as those of earlier releases do, must have begun after that.
func (m *Manifest) FollowsPlan(made time.Time) bool {
	return m.Planned.Equal(made) || m.Planned.IsZero() && !m.Began.Before(made.Truncate(time.Second))
}

// compareEnds orders the ends of ranges, where an empty one lies after all keys.
func compareEnds(a, b series.Key) int {
	if len(a) == 0 || len(b) == 0 {
		return len(b) - len(a)
	}
	return bytes.Compare(a, b)
}

func (q *Query) sameJob(other *Query) bool {
	return q.Start == other.Start && q.End == other.End && q.Step == other.Step && q.Months == other.Months && q.Agg == other.Agg &&
		q.Zone == other.Zone && q.Lookback == other.Lookback &&
		q.PromQL == other.PromQL && q.Scope == other.Scope && slices.Equal(q.Shards, other.Shards) && q.ShardCount == other.ShardCount &&
		slices.Equal(slices.Sorted(slices.Values(q.Match)), slices.Sorted(slices.Values(other.Match)))
}
