package feed

import (
	"context"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
)

// Parking says when a pump without credit closes its source, to open it again at
// the cursor later. Whatever it says, a source is also parked when it holds far
// more memory than its reader's present rate calls for.
type Parking struct {
	// After is how long a stall parks the source. Zero means never.
	After time.Duration
	// Eager parks at once for a reader that takes small frames, which will not be
	// back soon. It suits sources that are cheap to open.
	Eager bool
	// Allowance is what the source may borrow however slow its reader is.
	Allowance int64
	// Turn, if set, is for a source whose memory others queue for. It returns when the
	// source's turn ends if they do already, or else a channel that tells when they begin to.
	Turn func() (end time.Time, crowded <-chan struct{})
}

const (
	reviewPeriod = 2 * time.Second
	// A source is oversized if what it has borrowed is at least oversizedBytes and
	// would last its reader oversizedPeriods.
	oversizedBytes   = 1 << 20
	oversizedPeriods = 8
)

type parking struct {
	Parking
	reviewed time.Time
	sent     int64 // since then
	timer    *time.Timer
}

// awaitRoom waits until room has an answer.
func (p *Pump) awaitRoom(n int) (int, error) {
	began, asked := time.Now(), false
	for {
		if size, err := p.room(n); size > 0 || err != nil {
			return size, err
		}
		credit, queued := p.out.Credit().State()
		least := flow.BufferSize(n)
		if !asked && least > max(credit.Bytes, credit.Frame) {
			p.out.Need(least)
			asked = true
		}
		var (
			review  <-chan time.Time
			crowded <-chan struct{}
		)
		if p.source != nil {
			stalled := credit.Bytes < max(least, credit.Frame)
			patience := p.patience(time.Since(began), stalled && credit.Frame <= PumpFloor)
			if p.parking.Turn != nil {
				var end time.Time
				if end, crowded = p.parking.Turn(); crowded == nil {
					patience = min(patience, time.Until(end))
				}
			}
			switch {
			case patience <= 0:
				p.closeSource()
				p.borrow(queued)
			case patience < forever:
				p.parking.timer.Reset(patience)
				review = p.parking.timer.C
			}
		}
		select {
		case <-p.out.Credit().Changed():
		case <-review:
		case <-crowded:
		case <-p.ctx.Done():
			return 0, context.Cause(p.ctx)
		}
	}
}

const forever = time.Duration(1<<63 - 1)

// patience returns how much longer the source may stay open without room for its records.
func (p *Pump) patience(waited time.Duration, slowReader bool) time.Duration {
	k := &p.parking
	if k.Eager && slowReader {
		return 0
	}
	patience, borrowed := forever, p.account.Borrowed()-k.Allowance
	if k.After > 0 {
		patience = k.After - waited
	}
	since := time.Since(k.reviewed)
	if since >= reviewPeriod {
		lasts := float64(borrowed) / float64(k.sent+1) * float64(since)
		k.reviewed, k.sent, since = time.Now(), 0, 0
		if borrowed >= oversizedBytes && lasts > float64(oversizedPeriods*reviewPeriod) {
			return 0
		}
	}
	if borrowed >= oversizedBytes {
		patience = min(patience, reviewPeriod-since)
	}
	return patience
}

// wait returns when the credit has changed.
func (p *Pump) wait() error {
	select {
	case <-p.out.Credit().Changed():
	case <-p.ctx.Done():
		return context.Cause(p.ctx)
	}
	return nil
}
