package lake

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"kestrelgrid.example/sluice/internal/format/iceberg"
)

// Upgrade adds the NightColumn to all nights of a job's tables that release cbf88cf3 wrote without it.
// It needs only the tables' own files, and goes on after a night that fails.
func (l *Lake) Upgrade(ctx context.Context, night Night) error {
	outputs, err := l.outputs(ctx, night)
	for _, o := range outputs {
		if t, isTable := o.(*table); isTable {
			err = errors.Join(err, t.upgrade(ctx, night))
		}
	}
	return err
}

func (t *table) upgrade(ctx context.Context, night Night) error {
	v, err := t.current(ctx)
	if err != nil {
		return err
	}
	if err := t.checkTakes(v, night); err != nil {
		return err
	}
	dates := slices.DeleteFunc(slices.Sorted(maps.Keys(v.nights)), func(date string) bool { return !v.lacksNightColumn(date) })
	if len(dates) > 0 {
		night.Notify(fmt.Sprintf("adding the column %s to the files of %d earlier nights in %v", NightColumn, len(dates), t.at))
	}
	for _, night.Date = range dates {
		if failure := t.upgradeNight(ctx, night); ctx.Err() != nil {
			return context.Cause(ctx)
		} else if failure != nil {
			err = errors.Join(err, fmt.Errorf("in %v, a filter on %s may still miss the rows of %s, so export that day again: %w", t.at, NightColumn, night.Date, failure))
		}
	}
	return err
}

func (t *table) upgradeNight(ctx context.Context, night Night) error {
	var last *commitAttempt
	var failure error
	for range contests {
		v, err := t.current(ctx)
		switch {
		case err != nil:
			return err
		case !v.lacksNightColumn(night.Date) && last == nil:
			return nil
		case !v.lacksNightColumn(night.Date):
			return t.tidyUp(ctx, v, night, last)
		case failure != nil && !v.hasOvertaken(last.origin):
			return failure
		}
		held, err := t.readNight(ctx, v.nights[night.Date])
		if err != nil {
			return err
		}
		last = t.newAttempt(v, night, source{t.at, held.export, v.originOf(night.Date).digest})
		last.isUpgrade, last.replaced = true, held
		failure = last.upgrade(ctx, held)
	}
	return errRestless(t.at)
}

func (a *commitAttempt) upgrade(ctx context.Context, held *heldNight) error {
	if err := a.begin(ctx); err != nil {
		return err
	}
	copies, err := a.copyFiles(ctx, a.at, a.base.filesOf(held), nil)
	if err != nil {
		return err
	}
	return a.commit(ctx, iceberg.Manifest{Files: copies, Note: held.Note})
}
