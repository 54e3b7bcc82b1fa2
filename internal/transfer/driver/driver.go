package driver

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

const (
	// driverTick is how often the driver looks for silent and slow attempts.
	driverTick = 100 * time.Millisecond
	// A poll that is not held back finds a task that has not begun, or a worker that cannot be reached.
	// The pause until the next doubles from pollPause, or a cluster that is overloaded would get the most polls.
	pollPause = 10 * time.Millisecond
	// shortShardWait is enough for a shard that has come back since the job gave it up.
	shortShardWait = time.Second
)

// A driver carries out what its schedule decides.
type driver struct {
	Job
	output Output
	// events carries functions from the attempts to the goroutine of Run, which owns the fields below.
	events chan func() error

	ranges   []Range
	schedule *schedule
	cancels  map[*attempt]context.CancelFunc
	router   *fetch.Router
	cutoff   int64
	saving   bool
	noticed  time.Time
}

// Run does the ranges that are not done.
func (j Job) Run(ctx context.Context, ranges []Range, output Output) error {
	d := &driver{
		Job: j, output: output, ranges: slices.Clone(ranges), router: j.Client.NewRouter(), cutoff: series.MinTime,
		schedule: newSchedule(j.Workers, inTurn(ranges), j.tasksAtOnce(), j.Client.RetryFor()),
		events:   make(chan func() error), cancels: make(map[*attempt]context.CancelFunc),
	}
	d.schedule.overlaps = j.Tasks == 0
	var helpers sync.WaitGroup
	defer helpers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	err := d.loop(ctx, &helpers)
	if err != nil {
		output.WindDown()
	}
	return err
}

func (d *driver) loop(ctx context.Context, helpers *sync.WaitGroup) error {
	ticker := time.NewTicker(driverTick)
	defer ticker.Stop()
	for !d.schedule.done() {
		for a := d.schedule.next(time.Now()); a != nil; a = d.schedule.next(time.Now()) {
			helpers.Go(d.prepare(ctx, a))
		}
		select {
		case event := <-d.events:
			if err := event(); err != nil {
				return err
			}
		case <-ticker.C:
			d.report()
			d.save(ctx, helpers)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	d.report()
	return nil
}

// send has the driver's goroutine run event, unless ctx ends first.
func (d *driver) send(ctx context.Context, event func() error) {
	select {
	case d.events <- event:
	case <-ctx.Done():
	}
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
	attempt *attempt
	route   fetch.Route
	task    task.Task
	query   fetch.Query
	cutoff  int64
	// index and file say which file of which range it is.
	index, file int
}

// prepare returns the function that makes the attempt.
func (d *driver) prepare(ctx context.Context, a *attempt) func() {
	index := a.lane.index
	for _, shard := range d.Query.Unchecked {
		state := &d.ranges[index].State
		_ = state.Add(stream.AppendGap(nil, shard, state.Position)) // a gap is never out of order
	}
	lane := d.ranges[index]
	work := assignment{
		attempt: a, route: d.router.To(a.worker.Name), query: d.Query, cutoff: d.cutoff, index: index, file: lane.Files,
		task: task.Task{
			Job: d.ID, ID: rand.Text(), Name: fmt.Sprintf("range %d of %d", index+1, len(d.ranges)),
			State: lane.State.Clone(), LabelColumns: d.LabelColumns, PlainValues: d.PlainValues, Layout: d.Layout,
			List: d.List, Patience: d.Client.RetryFor(),
		},
	}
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
	work.task.Trailers = d.output.ChecksTrailers(upload)
	pollCtx, stopPolling := context.WithCancel(ctx)
	var polling sync.WaitGroup
	var list []byte
	polling.Go(func() { list = d.poll(pollCtx, work, sign) })
	outcome, err := work.route.Run(ctx, work.task, work.query)
	stopPolling()
	polling.Wait()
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

// poll goes on until ctx ends, and returns what it has fetched of the list of series.
func (d *driver) poll(ctx context.Context, work assignment, sign s3.Signer) (list []byte) {
	pause := pollPause
	for poll := (task.Poll{ID: work.task.ID}); ctx.Err() == nil; {
		asked := time.Now()
		poll.ListBytes = len(list)
		status, err := work.route.Poll(ctx, poll)
		if err == nil {
			list = append(list, status.List...)
			poll, err = signAll(ctx, poll.ID, sign, status.Unsigned)
			d.send(ctx, func() error {
				work.attempt.hear(status, time.Now())
				return err
			})
		}
		if len(status.Unsigned) == 0 && len(status.List) == 0 {
			select {
			case <-time.After(pause - time.Since(asked)):
			case <-ctx.Done():
			}
			pause = min(2*pause, task.PollWait)
		}
	}
	return list
}

// signAll returns the poll that brings a task the signatures of parts.
func signAll(ctx context.Context, id string, sign s3.Signer, parts []s3.Digest) (task.Poll, error) {
	poll := task.Poll{ID: id}
	for _, part := range parts {
		signature, err := sign(ctx, part)
		if err != nil && ctx.Err() == nil {
			return poll, err
		}
		poll.Add(signature)
	}
	return poll, nil
}

func (d *driver) won(work assignment, file File) error {
	a, lane, outcome := work.attempt, &d.ranges[work.index], file.Outcome
	added := outcome.State.Tally.Totals().Samples - lane.State.Tally.Totals().Samples
	if added != outcome.File.Rows || outcome.State.Trailer().Partial() && !work.query.AllowPartial {
		return fault.New(fault.Internal, "%s wrote %d rows, and reports %s",
			a.worker.Name, outcome.File.Rows, outcome.State.Trailer().Line())
	}
	before, missing := lane.State.MissingShards(), outcome.State.MissingShards()
	lost := slices.DeleteFunc(slices.Clone(missing), func(shard int) bool { return slices.Contains(before, shard) })
	if !d.schedule.acceptsGaps(a, lost, time.Now()) {
		d.release(a)
		d.notifyRetry(work, fmt.Sprintf("no answer from the shards %.200s", fmt.Sprint(lost)))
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
	if fatal := d.schedule.failed(a, err, time.Now()); fatal != nil {
		return fatal
	}
	d.notifyRetry(work, fmt.Sprintf("%s: %v", fault.From(err).Code, err))
	return nil
}

// follow has later tasks begin at a cutoff. Its check holds up the driver, but the cutoff ends the running tasks as well.
func (d *driver) follow(ctx context.Context, cutoff int64) (err error) {
	if cutoff > d.cutoff {
		d.cutoff = cutoff
		d.Query.Unchecked, err = d.Client.CheckCutoff(ctx, d.Query, cutoff)
	}
	return err
}

func (d *driver) notifyRetry(work assignment, cause string) {
	if time.Since(d.noticed) > 10*time.Second {
		d.noticed = time.Now()
		d.Notify(fmt.Sprintf("%s, on %s: %s; trying again", work.task.Name, work.attempt.worker.Name, cause))
	}
}

// release stops attempts. Their uploads are left to the Output.
func (d *driver) release(attempts ...*attempt) {
	for _, a := range attempts {
		d.cancels[a]()
		delete(d.cancels, a)
	}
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
