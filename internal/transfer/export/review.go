package export

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/transfer/encode"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// errRejected marks a result that arrived whole, but is not to be published.
var errRejected = errors.New("nothing is published")

// An emptyError rejects a result without any series, where there was no data before either.
type emptyError struct{ error }

func (e emptyError) Unwrap() error { return e.error }

// review looks for the signs of a mistyped selector or label in a whole result, before it is published.
func (r *exportRun) review() error {
	if err := r.checkpoint.checkUnexpired(); err != nil {
		return err
	}
	r.Client.Warn(r.checkpoint.Warnings) // an earlier run may have been told
	found := r.checkpoint.trailer().Totals
	replaced, err := r.destination.earlier()
	if err != nil {
		return err
	}
	if err := r.checkReplaces(replaced); err != nil {
		return err
	}
	mayBeComplete := replaced.manifest == nil && replaced.holdsData || replaced.manifest != nil && !replaced.manifest.Trailer.Partial()
	if shards := r.checkpoint.trailer().Unconfirmed; len(shards) > 0 && mayBeComplete {
		return reject("shard %d has no quorum, and an export with unconfirmed samples never replaces a complete one, "+
			"not even with --overwrite; %s stays as it is, so choose another --out", shards[0], r.Out)
	}
	switch err := r.checkMinimum(found, replaced); {
	case err != nil:
		return err
	case r.Minimum.IsZero() && found.Series == 0 && replaced.holdsData:
		return reject("no series matches in this range, and %s holds data (--min-series 0 replaces it)", r.Out)
	case found.Series == 0:
		r.Notify("warning: no series matches in this range, so the export is empty")
		return nil
	}
	var filled encode.ColumnSet
	for _, lane := range r.checkpoint.Lanes {
		if filled |= lane.Columns; lane.kept != nil {
			return nil // the export that wrote it has warned
		}
	}
	for i, label := range r.LabelColumns {
		if filled&(1<<i) == 0 {
			r.Notify(fmt.Sprintf("warning: no series has the label %q, so its column is empty", label))
		}
	}
	return nil
}

func (r *exportRun) checkMinimum(found series.Totals, was earlier) error {
	switch err := r.Minimum.Check(found); {
	case err == nil:
		return nil
	case found.Series == 0 && !was.holdsData:
		return emptyError{reject("%v", err)}
	default:
		return reject("%v", err)
	}
}

// checkReplaces keeps what may be another cluster's only backup, or the work of another job with the same --out.
func (r *exportRun) checkReplaces(replaced earlier) error {
	if err := r.checkReadable(replaced); err != nil {
		return err
	}
	was, other := replaced.manifest, ""
	switch {
	case r.Overwrite || was == nil:
	case was.Cluster != "" && r.checkpoint.Cluster != "" && was.Cluster != r.checkpoint.Cluster:
		other = fmt.Sprintf("another cluster, %.64q", was.Cluster)
	case replaced.holdsData && zonesDiffer(was.DateZone, r.DateZone, was.Query, r.checkpoint.Spec.Query):
		other = fmt.Sprintf("days in another time zone, %.64s", was.DateZone)
	case replaced.holdsData:
		other = cmp.Or(otherQuery(was.Query, r.checkpoint.Spec.Query), r.otherPart(was), longerRange(was, r.checkpoint.Spec.Query, r.checkpoint.Began))
	}
	if other == "" {
		return nil
	}
	return reject("%s is an export of %s; choose another --out, or add --overwrite", r.Out, other)
}

// checkReadable does not reject the work, since the manifest may be read at the next try.
func (j Job) checkReadable(replaced earlier) error {
	if replaced.unreadable == nil || j.Overwrite {
		return nil
	}
	return fault.New(fault.BadRequest, "%s may be an export of another cluster or query, since its manifest cannot be read: %v; "+
		"choose another --out, or add --overwrite", j.Out, replaced.unreadable)
}

// otherQuery says how was differs from now, unless the two can be one job on different days.
// A job's range of time moves, and so do the borders of its parts.
func otherQuery(was, now files.Query) string {
	switch {
	case was.PromQL != now.PromQL && was.PromQL != "":
		return fmt.Sprintf("another query, %.200q", was.PromQL)
	case was.PromQL != now.PromQL || !sameSet(was.Match, now.Match):
		return fmt.Sprintf("other series, %.200s", strings.Join(was.Match, " and "))
	case was.Scope != now.Scope:
		return "a token that sees " + fetch.DescribeScope(was.Scope)
	case was.Step != now.Step || was.Months != now.Months || was.Agg != now.Agg:
		return "another --step or --agg"
	case !sameSet(was.Shards, now.Shards):
		return "other shards"
	case was.ShardCount != now.ShardCount:
		return "those shards at another --shard-count"
	case was.Zone != now.Zone || isDay(was) && isDay(now) && was.Start != now.Start && was.Start < now.End && now.Start < was.End:
		return "days in another time zone"
	}
	return ""
}

// otherPart says that was has series which this run leaves to other parts of its job.
// Only from one run of a split job to the next may the borders move, and that has another plan or another range of time.
func (r *exportRun) otherPart(was *files.Manifest) string {
	old, now := was.Query, r.checkpoint.Spec.Query
	reachesEnd := len(now.Through) == 0 || len(old.Through) > 0 && bytes.Compare(old.Through, now.Through) <= 0
	switch {
	case reachesEnd && series.After(old.After, old.AfterTime).Covers(series.After(now.After, now.AfterTime)):
	case len(old.After) == 0 && len(old.Through) == 0:
		return "all the series, of which this is only a part"
	case was.FollowsPlan(r.Planned) && old.Start == now.Start && old.End == now.End:
		return "another part of this job"
	}
	return ""
}

// longerRange says that was covers clearly more time than now. A job's days and months differ by less.
// Only the time from 1970 until was finished counts, so that a range from the beginning until now may replace all time.
func longerRange(was *files.Manifest, now files.Query, began time.Time) string {
	from, to := max(was.Query.Start, 0), min(was.Query.End, cmp.Or(was.Finished, time.Now()).UnixMilli())
	if length := max(now.End-max(now.Start, 0), 0); length >= (to-from)/4*3 {
		return ""
	}
	// A time-weighted mean ends at the present, so the range of a job's next day or month begins short.
	isSoFar := stream.Agg(now.Agg) == stream.TimeWeighted && now.End >= began.Add(-time.Minute).UnixMilli()
	if isSoFar && now.Start > was.Query.End {
		return ""
	}
	return fmt.Sprintf("a longer range of time, %s to %s", result.FormatTime(from), result.FormatTime(to))
}

// zonesDiffer reports whether two zones' clocks differ at a bound of some query. Names do not tell: UTC is also Etc/UTC.
func zonesDiffer(a, b string, queries ...files.Query) bool {
	if a == "" || b == "" || a == b {
		return false
	}
	first, firstErr := time.LoadLocation(a)
	second, secondErr := time.LoadLocation(b)
	differAt := func(ms int64) bool {
		_, firstOffset := time.UnixMilli(ms).In(first).Zone()
		_, secondOffset := time.UnixMilli(ms).In(second).Zone()
		return firstOffset != secondOffset
	}
	return firstErr != nil || secondErr != nil ||
		slices.ContainsFunc(queries, func(q files.Query) bool { return differAt(q.Start) || differAt(q.End) })
}

// isDay reports whether q's range can be a day of some zone's calendar. Two days of one zone never overlap.
func isDay(q files.Query) bool {
	const zoneUnit, hour = 15 * 60_000, 60 * 60_000
	length := q.End - q.Start + 1
	return q.Start%zoneUnit == 0 && length%zoneUnit == 0 && length >= 23*hour && length <= 25*hour
}

func sameSet[T cmp.Ordered](a, b []T) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}

func reject(format string, args ...any) error {
	return fmt.Errorf("%w; %w", fault.New(fault.BadRequest, format, args...), errRejected)
}
