package promql

import (
	"math"
	"slices"
	"strings"

	"github.com/parquet-go/bitpack/unsafecast"
	prometheus "github.com/prometheus/prometheus/promql"

	"kestrelgrid.example/sluice/internal/model/chunk"
	loops "kestrelgrid.example/sluice/internal/model/vector"
)

// A row of a table has one sample in a year, and last_over_time(row[1y]) finds it at every step. For as long as no
// sample enters or leaves the range, most functions give the same value, which a slider then computes only once.

// minSteadySteps is the fewest steps that are worth that.
const minSteadySteps = 8

// dependsOnlyOnSamples reports whether w's value is settled by the samples in a range, and its ranges move evenly.
func (w *window) dependsOnlyOnSamples() bool {
	if w.At != nil || w.followsCalendar() || w.Anchored || w.Smoothed || slices.ContainsFunc(w.Args, (*scalar).varies) {
		return false
	}
	return w.selectsNewest() || w.Function == "changes" || w.Function == "resets" ||
		strings.HasSuffix(w.Function, "_over_time") && prometheus.FunctionCalls[w.Function] != nil
}

// decideSteady computes the next steps if enough of them have the same samples, and returns how many. run has no sample before their range.
func (s *slider) decideSteady(run chunk.Samples, known int64, out []float64) (steps int, _ error) {
	if !s.maySettle || len(out) < minSteadySteps || run.Len() == 0 || run.Times[0] > s.end(s.step) {
		return 0, nil
	}
	start, end := s.bounds(s.step)
	slack := min(run.Times[0]-start-1, int64(len(out)-1)*s.Grid.Step) // how far the range can move
	if slack < (minSteadySteps-1)*s.Grid.Step {
		return 0, nil
	}
	hi, _ := slices.BinarySearch(run.Times, end+1)
	if hi < run.Len() {
		known = run.Times[hi] - 1
	}
	if steps = int((min(known, end+slack)-end)/s.Grid.Step) + 1; steps < minSteadySteps {
		return 0, nil
	}
	s.ranges = append(s.ranges[:0], indexRange{0, int32(hi)})
	if err := s.compute(run, s.ranges, hi+steps, out); err != nil {
		return 0, err
	}
	loops.FillLine(unsafecast.Slice[int64](out[:steps]), int64(math.Float64bits(out[0])), 0)
	return steps, nil
}
