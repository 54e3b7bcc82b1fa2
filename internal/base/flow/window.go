package flow

import (
	"math"
	"math/bits"
	"time"
)

// A Grant is credit on its way from a receiver to a sender.
type Grant struct {
	Bytes int // more credit, counted in buffer sizes
	Frame int // the frame size that the receiver wants from now on
	// Leeway is how long the grant can wait for others without being missed.
	Leeway time.Duration
}

// SteadyWindow is the size to which even a slow reader's window grows, memory
// permitting, as its stream proves long. A frame costs much the same at any
// small size, so this is what makes slow readers cheap.
const SteadyWindow = 64 << 10

// maxBurst keeps the credit that is held back small beside what a long link has in flight.
const maxBurst = 1 << 20

// A window that reads ahead holds only two frames until they have the size readAheadFrame, and four beyond that.
const readAheadFrame = 128 << 10

// WindowLimits bound a Window.
type WindowLimits struct {
	Floor, Max int
	MaxFrame   int
	// Horizon is how much of the consumer's time the window should cover.
	Horizon time.Duration
	// Siblings is the number of windows that divide the account's fair share.
	Siblings int
	// ReadsAhead says that the floor is large, and that the stream is known to be long. Such a window grants
	// half of itself at a time from the start, in frames that the sender does not take for a slow reader's.
	ReadsAhead bool
}

// A Window is the receiver's half of flow control. It grants only credit that
// its account has reserved, and its size follows what the consumer took within
// the last horizon: so it doubles each round trip for a fast reader, and stays
// small for a slow one or a small result.
type Window struct {
	// Grant sends each grant but the first. The owner sets it.
	Grant func(Grant)

	account *Account
	limits  WindowLimits

	size        int // reserved: limits.Floor is required, the rest borrowed
	outstanding int // granted, and not yet consumed
	frame       int
	consumed    int // since the last grant
	total       int
	recent      float64 // bytes consumed, decaying over the horizon
	granted     time.Time
}

// NewWindow reserves a window's floor, and returns its first grant.
func NewWindow(account *Account, limits WindowLimits, now time.Time) (*Window, Grant, error) {
	if err := account.Require(limits.Floor); err != nil {
		return nil, Grant{}, err
	}
	w := &Window{account: account, limits: limits, size: limits.Floor, granted: now}
	return w, w.resize(limits.Floor), nil
}

// Begin notes that the consumer starts on a frame of the given buffer size. If that frame fills
// a window at its floor, the next one could not be on its way, so Begin grants room for one more.
func (w *Window) Begin(bytes int) {
	if bytes > w.size/2 && w.size < 2*w.limits.Floor && w.share() >= 2*w.limits.Floor {
		w.Grant(w.resize(2 * w.limits.Floor))
	}
}

// Consume frees a frame of the given buffer size, and grants credit once a burst's
// worth has come free. A consumer that had to wait for the frame is starved.
func (w *Window) Consume(bytes int, starved bool, now time.Time) {
	w.outstanding -= bytes
	w.consumed += bytes
	// A sender begins only whole frames. With credit for under two, none would be on its way when the next is used up.
	isLast := w.limits.ReadsAhead && w.outstanding < 2*w.frame
	if w.consumed < w.burst() && !isLast {
		return
	}
	interval, moreComing := now.Sub(w.granted), w.outstanding >= w.frame
	decay := math.Exp(-float64(interval) / float64(w.limits.Horizon))
	w.recent, w.granted = w.recent*decay+float64(w.consumed), now
	w.total += w.consumed

	target := max(int(w.recent), min(w.total/4, SteadyWindow))
	if starved && !w.limits.ReadsAhead { // a window of one frame would cost a round trip for each
		target = max(target, 2*w.limits.Floor)
	}
	grant := w.resize(max(w.limits.Floor, min(target, w.limits.Max, w.share())))
	if moreComing && !w.limits.ReadsAhead { // the frame still to come lasts about as long as this one did
		grant.Leeway = interval / 8
	}
	w.Grant(grant)
}

// burst returns how much is granted at once. Each grant wakes the sender, so once
// frames can grow no more, they go in bursts. A window that is still growing needs
// every grant early.
func (w *Window) burst() int {
	if w.limits.ReadsAhead {
		return max(w.frame, min(w.size/2, maxBurst))
	}
	if w.frame < w.limits.MaxFrame || w.total < 2*w.size {
		return w.frame
	}
	return max(w.frame, min(w.size/3, maxBurst))
}

func (w *Window) share() int { return w.limits.Floor + w.account.FairShare()/w.limits.Siblings }

// Fit raises the floor to a frame that the sender cannot split, and grants all that is free.
// It does nothing for a frame of no bytes.
func (w *Window) Fit(frame int) error {
	if frame == 0 {
		return nil
	}
	if more := frame - w.limits.Floor; more > 0 {
		if err := w.account.Require(more); err != nil {
			return err
		}
		w.limits.Floor += more
		w.size += more
	}
	w.Grant(w.resize(w.size))
	return nil
}

// Restart returns the first grant for a new sender, and forgets all that the old one was granted.
// The consumer still has a frame of the given buffer size, or of none, and will Consume it.
func (w *Window) Restart(held int) Grant {
	w.outstanding = held
	return w.resize(w.size)
}

// resize moves the window towards target. Credit cannot be taken back, so it
// shrinks only as frames are consumed.
func (w *Window) resize(target int) Grant {
	if size := max(target, w.outstanding); w.account.Borrow(size - w.size) {
		w.size = size
	}
	// At most half the window, so that the sender has credit for a whole frame
	// whenever the receiver has run dry with no grant due.
	target = min(target, w.size)
	w.frame = min(floorPowerOfTwo(max(target/4, min(target/2, SteadyWindow/2))), w.limits.MaxFrame)
	if w.limits.ReadsAhead {
		w.frame = min(floorPowerOfTwo(max(target/4, min(target/2, readAheadFrame))), w.limits.MaxFrame)
	}
	grant := Grant{Bytes: w.size - w.outstanding, Frame: w.frame}
	w.outstanding, w.consumed = w.size, 0
	return grant
}

// Close gives the window's memory back to its account.
func (w *Window) Close() {
	w.account.Borrow(w.limits.Floor - w.size)
	w.account.Return(w.limits.Floor)
}

func floorPowerOfTwo(n int) int { return 1 << (bits.Len(uint(n)) - 1) }
