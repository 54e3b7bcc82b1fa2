package output

import (
	"context"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/head"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/read"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// Encoding the series of a memtable is four fifths of a seal, and each series is encoded by itself. So a large seal is
// a pipeline: one goroutine lists the series in batches, several encode a batch each, and one writes the batches in order.

const (
	// A batch ends at so many series, or bytes of keys. Its worker stops at batchChunkBytes, and the writer does the rest.
	batchSeries, batchKeyBytes, batchChunkBytes = 256, 32 << 10, 64 << 10
	// WorkerBytes is about what each worker of CopyMemtables holds, with the two batches that are under way for it.
	WorkerBytes = 512 << 10
)

// A batch is some consecutive series, and the fragments of the first few.
type batch struct {
	rows []table.Row
	keys []byte

	// isEncoded gets a value when the rest is set.
	isEncoded chan struct{}
	encoded   int // of rows
	fragments []fragment
	chunks    []byte
	err       error
}

type fragment struct {
	row, chunkBytes int
	chunk.Summary
}

// CopyMemtables is Copy of all times on several cores, for readers of memtables alone. Each of the readers must have the same
// memtables. The last is the writer's, and each other gets a worker. OnSeries must be set.
func (w *SegmentWriter) CopyMemtables(files []*version.TableFile, fresh []*table.Fresh, readers []*read.Reader) error {
	own, workers := readers[len(readers)-1], readers[:len(readers)-1]
	parts, err := w.partsFor(files, own)
	if err != nil {
		return err
	}
	rows := read.RowsOf(w.Versions, append(parts, read.TableCursors(nil, fresh, own.Numbers, nil)...))
	batches := 2*len(workers) + 1
	idle, unencoded, unwritten := make(chan *batch, batches), make(chan *batch, batches), make(chan *batch, batches)
	for range batches {
		idle <- &batch{isEncoded: make(chan struct{}, 1)}
	}
	all, ctx := errgroup.WithContext(w.Versions.Life)
	all.Go(func() error {
		defer close(unencoded)
		defer close(unwritten)
		return listBatches(ctx, rows, own.Numbers, idle, func(b *batch) { unwritten <- b; unencoded <- b })
	})
	for _, r := range workers {
		all.Go(func() error {
			for b := range unencoded {
				b.err = b.encode(r)
				b.isEncoded <- struct{}{}
			}
			return nil
		})
	}
	all.Go(func() error {
		for b := range unwritten {
			<-b.isEncoded
			if err := w.addBatch(b, own); err != nil {
				return err
			}
			w.OnSeries(len(b.rows))
			idle <- b
		}
		return nil
	})
	return all.Wait()
}

// listBatches fills idle batches with the rows that have one of some numbers, and submits them.
func listBatches(ctx context.Context, rows read.RowSource, numbers version.NumberRange, idle <-chan *batch, submit func(*batch)) error {
	var b *batch
	err := rows(func(row table.Row) error {
		if !numbers.Has(row.Number) {
			return nil
		}
		if b == nil {
			select {
			case b = <-idle:
				b.rows, b.keys = b.rows[:0], b.keys[:0]
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		b.keys = append(b.keys, row.Key...)
		row.Key = b.keys[len(b.keys)-len(row.Key):]
		if b.rows = append(b.rows, row); len(b.rows) == batchSeries || len(b.keys) >= batchKeyBytes {
			submit(b)
			b = nil
		}
		return nil
	})
	if b != nil && err == nil {
		submit(b)
	}
	return err
}

// encode takes whole series until their chunks pass batchChunkBytes.
func (b *batch) encode(r *read.Reader) error {
	b.fragments, b.chunks = b.fragments[:0], b.chunks[:0]
	for b.encoded = 0; b.encoded < len(b.rows); b.encoded++ {
		if b.encoded%head.WarmSeries == 0 {
			r.Warm(b.rows[b.encoded:min(b.encoded+head.WarmSeries, len(b.rows))])
		}
		row, whole := b.rows[b.encoded], len(b.fragments)
		r.Focus(row.Key, row.Number, version.AllTimes)
		for from, isLast := series.MinTime, false; !isLast; {
			p, err := r.Piece(from, series.MaxTime, piece.Compact)
			if err != nil {
				return err
			}
			if p.Count == 0 {
				break
			}
			if len(b.chunks)+len(p.Encoded) > batchChunkBytes {
				b.fragments = b.fragments[:whole]
				return nil
			}
			b.fragments, b.chunks = append(b.fragments, fragment{b.encoded, len(p.Encoded), p.Summary}), append(b.chunks, p.Encoded...)
			from, isLast = p.MaxTime+1, p.Last
		}
	}
	return nil
}

// addBatch adds the fragments of b, and then reads the series that its worker has left with r.
func (w *SegmentWriter) addBatch(b *batch, r *read.Reader) error {
	err, chunks := b.err, b.chunks
	for i := 0; i < len(b.fragments) && err == nil; i++ {
		f := &b.fragments[i]
		err, chunks = w.Add(b.rows[f.row], f.Summary, chunks[:f.chunkBytes:f.chunkBytes]), chunks[f.chunkBytes:]
	}
	for i := b.encoded; i < len(b.rows) && err == nil; i++ {
		err = w.copySeries(b.rows[i], r, version.AllTimes)
	}
	return err
}
