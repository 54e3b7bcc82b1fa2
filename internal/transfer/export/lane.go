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

	// These belong to the holder of mu.
	mu      sync.Mutex
	stream  *fetch.Stream
	batcher result.Batcher
	line    ordered.Line

	// These belong to whoever has the turn.
	sink       sink
	state      result.State
	cluster    string
	background errgroup.Group // at most one checkpoint, on its way to the disk
	saving     atomic.Bool
}

func (r *run) newLane(index int, saved laneState) *lane {
	query := r.Query
	query.After, query.Through, query.Cluster = saved.State.Position, saved.Through, r.checkpoint.Cluster
	l := &lane{job: r, index: index, saved: saved, state: saved.State.Clone()}
	l.stream = r.Client.Open(query, saved.State.Missing, index)
	l.batcher.Frames = l.stream
	return l
}

func (l *lane) run(ctx context.Context, workers int) (err error) {
	if l.sink, err = l.job.destination.open(l.index, l.saved.Stored); err != nil {
		return err
	}
	defer l.sink.close()
	defer l.stream.Close()

	group, ctx := errgroup.WithContext(ctx)
	for range workers {
		group.Go(func() error { return l.work(ctx) })
	}
	if err := errors.Join(group.Wait(), l.background.Wait()); err != nil {
		return err
	}
	l.cluster = l.stream.Cluster()
	return l.mark(true)()
}

// A batch is a worker's share of the result, with its place in the output.
type batch struct {
	records []byte
	frame   *flow.Buffer // holds records, if the format takes frames as they come
	turn    *ordered.Turn
	cluster string
}

func (l *lane) work(ctx context.Context) error {
	var b batch
	var encode encoder
	for {
		switch err := l.take(ctx, &b); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		}
		if encode == nil { // a small export needs few workers' buffers
			encode = l.job.format.newEncoder(func(block []byte) error {
				if err := b.turn.Wait(ctx); err != nil {
					return err
				}
				return l.sink.write(block)
			})
		}
		last, err := encode(b.records)
		if err != nil {
			return err
		}
		if err := b.turn.Finish(ctx, func() error { return l.commit(b, last) }); err != nil {
			return err
		}
		if b.frame != nil {
			l.stream.Done(b.frame)
		}
	}
}

func (l *lane) take(ctx context.Context, b *batch) (err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if size := l.job.format.batch; size != (result.Size{}) {
		b.records, err = l.batcher.Next(ctx, b.records, size)
	} else if b.frame, err = l.stream.Next(ctx); err == nil {
		b.records = b.frame.Bytes
	}
	if err == nil {
		b.turn, b.cluster = l.line.Take(), l.stream.Cluster()
	}
	return err
}

// commit writes a batch's last block, counts the batch, and starts a checkpoint if one is due.
func (l *lane) commit(b batch, last []byte) error {
	if len(last) > 0 {
		if err := l.sink.write(last); err != nil {
			return err
		}
	}
	before := l.state.Tally.Totals()
	if err := l.state.Add(b.records); err != nil {
		return err
	}
	after := l.state.Tally.Totals()
	l.job.report(Progress{after.Series - before.Series, after.Samples - before.Samples, int64(len(b.records))})

	if l.cluster = b.cluster; !l.sink.due(l.saving.Load()) {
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

// mark returns the function that makes everything up to here durable, and then says so in the checkpoint.
func (l *lane) mark(done bool) (save func() error) {
	state := laneState{Through: l.saved.Through, State: l.state.Clone(), Done: done}
	persist, cluster := l.sink.mark(), l.cluster
	return func() (err error) {
		if state.Stored, err = persist(); err != nil {
			return err
		}
		return l.job.save(l.index, state, cluster)
	}
}
