package priority

import (
	"sync/atomic"
	"time"
)

// foregroundTime is how long one write or small query makes bulk work yield. A cluster in use has many each second.
const foregroundTime = 2 * time.Second

// A Foreground records whether a node has lately served writes or small queries, or has heard that of another node.
// Its zero value has seen none. It is safe for concurrent use.
type Foreground struct {
	until atomic.Pointer[time.Time]
}

// Note records a write or a small query. It accepts nil.
func (f *Foreground) Note() {
	if f != nil && f.Left() < foregroundTime*3/4 { // so that few of the calls allocate
		f.Extend(time.Now().Add(foregroundTime))
	}
}

// Extend makes the foreground count as active until some time, unless it already does.
func (f *Foreground) Extend(until time.Time) {
	for {
		known := f.until.Load()
		if known != nil && !until.After(*known) || f.until.CompareAndSwap(known, &until) {
			return
		}
	}
}

// Left returns how much longer the foreground counts as active, which is zero if it does not.
func (f *Foreground) Left() time.Duration {
	if until := f.until.Load(); until != nil {
		return max(0, time.Until(*until))
	}
	return 0
}
