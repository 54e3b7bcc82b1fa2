// Package resample turns a stream of raw samples into points at a fixed step,
// with the values that PromQL would give.
//
// A point depends only on the raw samples near it, so a stream of points can be
// opened again after any point: Widen names the raw samples that the rest needs.
package resample

import (
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// lookBack is how long, in milliseconds, a sample stands for its series when
// there is no aggregation. A sample of exactly this age no longer counts.
const lookBack = 5 * 60 * 1000

// A grid is the times that may have a point: start + i×step, up to last.
type grid struct{ start, step, last int64 }

func gridOf(req stream.Request) grid {
	// Every step beyond the range gives the same points, and this one cannot overflow.
	g := grid{start: req.Start, step: max(1, min(req.Step, req.End-req.Start+1))}
	g.last = g.floor(req.End)
	return g
}

// floor returns the last time of the grid at or before t, which must not precede start.
func (g grid) floor(t int64) int64 { return t - (t-g.start)%g.step }

// after returns the first time of the grid after t. It lies beyond last if there is none.
func (g grid) after(t int64) int64 {
	if t < g.start {
		return g.start
	}
	return g.floor(min(t, g.last)) + g.step
}

// Widen returns the request for the raw samples that req's points need.
func Widen(req stream.Request) stream.Request {
	if req.Step == 0 {
		return req
	}
	g, raw := gridOf(req), req
	raw.Step, raw.Agg, raw.Cutoff = 0, "", nil

	reach := int64(0) // how far before a point its oldest sample may lie
	if req.Agg == "" {
		reach = lookBack - 1
		raw.Start, raw.End = max(req.Start-reach, series.MinTime), g.last
		if req.Cutoff != nil {
			raw.Start = max(raw.Start, *req.Cutoff)
		}
	}
	if !req.After.IsZero() {
		raw.After.Time = series.EndOfSeries
		if next := g.after(req.After.Time); next <= g.last {
			raw.After.Time = next - reach - 1
		}
	}
	return raw
}
