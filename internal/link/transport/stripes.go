package transport

import (
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/priority"
)

// One TCP connection does not fill a fast network, so a link that carries more
// than stripeRate on each of its connections gets another. Frames are numbered,
// and the receiver puts them back in order within its window.
const (
	stripeRate   = 64 << 20 // bytes a second
	stripeSample = 16 << 20 // bytes between decisions
	maxStripes   = 7
	// nearStripes is enough where no latency has to be covered, only one core's speed.
	nearStripes = 1
)

// While bulk work yields, a link gets its first stripe at a far lower rate. Large frames then travel only on stripes, whose
// goroutines yield too. On the first connection they could not: the messages of small queries would wait behind them.
const yieldingRate, yieldingSample = 8 << 20, 1 << 20

type stripes struct {
	count int // connections beyond the first
	meter flow.Meter
}

// widen counts a received frame, and dials when that is due. It needs l.mu.
func (l *link) widen(bytes int) {
	s := &l.stripes
	if s.count == maxStripes || s.count >= nearStripes && l.near.Load() {
		return
	}
	rate, sample := (s.count+1)*stripeRate, stripeSample
	if s.count == 0 && priority.IsYielding() {
		rate, sample = yieldingRate, yieldingSample
	}
	took, complete := s.meter.Add(time.Now(), bytes, sample)
	if !complete || float64(sample)/took.Seconds() < float64(rate) {
		return
	}
	s.count++
	go func() {
		if conn, err := l.dial(true); err == nil { // otherwise the link is merely narrower
			l.serve(conn, false)
		}
	}()
}
