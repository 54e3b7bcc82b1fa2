package backup

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/catalog"
)

// requestsAtOnce is for each of the days that are swept at once.
const requestsAtOnce = 8

// Removed counts what --keep has removed.
type Removed struct{ Backups, Objects int64 }

// A sweep removes the objects that nothing needs, but only if its own run or an earlier run wrote them.
// A later run that begins meanwhile is safe: it builds on this run's backup, and its new objects have a higher number.
type sweep struct {
	*backupRun
	// days has the entries of the backups that stay, by their starts.
	days map[int64][]catalog.Day
	// spared has the runs whose lists and day files may be needed by another cluster, or by a backup with an unusable manifest.
	spared  []runs
	gaps    []catalog.Gap
	removed atomic.Int64
	// replicaAway is set if a replica could not say which files it reads. The sweep then removes none that it might.
	replicaAway atomic.Pointer[error]
}

// runs is a range of their numbers.
type runs struct{ after, through int }

func (r runs) wrote(object string) bool {
	run, _ := catalog.RunOf(object)
	return r.after < run && run <= r.through
}

// A damageError has the starts of the days that --keep has found damaged in the run's own backup.
type damageError struct{ days []int64 }

func (d *damageError) Error() string {
	return fmt.Sprintf("the backup is published, but its files of %s are damaged, and nothing was removed", catalog.Date(d.days[0]))
}

// prune takes the backups that are too old out of the head, and only then removes objects.
func (r *backupRun) prune(ctx context.Context, own catalog.Backup) (removed Removed, _ error) {
	head, _, err := r.To.Head(ctx)
	if err != nil {
		return Removed{}, err
	}
	// One wrong clock must not remove every earlier backup.
	oldest := slices.MinFunc([]time.Time{own.Finished, time.Now()}, time.Time.Compare).Add(-*r.Keep)
	retirement := newRetirement(r)
	retired, err := retirement.choose(ctx, head, oldest)
	if err != nil {
		return Removed{}, err
	}
	doubtful, err := retirement.chooseDoubtful(ctx, head, retired, oldest)
	if err != nil {
		return Removed{}, err
	}
	if days, err := retirement.damagedDays(ctx, own); err != nil || len(days) > 0 {
		return Removed{}, cmp.Or[error](err, &damageError{days})
	}
	head, err = r.claim.update(ctx, func(head *catalog.Head) {
		before := len(head.Backups)
		head.Backups = slices.DeleteFunc(head.Backups, func(b catalog.Backup) bool { return retired[b.Manifest] && !isHeld(*head, b) })
		removed.Backups = max(removed.Backups, int64(before-len(head.Backups)))
	})
	if err != nil {
		return Removed{}, err
	}
	s := &sweep{backupRun: r, days: make(map[int64][]catalog.Day), gaps: head.Gaps}
	for _, h := range head.Holders {
		if h.ID != r.archive.holder {
			s.spared = append(s.spared, runs{through: h.Through})
			r.Notify(fmt.Sprintf("the day files of runs up to %d stay, since another cluster may read them; if it is gone for good, add --release %s", h.Through, h.ID))
		}
	}
	err = s.all(ctx, append(head.Backups, doubtful...))
	removed.Objects = s.removed.Load()
	return removed, err
}

func (s *sweep) all(ctx context.Context, kept []catalog.Backup) error {
	if err := s.readManifests(ctx, kept); err != nil {
		return err
	}
	manifests := make(map[string]bool)
	for _, b := range kept {
		manifests[b.Manifest] = true
	}
	unneeded, err := s.others(ctx, catalog.ManifestsFolder, manifests)
	if err := cmp.Or(err, s.remove(ctx, unneeded)); err != nil {
		return err
	}
	starts, err := s.storedDays(ctx)
	if err != nil {
		return err
	}
	var days errgroup.Group // one day's failure stops no other
	days.SetLimit(daysAtOnce)
	for _, start := range starts {
		days.Go(func() error { return s.day(ctx, start) })
	}
	if err := days.Wait(); err != nil {
		return err
	}
	if away := s.replicaAway.Load(); away != nil {
		s.Notify(fmt.Sprintf("warning: --keep leaves the day files for a later backup to remove, since %v", *away))
	}
	return nil
}

func (s *sweep) day(ctx context.Context, start int64) error {
	needed := make(map[string]bool)
	for _, day := range s.days[start] {
		list, err := s.To.List(ctx, day)
		if catalog.IsUnusable(err) {
			s.Notify(fmt.Sprintf("warning: all files of %s stay, since it is unknown which a backup needs: %v", catalog.Date(start), err))
			return nil
		} else if err != nil {
			return err
		}
		needed[day.List] = true
		for _, f := range list.Files() {
			needed[f.Name] = true
		}
	}
	unneeded, err := s.others(ctx, catalog.FolderOf(start), needed)
	if err != nil {
		return err
	}
	for _, spared := range s.spared {
		unneeded = slices.DeleteFunc(unneeded, spared.wrote)
	}
	for _, gap := range s.gaps {
		if gap.Start == start {
			unneeded = slices.DeleteFunc(unneeded, runs{through: gap.Through}.wrote)
		}
	}
	if s.archive.holder != "" && len(unneeded) > 0 {
		held, err := s.archive.heldFiles(ctx, start)
		switch {
		case fault.ReasonOf(err) == fault.ReplicaAway:
			s.replicaAway.Store(&err)
			return nil
		case catalog.IsUnusable(err):
			s.Notify(fmt.Sprintf("warning: all files of %s stay, since it is unknown which a replica reads, as while an old disk is mended: %v", catalog.Date(start), err))
			return nil
		case err != nil:
			return err
		}
		unneeded = slices.DeleteFunc(unneeded, func(name string) bool { return held[name] })
	}
	return s.remove(ctx, unneeded)
}

// others lists the objects in a folder that this run or an earlier one has written, and that are not needed.
func (s *sweep) others(ctx context.Context, folder string, needed map[string]bool) (names []string, _ error) {
	entries, err := s.To.Folder.List(ctx, folder)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		name := path.Join(folder, entry)
		if run, isOwn := catalog.RunOf(name); isOwn && run <= s.claim.run && !needed[name] {
			names = append(names, name)
		}
	}
	return names, nil
}

func (s *sweep) remove(ctx context.Context, names []string) error {
	return forEach(ctx, names, requestsAtOnce, func(ctx context.Context, name string) error {
		err := s.To.Folder.Remove(ctx, name)
		if err == nil {
			s.removed.Add(1)
		}
		return err
	})
}

// readManifests notes what the backups need. Each is built on the one before,
// so without its manifest it can need only what that one does, and what was written since.
func (s *sweep) readManifests(ctx context.Context, kept []catalog.Backup) error {
	var since runs
	for _, b := range kept {
		since = runs{since.through, b.Run}
		m, err := s.To.Manifest(ctx, b.Manifest)
		if catalog.IsUnusable(err) {
			s.Notify(fmt.Sprintf("warning: all files that backup %d may need stay, since it is unknown which it does: %v", b.Run, err))
			s.spared = append(s.spared, since)
			continue
		} else if err != nil {
			return err
		}
		for _, day := range m.Days {
			if !slices.Contains(s.days[day.Start], day) {
				s.days[day.Start] = append(s.days[day.Start], day)
			}
		}
	}
	return nil
}
