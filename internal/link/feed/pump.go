package feed

import (
	"cmp"
	"context"
	"errors"
	"io"
	"runtime"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/priority"
	"kestrelgrid.example/sluice/internal/base/quiet"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// An Outlet takes a stream's frames: a link to a parent, or the root's own client.
type Outlet interface {
	Credit() *flow.Credit
	// Send takes over a frame on which credit has been spent. Calls come in order, but from any goroutine.
	Send(frame *flow.Buffer, starved time.Duration)
	// Need asks for credit for a frame that is larger than the receiver wants.
	Need(bytes int)
	// WaitsFor names the node that holds the stream up, or none.
	WaitsFor(node string)
	// Worked says that the source is at work, although it has nothing to send.
	Worked()
	// Sparse says that a series with this interval misses steps for want of look-back. Any goroutine may call it.
	Sparse(interval time.Duration)
	// SparseTail says that a series may do so in a range of that length with the same end. Any goroutine may call it.
	SparseTail(tail time.Duration)
	// Overridden names shards on which the stream may lack what was saved.
	Overridden(stream.Overrides)
	// Unconfirmed names shards whose later records no second replica confirms.
	Unconfirmed(shards []int)
}

// WaitsForArchive is what a storage node tells its Outlet, in the place of a node's name, while it waits for the bucket.
const WaitsForArchive = "archive"

// An Opener opens the source of a request. A pump calls it again, for the rest
// of the request, after each time that it parked the source.
type Opener func(stream.Request) (stream.Source, error)

const (
	// PumpFloor is the memory that a pump requires: one frame of a steady slow stream.
	PumpFloor = flow.SteadyWindow / 2
	// queueDepth is the number of frames being filled or written at once.
	queueDepth = 4
	// maxDelay is how long a record may wait for others to fill its frame.
	maxDelay = 80 * time.Millisecond
	// clockRecords is how many records are put between two looks at the clock.
	clockRecords = 8
)

// KeyBytes returns what keeping a cursor at record costs beyond a stream's floor,
// which covers usual keys. Each holder of a cursor has at most two copies.
func KeyBytes(record stream.Record) int {
	return 2 * max(0, len(record.Key())-stream.UsualKeyBytes)
}

// A Pump moves one stream's records from a source to an outlet. It runs on one
// goroutine, which is also the one on which the source calls back.
type Pump struct {
	ctx     context.Context
	out     Outlet
	account *flow.Account
	parking Parking
	timer   *time.Timer

	// rest is what has not been put in a frame yet. It is all the state that the stream has.
	rest   stream.Request
	source stream.Source // nil while parked
	filler stream.Filler // source, if it is one

	opened, sliceEnd time.Time // of the source; sliceEnd is zero until the source has moved the cursor
	reviewed         time.Time
	sent             int64 // bytes, since the last review

	// shown is the position of the last record with content. It is nil unless HideSkippedKeys has been called.
	shown *series.Cursor

	keyBytes           int // memory for rest
	required, borrowed int // memory for frames
	frame              *flow.Buffer
	last               stream.Record // frame's last record that moves the cursor
	begun              time.Time     // of frame, or of the silence since the last one
	starved            time.Duration
	started            bool
	records            uint // put since the last look at the clock

	slice   priority.Slice
	oneCore bool
	copier  copier
	defers  bool // the source allows copies to be left to the copier
}

// NewPump returns a pump whose frames and source draw on account.
func NewPump(ctx context.Context, out Outlet, account *flow.Account, parking Parking) *Pump {
	now := time.Now()
	timer := time.NewTimer(time.Hour)
	link, isRemote := out.(*transport.Outbound)
	return &Pump{
		ctx: ctx, out: out, account: account, parking: parking, timer: timer, reviewed: now, begun: now,
		oneCore: runtime.GOMAXPROCS(0) == 1, copier: copier{account: account},
		slice: priority.Slice{ForWorker: isRemote && link.Receiver().Role == topology.Worker},
	}
}

// DeferCopies lets the pump copy records on other cores. The caller promises that each
// record of its source stays valid until the source passes the record's buffer to Release.
func (p *Pump) DeferCopies() { p.defers = !p.oneCore }

// HideSkippedKeys keeps out of the frames the keys of series that a scan has only passed over, and which the receiver may
// have no right to see. A Progress record then has no key. A Gap has the position of the last record before it, or else
// start. That marks the same gap, since the shard had nothing to send in between.
func (p *Pump) HideSkippedKeys(start series.Cursor) { p.shown = new(start.Clone()) }

// Release takes over a buffer that the source has finished with.
func (p *Pump) Release(buffer *flow.Buffer) {
	if p.defers {
		p.advanceCursor() // last may lie in buffer
	}
	p.copier.release(buffer)
}

// Run sends all of req, and returns nil only if it did.
func (p *Pump) Run(req stream.Request, open Opener) error {
	if err := p.account.Raise(&p.required, PumpFloor); err != nil {
		return err
	}
	p.rest = req
	p.rest.After = req.After.Clone()
	err := fault.Contain(func() error { return p.run(open) }) // so that the source is closed in any case
	p.closeSource()
	if link, ok := p.out.(*transport.Outbound); ok && err == nil && p.copier.isIdle() {
		link.ExpectEnd()
	}
	p.Flush() // what came before a failure is right, and need not be read again
	p.copier.drain()
	return cmp.Or(err, p.awaitSent())
}

// awaitSent keeps the frames' memory reserved until they have left, or the stream is cancelled.
func (p *Pump) awaitSent() error {
	for {
		if _, queued := p.out.Credit().State(); queued == 0 {
			return nil
		}
		if err := p.wait(); err != nil {
			return err
		}
	}
}

func (p *Pump) run(open Opener) error {
	for {
		if p.source == nil {
			p.advanceCursor()
			rest := p.rest
			rest.After = rest.After.Clone()
			source, err := open(rest)
			if err != nil {
				return err
			}
			p.source, p.opened, p.sliceEnd = stream.Checked(source, rest.After, !p.defers), time.Now(), time.Time{}
			p.filler, _ = p.source.(stream.Filler)
		}
		record, err := p.source.Next()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case record.Kind() == stream.Progress:
			err = p.progress(record)
		default:
			kind := record.Kind() // put may park the source, which owns the record
			if err = p.put(record); err == nil && (kind == stream.Piece || kind == stream.Digest) {
				p.fill()
			}
			p.flushIfDue()
			if kind != stream.Edit && p.mustYield() {
				p.Flush()
				p.closeSource()
			}
		}
		if err != nil {
			return err
		}
	}
}

func (p *Pump) put(record stream.Record) error {
	if p.shown != nil && record.Kind() == stream.Gap {
		p.advanceCursor()
		record = stream.AppendGap(nil, record.Shard(), *p.shown)
	}
	if err := p.account.Raise(&p.keyBytes, KeyBytes(record)); err != nil {
		return err
	}
	if p.IsDeferring() && p.fits(record) && len(record) >= minDeferredRecord && record.Kind() != stream.Gap {
		p.copier.leaveHole(p.frame, record)
		p.last = record
		return nil
	}
	if !p.fits(record) {
		p.Flush()
		size, err := p.room(len(record))
		if size == 0 && err == nil {
			// Waiting may park the source, which owns the record.
			held := flow.NewBuffer(len(record))
			defer held.Release()
			record = append(held.Bytes, record...)
			size, err = p.awaitRoom(len(record))
		}
		if err != nil {
			return err
		}
		p.frame, p.begun = flow.NewBuffer(size), time.Now()
	}
	p.append(record)
	return nil
}

// fill lets a source that is a stream.Filler write its next records straight into the frame.
func (p *Pump) fill() {
	if p.filler == nil {
		return
	}
	if batch := p.filler.Fill(p.frame.Bytes); batch.Last != nil {
		p.frame.Bytes, p.last = batch.Bytes, batch.Last
		p.records = clockRecords
	}
}

// flushIfDue sends a frame that a slow source has not filled in time. The parent judges the source by its frames,
// and a spare has to make again whatever is not sent. Only some calls read the clock.
func (p *Pump) flushIfDue() {
	if p.records++; p.records < clockRecords {
		return
	}
	if p.records = 0; time.Since(p.begun) >= maxDelay {
		p.Flush()
	}
	p.slice.Check()
}

// progress tells a parent that has heard nothing for a while how far the source
// is. That is only a hint, so the source does not wait for credit to send it.
func (p *Pump) progress(record stream.Record) error {
	if p.ctx.Err() != nil {
		return context.Cause(p.ctx)
	}
	quiet.KeepMonitorAwake() // or a long scan could keep its cancellation from being read
	p.slice.Check()
	due := time.Since(p.begun) >= maxDelay
	if due {
		p.Flush()
	}
	p.advanceCursor()
	switch {
	case len(record.Key()) == 0 || p.rest.After.Covers(record.Position()):
		p.out.Worked() // no spare could take this work over, and parking would lose it
	case p.mustYield():
		p.Flush()
		p.rest.After.Set(record.Position())
		p.closeSource()
	case due:
		if p.shown != nil {
			record = noPosition
		}
		size, err := p.room(len(record))
		if size > 0 {
			p.frame = flow.NewBuffer(len(record))
			p.append(record)
			p.Flush()
		}
		return err
	}
	return nil
}

var noPosition = stream.AppendProgress(nil, nil)

// Working is for a source that computes for long within one call of Next, and calls this every few
// milliseconds. It tells the tiers above that the node is at work, and fails once the stream is cancelled.
func (p *Pump) Working() error { return p.progress(noPosition) }

func (p *Pump) fits(record stream.Record) bool {
	return p.frame != nil && len(record) <= cap(p.frame.Bytes)-len(p.frame.Bytes)
}

// IsDeferring reports whether the frame being filled gets its records on another core.
func (p *Pump) IsDeferring() bool {
	return p.defers && p.frame != nil && cap(p.frame.Bytes) >= minDeferredFrame
}

func (p *Pump) append(record stream.Record) {
	at := len(p.frame.Bytes)
	p.frame.Bytes = append(p.frame.Bytes, record...)
	if record.Kind() == stream.Gap {
		p.rest.DropShard(record.Shard())
	} else if isHint := record.Kind() == stream.Progress && len(record.Key()) == 0; !isHint && record.Kind() != stream.Edit {
		p.last = p.frame.Bytes[at:]
	}
}

// advanceCursor catches rest up with the frame being filled. Doing that for each record would cost a copy of its key.
func (p *Pump) advanceCursor() {
	if p.last != nil {
		p.rest.After.Set(p.last.Position())
		if p.shown != nil {
			p.shown.Set(p.last.Position())
		}
		p.last = nil
	}
}

// Flush sends the records at hand. A source calls it when its wait has become long.
func (p *Pump) Flush() {
	if p.frame == nil {
		return
	}
	p.advanceCursor()
	p.sent += int64(len(p.frame.Bytes))
	frame, starved := p.frame, p.starved
	p.frame, p.starved, p.begun, p.started = nil, 0, time.Now(), true
	p.out.Credit().Spend(frame)
	p.copier.finish(p.out, frame, starved)
	if p.oneCore { // the frame would otherwise wait until the whole queue is full
		runtime.Gosched()
	}
}

// Starved is how a source says that it has waited for another node, and may wait more.
func (p *Pump) Starved(waited time.Duration, now time.Time) {
	p.starved += waited
	if now.Sub(p.begun) >= maxDelay {
		p.Flush()
	}
}

// Yield is for a source that reads many records for each one that it returns. It lets other work go first if that is due.
func (p *Pump) Yield() { p.slice.Check() }

// Started reports whether anything has been sent, or is in a frame, which even a failure sends.
func (p *Pump) Started() bool { return p.started || p.frame != nil }

// room returns the size of the next frame, which holds at least n bytes, or zero
// if there is no credit or no memory for it yet.
func (p *Pump) room(n int) (int, error) {
	if p.ctx.Err() != nil {
		return 0, context.Cause(p.ctx)
	}
	p.copier.reclaim()
	credit, queued := p.out.Credit().State()
	least := flow.BufferSize(n)
	if err := p.account.Raise(&p.required, least); err != nil {
		return 0, err
	}
	if credit.Bytes < max(least, credit.Frame) {
		return 0, nil
	}
	size := max(least, p.afford(credit.Frame, queued))
	if queued+size > p.required+p.borrowed {
		return 0, nil
	}
	return size, nil
}

// afford borrows for a queue of frames of the wanted size, and returns the size that it got.
func (p *Pump) afford(wanted, queued int) int {
	for ; wanted > PumpFloor; wanted /= 2 {
		if p.borrow(max(queueDepth*wanted, queued)) {
			return wanted
		}
	}
	p.borrow(max(queued, 2*wanted))
	return wanted
}

// borrow tries to hold total bytes for frames.
func (p *Pump) borrow(total int) bool {
	beyond := max(0, total-p.required)
	if !p.account.Borrow(beyond - p.borrowed) {
		return false
	}
	p.borrowed = beyond
	return true
}

func (p *Pump) closeSource() {
	if p.source != nil {
		p.source.Close()
		p.source, p.filler = nil, nil
	}
}
