package oracle

import (
	"fmt"
	"math"

	"github.com/prometheus/prometheus/util/kahansum"

	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

// LookBack is how old a sample may be, in milliseconds, and no longer give a point.
const LookBack = 5 * 60 * 1000

// A Read is a selector, or with Agg the function of that name over a range of it.
type Read struct {
	Selector      wire.Selector
	Agg           string // min, max, avg, sum, count or last
	Range, Offset int64  // milliseconds
}

func (r Read) String() string {
	offset := ""
	if r.Offset != 0 {
		offset = fmt.Sprintf(" offset %dms", r.Offset)
	}
	if r.Agg == "" {
		return r.Selector.String() + offset
	}
	return fmt.Sprintf("%s_over_time(%s[%dms]%s)", r.Agg, r.Selector, r.Range, offset)
}

func (r Read) eval(in Input) []Series {
	width := r.Range
	if r.Agg == "" {
		width = LookBack
	}
	var result []Series
	var window []uint64
	for _, stored := range in.Select(r.Selector) {
		s := Series{Labels: stored.Labels, Points: make([]Point, in.steps())}
		if r.Agg != "" && r.Agg != "last" {
			s.Labels = withoutName(s.Labels)
		}
		for i := range s.Points {
			last := in.Start + int64(i)*in.Step - r.Offset
			var certain bool
			window, certain = stored.Window(window[:0], last-width+1, last)
			s.Points[i].State = Unknown
			if certain {
				s.Points[i] = Reduce(r.Agg, window)
			}
		}
		result = append(result, s)
	}
	return result
}

// Reduce returns the point that a window of values gives. Without agg, the window is the look-back.
func Reduce(agg string, window []uint64) Point {
	if agg == "" {
		if len(window) == 0 || window[len(window)-1] == wire.Stale {
			return Point{}
		}
		return present(math.Float64frombits(window[len(window)-1]))
	}
	values := make([]float64, 0, len(window))
	for _, bits := range window {
		if bits != wire.Stale {
			values = append(values, math.Float64frombits(bits))
		}
	}
	if len(values) == 0 {
		return Point{}
	}
	return present(overTime(agg, values))
}

func overTime(agg string, values []float64) float64 {
	switch agg {
	case "count":
		return float64(len(values))
	case "last":
		return values[len(values)-1]
	case "sum":
		return sum(values)
	case "avg":
		return mean(values)
	}
	result := values[0]
	for _, v := range values {
		if math.IsNaN(result) || agg == "min" && v < result || agg == "max" && v > result {
			result = v
		}
	}
	return result
}

// sum rounds as Prometheus's sum_over_time does.
func sum(values []float64) float64 {
	var total, lost float64
	for _, v := range values {
		total, lost = kahansum.Inc(v, total, lost)
	}
	return total + lost
}

// mean rounds as avg_over_time does, which divides the sum unless that overflows.
func mean(values []float64) float64 {
	total, lost, n := values[0], 0.0, 1
	for ; n < len(values); n++ {
		nextTotal, nextLost := kahansum.Inc(values[n], total, lost)
		if math.IsInf(nextTotal, 0) {
			break
		}
		total, lost = nextTotal, nextLost
	}
	running, lost := total/float64(n), lost/float64(n)
	for _, v := range values[n:] {
		n++
		weight := float64(n-1) / float64(n)
		running, lost = kahansum.Inc(v/float64(n), weight*running, weight*lost)
	}
	return running + lost
}
