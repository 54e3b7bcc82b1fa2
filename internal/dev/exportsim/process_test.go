package exportsim

import (
	"context"
	"errors"
	"sync"
	"time"
)

var errDead = errors.New("connection refused")

// A process is a driver, a query server or the store. It does what it does in steps, at which faults strike.
//
// A frozen process makes no step, but its timers run. A real one would fire them all when it thaws.
type process struct {
	name  string
	world *world

	mu     sync.Mutex
	life   context.Context
	die    context.CancelCauseFunc
	thawed chan struct{} // nil unless it is frozen
	delay  time.Duration
	steps  int
	faults map[int]func() // by the step before which they strike
}

func (w *world) newProcess(name string) *process {
	p := &process{name: name, world: w, faults: make(map[int]func())}
	p.start()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.processes = append(w.processes, p)
	return p
}

func (p *process) start() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life == nil || p.life.Err() != nil {
		p.life, p.die = context.WithCancelCause(context.Background())
	}
}

// alive ends when the process is killed.
func (p *process) alive() context.Context {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.life
}

// bind returns a context that ends with ctx, or when the process is killed.
func (p *process) bind(ctx context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(p.alive(), func() { cancel(errDead) })
	return ctx, func() { stop(); cancel(nil) }
}

func (p *process) kill() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.die(errDead)
}

func (p *process) freeze() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.thawed == nil {
		p.thawed = make(chan struct{})
	}
}

func (p *process) thaw() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.thawed != nil {
		close(p.thawed)
		p.thawed = nil
	}
}

func (p *process) slowDown(delay time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.delay = delay
}

// at plans a fault.
func (p *process) at(step int, fault func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.faults[step] = fault
}

func (p *process) stepsMade() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.steps
}

// step lets a planned fault strike, and then waits as pass does.
func (p *process) step(ctx context.Context) error {
	p.mu.Lock()
	fault := p.faults[p.steps]
	p.steps++
	p.mu.Unlock()
	if fault != nil {
		p.world.note("a fault")
		fault()
	}
	return p.pass(ctx)
}

// pass takes a moment, and waits while the process is frozen. It fails if the process is dead.
func (p *process) pass(ctx context.Context) error {
	p.mu.Lock()
	life, delay := p.life, p.delay
	p.mu.Unlock()
	select {
	case <-time.After(delay + p.world.upTo(4*time.Millisecond)):
	case <-ctx.Done():
	case <-life.Done():
	}
	select {
	case <-p.running():
	case <-ctx.Done():
	case <-life.Done():
	}
	return errors.Join(context.Cause(life), context.Cause(ctx))
}

// running is closed once the process is not frozen.
func (p *process) running() <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.thawed != nil {
		return p.thawed
	}
	closed := make(chan struct{})
	close(closed)
	return closed
}
