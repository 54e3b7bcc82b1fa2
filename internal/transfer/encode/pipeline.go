package encode

import (
	"context"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/ordered"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/promql"
)

// A Pipeline turns a range's frames into blocks of output, in a client's lane or in a server's task. Each of its
// encoders takes the next batch, verifies and encodes it, and writes it when its turn has come. So whatever
// is written is verified and in order, and the state after any turn is a checkpoint.
type Pipeline struct {
	Encoding Encoding
	// Batcher belongs to the encoder that has filled taking.
	Batcher result.Batcher
	// Columns is the ColumnSet of the batches that are written.
	Columns atomic.Uint64

	// These belong to whoever has the turn.
	State result.State
	// BetweenSeries says that the State's last series is known to be whole.
	BetweenSeries bool
	Write         Emitter
	// Written is told what each batch has added. A stall of the frames ends a batch, which may then be empty.
	Written func(series, samples int64, stalled bool) error
	// unfinished has the series in which the last batch ended, if the Encoding resamples.
	unfinished *promql.Resampler

	stopping atomic.Bool
	// These belong to the encoder that has filled taking. It may wait long for frames, so that is no mutex.
	taking chan struct{}
	line   ordered.Line
	end    error
	// inSeries says that the last batch that was taken does not end a series.
	inSeries bool
}

// Stop ends the pipeline after the batches that are under way.
func (p *Pipeline) Stop() { p.stopping.Store(true) }

// End returns what ended the frames, once Run has returned: io.EOF if they are whole, and nil if Stop came first.
func (p *Pipeline) End() error { return p.end }

// A batch is an encoder's share of the result, with its place in the output.
type batch struct {
	// The records are in frame if the format takes frames as they come, and otherwise in planned.
	frame   *flow.Buffer
	planned result.Batch
	records []byte

	span    result.Span
	turn    *ordered.Turn
	columns ColumnSet
	stalled bool

	// These matter only to a resamplingEncoder.
	continuesSeries bool
	unfinished      *promql.Resampler
}

// Run goes on until the frames end, or until the output fails, which it returns.
// It calls stopFrames when it needs no more of them, for the sake of an encoder that waits for one.
func (p *Pipeline) Run(ctx context.Context, encoders int, stopFrames func()) error {
	p.taking = make(chan struct{}, 1)
	if bounded := p.Encoding.bounded; bounded != nil && bounded.Resampling != nil {
		p.Batcher.Points = bounded.Resampling.MostPoints
	}
	pool, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, stopFrames)
	for range encoders {
		pool.Go(func() error { return fault.Contain(func() error { return p.encode(ctx) }) })
	}
	return pool.Wait()
}

func (p *Pipeline) encode(ctx context.Context) error {
	var b batch
	var work *workspace
	if bounded := p.Encoding.bounded; bounded != nil {
		work = bounded.takeWorkspace()
		b.planned = result.BatchIn(work.batchRoom)
	}
	var encode batchEncoder
	emit := func(block []byte) error {
		if err := b.turn.Wait(ctx); err != nil {
			return err
		}
		return p.Write(block)
	}
	for p.take(ctx, &b) {
		b.prepare(p.Columns.Load())
		var last []byte
		if len(b.records) > 0 {
			if encode == nil { // a small export needs few encoders' buffers
				encode = p.newEncoder(work, emit)
			}
			var err error
			if last, err = encode(ctx, &b); err != nil {
				return err
			}
		}
		if err := b.turn.Finish(ctx, func() error { return p.commit(&b, last) }); err != nil {
			return err
		}
		if b.frame != nil {
			p.Batcher.Frames.Done(b.frame)
		}
	}
	if work != nil {
		work.release()
	}
	return nil
}

// A batchEncoder is an Encoder that also adds what it writes to the batch's span and columns.
type batchEncoder func(context.Context, *batch) (last []byte, err error)

func (p *Pipeline) newEncoder(work *workspace, emit Emitter) batchEncoder {
	var encode Encoder
	switch bounded := p.Encoding.bounded; {
	case bounded == nil:
		encode = p.Encoding.NewEncoder(emit)
	case bounded.Resampling != nil:
		return (&resamplingEncoder{pipeline: p, emit: emit, rows: work.open(bounded.HasTime)}).encode
	default:
		rows, add := fromIntegers(work.open(bounded.HasTime))
		encode = rowEncoder(rows, add, emit)
	}
	return func(_ context.Context, b *batch) ([]byte, error) {
		if err := b.span.AddRecords(b.records); err != nil {
			return nil, err
		}
		last, err := encode(b.records)
		if err == nil {
			b.columns = addColumns(b.columns, p.Encoding.columns, b.records)
		}
		return last, err
	}
}

// prepare collects the records that take has assigned to b.
func (b *batch) prepare(known ColumnSet) {
	b.records = b.planned.Gather()
	if b.frame != nil {
		b.records = b.frame.Bytes
	}
	b.span.Reset()
	b.columns = known
}

// take assigns the next batch to b, and reports whether there was one. Encoders
// take batches one at a time, so it leaves what it can to prepare.
func (p *Pipeline) take(ctx context.Context, b *batch) bool {
	p.taking <- struct{}{}
	defer func() { <-p.taking }()
	if p.stopping.Load() {
		return false
	}
	var err error
	if size := p.Encoding.Batch; size != (result.Size{}) {
		err = p.Batcher.Plan(ctx, &b.planned, size)
	} else {
		b.frame, err = p.Batcher.Frames.Next(ctx)
	}
	b.stalled = errors.Is(err, result.ErrStalled)
	if err != nil && !b.stalled {
		p.end = err
		return false
	}
	b.turn = p.line.Take()
	b.continuesSeries, p.inSeries = p.inSeries, !b.planned.EndsSeries
	return true
}

// commit writes a batch's last block, and counts the batch.
func (p *Pipeline) commit(b *batch, last []byte) error {
	if len(last) > 0 {
		if err := p.Write(last); err != nil {
			return err
		}
	}
	before := p.State.Tally.Totals()
	if err := p.State.Append(&b.span); err != nil {
		return err
	}
	after := p.State.Tally.Totals()
	p.Columns.Or(b.columns)
	p.unfinished, b.unfinished = b.unfinished, nil
	if len(b.records) > 0 {
		p.BetweenSeries = b.planned.EndsSeries
	}
	return p.Written(after.Series-before.Series, after.Samples-before.Samples, b.stalled)
}
