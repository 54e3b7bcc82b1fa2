// Package ordered lets workers prepare output side by side, and write it in the
// order in which they took their input. Nothing queues between them, so memory
// is bounded by their number.
package ordered

import "context"

// A Line hands out turns. Its zero value is ready. Callers take a turn under the
// same lock as the input that it belongs to.
type Line struct{ last chan struct{} }

// A Turn is a place in a Line.
type Turn struct{ previous, passed chan struct{} }

// Take returns the next turn. Its holder must pass it, or end the others' context.
func (l *Line) Take() Turn {
	t := Turn{l.last, make(chan struct{})}
	l.last = t.passed
	return t
}

// Wait returns once every earlier turn is passed. It may be called again.
func (t Turn) Wait(ctx context.Context) error {
	if t.previous == nil {
		return nil
	}
	select {
	case <-t.previous:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Pass ends a turn that has been waited for.
func (t Turn) Pass() { close(t.passed) }
