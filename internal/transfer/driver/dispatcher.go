package driver

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

const (
	// driverTick is how often the driver looks for silent and slow attempts.
	driverTick = 100 * time.Millisecond
	// A poll that is not held back finds a task that has not begun, or a worker that cannot be reached.
	// The pause until the next doubles from pollPause, or a cluster that is overloaded would get the most polls.
	pollPause = 10 * time.Millisecond
	// renewSourcesAfter is well within the five minutes that a signature's credentials have left.
	renewSourcesAfter = time.Minute
)

// A dispatcher carries out what a schedule decides, for any kind of task.
type dispatcher struct {
	notify func(message string)
	// events carries functions from the attempts to the goroutine of loop, which owns the fields below.
	events chan func() error

	schedule *schedule
	cancels  map[*taskAttempt]context.CancelFunc
	router   *fetch.Router
	noticed  time.Time
}

func newDispatcher(client *fetch.Client, s *schedule, notify func(string)) dispatcher {
	return dispatcher{
		notify: notify, events: make(chan func() error), schedule: s, cancels: make(map[*taskAttempt]context.CancelFunc), router: client.NewRouter(),
	}
}

// loop starts attempts until isDone. prepare returns the function that makes one.
func (d *dispatcher) loop(
	ctx context.Context, helpers *sync.WaitGroup, prepare func(context.Context, *taskAttempt) func(), isDone func() bool, tick func(),
) error {
	ticker := time.NewTicker(driverTick)
	defer ticker.Stop()
	for !isDone() {
		for a := d.schedule.next(time.Now()); a != nil; a = d.schedule.next(time.Now()) {
			helpers.Go(prepare(ctx, a))
		}
		select {
		case event := <-d.events:
			if err := event(); err != nil {
				return err
			}
		case <-ticker.C:
			tick()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// send has the goroutine of loop run event, unless ctx ends first.
func (d *dispatcher) send(ctx context.Context, event func() error) (isSent bool) {
	select {
	case d.events <- event:
		return true
	case <-ctx.Done():
		return false
	}
}

// A call is what an attempt's goroutine needs to have its worker do a task.
type call struct {
	attempt *taskAttempt
	route   fetch.Route
	task    task.Task
	query   fetch.Query
	sign    s3.Signer
	// sources, if set, signs the task's Sources anew.
	sources func(context.Context) ([]string, error)
}

// run returns the task's outcome, and its list of series.
func (d *dispatcher) run(ctx context.Context, c call) (_ task.Outcome, list []byte, _ error) {
	c.task.Watched = c.attempt.watched
	ctx, stop := context.WithCancelCause(ctx)
	var polling sync.WaitGroup
	polling.Go(func() { list = d.poll(ctx, stop, c) })
	outcome, err := c.route.Run(ctx, c.task, c.query)
	stop(nil)
	polling.Wait()
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, fetch.ErrCutOff) {
		err = cause
	}
	return outcome, list, err
}

// poll goes on until ctx ends, which it brings about if the route is cut. It returns what it has fetched of the list of series.
func (d *dispatcher) poll(ctx context.Context, stop context.CancelCauseFunc, work call) (list []byte) {
	backoff, renewed := timing.Backoff{Min: pollPause, Max: task.PollWait}, time.Now()
	for poll := (task.Poll{ID: work.task.ID}); ctx.Err() == nil; {
		asked := time.Now()
		poll.ListBytes, poll.Unwatch = len(list), d.schedule.lostWork.Load()
		if work.sources != nil && asked.Sub(renewed) >= renewSourcesAfter {
			poll.Sources, _ = work.sources(ctx) // the next poll tries again, until the task says that its URLs have expired
		}
		status, err := work.route.Poll(ctx, poll)
		if errors.Is(err, fetch.ErrCutOff) {
			stop(err)
		}
		if err == nil {
			if poll.Sources != nil {
				renewed = asked
			}
			list = append(list, status.List...)
			poll, err = signAll(ctx, poll.ID, work.sign, status.Unsigned)
			poll.Echo = status.Challenge
			d.send(ctx, func() error {
				d.schedule.hear(work.attempt, status, time.Now())
				return err
			})
		}
		if len(status.Unsigned) == 0 && len(status.List) == 0 && status.Challenge == "" {
			timing.Sleep(ctx, backoff.Next()-time.Since(asked))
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

// fail ends an attempt, and returns the job's error if that cannot go on.
func (d *dispatcher) fail(c call, err error) error {
	if fatal := d.schedule.failed(c.attempt, err, time.Now()); fatal != nil {
		return fatal
	}
	d.notifyRetry(c, fmt.Sprintf("%s: %v", fault.From(err).Code, err))
	return nil
}

func (d *dispatcher) notifyRetry(work call, cause string) {
	if time.Since(d.noticed) > 10*time.Second {
		d.noticed = time.Now()
		d.notify(fmt.Sprintf("%s, on %s: %s; trying again", work.task.Name, work.attempt.worker.Name, cause))
	}
}

// release stops attempts. Their uploads are left to the Output.
func (d *dispatcher) release(attempts ...*taskAttempt) {
	for _, a := range attempts {
		d.cancels[a]()
		delete(d.cancels, a)
	}
}
