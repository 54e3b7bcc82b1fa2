package promql

import (
	"bytes"
	"math"
	"slices"
	"strconv"

	"github.com/prometheus/common/model"
	prometheus "github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/util/annotations"

	"kestrelgrid.example/sluice/internal/model/series"
)

// eachGroup walks columns whose keys are positions. It calls add with each member
// under its own labels, and end after the last member of each group's block.
func eachGroup(members columns, add func(column) error, end func(group series.Key, first int) error) error {
	var block []byte // the position of the open one
	endBlock := func() error {
		if len(block) == 0 {
			return nil
		}
		group, first, _ := splitPosition(block)
		return end(group, first)
	}
	err := members(func(c column) error {
		_, _, member := splitPosition(c.key)
		if position := c.key[:len(c.key)-len(member)]; !bytes.Equal(position, block) {
			if err := endBlock(); err != nil {
				return err
			}
			block = append(block[:0], position...)
		}
		c.key = member
		return add(c)
	})
	if err != nil {
		return err
	}
	return endBlock()
}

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
				if x.finishSteps(first); x.from < len(x.result) {
					again, s.after = true, series.Cursor{Key: appendPosition(bytes.Clone(group), first), Time: series.MinTime - 1}
					return errStopped
				}
				c := column{group, first, x.result}
				x.result, x.from, x.passes = x.result[:0], 0, 0
				return emit(c)
			})
			if !again {
				return err
			}
			if x.passes++; x.passes == env.MaxPasses {
				return tooLarge(env.TableBytes+1, env.TableBytes, "the quantile of one group would take more than %d passes", x.passes)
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

// A histogram is histogram_quantile or histogram_fraction, over series with the label le.
type histogram struct {
	args []*scalar // the quantile, or the two bounds
	at   posrange.PositionRange
}

func (h *histogram) over(ev *evaluation, members columns) columns {
	return func(emit func(column) error) error {
		memory := ev.hold("the buckets of one histogram")
		defer memory.release()
		var bounds, counts, result []float64 // counts has a column for each bound
		add := func(member column) error {
			text := string(member.key.Get(model.BucketLabel))
			bound, err := strconv.ParseFloat(text, 64)
			if err != nil || math.IsNaN(bound) {
				ev.note(annotations.NewBadBucketLabelWarning(string(member.key.Get(model.MetricNameLabel)), text, h.at))
				return nil
			}
			bounds, counts = append(bounds, bound), append(counts, member.values...)
			return memory.resize(int64(8*cap(counts) + 32*cap(bounds)))
		}
		var buckets prometheus.Buckets
		return eachGroup(members, add, func(group series.Key, first int) error {
			if len(bounds) == 0 {
				return nil
			}
			result = blank(result, len(counts)/len(bounds))
			for step := range result {
				buckets = buckets[:0]
				for i, bound := range bounds {
					if count := counts[i*len(result)+step]; !isAbsent(count) {
						buckets = append(buckets, prometheus.Bucket{UpperBound: bound, Count: count})
					}
				}
				if len(buckets) > 0 {
					result[step] = h.compute(ev, group, first+step, buckets)
				}
			}
			bounds, counts = bounds[:0], counts[:0]
			return emit(column{group, first, result})
		})
	}
}

func (h *histogram) compute(ev *evaluation, group series.Key, step int, buckets prometheus.Buckets) float64 {
	if len(h.args) == 2 {
		return prometheus.BucketFraction(h.args[0].at(step), h.args[1].at(step), buckets)
	}
	result, wasMended, _, least, greatest, difference := prometheus.BucketQuantile(h.args[0].at(step), buckets)
	if wasMended {
		name, t := string(group.Get(model.MetricNameLabel)), h.args[0].Grid.time(step)
		ev.note(annotations.NewHistogramQuantileForcedMonotonicityInfo(name, h.at, t, least, greatest, difference))
	}
	return result
}
