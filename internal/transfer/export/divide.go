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
	rangesPerTask = 4
	// rangeSeriesDays is the least that is worth a range, and so a file, of its own: a few row groups.
	rangeSeriesDays = 2000
)

// divide cuts the query into lanes, and saves the first checkpoint.
func (r *run) divide(ctx context.Context) error {
	var borders []series.Key
	if count := r.laneCount(); count > 1 {
		query := r.Query
		query.Cluster = r.checkpoint.Cluster
		survey, err := r.Client.SurveyBy(ctx, query, count, result.ByWork)
		if err != nil {
			return err
		}
		borders, r.checkpoint.Cluster = survey.Borders, survey.Cluster
		if r.InCluster && r.Parallel == 0 {
			const day = 24 * 60 * 60 * 1000
			borders = thin(borders, survey.Series*((query.End-query.Start)/day+1)/rangeSeriesDays)
		}
		if r.InCluster {
			borders = slices.CompactFunc(borders, func(a, b series.Key) bool { return bytes.Equal(a, b) })
		}
	}
	for i := range len(borders) + 1 {
		part := keyRange(r.Query, borders, i)
		lane := laneState{State: result.State{Position: part.After.Clone()}, Through: part.Through}
		r.checkpoint.Lanes = append(r.checkpoint.Lanes, lane)
	}
	return r.destination.save(&r.checkpoint)
}

func (r *run) laneCount() int {
	switch {
	case r.InCluster && combinesSeries(r.Query):
		return 1
	case r.InCluster:
		return rangesPerTask * r.tasksAtOnce()
	case r.toBucket() && !r.format.folder && r.Parallel > 1:
		r.Notify("a single file in a bucket is written from start to end, so --parallel does nothing")
		return 1
	}
	return r.Parallel
}

func (r *run) tasksAtOnce() int { return cmp.Or(r.Parallel, tasksFor(r.workers)) }

// combinesSeries is false for a query that does not compile, which the servers then explain.
func combinesSeries(q fetch.Query) bool {
	plan, err := promql.Compile(stream.Request{Query: q.PromQL, Start: q.Start, End: q.End, Step: q.Step, Zone: q.Zone})
	return q.PromQL != "" && err == nil && plan.CombinesSeries()
}

// thin picks the borders of at most that many even parts.
func thin(borders []series.Key, parts int64) (kept []series.Key) {
	all := int64(len(borders) + 1)
	parts = min(parts, all)
	for i := int64(1); i < parts; i++ {
		kept = append(kept, borders[i*all/parts-1])
	}
	return kept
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
