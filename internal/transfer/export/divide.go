package export

import (
	"bytes"
	"cmp"
	"context"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// divide cuts the query into lanes.
// For a bucket it always asks a server, which shows that the job can run.
func (r *exportRun) divide(ctx context.Context) (err error) {
	var survey result.Survey
	switch {
	case r.InCluster:
		survey, err = r.driverJob().Divide(ctx)
	case r.toBucket() && !r.format.folder && r.Parallel > 1:
		r.Notify("a single file in a bucket is written from start to end, so --parallel does nothing")
		survey, err = r.Client.Survey(ctx, r.query(), 1)
	case r.Parallel > 1 && !r.splitsLater():
		survey, err = r.Client.SurveyBy(ctx, r.query(), r.Parallel, result.ByWork)
	case r.toBucket():
		survey, err = r.Client.Survey(ctx, r.query(), 1)
	}
	if err != nil {
		return err
	}
	r.checkpoint.Cluster = cmp.Or(survey.Cluster, r.checkpoint.Cluster)
	for i := range len(survey.Borders) + 1 {
		r.checkpoint.Lanes = append(r.checkpoint.Lanes, newLaneState(keyRange(r.Query, survey.Borders, i)))
	}
	return nil
}

func newLaneState(part fetch.Query) laneState {
	return laneState{State: result.State{Position: part.After.Clone()}, Through: part.Through}
}

// query returns the job's query, which only the cluster that has answered so far may answer.
func (r *exportRun) query() fetch.Query {
	query := r.Query
	query.Cluster = r.checkpoint.Cluster
	return query
}

// restOf returns the query for what a lane still lacks.
func (r *exportRun) restOf(lane laneState) fetch.Query {
	query := r.query()
	query.After, query.Through = lane.State.Position, lane.Through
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
