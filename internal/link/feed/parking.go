package feed

import (
	"context"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
)

// Parking says when a pump closes its source to free the source's memory.
// It opens the source again at the cursor when it next needs a record.
type Parking struct {
	// Review, unless zero, is how often a pump without credit checks its reader. It parks if the reader has
	// taken nothing since the last check, or so little that the source's windows are far too large for it.
	Review time.Duration
	// Allowance is what the source may borrow however slow its reader is.
	Allowance int64
	// Ledger is set for a source that is cheap to open, and whose memory others may queue for: a scan.
	// Such a source is parked as soon as a slow reader's credit is spent, unless memory is plentiful.
	// While anything queues in the ledger, it is also parked at the end of its time slice.
	Ledger *flow.Ledger
	// ReadAhead, if set, outlives the source. A pump without credit closes both once it is excessive.
	ReadAhead ReadAhead
}

// A ReadAhead holds what a source has fetched, and can fetch again.
type ReadAhead interface {
	HasFetched() bool
	IsExcessive() bool
	Close()
}

// readAheadReview is how often a pump without credit checks its ReadAhead.
const readAheadReview = 250 * time.Millisecond

// plentifulBytes is room for a burst of about fifteen new scans.
const plentifulBytes = 32 << 20

// isMemoryScarce reports whether scans have less than that left, or less than half. Otherwise parking would only
// cost time: each of a job's many tasks is a slow reader, and would have its scans opened about nine times.
func (p Parking) isMemoryScarce() bool {
	return p.Ledger != nil && p.Ledger.Free(flow.Small) < max(p.Ledger.Limit(flow.Small)/2, plentifulBytes)
}

// A time slice lasts MinSlice, or slicePerStart times as long as the source
// took to get going, which it will have to spend again.
const (
	MinSlice      = 10 * time.Millisecond
	slicePerStart = 4
)

// mustYield reports whether the source's time slice is over, and others wait.
// It is called after each record that moves the cursor.
func (p *Pump) mustYield() bool {
	if p.parking.Ledger == nil || p.source == nil {
		return false
	}
	if p.sliceEnd.IsZero() {
		p.sliceEnd = p.opened.Add(max(MinSlice, slicePerStart*time.Since(p.opened)))
	}
	return p.parking.Ledger.IsCrowded() && !time.Now().Before(p.sliceEnd)
}

// awaitRoom waits until room has an answer, and parks the source if that takes too long.
func (p *Pump) awaitRoom(n int) (int, error) {
	for asked := false; ; {
		if size, err := p.room(n); size > 0 || err != nil {
			return size, err
		}
		credit, queued := p.out.Credit().State()
		least := flow.BufferSize(n)
		if !asked && least > max(credit.Bytes, credit.Frame) {
			p.copier.drain() // the need is for the frame after those
			p.out.Need(least)
			asked = true
		}
		// A reader that asks for small frames is slow, and will not be back soon.
		slowReader := credit.Frame <= PumpFloor && credit.Bytes < max(least, credit.Frame)
		if slowReader && p.parking.isMemoryScarce() || p.mustYield() || p.failsReview() {
			p.closeSource()
			p.borrow(queued)
		}
		if err := p.wait(); err != nil {
			return 0, err
		}
	}
}

// failsReview reports whether a review is due, and finds the source not worth its memory.
func (p *Pump) failsReview() bool {
	periods := time.Since(p.reviewed).Seconds() / p.parking.Review.Seconds()
	if p.parking.Review == 0 || periods < 1 {
		return false
	}
	sent, excess := float64(p.sent)/periods, p.account.Borrowed()-p.parking.Allowance
	p.reviewed, p.sent = time.Now(), 0
	// Credit cannot be taken back, so the windows would shrink only as slowly as the reader empties them.
	return sent == 0 || excess > 1<<20 && float64(excess) > 3*sent
}

// reviewReadAhead closes an excessive ReadAhead. If it keeps one, it returns when to look again.
func (p *Pump) reviewReadAhead() <-chan time.Time {
	switch ahead := p.parking.ReadAhead; {
	case ahead == nil || !ahead.HasFetched():
	case ahead.IsExcessive():
		p.closeSource()
		ahead.Close()
	default:
		return time.After(readAheadReview)
	}
	return nil
}

// wait returns when the credit has changed, or it may be time to park the source.
func (p *Pump) wait() error {
	var (
		again   = p.reviewReadAhead()
		due     <-chan time.Time
		crowded <-chan struct{}
	)
	if p.source != nil && p.parking.Review > 0 {
		at := p.reviewed.Add(p.parking.Review)
		if ledger := p.parking.Ledger; ledger != nil {
			crowded = ledger.Crowded()
		}
		if flow.IsClosed(crowded) {
			at, crowded = p.sliceEnd, nil
		}
		p.timer.Reset(time.Until(at))
		due = p.timer.C
	}
	select {
	case <-p.out.Credit().Changed():
	case <-again:
	case <-due:
	case <-crowded:
	case <-p.ctx.Done():
		return context.Cause(p.ctx)
	}
	return nil
}
