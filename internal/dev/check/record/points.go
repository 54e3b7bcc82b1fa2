package record

import (
	"math"

	"github.com/prometheus/prometheus/util/kahansum"

	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

const lookBack = 5 * 60 * 1000

// judgePoints is judgeSamples for a query with a step. It passes over points that a write in doubt could change.
func (a *Audit) judgePoints(c *coverage, shown []wire.Sample, from, until int64) {
	s, q, judged := c.series, a.query, 0
	var window []uint64
	for t := q.Start + (from-q.Start+q.Step-1)/q.Step*q.Step; t <= until; t += q.Step {
		first, last := t-lookBack+1, t
		if q.Agg != "" {
			first, last = t, min(t+q.Step-1, q.End)
		}
		var certain bool
		window, certain = s.values(window[:0], first, last, a.began)
		present := len(shown) > 0 && shown[0].Time == t
		if certain {
			judged++
			switch want, due := point(q.Agg, window); {
			case due && !present:
				c.miss(t)
			case present && (!due || shown[0].Bits != want):
				a.broken(Resampled, s.Labels, "has the bits %d at %d, for %q of %v", shown[0].Bits, t, q.Agg, window[:min(len(window), 20)])
			}
		}
		if present {
			shown = shown[1:]
		}
	}
	if len(shown) > 0 {
		a.broken(Resampled, s.Labels, "has a point at %d, which is no step", shown[0].Time)
	}
	a.tally.Checked(judged, Resampled)
}

// values appends the values between two times, and reports whether all that were sent had been saved by a tick.
func (s *Series) values(dst []uint64, first, last int64, by Tick) ([]uint64, bool) {
	for i := s.slotFrom(first); i < len(s.Times) && s.Times[i] <= last; i++ {
		sent, saved := false, false
		for _, c := range s.slot(i) {
			sent = sent || c.sent != 0
			if c.saved.before(by) {
				dst, saved = append(dst, c.bits), true
			}
		}
		if sent && !saved {
			return dst, false
		}
	}
	return dst, true
}

// point returns the point that a window of values gives, if any. Without agg, the window is the look-back.
func point(agg string, window []uint64) (bits uint64, due bool) {
	if agg == "" {
		if len(window) == 0 {
			return 0, false
		}
		return window[len(window)-1], window[len(window)-1] != wire.Stale
	}
	values := make([]float64, 0, len(window))
	for _, b := range window {
		if b != wire.Stale {
			values = append(values, math.Float64frombits(b))
		}
	}
	if len(values) == 0 {
		return 0, false
	}
	result := aggregate(agg, values)
	if math.IsNaN(result) { // ndjson has no payloads
		return wire.NaN, true
	}
	return math.Float64bits(result), true
}

func aggregate(agg string, values []float64) float64 {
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
