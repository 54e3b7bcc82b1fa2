package result

import (
	"bytes"
	"context"
	"errors"
	"io"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// MaxRun is the length of a run: a series is cut into runs after every MaxRun
// samples, and nowhere else. In ndjson a run is a line.
const MaxRun = 65536

// Frames yields a result as frames of whole records, ending with io.EOF.
type Frames interface {
	Next(ctx context.Context) (*flow.Buffer, error)
	// Done gives a frame back.
	Done(*flow.Buffer)
}

// ErrStalled is what Frames may return in place of a frame that is long in coming. They go on afterwards.
var ErrStalled = errors.New("the stream has stalled")

// A Size bounds a batch. A batch ends with the run that reaches any figure.
type Size struct {
	Samples, Bytes int
	// KeyBytes counts each series' key once. Zero means no bound.
	KeyBytes int
}

// A Batcher regroups frames into batches of whole runs, which can be encoded
// independently, and whose text does not depend on how series were chunked.
// It holds one frame and one unfinished run.
type Batcher struct {
	Frames Frames
	// Eager ends a batch early where filling it would mean waiting for a frame.
	Eager bool
	// HoldsNoFrames gives each frame back before it asks for the next, for Frames that have only a few to lend.
	HoldsNoFrames bool
	// RunBytes, if set, ends a run early, for a format in which runs do not show.
	RunBytes int
	// Points, if set, says that the caller computes at most so many points from a piece, which count in place of its samples.
	// A batch then ends inside a series only if it has all of Size.Bytes, and if that series is known to go on.
	Points func(chunk.Summary) int
	// Reserve, if set, is called before a run grows to runBytes, and may refuse it.
	Reserve func(ctx context.Context, key series.Key, runBytes int) error

	frame   *sharedFrame
	read    int        // how many of its bytes are in batches
	carry   []byte     // the unfinished run, between two batches
	key     series.Key // the series of the unfinished run
	samples int        // and its length
	err     error      // what ended the frames
}

// Next returns the next batch, in dst's memory if that suffices. It holds Piece,
// Gap and Unconfirmed records. A failure is reported after the runs that were finished before it.
// ErrStalled comes together with those runs, of which there may be none.
func (b *Batcher) Next(ctx context.Context, dst []byte, size Size) ([]byte, error) {
	out := Batch{records: dst}
	err := b.Plan(ctx, &out, size)
	return out.Gather(), err
}

// Plan is Next without the copying, which it leaves to out.Gather. Workers that share
// a Batcher can thus copy side by side. Their Frames must take frames back from any goroutine.
func (b *Batcher) Plan(ctx context.Context, out *Batch, size Size) error {
	*out = Batch{records: append(out.records[:0], b.carry...), loans: out.loans[:0]}
	for b.err == nil && !b.isFull(out, size) {
		if b.frame != nil && b.read < len(b.frame.Bytes) {
			b.err = b.take(ctx, out)
			continue
		}
		out.copyFrom(out.whole)
		if b.HoldsNoFrames {
			out.copyFrom(0)
		}
		b.Close()
		if b.Eager && out.whole > 0 {
			break
		}
		b.err = b.nextFrame(ctx)
		if errors.Is(b.err, io.EOF) {
			b.endSeries(out)
		}
	}
	out.copyFrom(out.whole)
	b.carry = append(b.carry[:0], out.records[out.whole:]...)
	out.records = out.records[:out.whole]
	switch {
	case errors.Is(b.err, ErrStalled):
		b.err = nil
		return ErrStalled
	case out.whole == 0:
		return b.err
	}
	return nil
}

func (b *Batcher) isFull(out *Batch, size Size) bool {
	if b.Points != nil && out.EndsSeries { // leave room to finish a series
		size.Bytes -= size.Bytes / 4
	} else if b.Points != nil {
		return out.whole >= size.Bytes
	}
	return out.reaches(size)
}

func (b *Batcher) nextFrame(ctx context.Context) error {
	frame, err := b.Frames.Next(ctx)
	if err != nil {
		return err
	}
	b.frame, b.read = &sharedFrame{Buffer: frame, source: b.Frames}, 0
	b.frame.hold()
	return nil
}

// Close lets go of the frame that b holds.
func (b *Batcher) Close() {
	if b.frame != nil {
		b.frame.release()
	}
	b.frame = nil
}

// take moves one record from the frame to out.
func (b *Batcher) take(ctx context.Context, out *Batch) error {
	record, _, err := stream.Cut(b.frame.Bytes[b.read:])
	if err != nil {
		return err
	}
	b.read += len(record)
	switch record.Kind() {
	case stream.Gap, stream.Unconfirmed:
		out.records = append(out.records, record...)
		return nil
	case stream.Piece:
		return b.takePiece(ctx, out, record)
	default:
		if bytes.Compare(b.key, record.Key()) <= 0 {
			b.endSeries(out)
		}
		return nil
	}
}

func (b *Batcher) takePiece(ctx context.Context, out *Batch, piece stream.Record) error {
	if !bytes.Equal(b.key, piece.Key()) {
		b.endSeries(out)
		b.key = append(b.key[:0], piece.Key()...)
		out.keyBytes += len(b.key)
	}
	if b.Reserve != nil {
		if err := b.Reserve(ctx, b.key, len(out.records)-out.whole+len(piece)); err != nil {
			return err
		}
	}
	if b.Points != nil {
		if len(out.records)-out.whole >= max(b.RunBytes, 1) {
			b.endRun(out)
		}
		out.borrow(b.frame, b.read-len(piece), b.read)
		b.samples += b.Points(piece.Summary())
		return nil
	}
	count, room := piece.Summary().Count, MaxRun-b.samples
	if count <= room {
		out.borrow(b.frame, b.read-len(piece), b.read)
		b.samples += count
		if count == room || b.RunBytes > 0 && len(out.records)-out.whole >= b.RunBytes {
			b.endRun(out)
		}
		return nil
	}

	// One piece in 43 or more lies across the end of a run, so splitting need not be fast.
	var decoder Decoder
	var encoder chunk.Encoder
	samples, err := decoder.Decode(piece)
	if err != nil {
		return err
	}
	head, tail := samples.Slice(0, room), samples.Slice(room, count)
	out.records = stream.AppendPiece(out.records, b.key, head.Summarize(), encoder.Append(nil, head))
	b.samples = MaxRun
	b.endRun(out)
	out.records = stream.AppendPiece(out.records, b.key, tail.Summarize(), encoder.Append(nil, tail))
	b.samples = tail.Len()
	return nil
}

func (b *Batcher) endRun(out *Batch) {
	out.whole, out.samples = len(out.records), out.samples+b.samples
	b.samples, out.EndsSeries = 0, false
}

func (b *Batcher) endSeries(out *Batch) {
	b.endRun(out)
	out.EndsSeries = true
}
