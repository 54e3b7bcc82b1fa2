package priority

import (
	"sync/atomic"
	"time"
)

const (
	// sliceTime is how long bulk work runs between two yields. A write meets a dozen such waits on its way.
	sliceTime = 250 * time.Microsecond
	// headStart is how long a stream runs before it counts as bulk work.
	headStart = 10 * time.Millisecond
)

// yieldsTo belongs to the process, as the scheduler does. A simulation of many nodes leaves it nil.
var yieldsTo atomic.Pointer[Foreground]

// YieldTo makes the process's bulk work yield whenever f is active.
func YieldTo(f *Foreground) { yieldsTo.Store(f) }

// IsYielding reports whether the process's bulk work yields at present.
func IsYielding() bool {
	f := yieldsTo.Load()
	return f != nil && f.Left() > 0
}

// Yield lets all other work go first that is ready, in this process and on this core. The caller should hold no lock.
func Yield() {
	if IsYielding() {
		yield()
	}
}

// A Slice times the yields of one goroutine's work. Its zero value is ready for work that may turn out small.
type Slice struct {
	ends time.Time
}

// Check yields if the work has used up its slice. It takes about 50 ns otherwise.
func (s *Slice) Check() {
	switch {
	case !IsYielding():
	case s.ends.IsZero():
		s.ends = time.Now().Add(headStart)
	case time.Until(s.ends) <= 0:
		yield()
		s.ends = time.Now().Add(sliceTime)
	}
}
