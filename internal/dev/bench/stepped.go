package bench

import (
	"context"
	"runtime"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/promql"
)

// atEachMinute appends to points what a selector gives for samples.
func atEachMinute(points, samples chunk.Samples, start, end int64) chunk.Samples {
	for t, next := start, 0; t <= end; t += minute {
		for next < samples.Len() && samples.Times[next] <= t {
			next++
		}
		if next > 0 && samples.Times[next-1] > t-promql.DefaultLookback {
			points.Append(t, samples.Values[next-1])
		}
	}
	return points
}

// steppedTotals is totals for an export in steps of a minute. The first steps look back to before the measured day.
func (d *dataset) steppedTotals(ctx context.Context, match []string) (whole series.Totals, _ error) {
	filter, err := compile(match)
	if err != nil {
		return whole, err
	}
	cores := int64(runtime.GOMAXPROCS(0))
	parts := make([]series.Totals, cores)
	var all errgroup.Group
	for core := range cores {
		all.Go(func() error {
			var points chunk.Samples
			for c, n := d.cursor(), d.size*core/cores; n < d.size*(core+1)/cores && ctx.Err() == nil; n++ {
				key := c.key(n)
				if !filter.Matches(key) {
					continue
				}
				points.Reset()
				if points = atEachMinute(points, c.samples(n, d.start-promql.DefaultLookback, d.end), d.start, d.end); points.Len() > 0 {
					parts[core].Add(key.Hash(), int64(points.Len()), points.Summarize().Sum)
				}
			}
			return ctx.Err()
		})
	}
	err = all.Wait()
	for _, part := range parts {
		whole.Join(part)
	}
	return whole, err
}
