package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/transfer/driver"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
	"kestrelgrid.example/sluice/internal/transfer/repository"
)

// Verify reads every byte that the backups need, each once, and decodes every chunk. progress is told of more bytes read.
func Verify(ctx context.Context, from *repository.Repository, backups []catalog.Backup, runner repository.Runner, progress func(bytes int64)) error {
	days, err := daysOf(ctx, from, backups)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runner.AtOnce())
	for _, start := range slices.Sorted(maps.Keys(days)) {
		checks, err := checksOf(ctx, from, days[start])
		if err != nil || ctx.Err() != nil {
			return cmp.Or(group.Wait(), err, context.Cause(ctx))
		}
		for _, check := range checks {
			group.Go(func() error {
				name := fmt.Sprintf("check of %s, shard %d", catalog.Date(start), check.Part.Remainder)
				_, err := runner.Do(ctx, driver.Order{Name: name, Day: check, Query: fetch.AllWritten()})
				for _, f := range check.Part.Files {
					if !f.ReadBack {
						progress(f.Bytes)
					}
				}
				return err
			})
		}
	}
	return group.Wait()
}

// daysOf returns the distinct entries that backups have for each day.
func daysOf(ctx context.Context, from *repository.Repository, backups []catalog.Backup) (map[int64][]catalog.Day, error) {
	days := make(map[int64][]catalog.Day)
	for _, b := range backups {
		m, err := from.Manifest(ctx, b.Manifest)
		if err != nil {
			return nil, err
		}
		for _, day := range m.Days {
			if !slices.Contains(days[day.Start], day) {
				days[day.Start] = append(days[day.Start], day)
			}
		}
	}
	return days, nil
}

// checksOf returns a task for each distinct part in the lists of one day. Only the first that has a file decodes it.
func checksOf(ctx context.Context, from *repository.Repository, entries []catalog.Day) (checks []task.Day, _ error) {
	seen := make(map[string]bool)
	isSeen := func(name string) bool {
		was := seen[name]
		seen[name] = true
		return was
	}
	for _, entry := range entries {
		list, err := from.List(ctx, entry)
		if err != nil {
			return nil, err
		} else if entry.Unfinished {
			return nil, fmt.Errorf("%s does not cover every series exactly once", entry.List)
		}
		for _, part := range list.Parts {
			if !isSeen(fmt.Sprintf("%#v", part)) {
				part = part.WithReadBack(func(f catalog.File) bool { return isSeen(f.Name) })
				checks = append(checks, task.Day{Action: task.Check, Start: list.Start, ShardBy: list.ShardBy, Part: part})
			}
		}
	}
	return checks, nil
}

// StaleDays returns the starts of the days in which a cluster differs from a backup, or is just being written to.
// It leaves out those that have expired.
func StaleDays(ctx context.Context, client *fetch.Client, m catalog.Manifest) (stale []int64, _ error) {
	c, err := meet(ctx, client)
	if err != nil {
		return nil, err
	}
	days, err := c.findDays(ctx, m.Starts())
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	err = forEach(ctx, days, daysAtOnce, func(ctx context.Context, start int64) error {
		return c.whileRetained(ctx, start, start, func(q fetch.Query) error {
			tallies, err := client.ShardTallies(ctx, q)
			if now, isConfirmed := stream.SumTallies(tallies); err == nil && q.Start == start && (!isConfirmed || now != m.Day(start).Tally) {
				mu.Lock()
				defer mu.Unlock()
				stale = append(stale, start)
			}
			return err
		})
	})
	slices.Sort(stale)
	return stale, err
}
