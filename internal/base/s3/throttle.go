package s3

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// throttledAtOnce is how many reads are repeated side by side once the store has throttled them. The others wait their turn.
	throttledAtOnce = 8
	// A read is given up after its turn has lasted turnPatiences times the patience, even if others are served.
	turnPatiences = 15
)

// A throttle slows a bucket's reads down to the rate at which the store serves them. A nil one does nothing.
type throttle struct {
	turns    chan struct{} // has a token for each read that is being repeated
	servedAt atomic.Pointer[time.Time]
}

func newThrottle() *throttle { return &throttle{turns: make(chan struct{}, throttledAtOnce)} }

// A turn is one read's place among those that are repeated.
type turn struct {
	throttle *throttle
	began    time.Time // zero until it is taken
}

// take waits for the turn, and reports false if ctx ends first.
func (t *turn) take(ctx context.Context) bool {
	if t.throttle == nil || !t.began.IsZero() {
		return true
	}
	select {
	case t.throttle.turns <- struct{}{}:
		t.began = time.Now()
		return true
	case <-ctx.Done():
		return false
	}
}

// mayGoOn reports whether a throttled read may outlast its patience, since the store still serves others.
func (t *turn) mayGoOn(patience time.Duration) bool {
	if t.began.IsZero() || time.Since(t.began) >= turnPatiences*patience {
		return false
	}
	servedAt := t.throttle.servedAt.Load()
	return servedAt != nil && time.Since(*servedAt) < patience
}

func (t *turn) end(isServed bool) {
	if t.throttle != nil && isServed {
		t.throttle.servedAt.Store(new(time.Now()))
	}
	if !t.began.IsZero() {
		<-t.throttle.turns
	}
}
