// Package restore writes a backup, or a part of one, into a cluster of any shape. It deletes nothing.
//
// Each shard's day in the backup is a task. Its samples go through the cluster's logs like any other write,
// so the first value for a series and time stays, and doing a task twice does no harm.
//
//	report, err := job.Run(ctx) // the report counts what was restored, also after a failure
package restore

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/outcome"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/driver"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
	"kestrelgrid.example/sluice/internal/transfer/repository"
)

// tasksPerShard keep a shard's leader busy while each waits for the store now and then.
const tasksPerShard = 2

// A Job is one run of `sluice restore`.
type Job struct {
	// Client may be nil for a dry run.
	Client *fetch.Client
	From   *repository.Repository
	// AsOf picks the last backup that had finished by then.
	AsOf int64
	// Backup, if set, picks the backup with that name, or the only one with that run's number.
	Backup string
	// Match, Start and End select the samples. No selector means all series.
	Match      []string
	Start, End int64

	Replace, DryRun bool
	// Parallel is how many tasks run at once. Zero means what the cluster can take.
	Parallel int

	// Notify and Progress are called from any goroutine. Progress counts all samples of the selected days, even skipped ones.
	Notify   func(message string)
	Progress func(done, total int64)
}

// A Report says what has become of a backup's samples. In a dry run, those that would be sent count as saved.
type Report struct {
	Backup catalog.Backup
	task.Restored
}

// A restoreRun is a Job under way.
type restoreRun struct {
	Job
	selectors []selector.Selector
	// cluster is zero unless the client may read all series.
	cluster task.Shape
	cutoff  int64
	runner  repository.Runner
	// asked has each day and each task. An unusable object fails only its own item.
	asked outcome.List
	days  map[int64]*outcome.Item // by their starts
	// hasArchive says that the cluster keeps its old days in a bucket, or does not tell this client.
	hasArchive bool
	// mayRead is false for a token that may only write.
	mayRead bool
	// isListed says that the catalog's head lists the backup, or can catch up to it. Only then may the restore be recorded there,
	// or its days be attached, since both go by the run's number.
	isListed bool

	mu          sync.Mutex
	report      Report
	done, total int64
	incomplete  []int64 // the starts of the days with a lost object, or with other values in the cluster
}

// Run restores. The report counts the tasks that were finished, also after a failure.
func (j Job) Run(ctx context.Context) (_ Report, err error) {
	r := &restoreRun{Job: j, cutoff: series.MinTime, days: make(map[int64]*outcome.Item)}
	if len(j.Match) == 0 {
		r.Match = []string{selector.Everything}
	}
	if r.selectors, err = selector.Unlimited().Parse(r.Match...); err != nil {
		return Report{}, err
	}
	if r.report.Backup, err = r.choose(ctx); err != nil {
		return Report{}, err
	}
	manifest, err := j.From.Manifest(ctx, r.report.Backup.Manifest)
	if err == nil {
		err = r.meetCluster(ctx)
	}
	if err != nil {
		return Report{}, err
	}
	if err = r.restore(ctx, manifest); err != nil {
		return r.report, err
	}
	if behind := slices.DeleteFunc(manifest.Behind, r.leavesOut); len(behind) > 0 {
		r.asked.Fail(fmt.Errorf("the backup has %.200s only as the one before had it, "+
			"since its cluster could not read the archive", strings.Join(behind, ", ")))
	}
	if undone := r.asked.Err(); undone != nil {
		return r.report, fmt.Errorf("%w\n%s", undone, r.advice())
	}
	return r.report, nil
}

func (r *restoreRun) advice() string {
	elsewhere := "another copy, or an earlier backup (--as-of), may have those days"
	if r.hasArchive {
		elsewhere += "; delete one first only if the cluster's own file of it is missing or damaged"
	}
	if r.asked.IsDoneExcept(catalog.IsUnusable) && r.report.Refused == 0 {
		return "nothing else was left out; " + elsewhere
	}
	return elsewhere
}

func (r *restoreRun) leavesOut(date string) bool {
	day, _ := time.Parse(time.DateOnly, date)
	return day.UnixMilli() > r.End || day.UnixMilli()+calendar.Day <= r.Start
}

func (r *restoreRun) meetCluster(ctx context.Context) (err error) {
	if r.Client == nil {
		return nil
	}
	r.cluster, err = r.Client.Shape(ctx)
	if err == nil {
		r.hasArchive, err = r.Client.HasArchive(ctx)
	} else if fault.Is(err, fault.Unauthorized) { // the token may still write, and read some series
		r.hasArchive, err = true, nil
	}
	if err != nil {
		return err
	}
	cutoff, err := r.Client.RetainedFrom(ctx)
	if fault.Is(err, fault.Unauthorized) {
		return nil
	}
	r.cutoff, r.mayRead = cutoff, true
	return err
}

func (r *restoreRun) action() task.Action {
	switch {
	case r.DryRun:
		return task.Count
	case r.Replace:
		return task.Replace
	}
	return task.Restore
}

// restore begins with the newest day, which users miss first.
func (r *restoreRun) restore(ctx context.Context, m catalog.Manifest) (err error) {
	days := slices.DeleteFunc(m.Days, func(day catalog.Day) bool { return day.Start > r.End || day.Start+calendar.Day <= r.Start })
	for _, day := range days {
		r.total += day.Samples
		r.days[day.Start] = r.asked.Ask("restore of " + catalog.Date(day.Start))
	}
	attachable, days, err := r.takeAttachable(ctx, days)
	if err != nil {
		return err
	}
	r.runner, err = r.From.Fastest(ctx, repository.Tasks{
		Client: r.Client, Saves: !r.DryRun, Notify: r.Notify,
		Parallel: cmp.Or(r.Parallel, min(tasksPerShard*r.cluster.Shards, driver.MaxPoolTasks)),
	})
	if err != nil {
		return err
	}
	err = r.restoreDays(ctx, days, attachable)
	return cmp.Or(err, r.runner.Close(context.WithoutCancel(ctx)))
}

func (r *restoreRun) restoreDays(ctx context.Context, written, attachable []catalog.Day) error {
	tasks, running := errgroup.WithContext(ctx)
	tasks.SetLimit(r.runner.AtOnce())
	var left []catalog.Day
	err := r.startDays(running, tasks, written)
	if err == nil {
		left, err = r.attach(running, attachable)
	}
	if err == nil {
		err = r.startDays(running, tasks, left)
	}
	if err := cmp.Or(tasks.Wait(), err); err != nil {
		return err
	}
	r.record(ctx)             // already, since the cluster has all that it can get, and should not wait for the check to have backups
	if r.asked.Err() == nil { // or it has failed already
		r.readBack(ctx, slices.Concat(written, left))
	}
	return r.checkAttached(ctx, slices.DeleteFunc(attachable, func(day catalog.Day) bool { return slices.Contains(left, day) }))
}

func (r *restoreRun) startDays(ctx context.Context, tasks *errgroup.Group, days []catalog.Day) error {
	for _, day := range slices.Backward(days) {
		if err := cmp.Or(repository.End(r.days[day.Start], r.startDay(ctx, tasks, day)), context.Cause(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// startDay adds a task for each of a day's parts that may have selected series.
func (r *restoreRun) startDay(ctx context.Context, tasks *errgroup.Group, day catalog.Day) error {
	action, isExpired := r.action(), day.Start+calendar.Day <= r.cutoff
	if isExpired {
		action = task.Count
	}
	note := func(samples int64, restored task.Restored) {
		if isExpired {
			restored = task.Restored{Expired: restored.Saved}
		}
		r.note(samples, restored)
	}
	if r.selectsAll(day.Start, day.Start+calendar.Day-1) && (action == task.Count || r.isPresent(ctx, day)) {
		note(day.Samples, task.Restored{Saved: day.Samples})
		return nil
	}
	list, err := r.From.List(ctx, day)
	if err != nil {
		r.noteDoubt(day.Start, catalog.IsLost(err))
		return err
	}
	for _, part := range list.Parts {
		if len(part.Files) == 0 || !r.mayHaveSelected(part.Residue, list.ShardBy) {
			note(part.Samples, task.Restored{})
			continue
		}
		order := driver.Order{
			Name:  fmt.Sprintf("restore of %s, shard %d", catalog.Date(day.Start), part.Remainder),
			Day:   task.Day{Action: action, Start: day.Start, ShardBy: list.ShardBy, Part: part, PassesOver: true},
			Query: fetch.Query{Match: r.Match, Start: r.Start, End: r.End, Cluster: r.cluster.Cluster},
		}
		item := r.asked.Ask(order.Name)
		tasks.Go(func() error {
			restored, err := r.restorePart(ctx, order, item)
			if err == nil {
				note(part.Samples, restored)
			}
			return err
		})
	}
	return nil
}

// restorePart has an order done, and ends its item. It returns only the errors that end the whole restore.
func (r *restoreRun) restorePart(ctx context.Context, order driver.Order, item *outcome.Item) (task.Restored, error) {
	done, err := r.runner.Do(ctx, order)
	var unreplaced error
	if catalog.IsLost(err) && order.Day.Action == task.Replace {
		unreplaced = fmt.Errorf("%s: the cluster's values stay, since the backup's may be outdated: %w", order.Name, err)
		order.Day.Action = task.Restore
		done, err = r.runner.Do(ctx, order)
	}
	if catalog.IsUnusable(err) { // a patch that may be read later
		item.End(fault.New(fault.Internal, "%s has stopped, and may lack sound files too: %v", order.Name, err))
		return task.Restored{}, nil
	}
	if fault.ReasonOf(err) == fault.Uncompared {
		err = fault.New(fault.Internal, "%s has stopped: %v", order.Name, err)
		r.Notify(fmt.Sprintf("warning: %v; going on with the rest", err))
		item.End(err)
		return task.Restored{}, nil
	}
	// The cluster's other value may be an outdated one, which an earlier restore has saved past a lost patch.
	r.noteDoubt(order.Day.Start, done.Restored.Conflicts > 0 || slices.ContainsFunc(done.Losses(), catalog.IsLost))
	return done.Restored, repository.End(item, err, append(done.Losses(), unreplaced)...)
}

func (r *restoreRun) noteDoubt(start int64, isIncomplete bool) {
	if isIncomplete {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.incomplete = append(r.incomplete, start)
	}
}

// selectsAll reports whether the job takes every sample from start to end.
func (r *restoreRun) selectsAll(start, end int64) bool {
	return slices.Contains(r.Match, selector.Everything) && r.Start <= start && end <= r.End
}

// mayHaveSelected reports whether a part with the given hashes may hold a selected series.
// It cannot if each selector spells out its values of the label shardBy, and no such value hashes to the part.
func (r *restoreRun) mayHaveSelected(hashes series.Residue, shardBy string) bool {
	isAmong := func(value string) bool {
		return series.Placement{Shards: hashes.Modulus}.ShardOfValue([]byte(value)) == hashes.Remainder
	}
	return shardBy == "" || slices.ContainsFunc(r.selectors, func(s selector.Selector) bool {
		values := s.Values(shardBy)
		return values == nil || slices.ContainsFunc(values, isAmong)
	})
}

func (r *restoreRun) note(samples int64, restored task.Restored) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.Add(restored)
	r.done += samples
	r.Progress(r.done, r.total)
}
