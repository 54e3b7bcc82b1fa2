// Package ordered lets workers prepare output side by side, and write it in the
// order in which they took their input. Nothing queues between them, so memory
// is bounded by their number.
//
// A worker takes its turn under the same lock as its input, and must finish the turn or end the context of those behind
// it:
//
//	input, turn := next(), line.Take() // under a lock
//	block := encode(input)
//	err := turn.Finish(ctx, func() error { return write(block) })
package ordered

import (
	"context"
	"sync"
)

// A Line hands out turns. Its zero value is ready. Callers take a turn under the
// same lock as the input that it belongs to.
type Line struct {
	mu   sync.Mutex
	last *Turn // nil if every turn is finished
}

// A Turn is a place in a Line. Its holder must finish it without an error, or end
// the context of those behind it.
type Turn struct {
	line     *Line
	come     chan struct{}
	finished chan error

	// These belong to the line's lock.
	next    *Turn
	current bool
	step    func() error
}

// Take returns the next turn.
func (l *Line) Take() *Turn {
	t := &Turn{line: l, come: make(chan struct{}), finished: make(chan error, 1)}
	l.mu.Lock()
	defer l.mu.Unlock()
	t.current = l.last == nil
	if t.current {
		close(t.come)
	} else {
		l.last.next = t
	}
	l.last = t
	return t
}

// Wait returns once every earlier turn is finished. It may be called again.
func (t *Turn) Wait(ctx context.Context) error {
	select {
	case <-t.come:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Finish runs step as the turn's last, and returns its error.
//
// Waking a worker for its turn would leave the output idle for as long as a write
// takes. So whoever finishes a turn also runs the steps that wait behind it.
func (t *Turn) Finish(ctx context.Context, step func() error) error {
	if t.leave(step) {
		select {
		case err := <-t.finished:
			return err
		case <-ctx.Done():
			if t.leave(nil) {
				return context.Cause(ctx)
			}
		}
	} else {
		for turn := t; step != nil; {
			turn, step = turn.run(step)
		}
	}
	return <-t.finished
}

// leave stores step for another to run, unless the turn has come.
func (t *Turn) leave(step func() error) bool {
	t.line.mu.Lock()
	defer t.line.mu.Unlock()
	t.step = step
	return !t.current
}

// run finishes t, and returns the next turn with the step that it has left, if any.
func (t *Turn) run(step func() error) (*Turn, func() error) {
	err := step()
	t.finished <- err
	if err != nil {
		return nil, nil
	}
	t.line.mu.Lock()
	defer t.line.mu.Unlock()
	if t.next == nil {
		t.line.last = nil
		return nil, nil
	}
	t.next.current = true
	close(t.next.come)
	return t.next, t.next.step
}
