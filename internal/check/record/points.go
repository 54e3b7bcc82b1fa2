package record

import (
	"math"

	"kestrelgrid.example/sluice/internal/check/wire"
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

// point returns the point that a window of values gives, if any. It knows min, max, count and last, and the look-back.
func point(agg string, window []uint64) (bits uint64, due bool) {
	if agg == "" {
		if len(window) == 0 {
			return 0, false
		}
		return window[len(window)-1], window[len(window)-1] != wire.Stale
	}
	var result, count float64
	for _, b := range window {
		if b == wire.Stale {
			continue
		}
		v := math.Float64frombits(b)
		if count++; count == 1 || agg == "last" || math.IsNaN(result) || agg == "min" && v < result || agg == "max" && v > result {
			result = v
		}
	}
	if agg == "count" {
		result = count
	}
	return math.Float64bits(result), count > 0
}
