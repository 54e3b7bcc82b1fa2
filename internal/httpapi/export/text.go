package export

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/ordered"
	"kestrelgrid.example/sluice/internal/format/ndjson"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
)

// What an ndjson export holds at any speed: a decoder, a buffer of text, and three
// buffers of records. It reserves more when it meets a line of over shortLine bytes of records.
const (
	decoderBytes = 48 << 10
	slowBuffer   = 64 << 10
	slowRecords  = 8 << 10
	shortLine    = 12 << 10
	textBytes    = decoderBytes + slowBuffer + 3*(slowRecords+shortLine)

	// longLineWait bounds each wait for that memory, since the export holds some already.
	// Before the first byte a refusal loses nothing, so all waits together get firstLineWait.
	longLineWait  = 10 * time.Second
	firstLineWait = 3 * time.Second
	// A line takes lineCopies of its records. Random values at uneven times take 10 bytes each.
	lineCopies    = 4
	fullLineBytes = lineCopies * 10 * result.MaxRun
)

// A reader that takes fastBytes within fastPeriod gets a pool of formatters, and
// keeps it until one batch takes longer than that.
const (
	fastBytes      = 8 << 20
	fastPeriod     = 250 * time.Millisecond
	maxPool        = 12
	poolLifetime   = time.Second
	fastBuffer     = 1 << 20
	fastRecords    = 128 << 10
	fastSamples    = 28_000 // whose text fits in fastBuffer
	formatterBytes = decoderBytes + fastBuffer + 2*fastRecords
)

// A textExport sends ndjson. Formatting costs several times what the socket does,
// so for a fast reader several formatters take batches in turn.
type textExport struct {
	*export

	mu                   sync.Mutex
	batcher              result.Batcher
	line                 ordered.Line
	longLines            *flow.Reservation     // beyond lineBytes
	longest              int64                 // the part of longLines that the longest line so far has needed
	refuseAt             time.Time             // the end of firstLineWait, once it has begun
	end                  error                 // what ended the batches
	announced            []result.MissingShard // the gaps that a line has named
	announcedUnconfirmed []int

	// midLine belongs to whoever has the turn. It says that a line is only partly sent.
	midLine bool
}

func (e *export) sendText() error {
	t := &textExport{export: e, longLines: e.Ledger.Empty(flow.Large)}
	t.batcher = result.Batcher{Frames: e, Eager: true, Reserve: t.reserveLine}
	defer func() {
		t.batcher.Close()
		t.longLines.Release()
	}()
	e.setHeaders(e.response, ndjson.ContentType)

	buffer := flow.NewBuffer(slowBuffer)
	defer buffer.Release()
	solo := t.newFormatter(buffer.Bytes, result.Size{Samples: result.MaxRun, Bytes: slowRecords})
	meter := flow.Meter{Began: time.Now()}
	for before := e.out.Written(); solo.step(); before = e.out.Written() {
		took, complete := meter.Add(time.Now(), int(e.out.Written()-before), fastBytes)
		if complete && took < fastPeriod {
			t.runPool()
			meter.Began = time.Now()
		}
	}

	line, err := e.ending(t.end)
	// A line that could not be finished in time stays without its newline, so that every line that has one is JSON.
	if err != nil && (e.out.Written() == 0 || t.midLine) {
		return err
	}
	return cmp.Or(err, e.write(e.out, line))
}

// reserveLine makes room for a long line in the batcher's two buffers and a
// formatter's one, and for its labels as JSON.
func (t *textExport) reserveLine(ctx context.Context, key series.Key, runBytes int) error {
	if runBytes <= shortLine && len(key) <= shortLine/4 {
		return nil
	}
	need := int64(lineCopies*runBytes+6*len(key)) - t.lineBytes
	t.longest = max(t.longest, need)
	if keep := t.longest + t.longest/4; keep < t.longLines.Bytes() && t.sent.Load() > 0 {
		_ = t.longLines.Resize(keep) // a retry claimed a full line; shrinking cannot fail
	}
	if need <= t.longLines.Bytes() || t.longLines.Resize(need+need/4) == nil {
		return nil
	}
	deadline := time.Now().Add(longLineWait)
	if t.sent.Load() == 0 {
		t.refuseAt = cmp.Or(t.refuseAt, time.Now().Add(firstLineWait))
		deadline = t.refuseAt
		ticket := t.Ledger.TicketOf(ctx)
		ticket.Extra = min(fullLineBytes, t.Ledger.Limit(flow.Large)/8)
		if ticket.Retry { // it asks for a whole line, or later requests would take part of what is freed
			need = max(need, ticket.Extra-t.lineBytes)
		}
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	more, err := t.Ledger.Await(ctx, flow.Large, need)
	if err != nil {
		return err
	}
	t.longLines.Release()
	t.longLines = more
	return nil
}

// runPool formats on as many cores as the server can spare, until the reader slows
// down or poolLifetime has passed, which gives other readers their chance at the formatters.
func (t *textExport) runPool() {
	ctx, stop := context.WithTimeout(t.ctx, poolLifetime)
	defer stop()
	var pool sync.WaitGroup
	defer pool.Wait()
	scale := t.poolScale()
	need := int64(scale*formatterBytes) + t.lineBytes + t.longLines.Bytes()
	for range min(maxPool, runtime.GOMAXPROCS(0)) {
		memory, err := t.Ledger.Reserve(flow.Elastic, need)
		if err != nil {
			return
		}
		select {
		case t.formatters <- struct{}{}:
		default:
			memory.Release()
			return
		}
		pool.Go(func() {
			size := result.Size{Samples: scale * fastSamples, Bytes: scale * fastRecords}
			f := t.newFormatter(make([]byte, scale*fastBuffer), size)
			for ctx.Err() == nil {
				if !f.step() || !f.keepsUp(memory, scale) {
					stop()
				}
			}
			memory.Release()
			<-t.formatters
		})
	}
}

// poolScale doubles the pool's batches, if all formatters then still fit in their
// half of the Elastic memory. Writes follow one another, and each has a fixed cost.
func (t *textExport) poolScale() int {
	if int64(cap(t.formatters))*2*formatterBytes <= t.Ledger.Limit(flow.Elastic)/2 {
		return 2
	}
	return 1
}

// A formatter takes one batch at a time, and writes its text when its turn has come.
type formatter struct {
	*textExport
	size    result.Size
	encoder *ndjson.Encoder
	batch   []byte
	turn    *ordered.Turn
	sending bool          // it has the turn, and has used it
	took    time.Duration // the last batch, with all its waiting
}

func (t *textExport) newFormatter(buffer []byte, size result.Size) *formatter {
	f := &formatter{textExport: t, size: size}
	f.encoder = ndjson.NewEncoder(buffer, f.emit)
	f.encoder.Computed = t.computed()
	return f
}

// step sends one batch, and reports whether there may be more.
func (f *formatter) step() bool {
	began := time.Now()
	if !f.take() {
		return false
	}
	if err := fault.Contain(f.format); err != nil {
		f.cancel(err) // another formatter may hold the lock while it waits for a frame
		f.mu.Lock()
		defer f.mu.Unlock()
		f.end = context.Cause(f.ctx)
		return false
	}
	f.took = time.Since(began)
	return true
}

func (f *formatter) format() error {
	rest, err := f.encoder.Encode(f.batch)
	if err != nil {
		return err
	}
	return f.turn.Finish(f.turnContext(), func() error { return f.send(rest) })
}

func (f *formatter) take() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.end == nil {
		f.end = fault.Contain(func() (err error) {
			f.batch, err = f.batcher.Next(f.ctx, f.batch, f.size)
			return err
		})
	}
	if f.end == nil {
		f.turn, f.sending = f.line.Take(), false
		f.announceGaps()
	}
	return f.end == nil
}

// announceGaps names each gap, and each unconfirmed shard, no later than on the first line that it affects. The trailer
// would come too late for a client whose response breaks, and who then asks for the rest.
func (f *formatter) announceGaps() {
	if news := f.state.GapsSince(f.announced); len(news) > 0 && ndjson.HasLine(f.batch) {
		f.encoder.Announce(f.counted(news))
		f.announced = f.state.Missing
	}
	if all := f.state.Unconfirmed; len(all) > len(f.announcedUnconfirmed) && ndjson.HasLine(f.batch) {
		isKnown := func(shard int) bool { return slices.Contains(f.announcedUnconfirmed, shard) }
		f.encoder.AnnounceUnconfirmed(slices.DeleteFunc(slices.Clone(all), isKnown))
		f.announcedUnconfirmed = all
	}
}

func (f *formatter) emit(text []byte) error {
	if err := f.turn.Wait(f.turnContext()); err != nil {
		return err
	}
	f.sending = true
	return f.send(text)
}

// turnContext lets a batch that is partly sent go on after a cancellation, for as
// long as the writer allows, so that the error can follow a whole line.
func (f *formatter) turnContext() context.Context {
	if f.sending {
		return context.WithoutCancel(f.ctx)
	}
	return f.ctx
}

func (t *textExport) send(text []byte) error {
	if len(text) == 0 {
		return nil
	}
	t.midLine = text[len(text)-1] != '\n'
	return t.write(t.out, text)
}

// keepsUp reports whether a member of the pool is still worth its memory.
func (f *formatter) keepsUp(memory *flow.Reservation, scale int) bool {
	need := max(memory.Bytes(), int64(scale*formatterBytes+cap(f.batch)))
	return f.took < fastPeriod && memory.Resize(need) == nil
}
