package promql

import (
	"math"
	"strconv"

	"github.com/prometheus/common/model"
	prometheus "github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/util/annotations"

	"kestrelgrid.example/sluice/internal/model/series"
)

// A histogram is histogram_quantile or histogram_fraction, over series with the label le.
type histogram struct {
	args []*scalar // the quantile, or the two bounds
	at   posrange.PositionRange
}

// These cover a bucket's count at one step, and its bound with its copy, in slices that may be growing.
const countBytes, boundBytes = 18, 56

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
			needed := int64((len(bounds) + 1) * (countBytes*len(member.values) + boundBytes))
			if err := memory.resize(max(memory.bytes, needed)); err != nil {
				return err
			}
			bounds, counts = append(bounds, bound), append(counts, member.values...)
			return nil
		}
		var buckets prometheus.Buckets
		return eachGroup(members, add, func(group series.Key, first int) error {
			if len(bounds) == 0 {
				return nil
			}
			result = blank(result, len(counts)/len(bounds))
			for step := range result {
				if err := ev.worked(len(bounds)); err != nil {
					return err
				}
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
		name, t := string(group.Get(model.MetricNameLabel)), h.args[0].Grid.Time(step)
		ev.note(annotations.NewHistogramQuantileForcedMonotonicityInfo(name, h.at, t, least, greatest, difference))
	}
	return result
}
