package record

import (
	"cmp"
	"math"

	"kestrelgrid.example/sluice/internal/dev/check/oracle"
	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

// judgePoints is judgeSamples for a query with a step. It passes over points that a write in doubt could change.
func (a *Audit) judgePoints(c *coverage, shown []wire.Sample, from, until int64) {
	s, q, judged := c.series, a.query, 0
	var window []uint64
	for t := q.StepFrom(from); t <= until; t = q.StepFrom(t + 1) {
		first, last := t-cmp.Or(q.LookBack, oracle.LookBack)+1, t
		if q.Agg != "" {
			first, last = t, min(q.StepFrom(t+1)-1, q.End)
		}
		var certain bool
		window, certain = s.values(window[:0], first, last, a.began)
		present := len(shown) > 0 && shown[0].Time == t
		if certain {
			judged++
			want := oracle.Reduce(q.Agg, window)
			switch due := want.State == oracle.Present; {
			case due && !present:
				c.miss(t)
			case present && (!due || pointBits(shown[0].Bits) != want.Bits()):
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

// pointBits makes the NaNs of arithmetic alike, as ndjson does. Parquet shows their sign, which depends on the processor.
func pointBits(bits uint64) uint64 {
	if bits != wire.Stale && math.IsNaN(math.Float64frombits(bits)) {
		return wire.NaN
	}
	return bits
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
