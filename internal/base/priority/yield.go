package priority

import (
	"sync/atomic"
	"time"
)

const (
	// sliceTime is how long bulk work runs between two yields. A write meets a dozen such waits on its way.
	sliceTime = 250 * time.Microsecond
	// After a long wait the slice is longer, so that the work gets on even where busy programs would take every turn.
	waitPerWork, longestSlice = 20, 10 * time.Millisecond
	// A yield that takes sharedAfter has let another thread run on the core. The kernel would share that core
	// equally between the two, so the bulk work then stays away for a pause.
	sharedAfter, pause = 60 * time.Microsecond, time.Millisecond
	// headStart is how long a stream runs before it counts as bulk work.
	headStart = 50 * time.Millisecond
	// pausesAfter is how long it runs before it also pauses. A dashboard's heavier query must not give way to a worker.
	pausesAfter = 250 * time.Millisecond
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

// A Slice times the yields of one goroutine's work. Its zero value is ready for work that may turn out small.
type Slice struct {
	// ForWorker spares the work its pauses. The thread that it meets on its core is most often that worker's, which needs its output.
	ForWorker bool

	first, ends time.Time
}

// Check lets all other work that is ready go first, in this process and on this core, if the slice is used up.
// It takes about 50 ns otherwise. The caller should hold no lock.
func (s *Slice) Check() {
	switch {
	case !IsYielding():
	case s.ends.IsZero():
		s.first = time.Now()
		s.ends = s.first.Add(headStart)
	case time.Until(s.ends) <= 0:
		began := time.Now()
		if yield() > sharedAfter && !s.ForWorker && began.Sub(s.first) > pausesAfter {
			time.Sleep(pause)
		}
		s.ends = time.Now().Add(min(max(sliceTime, time.Since(began)/waitPerWork), longestSlice))
	}
}
