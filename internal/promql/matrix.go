package promql

import (
	"bytes"
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// matrix compiles an instant query that is a subquery or a range selector, and so returns the range itself.
func (c *compiler) matrix(expr parser.Expr, g grid) {
	w := &window{Grid: g}
	if subquery, ok := expr.(*parser.SubqueryExpr); ok {
		c.result = c.subquery(subquery, w, c.vector)
		return
	}
	c.result, c.rawRange = c.rangeSelection(expr.(*parser.MatrixSelector), w), w
}

// rawRange returns the samples in w's one range, for each series of raw.
func rawRange(env *Env, w *window, s span, raw records) records {
	return func(send func(stream.Record) error) error {
		memory := env.hold("the range of one series")
		defer memory.release()
		var key series.Key
		var held chunk.Samples
		codec := new(codec)
		flush := func() error {
			rest := w.withEdges(held)
			if bytes.Equal(key, s.after.Key) {
				rest = rest.Between(min(s.after.Time, series.MaxTime)+1, math.MaxInt64)
			}
			for held.Reset(); rest.Len() > 0; {
				codec.points, rest = rest.Cut()
				if err := codec.writePoints(key, send); err != nil {
					return err
				}
			}
			return nil
		}
		err := raw(func(piece stream.Record) error {
			if !bytes.Equal(piece.Key(), key) || !w.Anchored && !w.Smoothed {
				if err := flush(); err != nil {
					return err
				}
				key = append(key[:0], piece.Key()...)
			}
			run, err := piece.Samples(&codec.decoder)
			if err != nil {
				return err
			}
			run = withoutStale(run)
			held.Times, held.Values = append(held.Times, run.Times...), append(held.Values, run.Values...)
			return memory.resize(int64(held.Len()) * sampleBytes)
		})
		if err != nil {
			return err
		}
		return flush()
	}
}

// withEdges gives an anchored or a smoothed range a point at each end, in place of the samples outside it.
func (w *window) withEdges(run chunk.Samples) chunk.Samples {
	if !w.Anchored && !w.Smoothed {
		return run
	}
	start, end := w.bounds(0)
	if run.Len() == 0 || run.Times[run.Len()-1] <= start {
		return chunk.Samples{}
	}
	valueAt := func(t int64) float64 {
		switch i, found := slices.BinarySearch(run.Times, t); {
		case found || i == 0:
			return run.Values[i]
		case w.Smoothed:
			return interpolate(run.Times, run.Values, t)
		default:
			return run.Values[i-1]
		}
	}
	inside := run.Between(start+1, end-1)
	return chunk.Samples{
		Times:  slices.Concat([]int64{start}, inside.Times, []int64{end}),
		Values: slices.Concat([]float64{valueAt(start)}, inside.Values, []float64{valueAt(end)}),
	}
}
