package encode

import (
	"slices"

	"kestrelgrid.example/sluice/internal/base/reuse"
	"kestrelgrid.example/sluice/internal/format/parquet"
	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/promql"
)

// BoundedParquet is Parquet for a server, which must know its memory.
type BoundedParquet struct {
	Columns     table.Columns
	PlainValues bool
	Layout      table.Layout
	// An Encoder holds parquet.EncoderBytes(BlockSamples), and a batch ends after BatchBytes.
	BlockSamples, BatchBytes int
	// HasTime is the parquet.Encoder's.
	HasTime func() bool
	// Resampling, if set, says that the frames have the stored samples from which the rows are computed.
	// A Pipeline then holds a promql.Resampler for each Encoder, and one more.
	Resampling *promql.Resampling
}

// Encoding returns the encoding that p describes. Only a Pipeline can run it.
func (p BoundedParquet) Encoding() Encoding {
	e := Encoding{Batch: batchFor(p.BlockSamples), columns: p.Columns, bounded: &p}
	e.Batch.Bytes, e.Batch.KeyBytes = p.BatchBytes, p.BlockSamples/4
	return e
}

// A workspace is the memory of one of a task's encoders, some 15 MB. A job has many tasks of one shape, and the
// next one on a server takes over the last one's workspaces, which spares it their clearing and their page faults.
type workspace struct {
	shape     BoundedParquet // without the fields that belong to one task
	batchRoom []byte
	// These are nil until the first batch.
	encoder *parquet.Encoder
	rows    integerRows
}

var idleWorkspaces reuse.Pool[workspace]

func (p *BoundedParquet) takeWorkspace() *workspace {
	w := idleWorkspaces.Take()
	if s := &w.shape; !slices.Equal(s.Columns, p.Columns) || s.PlainValues != p.PlainValues || s.Layout != p.Layout ||
		s.BlockSamples != p.BlockSamples || s.BatchBytes != p.BatchBytes {
		// Growing to some megabytes by itself, a batch would copy five times as much. It overshoots by a series.
		*w = workspace{shape: *p, batchRoom: make([]byte, 0, p.BatchBytes+p.BatchBytes/8)}
		w.shape.HasTime, w.shape.Resampling = nil, nil
	}
	return w
}

// open returns w's rows, which are empty.
func (w *workspace) open(hasTime func() bool) integerRows {
	if s := &w.shape; w.encoder == nil {
		w.encoder = newParquetEncoder(s.Columns, s.PlainValues)
		w.encoder.Limit(s.BlockSamples)
		w.rows = inLayout(w.encoder, s.Layout, s.BlockSamples)
	}
	w.encoder.HasTime = hasTime
	return w.rows
}

// release offers w to the next task. Its rows must have been flushed, which after a failure they may not be.
func (w *workspace) release() {
	if w.encoder != nil {
		w.encoder.HasTime = nil
	}
	idleWorkspaces.Put(w)
}
