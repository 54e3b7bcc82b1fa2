package backup

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

const (
	// daysAtOnce is how many days a run compares at once. Each question reaches two replicas of every shard.
	daysAtOnce = 8
	// fewDays are tallied one by one, rather than halved again, if any of them has samples.
	fewDays = 4
)

// A cluster is as a run has found it at its start. The run keeps to that number of shards: if one is split
// meanwhile, its number goes on meaning both halves. So the run's parts cover every hash exactly once.
type cluster struct {
	task.Shape
	client *fetch.Client
	// cutoff is the latest retention cutoff that the run has met.
	cutoff atomic.Int64
}

func meet(ctx context.Context, client *fetch.Client) (*cluster, error) {
	shape, err := client.Shape(ctx)
	if err != nil {
		return nil, err
	}
	c := &cluster{Shape: shape, client: client}
	cutoff, err := client.RetainedFrom(ctx)
	c.cutoff.Store(cutoff)
	return c, err
}

// query asks for all that has not expired of the days from first to last. Days are named by their starts.
func (c *cluster) query(first, last int64) fetch.Query {
	q := fetch.AllWritten()
	q.Cluster, q.ShardCount, q.Start, q.End = c.Cluster, c.Shards, max(first, c.cutoff.Load()), last+calendar.Day-1
	return q
}

// whileRetained calls read with the query for the days from first to last, and again whenever the cutoff passes
// the query's start. Once all the days have expired, it returns nil.
func (c *cluster) whileRetained(ctx context.Context, first, last int64, read func(fetch.Query) error) error {
	for q := c.query(first, last); q.Start <= q.End; q = c.query(first, last) {
		err := read(q)
		if err == nil || fault.From(err).EarliestStart == nil || *fault.From(err).EarliestStart <= q.Start {
			return err
		}
		cutoff := *fault.From(err).EarliestStart
		if _, err := c.client.CheckCutoff(ctx, fetch.AllWritten(), cutoff); err != nil {
			return err
		}
		c.cutoff.Store(cutoff)
	}
	return nil
}

// A span is the days from first to last.
type span struct{ first, last int64 }

func (s span) days() int64 { return (s.last-s.first)/calendar.Day + 1 }

// findDays returns, in order, the known days and all others that may have samples.
// It asks whether each gap between the known ones is empty, and halves those that are not.
func (c *cluster) findDays(ctx context.Context, known []int64) ([]int64, error) {
	today := chunk.WindowStart(time.Now().UnixMilli()) // which only saves halving the next eight thousand years
	days := slices.Compact(slices.Sorted(slices.Values(append(known, today))))
	gaps := []span{{first: series.MinTime}}
	for i, day := range days {
		gaps[i].last = day - calendar.Day
		gaps = append(gaps, span{day + calendar.Day, chunk.WindowStart(series.MaxTime)})
	}
	for len(gaps) > 0 {
		occupied, err := c.occupied(ctx, gaps)
		if gaps = nil; err != nil {
			return nil, err
		}
		for _, s := range occupied {
			if middle := s.first + s.days()/2*calendar.Day; s.days() > fewDays {
				gaps = append(gaps, span{s.first, middle - calendar.Day}, span{middle, s.last})
				continue
			}
			for day := s.first; day <= s.last; day += calendar.Day {
				days = append(days, day)
			}
		}
	}
	slices.Sort(days)
	return days, nil
}

// occupied returns those of the spans that have samples.
func (c *cluster) occupied(ctx context.Context, spans []span) (occupied []span, _ error) {
	var mu sync.Mutex
	err := forEach(ctx, spans, daysAtOnce, func(ctx context.Context, s span) error {
		return c.whileRetained(ctx, s.first, s.last, func(q fetch.Query) error {
			has, err := c.client.IsOccupied(ctx, q)
			if has {
				mu.Lock()
				defer mu.Unlock()
				occupied = append(occupied, s)
			}
			return err
		})
	})
	return occupied, err
}

// forEach calls work for up to atOnce items at a time, until a call fails.
func forEach[T any](ctx context.Context, items []T, atOnce int, work func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for _, item := range items {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return work(ctx, item)
		})
	}
	return group.Wait()
}
