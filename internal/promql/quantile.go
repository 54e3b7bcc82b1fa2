package promql

import (
	"bytes"
	"cmp"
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

func quantile(env *Env, q *scalar, s span, members func(span) columns) columns {
	return func(emit func(column) error) error {
		x := &quantiles{env: env, q: q, memory: env.hold("the values of one group at one step")}
		defer x.memory.release()
		for {
			again := false
			err := eachGroup(members(s), x.add, func(group series.Key, first int) error {
				if err := x.finishSteps(first); err != nil {
					return err
				}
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
			room := cap(x.steps[i])
			x.steps[i] = append(x.steps[i], v)
			bytes += 8 * int64(cap(x.steps[i])-room)
		}
		for bytes > x.env.TableBytes && x.to > x.from+1 {
			x.to--
			bytes -= 8 * int64(cap(x.steps[x.to]))
			x.steps[x.to] = nil
		}
		// The steps' slices all grow at the same member, so each is reserved before the next grows.
		if bytes != x.memory.bytes {
			if err := x.memory.resize(bytes); err != nil {
				return err
			}
		}
	}
	return nil
}

func (x *quantiles) finishSteps(first int) (err error) {
	for i := x.from; i < x.to; i++ {
		if len(x.steps[i]) == 0 {
			continue
		}
		if x.result[i], err = quantileOf(x.env, x.q.at(first+i), x.steps[i]); err != nil {
			return err
		}
	}
	x.steps, x.from = nil, x.to
	x.memory.release()
	return nil
}

// quantileOf sorts values, and interpolates between the two nearest to the rank. NaNs count as lowest.
func quantileOf(env *Env, q float64, values []float64) (float64, error) {
	switch {
	case math.IsNaN(q):
		return math.NaN(), nil
	case q < 0:
		return math.Inf(-1), nil
	case q > 1:
		return math.Inf(+1), nil
	}
	err := sortWorking(env, values, 1, cmp.Compare)
	rank, weight := math.Modf(q * float64(len(values)-1))
	if weight == 0 {
		return values[int(rank)], err
	}
	return values[int(rank)]*(1-weight) + values[int(rank)+1]*weight, err
}

// medianDeviation returns the median distance of values from their median. It overwrites them.
func medianDeviation(env *Env, values []float64) (float64, error) {
	if slices.ContainsFunc(values, math.IsNaN) {
		return math.NaN(), nil
	}
	median, err := quantileOf(env, 0.5, values)
	if err != nil {
		return 0, err
	}
	for i, v := range values {
		values[i] = math.Abs(v - median)
	}
	return quantileOf(env, 0.5, values)
}
