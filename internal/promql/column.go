package promql

import (
	"math"
	"slices"

	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	loops "kestrelgrid.example/sluice/internal/model/vector"
)

// blockSteps is the most steps in a column.
const blockSteps = chunk.MaxSamples

// absent stands in a column for a step without a point. It is the staleness marker, which no result holds.
var absent = math.Float64frombits(series.StaleNaN)

func isAbsent(v float64) bool { return series.IsStale(v) }

// A grid is the times at which an expression is evaluated. Its steps are numbered from
// 0, and blocks are counted from there, so all nodes cut a series alike.
type grid struct {
	calendar.Ticks
	Steps int
}

func newGrid(ticks calendar.Ticks, end int64) grid {
	ticks.Step = max(ticks.Step, 1)
	return grid{ticks, ticks.Through(end)}
}

// after returns the first step later than t, or g.Steps if there is none.
func (g grid) after(t int64) int {
	if t >= g.Time(g.Steps-1) {
		return g.Steps
	}
	return g.Through(t)
}

// blockOf returns the first step of the block that holds step.
func blockOf(step int) int { return step - step%blockSteps }

// blockLen returns the number of steps in the block that begins at first.
func (g grid) blockLen(first int) int { return min(blockSteps, g.Steps-first) }

// columnBytes returns the size of the longest column.
func (g grid) columnBytes() int { return 8 * g.blockLen(0) }

// A column is the values of one series at one block of steps.
type column struct {
	key    series.Key // empty for the series without labels
	first  int
	values []float64
}

// columns is a stream of columns. It calls emit for each, and stops at the first error.
// Until it returns, emit may use and change a column's values.
type columns func(emit func(column) error) error

// samples is like columns, for runs of samples. Those of one series follow each other in time order.
type samples func(emit func(series.Key, chunk.Samples) error) error

var blankBlock = slices.Repeat([]float64{absent}, blockSteps)

// blank returns n absent values, in the memory of values if they fit.
func blank(values []float64, n int) []float64 { return append(values[:0], blankBlock[:n]...) }

func isBlank(values []float64) bool {
	return !slices.ContainsFunc(values, func(v float64) bool { return !isAbsent(v) })
}

// appendPoints appends the points of values, which begin at the step first.
func (g grid) appendPoints(points *chunk.Samples, first int, values []float64) {
	if !g.AreEven() {
		for i, v := range values {
			if !isAbsent(v) {
				points.Append(g.Time(first+i), v)
			}
		}
		return
	}
	for step := 0; step < len(values); step++ {
		run := values[step : step+leadingPoints(values[step:])]
		if len(run) == 0 {
			continue
		}
		had := points.Len()
		points.Times, points.Values = slices.Grow(points.Times, len(run))[:had+len(run)], append(points.Values, run...)
		loops.FillLine(points.Times[had:], g.Time(first+step)-g.Step, g.Step)
		step += len(run)
	}
}

// leadingPoints counts the values before the first absent one.
func leadingPoints(values []float64) int {
	for i, v := range values {
		if isAbsent(v) {
			return i
		}
	}
	return len(values)
}

// samplesOf turns columns into the samples that a subquery's windows hold.
func (g grid) samplesOf(in columns) samples {
	return func(emit func(series.Key, chunk.Samples) error) error {
		var points chunk.Samples
		return in(func(c column) error {
			points.Reset()
			g.appendPoints(&points, c.first, c.values)
			if points.Len() == 0 {
				return nil
			}
			return emit(c.key, points)
		})
	}
}
