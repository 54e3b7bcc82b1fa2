package disk

import "context"

// A Gate is a lock that may be held across I/O: unlike a mutex, one can stop
// waiting for it, and a simulated clock advances while one waits.
type Gate chan struct{}

// NewGate returns an open gate.
func NewGate() Gate { return make(Gate, 1) }

// Enter takes the lock, unless ctx ends first.
func (g Gate) Enter(ctx context.Context) error {
	select {
	case g <- struct{}{}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Lock takes the lock.
func (g Gate) Lock() { g <- struct{}{} }

// TryLock takes the lock if it is free, and reports whether it was.
func (g Gate) TryLock() bool {
	select {
	case g <- struct{}{}:
		return true
	default:
		return false
	}
}

// Unlock gives the lock back.
func (g Gate) Unlock() { <-g }
