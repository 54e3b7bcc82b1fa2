package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/transfer/driver"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// backUpDays puts every day into the draft. It begins with the newest, which are needed first after a loss.
func (r *backupRun) backUpDays(ctx context.Context) error {
	days, err := r.cluster.findDays(ctx, append(r.latest.Starts(), r.drafted.Starts()...))
	if err != nil {
		return err
	}
	slices.Reverse(days)
	atOnce := max(daysAtOnce, 2*r.runner.AtOnce()/r.cluster.Shards)
	return forEach(ctx, days, atOnce, func(ctx context.Context, start int64) error {
		entry, isUnchanged := catalog.Day{Start: start}, false
		err := r.cluster.whileRetained(ctx, start, start, func(q fetch.Query) error {
			tallies, err := r.Client.ShardTallies(ctx, q)
			if isUnchanged = err == nil && addUpTo(tallies, r.latest.Day(start)); err == nil {
				entry, err = dayRun{r, start, q}.backUp(ctx, tallies)
			}
			return err
		})
		if r.unread.note(start, isUnchanged, err) {
			entry = r.latest.Day(start)
		} else if err != nil {
			return err // which may be that of another day's task
		}
		r.draft.finishDay(start, entry)
		return nil
	})
}

// addUpTo reports whether the shards' tallies are confirmed, and together that of a backup's day.
func addUpTo(tallies []*stream.Tally, day catalog.Day) bool {
	sum, isConfirmed := stream.SumTallies(tallies)
	return isConfirmed && sum == day.Tally
}

// A dayRun is a run's work on one day.
type dayRun struct {
	*backupRun
	start int64
	query fetch.Query
}

// backUp returns the day's entry for the manifest, which has no samples if the day is empty.
func (d dayRun) backUp(ctx context.Context, tallies []*stream.Tally) (catalog.Day, error) {
	latest, err := d.find(ctx, d.latest)
	if err != nil {
		return catalog.Day{}, err
	}
	drafted, err := d.find(ctx, d.drafted)
	if err != nil {
		return catalog.Day{}, err
	}
	for _, was := range []foundDay{latest, drafted, {}} {
		if addUpTo(tallies, was.Day) && was.isWhole() && (was.ReadBack || was.Samples == 0 || d.archive.holder == "") {
			return was.Day, nil
		}
	}
	list := catalog.List{Start: d.start, ShardBy: d.cluster.ShardBy}
	if list.Parts, err = d.update(ctx, latest, drafted, tallies); err != nil {
		return catalog.Day{}, err
	}
	return addList(ctx, d.claim, list)
}

// A foundDay is an earlier entry for a day, with what the repository now has of it.
type foundDay struct {
	catalog.Day
	list    catalog.List
	missing map[string]bool // by the files' names
}

func (f foundDay) isWhole() bool { return !f.Unfinished && len(f.missing) == 0 }

// find looks for the files that a manifest has for the day. The result is zero if there is nothing to build on.
func (d dayRun) find(ctx context.Context, m catalog.Manifest) (found foundDay, err error) {
	if found.Day = m.Day(d.start); found.List == "" || slices.Contains(d.Rewrite, d.start) {
		return foundDay{}, nil
	}
	if found.list, err = d.To.List(ctx, found.Day); catalog.IsUnusable(err) {
		d.noteLoss(err)
		return foundDay{}, nil
	} else if err != nil {
		return found, err
	}
	if found.missing, err = d.To.Missing(ctx, found.list); len(found.missing) > 0 {
		d.noteLoss(fmt.Errorf("missing, or of the wrong size: %.500s", strings.Join(slices.Sorted(maps.Keys(found.missing)), ", ")))
	}
	return found, err
}

func (d dayRun) noteLoss(err error) {
	d.damaged.Store(d.start, nil)
	d.Notify(fmt.Sprintf("warning: the backups have lost a part of %s, which must be written anew: %v", catalog.Date(d.start), err))
}

// update returns a part for each shard.
func (d dayRun) update(ctx context.Context, latest, drafted foundDay, tallies []*stream.Tally) ([]catalog.Part, error) {
	placement := d.cluster.Placement()
	plans := planDay(latest.list, placement, tallies)
	for shard, p := range planDay(drafted.list, placement, tallies) {
		if plans[shard] = plans[shard].without(latest.missing); len(p.Files) > 0 && !plans[shard].isCurrent {
			plans[shard] = p.without(drafted.missing)
		}
	}
	parts := make([]catalog.Part, len(plans))
	for ; len(plans) > 0; plans = orphans(parts, placement, latest.list, drafted.list) {
		if err := d.carryOut(ctx, plans, parts); err != nil {
			return nil, err
		}
	}
	return parts, nil
}

// carryOut sets the parts of the plans' shards.
func (d dayRun) carryOut(ctx context.Context, plans []plan, parts []catalog.Part) error {
	return forEach(ctx, plans, d.runner.AtOnce(), func(ctx context.Context, p plan) (err error) {
		if err := d.slots.Acquire(ctx, 1); err != nil {
			return context.Cause(ctx)
		}
		defer d.slots.Release(1)
		part := p.Part
		if !p.isCurrent {
			part, err = d.write(ctx, part, p.stale)
		}
		if err == nil && d.archive.holder != "" {
			part, err = d.readBackOrRewrite(ctx, part)
		}
		if err == nil {
			parts[part.Remainder] = part
			d.draft.addPart(d.start, d.cluster.ShardBy, part)
		}
		return err
	})
}

func (d dayRun) order(action task.Action, part catalog.Part) driver.Order {
	query := d.query
	query.Shards = []int{part.Remainder}
	return driver.Order{
		Name: fmt.Sprintf("backup of %s, shard %d", catalog.Date(d.start), part.Remainder), Query: query,
		Day: task.Day{Action: action, Start: d.start, ShardBy: d.cluster.ShardBy, Part: part},
	}
}

func (d dayRun) readBackOrRewrite(ctx context.Context, part catalog.Part) (_ catalog.Part, err error) {
	if part, err = d.readBack(ctx, part); !catalog.IsUnusable(err) {
		return part, err
	}
	d.noteLoss(err)
	if part, err = d.writeWhole(ctx, part.Residue); err != nil {
		return part, err
	}
	return d.readBack(ctx, part)
}

// readBack has a part's files fetched and decoded, since they may soon be the only copy.
func (d dayRun) readBack(ctx context.Context, part catalog.Part) (catalog.Part, error) {
	if part.IsReadBack() {
		return part, nil
	}
	_, err := d.runner.Do(ctx, d.order(task.Check, part))
	return part.WithReadBack(func(catalog.File) bool { return true }), err
}
