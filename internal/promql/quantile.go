package promql

import (
	"bytes"
	"math"
	"slices"

	"kestrelgrid.example/sluice/internal/model/series"
)

// quantiles computes the aggregation quantile, which needs every value of a step at once.
//
// If a group's values do not fit, it keeps those of the first steps only, and reads the
// group again for the next ones.
type quantiles struct {
	env    *Env
	q      *scalar
	memory *holding

	steps    [][]float64 // the values of the block's steps from..to
	from, to int
	result   []float64
	passes   int
}

// valueBytes covers a value in a slice that grows.
const valueBytes = 12

func quantile(env *Env, q *scalar, s span, members func(span) columns) columns {
	return func(emit func(column) error) error {
		x := &quantiles{env: env, q: q, memory: env.hold("the values of one group at one step")}
		defer x.memory.release()
		for {
			again := false
			err := eachGroup(members(s), x.add, func(group series.Key, first int) error {
				x.finishSteps(first)
				if x.from < len(x.result) {
					again = true
					s.after = series.Cursor{Key: appendPosition(bytes.Clone(group), first), Time: series.MinTime - 1}
					return errStopped
				}
				c := column{group, first, x.result}
				x.result, x.from, x.passes = x.result[:0], 0, 0
				return emit(c)
			})
			if !again {
				return err
			}
			x.passes++
			if x.passes == env.MaxPasses {
				return tooLarge(env.TableBytes+1, env.TableBytes,
					"the quantile of one group would take more than %d passes", x.passes)
			}
		}
	}
}

func (x *quantiles) add(member column) error {
	if len(x.result) == 0 {
		x.result = blank(x.result, len(member.values))
	}
	if x.steps == nil {
		x.steps, x.to = make([][]float64, len(member.values)), len(member.values)
	}
	bytes := x.memory.bytes
	for i := x.from; i < x.to; i++ {
		if v := member.values[i]; !isAbsent(v) {
			x.steps[i] = append(x.steps[i], v)
			bytes += valueBytes
		}
	}
	for bytes > x.env.TableBytes && x.to > x.from+1 {
		x.to--
		bytes -= int64(len(x.steps[x.to])) * valueBytes
		x.steps[x.to] = nil
	}
	return x.memory.resize(bytes)
}

func (x *quantiles) finishSteps(first int) {
	for i := x.from; i < x.to; i++ {
		if len(x.steps[i]) > 0 {
			x.result[i] = quantileOf(x.q.at(first+i), x.steps[i])
		}
	}
	x.steps, x.from = nil, x.to
	x.memory.release()
}

// quantileOf interpolates between the two values nearest to the rank. NaNs count as lowest.
func quantileOf(q float64, values []float64) float64 {
	switch {
	case math.IsNaN(q):
		return math.NaN()
	case q < 0:
		return math.Inf(-1)
	case q > 1:
		return math.Inf(+1)
	}
	slices.Sort(values)
	rank, weight := math.Modf(q * float64(len(values)-1))
	if weight == 0 {
		return values[int(rank)]
	}
	return values[int(rank)]*(1-weight) + values[int(rank)+1]*weight
}
