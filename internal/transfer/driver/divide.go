package driver

import (
	"bytes"
	"context"
	"slices"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

const (
	// MaxTasks limits Job.Tasks.
	MaxTasks = result.MaxParts / rangesPerTask

	// rangesPerTask lets fast workers do more than slow ones, and bounds the work that a failure loses.
	// More would cost the storage nodes, which each open a scan for each range.
	rangesPerTask = 4
	// slicesPerRange is the mean of the ranges' weights.
	slicesPerRange = 4
	// rangeSeriesDays is the least that is worth a range, and so a file, of its own: a few row groups.
	rangeSeriesDays = 2000
)

// Divide returns a survey whose borders cut the job into ranges. A query that combines series has only one.
func (j Job) Divide(ctx context.Context) (result.Survey, error) {
	if combinesSeries(j.Query) {
		return result.Survey{}, nil
	}
	ranges := rangesPerTask * j.tasksAtOnce()
	survey, err := j.Client.SurveyBy(ctx, j.Query, min(slicesPerRange*ranges, result.MaxParts), result.ByWork)
	if err != nil {
		return survey, err
	}
	if j.Tasks == 0 {
		const day = 24 * 60 * 60 * 1000
		seriesDays := survey.Series * ((j.Query.End-j.Query.Start)/day + 1)
		ranges = int(min(int64(ranges), seriesDays/rangeSeriesDays))
	}
	survey.Borders = taper(survey.Borders, ranges)
	return survey, nil
}

// taper joins equal slices into at most that many ranges, in rounds of which the later ones are smaller. Tasks
// take them round by round, so they end at about the same time, also when one has had to begin again. Each round is
// spread over all keys, since some metrics keep the links busy, and others the cores. between holds the slices' borders.
func taper(between []series.Key, ranges int) (borders []series.Key) {
	total, before := 0, 0
	for i := range ranges {
		total += weightOf(i)
	}
	for i := range ranges - 1 {
		before += weightOf(i)
		borders = append(borders, between[max(before*(len(between)+1)/total, 1)-1])
	}
	return slices.CompactFunc(borders, func(a, b series.Key) bool { return bytes.Equal(a, b) })
}

func weightOf(index int) int { return [rangesPerTask]int{6, 5, 3, 2}[roundOf(index)] }

func roundOf(index int) int { return index % rangesPerTask }

// inTurn returns the indexes of the ranges that are not done, round by round.
func inTurn(ranges []Range) (unfinished []int) {
	for i, r := range ranges {
		if !r.Done {
			unfinished = append(unfinished, i)
		}
	}
	slices.SortStableFunc(unfinished, func(a, b int) int { return roundOf(a) - roundOf(b) })
	return unfinished
}

// combinesSeries is false for a query that does not compile, which the servers then explain.
func combinesSeries(q fetch.Query) bool {
	plan, err := promql.Compile(stream.Query{
		PromQL: q.PromQL, Step: q.Step, Zone: q.Zone, ZoneRules: q.ZoneRules,
		Request: stream.Request{Start: q.Start, End: q.End},
	})
	return q.PromQL != "" && err == nil && plan.CombinesSeries()
}
