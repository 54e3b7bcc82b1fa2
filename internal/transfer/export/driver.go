package export

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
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
)

// A driver has the cluster's servers write a run's lanes. No sample passes through it.
//
// Each attempt has an upload of its own, and only those of the winners enter the checkpoint.
// So a worker that finishes late, or never stops, writes only to an upload that nobody will complete.
type driver struct {
	run      *run
	bucket   *bucketDestination
	schedule *schedule

	// The fields below belong to the goroutine of drive. Attempts send it functions to run.
	events  chan func() error
	cancels map[*attempt]context.CancelFunc
	router  *fetch.Router
	cutoff  int64
	unsaved bool // the checkpoint has changed
	saving  bool
	noticed time.Time
}

// drive does the lanes that are not done. However it ends, the checkpoint has the files that were finished.
func (r *run) drive(ctx context.Context, bucket *bucketDestination) error {
	d := &driver{
		run: r, bucket: bucket, router: r.Client.NewRouter(), cutoff: series.MinTime,
		schedule: newSchedule(r.workers, r.checkpoint.unfinished(), r.tasksAtOnce(), r.Client.RetryFor()),
		events:   make(chan func() error), cancels: make(map[*attempt]context.CancelFunc),
	}
	var helpers sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	err := d.loop(ctx, &helpers)
	cancel()
	if err != nil {
		time.AfterFunc(windDown, bucket.cancel)
	}
	helpers.Wait()
	if err != nil && d.unsaved && !errors.Is(err, errTakenOver) {
		_ = bucket.save(&r.checkpoint) // a failure costs only work, and err says why the run has ended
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
			if d.unsaved && !d.saving {
				helpers.Go(d.prepareSave(ctx))
			}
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

func (d *driver) prepareSave(ctx context.Context) (save func()) {
	snapshot := d.run.checkpoint.clone()
	d.unsaved, d.saving = false, true
	return func() {
		err := d.bucket.save(snapshot)
		d.send(ctx, func() error {
			d.saving = false
			return err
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
	key     string
}

// prepare returns the function that makes the attempt.
func (d *driver) prepare(ctx context.Context, a *attempt) func() {
	r, index := d.run, a.lane.index
	lane := r.checkpoint.Lanes[index]
	work := assignment{
		attempt: a, route: d.router.To(a.worker.Name), query: r.restOf(lane), cutoff: d.cutoff,
		key: d.bucket.partKey(index, len(lane.Stored.Parts)),
		task: task.Task{
			Job: r.id, ID: rand.Text(), Name: fmt.Sprintf("range %d of %d", index+1, len(r.checkpoint.Lanes)),
			State: lane.State.Clone(), LabelColumns: r.LabelColumns, PlainValues: r.PlainValues,
			Patience: r.Client.RetryFor() / 2,
		},
	}
	work.query.Start = r.Query.StartFrom(d.cutoff)
	// A gap can be announced ahead of its position. Its shard is not read again, so it now stops here instead.
	for _, gap := range lane.State.Missing {
		_ = work.task.State.Add(stream.AppendGap(nil, gap.Shard, lane.State.Position)) // a gap is never out of order
	}
	ctx, d.cancels[a] = context.WithCancel(ctx)
	return func() { d.attempt(ctx, work) }
}

// attempt runs on a goroutine of its own. ctx ends when a rival has won, or with the job.
func (d *driver) attempt(ctx context.Context, work assignment) {
	upload, err := d.bucket.begin(work.key)
	if err != nil { // the store has had all its patience
		d.send(ctx, func() error { return err })
		return
	}
	pollCtx, stopPolling := context.WithCancel(ctx)
	var polling sync.WaitGroup
	polling.Go(func() { d.poll(pollCtx, work, d.bucket.bucket.Signer(upload)) })
	outcome, err := work.route.Run(ctx, work.task, work.query)
	stopPolling()
	polling.Wait()
	d.send(ctx, func() error {
		switch {
		case !d.schedule.isRunning(work.attempt):
			return nil
		case err != nil:
			return d.failed(work, err)
		}
		return d.won(work, upload, outcome)
	})
}

func (d *driver) poll(ctx context.Context, work assignment, sign s3.Signer) {
	pause := pollPause
	for poll := (task.Poll{ID: work.task.ID}); ctx.Err() == nil; {
		asked := time.Now()
		status, err := work.route.Poll(ctx, poll)
		if err == nil {
			poll.Signed, err = signAll(ctx, sign, status.Unsigned)
			d.send(ctx, func() error {
				a := work.attempt
				a.heard = time.Now()
				if status.Samples > a.written.Samples {
					a.written = status.Written
				}
				return err
			})
		}
		if len(status.Unsigned) == 0 {
			select {
			case <-time.After(pause - time.Since(asked)):
			case <-ctx.Done():
			}
			pause = min(2*pause, task.PollWait)
		}
	}
}

func signAll(ctx context.Context, sign s3.Signer, parts []s3.Digest) (signed map[int32]string, err error) {
	signed = make(map[int32]string, len(parts))
	for _, part := range parts {
		if signed[part.Number], err = sign(ctx, part); err != nil && ctx.Err() == nil {
			return nil, err
		}
	}
	return signed, nil
}

func (d *driver) won(work assignment, upload s3.Upload, outcome task.Outcome) error {
	a, c := work.attempt, &d.run.checkpoint
	lane := &c.Lanes[a.lane.index]
	added := outcome.State.Tally.Totals().Samples - lane.State.Tally.Totals().Samples
	if added != outcome.File.Rows || outcome.State.Trailer().Partial() && !work.query.AllowPartial {
		return fault.New(fault.Internal, "%s wrote %d rows, and reports %s",
			a.worker.Name, outcome.File.Rows, outcome.State.Trailer().Line())
	}
	if added > 0 {
		lane.Stored = lane.Stored.withFile(upload, outcome.File, outcome.Parts)
	}
	lane.State, lane.Columns, lane.Done = outcome.State, lane.Columns|outcome.Columns, outcome.Done
	c.noteOrigin(fetch.Origin{Cluster: c.Cluster, WholeFrom: work.query.Start})
	d.unsaved, a.written = true, task.Written{Samples: added, Bytes: outcome.File.Bytes}
	d.release(append(d.schedule.won(a, outcome.Done, time.Now()), a)...)
	return nil
}

func (d *driver) failed(work assignment, err error) error {
	a := work.attempt
	d.release(a)
	if cutoff, ok := d.run.Client.FollowCutoff(d.run.Query, work.cutoff, err); ok {
		d.cutoff = max(d.cutoff, cutoff)
		d.schedule.excuse(a)
		return nil
	}
	if fatal := d.schedule.failed(a, err, time.Now()); fatal != nil {
		return fatal
	}
	if time.Since(d.noticed) > 10*time.Second {
		d.noticed = time.Now()
		d.run.Notify(fmt.Sprintf("%s, on %s: %s: %v; trying again",
			work.task.Name, a.worker.Name, fault.From(err).Code, err))
	}
	return nil
}

// release stops attempts. Their uploads are aborted when the run ends, unless the checkpoint has them.
func (d *driver) release(attempts ...*attempt) {
	for _, a := range attempts {
		d.cancels[a]()
		delete(d.cancels, a)
	}
}

// report counts the finished files, and each lane's leading attempt.
func (d *driver) report() {
	totals := d.run.checkpoint.trailer().Totals
	now := Progress{Series: totals.Series, Samples: totals.Samples}
	for _, lane := range d.schedule.lanes {
		var most task.Written
		for _, a := range d.schedule.attemptsAt(lane) {
			if a.written.Samples > most.Samples {
				most = a.written
			}
		}
		now.Series, now.Samples = now.Series+most.Series, now.Samples+most.Samples
	}
	if before := d.run.progress; now != before {
		d.run.report(Progress{Series: now.Series - before.Series, Samples: now.Samples - before.Samples})
	}
}
