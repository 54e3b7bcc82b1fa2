package reconcile

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store"
)

// An output gathers a merge's changes into batches, and stores them in the background.
type output struct {
	ctx     context.Context
	job     *Job
	flushes *errgroup.Group
	encoder batch.Encoder

	pieces, added, replaced []byte
	spare                   chan []byte
}

// newOutput also returns a context that ends when the store fails.
func newOutput(ctx context.Context, job *Job) (*output, context.Context) {
	flushes, ctx := errgroup.WithContext(ctx)
	flushes.SetLimit(job.Flushes)
	return &output{ctx: ctx, job: job, flushes: flushes, spare: make(chan []byte, job.Flushes)}, ctx
}

// copy stores a whole piece, of which the store had nothing.
func (o *output) copy(piece stream.Record) {
	o.pieces = append(o.pieces, piece...)
	o.flush(&o.pieces, o.job.PageBytes, o.importPieces)
}

// add stores samples that the store did not have. A write may get there first.
func (o *output) add(key series.Key, samples chunk.Samples) {
	o.added = o.encoder.Append(o.added, key, samples)
	o.flush(&o.added, o.job.PageBytes, o.write)
}

// replace stores samples in the place of others.
func (o *output) replace(key series.Key, samples chunk.Samples) {
	o.job.Progress.Replaced.Add(int64(samples.Len()))
	o.replaced = o.encoder.Append(o.replaced, key, samples)
	o.flush(&o.replaced, o.job.PageBytes, o.job.Overwrite)
}

// flush hands the buffer to save, if it has reached the given size.
func (o *output) flush(buffer *[]byte, size int, save func(context.Context, []byte) error) {
	full := *buffer
	if len(full) < size {
		return
	}
	o.flushes.Go(func() error {
		defer func() {
			select {
			case o.spare <- full[:0]:
			default:
			}
		}()
		return save(o.ctx, full)
	})
	select {
	case *buffer = <-o.spare:
	default:
		*buffer = nil
	}
}

func (o *output) importPieces(ctx context.Context, pieces []byte) error {
	return o.count(o.job.Store.Import(ctx, pieces))
}

func (o *output) write(ctx context.Context, batch []byte) error {
	return o.count(o.job.Store.Write(ctx, batch))
}

func (o *output) count(result store.Result, err error) error {
	o.job.Progress.Added.Add(int64(result.Added))
	o.job.disputed.Add(int64(result.Conflicting))
	return err
}

// finish stores the rest, unless the merge failed, and waits for the store.
func (o *output) finish(mergeErr error) error {
	if mergeErr == nil {
		o.flush(&o.pieces, 1, o.importPieces)
		o.flush(&o.added, 1, o.write)
		o.flush(&o.replaced, 1, o.job.Overwrite)
	}
	return cmp.Or(o.flushes.Wait(), mergeErr)
}
