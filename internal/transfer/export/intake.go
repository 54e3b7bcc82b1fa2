package export

import (
	"context"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

const (
	// stallTime leaves enough of a second to make a checkpoint durable. It is longer
	// than the tree needs to replace a node, since each stall ends a Parquet part.
	stallTime = 700 * time.Millisecond
	// intakeFrames is how far the stream may run ahead of the encoders.
	intakeFrames = 4
)

// An intake reads a stream on a goroutine of its own, so that an encoder can stop
// waiting for it. It is a result.Frames that reports each stall once.
type intake struct {
	stream   *fetch.Stream
	arrivals chan arrival
	splitter *splitter // may be nil
	// origin is the stream's, as of the last arrival.
	origin atomic.Pointer[fetch.Origin]

	// These belong to the caller of Next.
	flowing bool // a frame has come since the last stall
	err     error
}

// An arrival is the outcome of one call of Stream.Next.
type arrival struct {
	frame *flow.Buffer
	err   error
}

func newIntake(stream *fetch.Stream) *intake {
	in := &intake{stream: stream, arrivals: make(chan arrival, intakeFrames)}
	in.origin.Store(new(stream.Origin()))
	return in
}

// fill reads the stream until it or ctx ends.
func (in *intake) fill(ctx context.Context) {
	defer close(in.arrivals)
	defer in.stream.Close()
	for {
		frame, err := in.read(ctx)
		in.origin.Store(new(in.stream.Origin()))
		select {
		case in.arrivals <- arrival{frame, err}:
		case <-ctx.Done():
			return
		}
		if err != nil {
			return
		}
	}
}

func (in *intake) read(ctx context.Context) (*flow.Buffer, error) {
	if in.splitter != nil {
		return in.splitter.next(ctx)
	}
	return in.stream.Next(ctx)
}

// Next returns the next frame, or result.ErrStalled. It ignores its context, because
// the context of fill ends it, after the frames that have already come.
func (in *intake) Next(context.Context) (*flow.Buffer, error) {
	if in.err != nil {
		return nil, in.err
	}
	var stall <-chan time.Time
	if in.flowing && len(in.arrivals) == 0 {
		stall = time.After(stallTime)
	}
	select {
	case next, open := <-in.arrivals:
		if !open {
			in.err = context.Canceled
			return nil, in.err
		}
		in.flowing, in.err = true, next.err
		return next.frame, next.err
	case <-stall:
		in.flowing = false
		return nil, result.ErrStalled
	}
}

// Done gives a frame back, from any goroutine.
func (in *intake) Done(frame *flow.Buffer) { in.stream.Done(frame) }
