package lake

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"
)

// tidyUp is tidy, but only warns of a failure, since the next run does the same.
func (t *table) tidyUp(ctx context.Context, v *version, night Night, own *commitAttempt) error {
	if err := t.tidy(ctx, v, own); err != nil {
		night.Notify(fmt.Sprintf("warning: removing the old files of %v failed: %v", t.at, err))
	}
	return ctx.Err()
}

// tidy removes the files that v does not need, and that no later version can: those of expired snapshots, and of
// attempts that were overtaken. v need not be the newest. own, if set, is the caller's attempt.
//
// A night's data files go before the manifests and marks that lead here, so a tidy that is cut short is done again.
func (t *table) tidy(ctx context.Context, v *version, own *commitAttempt) error {
	if t.tidied.Swap(v.number) == v.number && own == nil {
		return nil
	}
	names, err := t.at.List(ctx, metadataDir)
	if err != nil {
		return err
	}
	needed, dates := v.needed(), make(map[string]bool)
	if own != nil { // another job may have removed its mark, while it was still writing
		dates[own.night.Date] = true
	}
	var garbage []string
	for _, name := range names {
		switch from, list, version := originOf(name), numberIn(listName, name), numberIn(versionName, name); {
		case needed[name]:
		case v.hasOvertaken(from):
			garbage, dates[from.date] = append(garbage, name), true
		case list > 0 && list <= v.number, version > 0 && version < v.Snapshots[0].Sequence:
			garbage = append(garbage, name)
		}
	}
	for date := range dates {
		if err := t.tidyNight(ctx, v, date, needed); err != nil {
			return err
		}
	}
	if err := t.tidyRemovals(ctx, v, needed); err != nil {
		return err
	}
	if err := t.removeAll(ctx, metadataDir, garbage); err != nil || own == nil || t.isSwept.Swap(true) {
		return err
	}
	return t.sweep(ctx, v, needed)
}

// sweep finds the files that no mark leads to. A job that was overtaken has written them after its mark was removed, and was then killed.
func (t *table) sweep(ctx context.Context, v *version, needed map[string]bool) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestsAtOnce)
	for date, night := range v.nights {
		group.Go(func() error {
			names, err := t.at.List(ctx, dataDir+"/"+date)
			if err != nil || len(names) <= int(night.Files+night.ExistingFiles) {
				return err
			}
			if err := t.tidyNight(ctx, v, date, needed); !isDamage(err) { // which is for that night's job to mend
				return err
			}
			return nil
		})
	}
	return group.Wait()
}

func (t *table) tidyNight(ctx context.Context, v *version, date string, needed map[string]bool) error {
	dir := dataDir + "/" + date
	sizes, err := t.at.Sizes(ctx, dir)
	if err != nil {
		return err
	}
	unlisted := maps.Clone(sizes)
	for name := range needed {
		if originOf(name).date != date {
			continue
		}
		held, err := readNeeded(ctx, t.at, name, decodeHeldNight)
		if err == nil && !held.IsChecked {
			err = held.checkPresent(sizes)
		}
		if err != nil {
			return err
		}
		for _, file := range held.Files {
			delete(unlisted, path.Base(file.Path))
		}
	}
	maps.DeleteFunc(unlisted, func(name string, _ int64) bool { return !v.hasOvertaken(originOf(name)) })
	return t.removeAll(ctx, dir, slices.Collect(maps.Keys(unlisted)))
}

func (t *table) removeAll(ctx context.Context, dir string, names []string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestsAtOnce)
	for _, name := range names {
		group.Go(func() error { return t.at.Remove(ctx, dir+"/"+name) })
	}
	return group.Wait()
}
