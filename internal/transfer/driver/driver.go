package driver

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// shortShardWait is enough for a shard that has come back since the job gave it up.
const shortShardWait = time.Second

// A driver has the files of an export's ranges written.
type driver struct {
	Job
	dispatcher
	output Output

	ranges []Range
	cutoff int64
	saving bool
}

// Run does the ranges that are not done.
func (j Job) Run(ctx context.Context, ranges []Range, output Output) error {
	s := newSchedule(j.Workers, inTurn(ranges, j.tasksAtOnce()), j.tasksAtOnce(), j.Client.RetryFor())
	s.overlaps = j.Tasks == 0
	d := &driver{Job: j, dispatcher: newDispatcher(j.Client, s, j.Notify), output: output, ranges: slices.Clone(ranges), cutoff: series.MinTime}
	var helpers sync.WaitGroup
	defer helpers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	err := d.loop(ctx, &helpers, d.prepare, s.done, func() {
		d.report()
		d.save(ctx, &helpers)
	})
	if err != nil {
		output.WindDown()
		return err
	}
	d.report()
	return nil
}

// save starts recording the new files, unless that is under way.
func (d *driver) save(ctx context.Context, helpers *sync.WaitGroup) {
	if d.saving {
		return
	}
	if save := d.output.Snapshot(); save != nil {
		d.saving = true
		helpers.Go(func() {
			err := save()
			d.send(ctx, func() error {
				d.saving = false
				return err
			})
		})
	}
}

// An assignment is all that an attempt's goroutine needs.
type assignment struct {
	call
	cutoff int64
	// index and file say which file of which range it is.
	index, file int
}

// prepare returns the function that makes the attempt.
func (d *driver) prepare(ctx context.Context, a *taskAttempt) func() {
	index := a.lane.index
	for _, shard := range d.Query.Unchecked {
		state := &d.ranges[index].State
		_ = state.Add(stream.AppendGap(nil, shard, state.Position)) // a gap is never out of order
	}
	lane := d.ranges[index]
	work := assignment{cutoff: d.cutoff, index: index, file: lane.Files, call: call{
		attempt: a, route: d.router.To(a.worker.Worker), query: d.Query,
		task: task.Task{
			Job: d.ID, ID: rand.Text(), Name: fmt.Sprintf("range %d of %d", index+1, len(d.ranges)),
			State: lane.State.Clone(), LabelColumns: d.LabelColumns, PlainValues: d.PlainValues, Layout: d.Layout,
			List: d.List, Patience: d.Client.RetryFor(),
		},
	}}
	work.query.After, work.query.Through = lane.State.Position, lane.Through
	work.query.Start = d.Query.StartFrom(d.cutoff)
	if wait := d.Query.ShardWait; a.givenUp != nil && (wait == nil || *wait > shortShardWait) {
		work.query.ShardWait = new(shortShardWait)
	}
	// A gap can be announced ahead of its position. Its shard is not read again, so it now stops here instead.
	for _, gap := range lane.State.Missing {
		_ = work.task.State.Add(stream.AppendGap(nil, gap.Shard, lane.State.Position))
	}
	ctx, d.cancels[a] = context.WithCancel(ctx)
	return func() { d.attempt(ctx, work) }
}

// attempt runs on a goroutine of its own. ctx ends when a rival has won, or with the job.
func (d *driver) attempt(ctx context.Context, work assignment) {
	upload, sign, err := d.output.Begin(work.index, work.file)
	if err != nil { // the store has had all its patience
		d.send(ctx, func() error { return err })
		return
	}
	work.sign, work.task.Trailers = sign, d.output.ChecksTrailers(upload)
	outcome, list, err := d.run(ctx, work.call)
	d.send(ctx, func() error {
		switch {
		case !d.schedule.isRunning(work.attempt):
			return nil
		case err != nil:
			return d.failed(ctx, work, err)
		}
		return d.won(work, File{Outcome: outcome, Upload: upload, WholeFrom: work.query.Start, List: list})
	})
}

func (d *driver) won(work assignment, file File) error {
	a, lane, outcome := work.attempt, &d.ranges[work.index], file.Outcome
	added := outcome.State.Tally.Totals().Samples - lane.State.Tally.Totals().Samples
	if added != outcome.File.Rows || !work.query.Allows(outcome.State.Trailer()) {
		return fault.New(fault.Internal, "%s wrote %d rows, and reports %s",
			a.worker.Name, outcome.File.Rows, outcome.State.Trailer().Line())
	}
	before, missing := lane.State.MissingShards(), outcome.State.MissingShards()
	lost := slices.DeleteFunc(slices.Clone(missing), func(shard int) bool { return slices.Contains(before, shard) })
	if !d.schedule.acceptsGaps(a, lost, time.Now()) {
		d.release(a)
		d.notifyRetry(work.call, fmt.Sprintf("no answer from the shards %.200s", fmt.Sprint(lost)))
		return nil
	}
	if added > 0 {
		lane.Files++
	}
	lane.State, lane.Done = outcome.State, outcome.Done
	d.output.Add(work.index, file)
	a.written = task.Written{Samples: added, Bytes: outcome.File.Bytes}
	d.release(append(d.schedule.won(a, missing, outcome.Done, time.Now()), a)...)
	return nil
}

func (d *driver) failed(ctx context.Context, work assignment, err error) error {
	a := work.attempt
	defer d.release(a) // which ends ctx
	if cutoff, ok := d.Client.FollowCutoff(d.Query, work.cutoff, err); ok {
		d.schedule.excuse(a)
		return d.follow(ctx, cutoff)
	}
	return d.fail(work.call, err)
}

// follow has later tasks begin at a cutoff. Its check holds up the driver, but the cutoff ends the running tasks as well.
func (d *driver) follow(ctx context.Context, cutoff int64) (err error) {
	if cutoff > d.cutoff {
		d.cutoff = cutoff
		d.Query.Unchecked, err = d.Client.CheckCutoff(ctx, d.Query, cutoff)
	}
	return err
}

// report counts the finished files, and each lane's leading attempt.
func (d *driver) report() {
	var now task.Written
	for _, lane := range d.ranges {
		totals := lane.State.Tally.Totals()
		now.Series, now.Samples = now.Series+totals.Series, now.Samples+totals.Samples
	}
	for _, lane := range d.schedule.lanes {
		var most task.Written
		for _, a := range d.schedule.attemptsAt(lane) {
			if a.written.Samples > most.Samples {
				most = a.written
			}
		}
		now.Series, now.Samples = now.Series+most.Series, now.Samples+most.Samples
	}
	d.Progress(now.Series, now.Samples)
}
