package export

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/transfer/encode"
)

// A lane fetches one range of keys through a pipeline into a sink, and makes checkpoints on the way.
type lane struct {
	job      *exportRun
	index    int
	saved    laneState
	intake   *intake
	pipeline encode.Pipeline

	// These belong to whoever has the pipeline's turn.
	sink       sink
	unmarked   bool           // samples were written since the last mark
	background errgroup.Group // at most one checkpoint, on its way to the disk
	saving     atomic.Bool

	cuts []cut // belongs to the checkpoint that is on its way
}

func (r *exportRun) newLane(index int, saved laneState) *lane {
	l := &lane{job: r, index: index, saved: saved, cuts: saved.Cuts}
	l.intake = newIntake(r.Client.Open(r.restOf(saved), saved.State.Missing, index))
	p := &l.pipeline
	p.Encoding, p.State, p.Batcher.Frames, p.Written = r.format.blocks, saved.State.Clone(), l.intake, l.written
	p.Columns.Store(saved.Columns)
	return l
}

// run exports the lane. If the stream fails or ctx ends, it still writes what has come, and makes a checkpoint.
func (l *lane) run(ctx context.Context, encoders int) (err error) {
	l.sink, err = l.job.destination.open(l.index, l.saved.Stored)
	if err != nil {
		return err
	}
	defer l.sink.close()
	l.pipeline.Write = l.sink.write

	var filling sync.WaitGroup
	defer filling.Wait()
	streamCtx, stopStream := context.WithCancel(ctx)
	defer stopStream()
	filling.Go(func() { l.intake.fill(streamCtx) })

	err = l.pipeline.Run(context.WithoutCancel(ctx), encoders, stopStream)
	if err := errors.Join(err, l.background.Wait()); err != nil {
		return err
	}
	end := l.pipeline.End()
	switch {
	case errors.Is(end, io.EOF):
		return l.mark(true)()
	case l.unmarked:
		return errors.Join(end, l.mark(false)())
	}
	return end
}

// written reports a batch, and starts a checkpoint if one is due.
func (l *lane) written(series, samples int64, stalled bool) error {
	if samples > 0 {
		l.unmarked = true
		l.job.report(Progress{Series: series, Samples: samples, WireBytes: l.intake.stream.TakeWireBytes()})
	}
	due := stalled || l.sink.due(l.saving.Load())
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

// mark returns the function that makes everything up to here durable, and then says so in the checkpoint.
func (l *lane) mark(done bool) (save func() error) {
	p := &l.pipeline
	state := laneState{State: p.State.Clone(), Columns: p.Columns.Load(), Done: done}
	persist, origin, isBetweenSeries := l.sink.mark(), *l.intake.origin.Load(), p.BetweenSeries
	l.unmarked = false
	return func() (err error) {
		state.Stored, err = persist()
		if err != nil {
			return err
		}
		if state.Cuts = l.cuts; isBetweenSeries {
			state.noteCut()
		}
		l.cuts = state.Cuts
		return l.job.save(l.index, state, origin)
	}
}
