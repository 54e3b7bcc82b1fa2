package export

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/ordered"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// A lane exports one range of keys. Each worker takes the next batch, verifies and
// encodes it, and writes it when its turn has come. So whatever reaches the sink
// is verified and in order, and the state after any turn is a checkpoint.
type lane struct {
	job   *run
	index int
	saved laneState
	// columns is the columnSet of the batches that are written.
	columns atomic.Uint64

	// These belong to the holder of mu.
	mu      sync.Mutex
	intake  *intake
	batcher result.Batcher
	line    ordered.Line
	end     error // what ended the stream: io.EOF if it is whole

	// These belong to whoever has the turn.
	sink       sink
	state      result.State
	origin     fetch.Origin
	unmarked   bool           // records were written since the last mark
	background errgroup.Group // at most one checkpoint, on its way to the disk
	saving     atomic.Bool
}

func (r *run) newLane(index int, saved laneState) *lane {
	query := r.Query
	query.After, query.Through, query.Cluster = saved.State.Position, saved.Through, r.checkpoint.Cluster
	l := &lane{job: r, index: index, saved: saved, state: saved.State.Clone()}
	l.columns.Store(saved.Columns)
	l.intake = newIntake(r.Client.Open(query, saved.State.Missing, index))
	l.batcher.Frames = l.intake
	return l
}

// run exports the lane. If the stream fails or ctx ends, it still writes what has come, and makes a checkpoint.
func (l *lane) run(ctx context.Context, workers int) (err error) {
	l.sink, err = l.job.destination.open(l.index, l.saved.Stored)
	if err != nil {
		return err
	}
	defer l.sink.close()

	var filling sync.WaitGroup
	defer filling.Wait()
	streamCtx, stopStream := context.WithCancel(ctx)
	defer stopStream()
	filling.Go(func() { l.intake.fill(streamCtx) })

	pool, poolCtx := errgroup.WithContext(context.WithoutCancel(ctx))
	context.AfterFunc(poolCtx, stopStream)
	for range workers {
		pool.Go(func() error { return l.work(poolCtx) })
	}
	if err := errors.Join(pool.Wait(), l.background.Wait()); err != nil {
		return err
	}

	l.origin = l.intake.origin
	switch {
	case errors.Is(l.end, io.EOF):
		return l.mark(true)()
	case l.unmarked:
		return errors.Join(l.end, l.mark(false)())
	}
	return l.end
}

// A batch is a worker's share of the result, with its place in the output.
type batch struct {
	// The records are in frame if the format takes frames as they come, and otherwise in planned.
	frame   *flow.Buffer
	planned result.Batch
	records []byte

	span    result.Span
	turn    *ordered.Turn
	origin  fetch.Origin
	columns columnSet
	// stalled says that a stall of the stream ended the batch, which may then be empty.
	stalled bool
}

func (l *lane) work(ctx context.Context) error {
	var b batch
	var encode encoder
	emit := func(block []byte) error {
		if err := b.turn.Wait(ctx); err != nil {
			return err
		}
		return l.sink.write(block)
	}
	for l.take(ctx, &b) {
		if err := b.prepare(); err != nil {
			return err
		}
		var last []byte
		if len(b.records) > 0 {
			if encode == nil { // a small export needs few workers' buffers
				encode = l.job.format.newEncoder(emit)
			}
			var err error
			last, err = encode(b.records)
			if err != nil {
				return err
			}
		}
		b.columns = addColumns(l.columns.Load(), l.job.LabelColumns, b.records)
		if err := b.turn.Finish(ctx, func() error { return l.commit(&b, last) }); err != nil {
			return err
		}
		if b.frame != nil {
			l.intake.Done(b.frame)
		}
	}
	return nil
}

// prepare collects the records that take has assigned to b, and sums them up.
func (b *batch) prepare() error {
	b.records = b.planned.Gather()
	if b.frame != nil {
		b.records = b.frame.Bytes
	}
	b.span.Reset()
	return b.span.AddRecords(b.records)
}

// take assigns the next batch to b, and reports whether there was one. Workers
// take batches one at a time, so it leaves what it can to prepare.
func (l *lane) take(ctx context.Context, b *batch) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	var err error
	if size := l.job.format.batch; size != (result.Size{}) {
		err = l.batcher.Plan(ctx, &b.planned, size)
	} else {
		b.frame, err = l.intake.Next(ctx)
	}
	b.stalled = errors.Is(err, result.ErrStalled)
	if err != nil && !b.stalled {
		l.end = err
		return false
	}
	b.turn, b.origin = l.line.Take(), l.intake.origin
	return true
}

// commit writes a batch's last block, counts the batch, and starts a checkpoint if one is due.
func (l *lane) commit(b *batch, last []byte) error {
	if len(last) > 0 {
		if err := l.sink.write(last); err != nil {
			return err
		}
	}
	if len(b.records) > 0 {
		if err := l.count(b); err != nil {
			return err
		}
	}
	due := b.stalled || l.sink.due(l.saving.Load())
	if !due || !l.unmarked {
		return nil
	}
	if err := l.background.Wait(); err != nil {
		return err
	}
	l.saving.Store(true)
	save := l.mark(false)
	l.background.Go(func() error {
		defer l.saving.Store(false)
		return save()
	})
	return nil
}

func (l *lane) count(b *batch) error {
	before := l.state.Tally.Totals()
	if err := l.state.Append(&b.span); err != nil {
		return err
	}
	after := l.state.Tally.Totals()
	wireBytes := l.intake.stream.TakeWireBytes()
	l.job.report(Progress{after.Series - before.Series, after.Samples - before.Samples, wireBytes})
	l.columns.Or(b.columns)
	l.origin, l.unmarked = b.origin, true
	return nil
}

// mark returns the function that makes everything up to here durable, and then says so in the checkpoint.
func (l *lane) mark(done bool) (save func() error) {
	state := laneState{Through: l.saved.Through, State: l.state.Clone(), Columns: l.columns.Load(), Done: done}
	persist, origin := l.sink.mark(), l.origin
	l.unmarked = false
	return func() (err error) {
		state.Stored, err = persist()
		if err != nil {
			return err
		}
		return l.job.save(l.index, state, origin)
	}
}
