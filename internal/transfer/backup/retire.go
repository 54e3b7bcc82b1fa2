package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/outcome"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/transfer/repository"
)

// A retirement decides which backups --keep may take out of the head.
//
// A backup is what `restore --as-of` gives until the next one has finished, so its age counts from then. And it leaves only
// if its successor, the next backup that stays, has just been seen to hold each day of which files would be removed.
type retirement struct {
	*backupRun

	mu sync.Mutex
	// compared has the damage, or nil, that was found for a day's old entry and its successor's.
	compared map[[2]catalog.Day]error
	// suspect has the starts of the days with damage.
	suspect map[int64]bool
}

func newRetirement(r *backupRun) *retirement {
	return &retirement{backupRun: r, compared: make(map[[2]catalog.Day]error), suspect: make(map[int64]bool)}
}

func isHeld(head catalog.Head, b catalog.Backup) bool {
	return slices.ContainsFunc(head.Holders, func(h catalog.Holder) bool {
		return h.Through == b.Run || h.ID == repository.UnknownHolders && h.Through > b.Run // any may fill a forgotten gap
	})
}

// choose returns the manifests of the backups that no time since oldest needs.
func (r *retirement) choose(ctx context.Context, head catalog.Head, oldest time.Time) (map[string]bool, error) {
	retired := make(map[string]bool)
	successor, _ := head.Latest()
	for i := len(head.Backups) - 2; i >= 0; i-- {
		b := head.Backups[i]
		if b.Finished.After(oldest) || head.Backups[i+1].Finished.After(oldest) {
			successor = b
			continue
		}
		switch fate, err := r.fateOf(ctx, head, b, successor); {
		case err != nil:
			return nil, err
		case fate == fillsGap:
			successor = b
		case fate == leaves:
			retired[b.Manifest] = true
		}
	}
	return retired, nil
}

// chooseDoubtful returns the doubtful backups that stay. Each is judged as a listed one would be,
// but none is another's successor, since its run may never have published it.
func (r *retirement) chooseDoubtful(ctx context.Context, head catalog.Head, retired map[string]bool, oldest time.Time) (kept []catalog.Backup, _ error) {
	doubtful, err := r.To.Doubtful(ctx, head)
	if err != nil {
		return nil, err
	}
	for _, b := range doubtful {
		next := slices.IndexFunc(head.Backups, func(listed catalog.Backup) bool { return listed.Finished.After(b.Finished) })
		// A sweep leaves the manifest of a higher number than its own, so it must leave its files too.
		if next < 0 || head.Backups[next].Finished.After(oldest) || b.Run > r.claim.run {
			kept = append(kept, b)
			continue
		}
		for retired[head.Backups[next].Manifest] { // the latest never is
			next++
		}
		if fate, err := r.fateOf(ctx, head, b, head.Backups[next]); err != nil {
			return nil, err
		} else if fate != leaves {
			kept = append(kept, b)
		}
	}
	return kept, nil
}

// A fate is what becomes of a backup that is too old.
type fate int

const (
	stays fate = iota
	// fillsGap means that it stays, and takes its successor's place for the backups before it.
	fillsGap
	leaves
)

func (r *retirement) fateOf(ctx context.Context, head catalog.Head, old, successor catalog.Backup) (fate, error) {
	if isHeld(head, old) {
		return stays, nil
	}
	if mayFill, err := r.mayFillGap(ctx, head.Gaps, old, successor); mayFill || err != nil {
		return fillsGap, err
	}
	damage, err := r.compare(ctx, old, successor)
	if damage == nil || err != nil {
		return leaves, err
	}
	r.Notify(fmt.Sprintf("warning: backup %d stays, since it may have what backup %d has lost: %v", old.Run, successor.Run, damage))
	return stays, nil
}

// mayFillGap reports whether an old backup may be the last to have some state of a gap's day.
func (r *retirement) mayFillGap(ctx context.Context, gaps []catalog.Gap, old, successor catalog.Backup) (bool, error) {
	gaps = slices.DeleteFunc(slices.Clone(gaps), func(gap catalog.Gap) bool { return gap.Through < old.Run })
	if len(gaps) == 0 {
		return false, nil
	}
	was, err := r.To.Manifest(ctx, old.Manifest)
	if err != nil {
		damage, err := asDamage(err)
		return !catalog.IsLost(damage), err
	}
	now, err := r.To.Manifest(ctx, successor.Manifest)
	if catalog.IsUnusable(err) {
		return true, nil
	}
	return slices.ContainsFunc(gaps, func(gap catalog.Gap) bool {
		day := was.Day(gap.Start)
		return day.Samples > 0 && day.List != now.Day(gap.Start).List
	}), err
}

// compare returns the damage that keeps a successor from taking an old backup's place.
func (r *retirement) compare(ctx context.Context, old, successor catalog.Backup) (damage, _ error) {
	was, err := r.To.Manifest(ctx, old.Manifest)
	if catalog.IsUnusable(err) { // nothing can be restored from it
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	now, err := r.To.Manifest(ctx, successor.Manifest)
	if err != nil {
		return asDamage(err)
	}
	var days outcome.List
	err = forEach(ctx, was.Days, daysAtOnce, func(ctx context.Context, day catalog.Day) (err error) {
		pair := [2]catalog.Day{day, now.Day(day.Start)}
		r.mu.Lock()
		damage, isKnown := r.compared[pair]
		r.mu.Unlock()
		if !isKnown {
			damage, err = r.compareDay(ctx, pair[0], pair[1])
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.compared[pair] = damage; damage != nil {
			r.suspect[day.Start] = true
			days.Fail(damage)
		}
		return err
	})
	return days.Err(), err
}

func (r *retirement) compareDay(ctx context.Context, old, successor catalog.Day) (damage, _ error) {
	if successor == old || successor.Samples == 0 { // admit and the gaps cover losses, so the day was deleted or has expired
		return nil, nil
	}
	now, err := r.To.List(ctx, successor)
	if err != nil {
		return asDamage(err)
	}
	was, err := r.To.List(ctx, old)
	if err != nil && !catalog.IsUnusable(err) {
		return nil, err
	}
	kept := make(map[string]bool)
	for _, f := range now.Files() {
		kept[f.Name] = true
	}
	if err == nil && !slices.ContainsFunc(was.Files(), func(f catalog.File) bool { return !kept[f.Name] }) {
		return nil, nil
	}
	return r.check(ctx, successor, was.Files())
}

// check reads a day back, but for some files. A file that a bucket has put in cold storage counts as sound.
// One whose key cannot be used does not, since that may be for good.
func (r *retirement) check(ctx context.Context, day catalog.Day, skipped []catalog.File) (damage, _ error) {
	isFrozen := func(err error) bool { return r.To.IsInBucket() && fault.ReasonOf(err) == fault.ObjectUnreadable }
	var files outcome.List
	checker := r.To.Checker(r.runner, func(int64) {})
	checker.Skip(skipped)
	err := checker.Check(ctx, &files, day)
	if err != nil || files.IsDoneExcept(isFrozen) {
		return nil, err
	}
	return files.Err(), nil
}

// damagedDays returns the starts of those suspect days that are damaged in the run's own backup too.
func (r *retirement) damagedDays(ctx context.Context, own catalog.Backup) (starts []int64, _ error) {
	m, err := r.To.Manifest(ctx, own.Manifest)
	if err != nil {
		return nil, err
	}
	for _, start := range slices.Sorted(maps.Keys(r.suspect)) {
		if m.Day(start).Samples == 0 {
			continue
		}
		if damage, err := r.check(ctx, m.Day(start), nil); err != nil {
			return nil, err
		} else if damage != nil {
			starts = append(starts, start)
		}
	}
	return starts, nil
}

// asDamage tells an error that concerns one object from one that ends the work.
func asDamage(err error) (damage, _ error) {
	if catalog.IsUnusable(err) {
		return err, nil
	}
	return nil, err
}
