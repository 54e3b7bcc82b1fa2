package daytask

import (
	"cmp"
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/format/dayfile"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A restorer gathers pieces into batches, and keeps several under way.
type restorer struct {
	*Job
	ctx     context.Context
	saving  *errgroup.Group
	filling []byte
	free    chan []byte

	decoder chunk.Decoder
	encoder chunk.Encoder
	encoded []byte

	mu       sync.Mutex
	restored task.Restored
}

func (j *Job) restore(ctx context.Context) (task.DayOutcome, error) {
	filter, err := selector.Compile(j.Selectors)
	if err != nil {
		return task.DayOutcome{}, err
	}
	r := &restorer{Job: j, free: make(chan []byte, j.Batches+1)}
	r.saving, r.ctx = errgroup.WithContext(ctx)
	for range j.Batches {
		r.free <- nil
	}
	index, lost := dayfile.NewIndex(j.Start, j.Files, filter.Matches), newLosses(j.Day)
	index.PassOver = lost.passOver
	if err = index.EachPiece(r.add); err == nil && len(r.filling) > 0 {
		r.flush()
	}
	err = cmp.Or(r.saving.Wait(), err)
	return task.DayOutcome{Restored: r.restored, PassedOver: lost.list()}, err
}

func (r *restorer) add(row *dayfile.Row, encoded []byte) error {
	summary := row.Summary
	if summary.MinTime < r.From || summary.MaxTime > r.To {
		samples, err := r.decoder.Decode(encoded)
		if samples = samples.Between(r.From, r.To); err != nil || samples.Len() == 0 {
			return err
		}
		r.encoded = r.encoder.Append(r.encoded[:0], samples)
		summary, encoded = samples.Summarize(), r.encoded
	}
	if err := row.Key.Validate(); err != nil {
		return err
	}
	r.Progress(summary.Count, 0)
	if !r.Action.Saves() {
		r.restored.Saved += int64(summary.Count)
		return nil
	}
	if r.filling = stream.AppendPiece(r.filling, row.Key, summary, encoded); len(r.filling) >= r.BatchBytes {
		r.flush()
	}
	return context.Cause(r.ctx)
}

func (r *restorer) flush() {
	batch := r.filling
	r.filling = <-r.free
	r.saving.Go(func() error {
		defer func() { r.free <- batch[:0] }()
		restored, err := r.Save(r.ctx, batch)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.restored.Add(restored)
		return err
	})
}
