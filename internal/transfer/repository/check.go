package repository

import (
	"cmp"
	"context"
	"fmt"
	"path"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/outcome"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/transfer/driver"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// Missing returns the names of a list's files that are gone, or have another size. It reads none of them.
func (r *Repository) Missing(ctx context.Context, list catalog.List) (map[string]bool, error) {
	sizes, err := r.Folder.Sizes(ctx, catalog.FolderOf(list.Start))
	if err != nil {
		return nil, err
	}
	missing := make(map[string]bool)
	for _, f := range list.Files() {
		if sizes[path.Base(f.Name)] != f.Bytes {
			missing[f.Name] = true
		}
	}
	return missing, nil
}

// End ends an item with the result of its work, unless err concerns more than single objects. It then returns err.
func End(item *outcome.Item, err error, passedOver ...error) error {
	if err != nil && !catalog.IsUnusable(err) {
		return err
	}
	item.End(append(passedOver, err)...)
	return nil
}

// A Checker reads days back, and decodes every chunk. It skips the lists, parts and files that it has met before.
type Checker struct {
	from     *Repository
	runner   Runner
	progress func(bytes int64)
	met      map[string]bool
}

// Checker returns a Checker for one goroutine. progress is told of more bytes read, from any.
func (r *Repository) Checker(runner Runner, progress func(bytes int64)) *Checker {
	return &Checker{r, runner, progress, make(map[string]bool)}
}

// Skip has c read only the indexes of some files.
func (c *Checker) Skip(files []catalog.File) {
	for _, f := range files {
		c.met[f.Name] = true
	}
}

func (c *Checker) meetsAgain(name string) bool {
	was := c.met[name]
	c.met[name] = true
	return was
}

// Check enters each unusable object of some days in asked. It returns only the errors that keep it from going on.
func (c *Checker) Check(ctx context.Context, asked *outcome.List, days ...catalog.Day) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(c.runner.AtOnce())
	for _, day := range days {
		checks, err := c.checksOf(ctx, day)
		if err = End(asked.Ask("check of "+day.List), err); err != nil || ctx.Err() != nil {
			return cmp.Or(group.Wait(), err, context.Cause(ctx))
		}
		for _, check := range checks {
			group.Go(func() error { return c.run(ctx, asked, check) })
		}
	}
	return group.Wait()
}

func (c *Checker) run(ctx context.Context, asked *outcome.List, check task.Day) error {
	name := fmt.Sprintf("check of %s, shard %d", catalog.Date(check.Start), check.Part.Remainder)
	item := asked.Ask(name)
	done, err := c.runner.Do(ctx, driver.Order{Name: name, Day: check, Query: fetch.AllWritten()})
	for _, f := range check.Part.Files {
		if !f.ReadBack {
			c.progress(f.Bytes)
		}
	}
	return End(item, err, done.Losses()...)
}

// checksOf returns a task for each new part of a day. A file that several parts share is decoded only by the first task.
func (c *Checker) checksOf(ctx context.Context, day catalog.Day) (checks []task.Day, _ error) {
	if c.meetsAgain(fmt.Sprintf("%#v", day)) {
		return nil, nil
	}
	list, err := c.from.List(ctx, day)
	if err != nil {
		return nil, err
	} else if day.Unfinished {
		return nil, catalog.Lost("%s does not cover every series exactly once", day.List)
	}
	for _, part := range list.Parts {
		if len(part.Files) > 0 && !c.meetsAgain(fmt.Sprintf("%#v", part)) {
			part = part.WithReadBack(func(f catalog.File) bool { return c.meetsAgain(f.Name) })
			checks = append(checks, task.Day{Action: task.Check, Start: list.Start, ShardBy: list.ShardBy, Part: part, PassesOver: true})
		}
	}
	return checks, nil
}
