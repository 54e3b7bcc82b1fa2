package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
// It goes on after a lost object. Otherwise a loss that concerns only old backups would hide every other loss.
func Verify(ctx context.Context, from *repository.Repository, backups []catalog.Backup, runner repository.Runner, progress func(bytes int64)) error {
	v := verifier{from, runner, progress, make(map[string]bool)}
	var failures []error
	for i, b := range slices.Backward(backups) {
		var losses repository.Losses
		if err := losses.Note(v.backup(ctx, b, &losses)); err != nil {
			return errors.Join(append(failures, losses.Err(), err)...)
		}
		if lost := losses.Err(); lost != nil && i == len(backups)-1 {
			failures = append(failures, fmt.Errorf("the latest backup is damaged:\n%w", lost))
		} else if lost != nil {
			failures = append(failures, fmt.Errorf("backup %d is damaged, though it is not the latest:\n%w", b.Run, lost))
		}
	}
	return errors.Join(failures...)
}

// A verifier skips the lists, parts and files that it has met in another backup.
type verifier struct {
	from     *repository.Repository
	runner   repository.Runner
	progress func(bytes int64)
	met      map[string]bool
}

func (v verifier) meetsAgain(name string) bool {
	was := v.met[name]
	v.met[name] = true
	return was
}

func (v verifier) backup(ctx context.Context, b catalog.Backup, losses *repository.Losses) error {
	m, err := v.from.Manifest(ctx, b.Manifest)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(v.runner.AtOnce())
	for _, day := range m.Days {
		checks, err := v.checksOf(ctx, day)
		if err = losses.Note(err); err != nil || ctx.Err() != nil {
			return cmp.Or(group.Wait(), err, context.Cause(ctx))
		}
		for _, check := range checks {
			group.Go(func() error { return losses.Note(v.run(ctx, check)) })
		}
	}
	return group.Wait()
}

func (v verifier) run(ctx context.Context, check task.Day) error {
	name := fmt.Sprintf("check of %s, shard %d", catalog.Date(check.Start), check.Part.Remainder)
	_, err := v.runner.Do(ctx, driver.Order{Name: name, Day: check, Query: fetch.AllWritten()})
	for _, f := range check.Part.Files {
		if !f.ReadBack {
			v.progress(f.Bytes)
		}
	}
	return err
}

// checksOf returns a task for each new part of a day. A file that several parts share is decoded only by the first task.
func (v verifier) checksOf(ctx context.Context, day catalog.Day) (checks []task.Day, _ error) {
	if v.meetsAgain(fmt.Sprintf("%#v", day)) {
		return nil, nil
	}
	list, err := v.from.List(ctx, day)
	if err != nil {
		return nil, err
	} else if day.Unfinished {
		return nil, fmt.Errorf("%s does not cover every series exactly once", day.List)
	}
	for _, part := range list.Parts {
		if !v.meetsAgain(fmt.Sprintf("%#v", part)) {
			part = part.WithReadBack(func(f catalog.File) bool { return v.meetsAgain(f.Name) })
			checks = append(checks, task.Day{Action: task.Check, Start: list.Start, ShardBy: list.ShardBy, Part: part})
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
