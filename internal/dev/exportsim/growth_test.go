package exportsim

import (
	"bytes"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
)

// double splits every shard, and tells every server.
func (w *world) double() {
	for _, s := range w.servers {
		t := s.config.Topology.Snapshot()
		layout := t.Layout().Clone()
		layout.Shards = t.Shards
		for seats := range slices.Chunk(t.Spares(), 3) {
			layout.Seats[layout.Shards] = [...]string{seats[0].Name, seats[1].Name, seats[2].Name}
			layout.Shards++
		}
		if err := s.config.Topology.Replace(t.With(layout)); err != nil {
			w.t.Error(err)
		}
	}
}

// requireAllButGaps checks that the bucket lacks exactly what a partial trailer names. Its gaps lie between series.
func (w *world) requireAllButGaps(trailer result.Trailer) {
	if !trailer.Partial() {
		w.t.Fatal("wrong answer: the export is complete")
	}
	w.requireHolds(slices.DeleteFunc(slices.Clone(w.data), func(s apitest.Series) bool {
		return slices.ContainsFunc(trailer.Missing, func(gap result.MissingShard) bool {
			counted := series.Placement{Shards: max(gap.ShardCount, apitest.Shards), First: apitest.Shards}
			return counted.Shard(s.Key) == gap.Shard && bytes.Compare(s.Key, gap.After.Key) > 0 &&
				(len(gap.Through) == 0 || bytes.Compare(s.Key, gap.Through) <= 0)
		})
	}).Totals())
}

func withoutShard7() apitest.Options {
	return apitest.Options{Data: apitest.Generate(400, 2), Gaps: map[int]series.Cursor{7: {}}}
}

func TestAPartialExportKeepsItsCountOfShardsWhileTheClusterGrows(t *testing.T) {
	for _, job := range kinds {
		job.Query.AllowPartial = true
		for steps := 1; steps < 40; steps += 6 {
			simulate(t, 1, withoutShard7(), func(w *world) {
				r := w.start(job, 20, func(r *run) {
					r.at(steps, func() { w.double(); w.server("root-0").kill() })
				})
				w.requireAllButGaps(r.mustSucceed().trailer)
			})
		}
	}
}

func TestAPartialExportIsResumedWithTheCountOfItsGaps(t *testing.T) {
	job := inCluster
	job.Query.AllowPartial = true
	events := simulate(t, 1, withoutShard7(), func(w *world) {
		w.stopHalfway(job)
		w.double()
		job.Query.ShardCount = 2 * apitest.Shards
		for _, want := range []int{0, job.Query.ShardCount} { // the second run begins anew
			got := w.start(job, 20, nil).mustSucceed().trailer
			if w.requireAllButGaps(got); got.Missing[0].ShardCount != want {
				w.t.Errorf("wrong answer: the trailer is %.300s", got.Line())
			}
		}
	})
	requireEvents(t, events, "going on after")
}
