// Package backup adds a cluster's present state to its backups, removes those that are too old, and verifies them.
//
// A run takes the next number in the catalog's head, which ends any run before it. It compares the cluster's tallies with
// the last backup, and has each shard's day that differs written, whole or as a patch. One conditional write of the head then
// publishes it. Nothing that an earlier backup names is ever changed.
//
// For example, after one late sample for 3 January, the next [Job.Run] writes a patch with that series' day, the files
// of the new day, and a manifest that shares everything else.
//
// # Removing old backups
//
// Before a backup is removed, the files that take the place of its own are read back. If one is damaged, the old backup
// stays. While a kept backup's manifest or list cannot be read, all files that it may need stay too. If the cluster
// cannot read a day from its archive, the backup keeps that day as it was, and the run fails with its name.
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
	"kestrelgrid.example/sluice/internal/transfer/repository"
)

// A Job is one run of `sluice backup`.
type Job struct {
	Client *fetch.Client
	To     *repository.Repository
	// TakeOver accepts a cluster that does not continue the one of the last backup.
	TakeOver bool
	// Rewrite lists the starts of days that are written anew, whatever the catalog says of them.
	Rewrite []int64
	// Keep, if set, is the age beyond which backups are removed afterwards, with the files that only they need.
	Keep *time.Duration
	// Release lists holders that are gone for good, and the dates of gaps that are given up.
	Release []string
	// Parallel is how many tasks run at once. Zero means what there are cores for.
	Parallel int
	// SliceBytes, if set, takes the place of DefaultSliceBytes.
	SliceBytes int64

	// Notify and Progress are called from any goroutine. Progress is given the size of each new file.
	Notify   func(message string)
	Progress func(bytes int64)
}

// A Report says what a run has done. Its Backup is zero unless the run has published one.
type Report struct {
	catalog.Backup
	Removed
	// IsWhole says that the backup is published, and lacks nothing.
	IsWhole bool
}

// A backupRun is a Job under way.
type backupRun struct {
	Job
	claim   *catalogClaim
	cluster *cluster
	archive archive
	// began is the cluster's lineage before anything else was read.
	began   result.Lineage
	lineage sharedLineage
	// latest is the last backup's manifest, and drafted what an interrupted run has added to it. Either may be empty.
	latest, drafted catalog.Manifest

	runner repository.Runner
	// slots bounds the shards' days that are being worked on.
	slots  *semaphore.Weighted
	draft  *draft
	unread unreadDays
	// damaged has as keys the starts of the days of which the run has found an object unusable.
	damaged sync.Map
}

// Run makes a backup. If --keep finds that damaged, it makes a second, in which those days are written anew.
func (j Job) Run(ctx context.Context) (Report, error) {
	report, err := j.runOnce(ctx)
	if damage, isDamaged := errors.AsType[*damageError](err); isDamaged {
		j.Rewrite, j.Release = damage.days, nil
		return j.runOnce(ctx)
	}
	return report, err
}

func (j Job) runOnce(ctx context.Context) (report Report, err error) {
	r := &backupRun{Job: j}
	if err := r.look(ctx); err != nil {
		return report, err
	}
	tasks := repository.Tasks{Client: j.Client, Parallel: j.Parallel, Notify: j.Notify}
	if r.runner = j.To.Local(tasks); j.To.IsInBucket() {
		if r.runner, err = j.To.InCluster(ctx, tasks); err != nil {
			return report, err
		}
	}
	defer r.runner.Close(ctx) // its tasks change nothing in the cluster
	if err := r.begin(ctx); err != nil {
		r.holdForCopy(ctx)
		return report, err
	}
	if err := r.findArchive(ctx); err != nil {
		return report, err
	}
	if err := r.draft.keepSaved(ctx, r.backUpDays); err != nil {
		return report, err
	}
	report.Backup, err = r.publish(ctx)
	err = cmp.Or(err, r.unread.err())
	if report.IsWhole = err == nil; err != nil || j.Keep == nil {
		return report, err
	}
	if report.Removed, err = r.prune(ctx, report.Backup); errors.As(err, new(*damageError)) {
		report.IsWhole = false
	} else if err != nil {
		err = fmt.Errorf("the backup is whole, but --keep has not removed all that it should: %w", err)
	}
	return report, err
}

// look asks the cluster about itself, and changes nothing.
func (r *backupRun) look(ctx context.Context) (err error) {
	if err := r.meet(ctx, result.Lineage.IsWhole); err != nil {
		return err
	}
	if earlier, found := r.earlierLineage(ctx); found && !earlier.IsSettledBy(r.began) {
		if err := r.meet(ctx, earlier.IsSettledBy); err != nil {
			return err
		}
	}
	return nil
}

// meet learns the lineage and the shape of the cluster, once the lineage is good enough.
func (r *backupRun) meet(ctx context.Context, isEnough func(result.Lineage) bool) (err error) {
	if r.began, err = lineageOf(ctx, r.Client, isEnough); err == nil {
		r.cluster, err = meet(ctx, r.Client)
	}
	return err
}

// begin claims the repository, if this cluster may add to it.
func (r *backupRun) begin(ctx context.Context) (err error) {
	var wasOlder bool
	r.claim, err = newClaim(ctx, r.To, func(head *catalog.Head) (err error) {
		wasOlder = head.Holds(repository.UnknownHolders, 0)
		head.Cluster = cmp.Or(head.Cluster, r.cluster.Cluster)
		if r.drafted = (catalog.Manifest{}); head.Draft != "" {
			r.drafted, _ = r.To.Manifest(ctx, head.Draft) // without it, its work is done again
		}
		if last, found := head.Latest(); found {
			if r.latest, err = r.To.Manifest(ctx, last.Manifest); err != nil && !catalog.IsLost(err) {
				return err
			} else if err != nil && !r.TakeOver {
				return fmt.Errorf("%w; put back a copy of that file, or add --take-over once to write every day anew", err)
			}
		} else {
			head.Copy, head.Hosts = r.cluster.Copy, r.cluster.Hosts // in case another run has to publish this backup
		}
		return r.admit(ctx, *head)
	})
	if err == nil && wasOlder && !slices.Contains(r.Release, repository.UnknownHolders) {
		r.Notify(fmt.Sprintf("warning: %s was an older copy, and may have lost holders and gaps, so all backups up to then stay until --release %s; "+
			"first repeat each --hold, and each restore by which another cluster has attached days, "+
			"and restore any day that a take-over lacked", catalog.HeadName, repository.UnknownHolders))
	}
	r.slots, r.draft = semaphore.NewWeighted(int64(r.runner.AtOnce())), newDraft(r.claim, r.drafted)
	return err
}

func (r *backupRun) publish(ctx context.Context) (catalog.Backup, error) {
	ended, err := lineageOf(ctx, r.Client, r.began.IsSettledBy)
	if err != nil {
		return catalog.Backup{}, err
	}
	manifest := catalog.Manifest{
		Cluster: r.cluster.Cluster, Lineage: ended, Days: r.draft.finishedDays(), Behind: r.unread.changed, DeletedThrough: deletedThrough(r.began),
		TookOver: r.TakeOver, RunBegan: r.began.Now, Origin: &catalog.Origin{Copy: r.cluster.Copy, Hosts: r.cluster.Hosts},
	}
	if err := r.review(manifest); err != nil {
		return catalog.Backup{}, err
	}
	b := manifest.Backup(r.claim.run, catalog.NewManifestName(r.claim.run))
	b.Began, b.Written = time.UnixMilli(r.began.Now).UTC(), r.draft.written.Load()
	if err := repository.Add(ctx, r.To, b.Manifest, manifest); err != nil {
		return catalog.Backup{}, err
	}
	gaps, err := r.newGaps(ctx)
	if err != nil {
		return catalog.Backup{}, err
	}
	head, err := r.claim.updateHolds(ctx, func(head *catalog.Head) {
		// An earlier try may have added both, and a restore or a hold may have found the manifest.
		head.Backups = append(slices.DeleteFunc(head.Backups, func(other catalog.Backup) bool { return other.Manifest == b.Manifest }), b)
		head.Gaps = slices.DeleteFunc(head.Gaps, func(gap catalog.Gap) bool { return slices.Contains(gaps, gap) })
		head.Gaps = slices.DeleteFunc(append(head.Gaps, gaps...), func(gap catalog.Gap) bool { return r.closes(manifest, gap) })
		head.Cluster, head.Copy, head.Hosts, head.Draft = b.Cluster, r.cluster.Copy, r.cluster.Hosts, ""
		head.Restores = nil // none has this backup
		for _, id := range r.Release {
			head.Release(id)
		}
		if r.archive.holder != "" {
			head.Hold(r.archive.holder, b.Run)
		}
	})
	if err != nil {
		return catalog.Backup{}, err
	}
	for _, gap := range head.Gaps {
		r.noteGap(gap)
	}
	r.draft.dropScraps(ctx)
	return b, nil
}
