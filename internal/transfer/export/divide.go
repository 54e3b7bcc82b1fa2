package export

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

const (
	// rangesPerTask lets fast workers do more than slow ones, and bounds the work that a failure loses.
	// More would cost the storage nodes, which each open a scan for each range.
	rangesPerTask = 4
	// rangeSeriesDays is the least that is worth a range, and so a file, of its own: a few row groups.
	rangeSeriesDays = 2000
)

// divide cuts the query into lanes, and saves the first checkpoint.
func (r *run) divide(ctx context.Context) (err error) {
	var borders []series.Key
	switch {
	case r.InCluster && !combinesSeries(r.Query):
		borders, err = r.taskBorders(ctx)
	case r.InCluster || r.Parallel <= 1:
	case r.toBucket() && !r.format.folder:
		r.Notify("a single file in a bucket is written from start to end, so --parallel does nothing")
	default:
		var survey result.Survey
		survey, err = r.survey(ctx, r.Parallel)
		borders = survey.Borders
	}
	if err != nil {
		return err
	}
	for i := range len(borders) + 1 {
		part := keyRange(r.Query, borders, i)
		lane := laneState{State: result.State{Position: part.After.Clone()}, Through: part.Through}
		r.checkpoint.Lanes = append(r.checkpoint.Lanes, lane)
	}
	return r.destination.save(&r.checkpoint)
}

func (r *run) survey(ctx context.Context, parts int) (result.Survey, error) {
	query := r.Query
	query.Cluster = r.checkpoint.Cluster
	survey, err := r.Client.SurveyBy(ctx, query, parts, result.ByWork)
	r.checkpoint.Cluster = cmp.Or(survey.Cluster, query.Cluster)
	return survey, err
}

func (r *run) taskBorders(ctx context.Context) ([]series.Key, error) {
	survey, err := r.survey(ctx, result.MaxParts)
	if err != nil {
		return nil, err
	}
	ranges := rangesPerTask * r.tasksAtOnce()
	if r.Parallel == 0 {
		const day = 24 * 60 * 60 * 1000
		seriesDays := survey.Series * ((r.Query.End-r.Query.Start)/day + 1)
		ranges = int(min(int64(ranges), seriesDays/rangeSeriesDays))
	}
	return taper(survey.Borders, ranges), nil
}

// taper joins equal slices into at most that many ranges, of which the later ones are smaller. Tasks take them in
// order, so they end at about the same time, also when one has had to begin again. between holds the slices' borders.
func taper(between []series.Key, ranges int) (borders []series.Key) {
	weight := func(i int) int { return [rangesPerTask]int{6, 5, 3, 2}[i*rangesPerTask/ranges] }
	total, before := 0, 0
	for i := range ranges {
		total += weight(i)
	}
	for i := range ranges - 1 {
		before += weight(i)
		borders = append(borders, between[max(before*(len(between)+1)/total, 1)-1])
	}
	return slices.CompactFunc(borders, func(a, b series.Key) bool { return bytes.Equal(a, b) })
}

func (r *run) tasksAtOnce() int { return cmp.Or(r.Parallel, tasksFor(r.workers)) }

// combinesSeries is false for a query that does not compile, which the servers then explain.
func combinesSeries(q fetch.Query) bool {
	plan, err := promql.Compile(stream.Request{Query: q.PromQL, Start: q.Start, End: q.End, Step: q.Step, Zone: q.Zone})
	return q.PromQL != "" && err == nil && plan.CombinesSeries()
}

// restOf returns the query for what a lane still lacks.
func (r *run) restOf(lane laneState) fetch.Query {
	query := r.Query
	query.After, query.Through, query.Cluster = lane.State.Position, lane.Through, r.checkpoint.Cluster
	return query
}

// keyRange returns the i-th of the parts that borders cut query into. The parts
// always make up exactly the query, even if a border lies outside it.
func keyRange(query fetch.Query, borders []series.Key, i int) fetch.Query {
	if i > 0 {
		if after := series.After(borders[i-1], nil); after.Covers(query.After) {
			query.After = after
		}
	}
	if i < len(borders) && (len(query.Through) == 0 || bytes.Compare(borders[i], query.Through) < 0) {
		query.Through = borders[i]
	}
	return query
}
