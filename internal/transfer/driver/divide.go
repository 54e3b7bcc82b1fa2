package driver

import (
	"bytes"
	"context"
	"slices"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// A job's ranges are done in rounds, with one range of each round for each task. Later rounds have smaller ranges, so
// fast workers do more than slow ones, and all end at about the same time, also when one has had to begin again.
// Neighbouring ranges belong to different rounds, since some metrics keep the links busy, and others the cores.
// With three tasks and two rounds, the ranges have these weights, in the order of their keys:
//
//	5 3 5 3 5 3

// roundWeights has, for each number of rounds, the weight of a range in each round.
var roundWeights = [maxRounds + 1][]int{1: {4}, 2: {5, 3}, 3: {6, 4, 2}, 4: {6, 5, 3, 2}}

const (
	// MaxTasks limits Job.Tasks.
	MaxTasks = result.MaxParts / maxRounds

	// maxRounds bounds the work that a failure loses. More would cost the storage nodes, which each open a scan for each range.
	maxRounds = 4
	// slicesPerRange is the mean of the ranges' weights.
	slicesPerRange = 4
	// taskSeriesDays is the least that is worth a task, and so a file, of its own: a few row groups.
	taskSeriesDays = 2000
	// A further round is worth its files and scans while each range keeps rangeSeriesDays, and scanSeriesDays of each shard.
	rangeSeriesDays, scanSeriesDays = 20_000, 250
)

// Divide returns a survey whose borders cut the job into ranges. A query that combines series has only one.
func (j Job) Divide(ctx context.Context) (result.Survey, error) {
	if combinesSeries(j.Query) {
		return result.Survey{}, nil
	}
	tasks := j.tasksAtOnce()
	ranges := maxRounds * tasks
	survey, err := j.Client.SurveyBy(ctx, j.Query, min(slicesPerRange*ranges, result.MaxParts), result.ByWork)
	if err != nil {
		return survey, err
	}
	if j.Tasks == 0 {
		days := (j.Query.End-j.Query.Start)/calendar.Day + 1
		ranges = rangesFor(tasks, survey.Series*days, survey.SeriesOnShards*days/int64(max(len(survey.Shards), 1)))
	}
	survey.Borders = taper(survey.Borders, ranges, tasks)
	return survey, nil
}

// rangesFor returns how many ranges a job is worth, given its days of series in all and on one shard.
func rangesFor(tasks int, seriesDays, onShard int64) int {
	rounds := min(seriesDays/rangeSeriesDays, onShard/scanSeriesDays) / int64(tasks)
	return int(min(min(max(rounds, 1), maxRounds)*int64(tasks), seriesDays/taskSeriesDays))
}

// weightsFor returns the weight of a range in each round.
func weightsFor(ranges, tasks int) []int {
	return roundWeights[min(max((ranges+tasks-1)/tasks, 1), maxRounds)]
}

// taper joins equal slices into at most that many ranges, each of the weight of its round. between holds the slices' borders.
func taper(between []series.Key, ranges, tasks int) (borders []series.Key) {
	weights, total, before := weightsFor(ranges, tasks), 0, 0
	for i := range ranges {
		total += weights[i%len(weights)]
	}
	for i := range ranges - 1 {
		before += weights[i%len(weights)]
		borders = append(borders, between[max(before*(len(between)+1)/total, 1)-1])
	}
	return slices.CompactFunc(borders, func(a, b series.Key) bool { return bytes.Equal(a, b) })
}

// inTurn returns a lane for each range that is not done, round by round.
func inTurn(ranges []Range, tasks int) (lanes []*laneSchedule) {
	rounds := len(weightsFor(len(ranges), tasks))
	for i, r := range ranges {
		if !r.Done {
			lanes = append(lanes, &laneSchedule{index: i})
		}
	}
	slices.SortStableFunc(lanes, func(a, b *laneSchedule) int { return a.index%rounds - b.index%rounds })
	return lanes
}

// combinesSeries is false for a query that does not compile, which the servers then explain.
func combinesSeries(q fetch.Query) bool {
	plan, err := promql.Compile(stream.Query{
		PromQL: q.PromQL, Step: q.Step, Zone: q.Zone, ZoneRules: q.ZoneRules,
		Request: stream.Request{Start: q.Start, End: q.End},
	}, selector.Unlimited())
	return q.PromQL != "" && err == nil && plan.CombinesSeries()
}
