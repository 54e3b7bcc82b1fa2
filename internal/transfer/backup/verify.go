package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"kestrelgrid.example/sluice/internal/base/outcome"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
	"kestrelgrid.example/sluice/internal/transfer/repository"
)

// Verify reads every byte that the backups need, each once, and decodes every chunk. progress is told of more bytes read.
// It goes on after a lost object. Otherwise a loss that concerns only old backups would hide every other loss.
func Verify(ctx context.Context, from *repository.Repository, backups []catalog.Backup, runner repository.Runner, progress func(bytes int64)) error {
	checker := from.Checker(runner, progress)
	var failures []error
	for i, b := range slices.Backward(backups) {
		var asked outcome.List
		m, err := from.Manifest(ctx, b.Manifest)
		if err = repository.End(asked.Ask(b.Manifest), err); err == nil {
			err = checker.Check(ctx, &asked, m.Days...)
		}
		if err != nil {
			return errors.Join(append(failures, asked.Err(), err)...)
		}
		if lost := asked.Err(); lost != nil && i == len(backups)-1 {
			failures = append(failures, fmt.Errorf("the latest backup is damaged:\n%w", lost))
		} else if lost != nil {
			failures = append(failures, fmt.Errorf("backup %d is damaged, though it is not the latest:\n%w", b.Run, lost))
		}
		if len(m.Behind) > 0 {
			failures = append(failures, fmt.Errorf("backup %d lacks the changes to %.200s, since its cluster could not read the archive",
				b.Run, strings.Join(m.Behind, ", ")))
		}
	}
	return errors.Join(failures...)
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
			if err == nil && q.Start == start && !addUpTo(tallies, m.Day(start)) {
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
