package driver

import (
	"cmp"
	"context"
	"crypto/rand"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

const (
	// MaxPoolTasks limits a Pool's Tasks. Each has two requests open through a root.
	MaxPoolTasks = 1024
	// A task that writes to the cluster keeps savingCores busy on its worker. Others count as
	// readingCores: with twice as many tasks, writes waited longer than beside the night.
	savingCores, readingCores = 1, 4
	// abortWithin is how long a loser's upload is worth waiting for. A lifecycle rule removes it otherwise.
	abortWithin = 5 * time.Second
)

// A Pool has workers do the tasks of a backup or a restore, which are not known beforehand.
type Pool struct {
	// ID is the name by which operators see the job.
	ID      string
	Client  *fetch.Client
	Workers []task.Worker
	// The files lie in Bucket, below At.
	Bucket *s3.Bucket
	At     s3.Location
	// Saves says that the tasks write to the cluster.
	Saves bool
	// Tasks is how many run at once, if the workers have the cores.
	Tasks  int
	Notify func(message string)

	dispatcher
	ctx     context.Context
	stop    context.CancelCauseFunc
	helpers sync.WaitGroup
	orders  map[*laneSchedule]*order
	// unanswered names the attempts whose workers may still write to the cluster.
	unanswered map[string]bool
}

// An Order is one task.
type Order struct {
	Name  string
	Day   task.Day
	Query fetch.Query
	// NewName names a file, if the task writes one. Each attempt gets its own.
	NewName func() string
}

// A Done is the result of an Order, with the name of its file if it has one.
type Done struct {
	task.DayOutcome
	Name string
}

type order struct {
	Order
	won chan *dayAttempt
}

// Start readies p for Do, and lowers Tasks to what the workers can take. Close must follow.
func (p *Pool) Start(ctx context.Context) {
	s, cores, most := newSchedule(p.Workers, nil, 0, p.Client.RetryFor()), readingCores, 0
	if p.Saves {
		cores = savingCores
	}
	for _, w := range s.workers {
		w.slots = slots(w.Worker, cores)
	}
	for _, w := range preferred(p.Workers) {
		most += slots(w, cores)
	}
	p.Tasks = min(cmp.Or(p.Tasks, tasksFor(p.Workers, readingCores)*readingCores/cores), most)
	s.tasks = p.Tasks
	p.dispatcher, p.orders = newDispatcher(p.Client, s, p.Notify), make(map[*laneSchedule]*order)
	p.unanswered = make(map[string]bool)
	p.ctx, p.stop = context.WithCancelCause(ctx)
	p.helpers.Go(func() { p.stop(p.loop(p.ctx, &p.helpers, p.prepare, func() bool { return false }, func() {})) })
}

// AtOnce is how many calls of Do keep the workers busy. Some are always completing their uploads.
func (p *Pool) AtOnce() int { return p.Tasks + (p.Tasks+1)/2 }

// Close ends the tasks that still run. If it returns nil, no worker can write to the cluster any more,
// not even one that has been frozen meanwhile.
func (p *Pool) Close(ctx context.Context) error {
	p.stop(nil)
	p.helpers.Wait()
	for name := range p.unanswered {
		if err := p.Client.Withdraw(ctx, name); err != nil {
			return fault.New(fault.Unavailable, "a server took a task and gave no answer, so it may still carry it out; "+
				"run this again once all servers answer (%v)", err)
		}
	}
	return nil
}

// Do returns once a worker has done an order, and its file is an object. Any goroutine may call it.
// If the order cannot be done, all others fail with it, unless its time has expired, one of its files is unusable, or the archive fails.
func (p *Pool) Do(ctx context.Context, o Order) (Done, error) {
	pending := &order{o, make(chan *dayAttempt, 1)}
	p.send(p.ctx, func() error {
		p.orders[p.schedule.add()] = pending
		return nil
	})
	select {
	case a := <-pending.won:
		if a.err != nil || a.outcome.Day.File.Bytes == 0 {
			a.abort()
			return Done{DayOutcome: a.outcome.Day}, a.err
		}
		a.upload.Parts = a.outcome.Parts
		return Done{a.outcome.Day, a.name}, p.Bucket.Complete(ctx, a.upload)
	case <-p.ctx.Done():
		return Done{}, context.Cause(p.ctx)
	case <-ctx.Done():
		return Done{}, context.Cause(ctx)
	}
}

// A dayAttempt is one worker's try at an order.
type dayAttempt struct {
	*order
	pool *Pool
	call

	// The upload begins when the first part is ready, since many tasks find nothing to write.
	name   string
	upload s3.Upload
	signer s3.Signer

	outcome task.Outcome
	err     error
}

func (p *Pool) prepare(ctx context.Context, a *taskAttempt) func() {
	o := p.orders[a.lane]
	day := o.Day
	if day.Action.Saves() {
		day.Attempt, day.Echoes = p.Client.NewAttempt(), true
		p.unanswered[day.Attempt] = true
	}
	d := &dayAttempt{order: o, pool: p, call: call{
		attempt: a, route: p.router.To(a.worker.Worker), query: o.Query,
		task: task.Task{Job: p.ID, ID: rand.Text(), Name: o.Name, Patience: p.Client.RetryFor(), Day: &day},
	}}
	d.sign, d.sources = d.signPart, d.signSources
	ctx, p.cancels[a] = context.WithCancel(ctx)
	return func() { d.run(ctx) }
}

// run has a goroutine of its own. ctx ends when a rival has won, or with the pool.
func (d *dayAttempt) run(ctx context.Context) {
	p := d.pool
	if d.task.Day.Sources, d.err = d.signSources(ctx); d.err != nil {
		if ctx.Err() == nil { // a rival's win also ends the signing, and is no failure of the job
			p.send(ctx, func() error { return d.err })
		}
		return
	}
	if d.NewName != nil {
		d.name = d.NewName()
		d.task.Trailers = p.Bucket.ChecksTrailers(p.ctx, p.At.Child(d.name))
	}
	d.outcome, _, d.err = p.run(ctx, d.call)
	hasWon := make(chan bool, 1)
	isHeard := p.send(ctx, func() error {
		won, err := p.settle(d)
		hasWon <- won
		return err
	})
	if isHeard && <-hasWon {
		d.won <- d
	} else {
		d.abort()
	}
}

// settle enters the end of an attempt in the schedule, and reports whether that ends its order.
func (p *Pool) settle(d *dayAttempt) (hasWon bool, fatal error) {
	a := d.attempt
	if !p.schedule.isRunning(a) {
		return false, nil
	}
	defer p.release(a)
	if d.err == nil || fault.Is(d.err, fault.MemoryBudget) {
		delete(p.unanswered, d.task.Day.Attempt)
	}
	switch {
	case d.err == nil && d.outcome.Day.Epoch > 0:
		p.Client.NoteEpoch(d.outcome.Day.Epoch)
		p.schedule.excuse(a)
		return false, nil
	case d.err != nil && fault.From(d.err).EarliestStart == nil: // expired time is the caller's to deal with
		if fatal := p.fail(d.call, d.err); !endsOnlyItsOrder(fatal) {
			return false, fatal
		}
	}
	// Only whole files set the rate below which an attempt gets a rival. A slow restore has a slow shard, which a rival would not help.
	if a.written = (task.Written{}); len(d.Day.Part.Files) == 0 {
		a.written = task.Written{Samples: d.outcome.Day.Tally.Samples, Bytes: d.outcome.Day.File.Bytes}
	}
	delete(p.orders, a.lane)
	p.release(p.schedule.won(a, nil, true, time.Now())...)
	return true, nil
}

// endsOnlyItsOrder reports whether a failure is about some files, so that the orders for others may succeed.
func endsOnlyItsOrder(err error) bool {
	reason := fault.ReasonOf(err)
	return catalog.IsUnusable(err) || reason == fault.ArchiveUnreadable || reason == fault.Uncompared
}

// signPart is called by one goroutine, which has ended before the attempt does.
func (d *dayAttempt) signPart(ctx context.Context, part s3.Digest) (_ s3.Signature, err error) {
	if d.name == "" {
		return s3.Signature{}, fault.New(fault.Internal, "%s asks to upload for a task that only reads", d.attempt.worker.Name)
	}
	if p := d.pool; d.signer == nil {
		if d.upload, err = p.Bucket.Begin(ctx, p.At.Child(d.name)); err != nil {
			return s3.Signature{}, err
		}
		d.signer = p.Bucket.Signer(d.upload)
	}
	return d.signer(ctx, part)
}

func (d *dayAttempt) signSources(ctx context.Context) ([]string, error) {
	sources := make([]string, len(d.Day.Part.Files))
	for i, f := range d.Day.Part.Files {
		var err error
		if sources[i], err = d.pool.Bucket.SignRead(ctx, d.pool.At.Child(f.Name)); err != nil {
			return nil, err
		}
	}
	return sources, nil
}

func (d *dayAttempt) abort() {
	if d.signer != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(d.pool.ctx), abortWithin)
		defer cancel()
		_ = d.pool.Bucket.Abort(ctx, d.upload) // nobody can read it meanwhile
	}
}
