package s3

import (
	"context"
	"slices"
	"sync"

	"kestrelgrid.example/sluice/internal/base/fault"
)

const (
	// MinPartBytes is the least that S3 takes for any part but the last.
	MinPartBytes = 5 << 20
	// PartBytes is the usual size of a part.
	PartBytes = 8 << 20

	maxParts = 10_000
	// An upload's size is not known beforehand, so its parts double after each partsPerSize, up to 64 times the first.
	partsPerSize, maxDoublings = 1000, 6
)

// Buffers is the memory in which Writers fill parts, and keep them until they are stored.
type Buffers struct {
	partBytes int
	free      chan []byte
}

// NewBuffers returns count buffers, which cost nothing until they are used.
func NewBuffers(count, partBytes int) Buffers {
	b := Buffers{partBytes, make(chan []byte, count)}
	for range count {
		b.free <- nil
	}
	return b
}

// A Writer cuts what is written into parts, and sends them side by side. So a
// failure is reported by a later call. One goroutine uses it at a time.
type Writer struct {
	ctx     context.Context
	fail    context.CancelCauseFunc
	link    Link
	sign    Signer
	buffers Buffers

	next    int32  // the number of the part being filled
	filling []byte // nil between parts
	sent    []*sentPart
	sending sync.WaitGroup
}

// A sentPart is valid once done is closed.
type sentPart struct {
	Part
	err  error
	done chan struct{}
}

// NewWriter returns a Writer whose first part has the given number, from 1. The caller discards it in the end.
func NewWriter(ctx context.Context, link Link, sign Signer, buffers Buffers, first int32) *Writer {
	w := &Writer{link: link, sign: sign, buffers: buffers, next: first}
	w.ctx, w.fail = context.WithCancelCause(ctx)
	return w
}

// Write waits while all buffers are on their way.
func (w *Writer) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		if err := w.takeBuffer(); err != nil {
			return len(p) - len(rest), err
		}
		n := min(len(rest), w.partBytes()-len(w.filling))
		w.filling, rest = append(w.filling, rest[:n]...), rest[n:]
		if len(w.filling) == w.partBytes() {
			w.send()
		}
	}
	return len(p), context.Cause(w.ctx)
}

func (w *Writer) partBytes() int {
	return w.buffers.partBytes << min(w.next/partsPerSize, maxDoublings)
}

func (w *Writer) takeBuffer() error {
	switch {
	case w.filling != nil:
		return nil
	case w.next > maxParts:
		return fault.New(fault.BadRequest, "the file is too large for the %d parts of one upload", maxParts)
	}
	select {
	case buffer := <-w.buffers.free:
		if w.filling = buffer[:0]; cap(buffer) < w.partBytes() {
			w.filling = make([]byte, 0, w.partBytes())
		}
		return nil
	case <-w.ctx.Done():
		return context.Cause(w.ctx)
	}
}

func (w *Writer) send() {
	content, number, sent := w.filling, w.next, &sentPart{done: make(chan struct{})}
	w.filling, w.next, w.sent = nil, number+1, append(w.sent, sent)
	w.sending.Go(func() {
		defer close(sent.done)
		if sent.Part, sent.err = w.link.sendPart(w.ctx, w.sign, number, content); sent.err != nil {
			w.fail(sent.err)
		}
		w.buffers.free <- content
	})
}

// Next returns the number of the first part that has not been sent.
func (w *Writer) Next() int32 { return w.next }

// HalfFull reports whether the part being filled is large enough to be sent as it is, and worth a number.
func (w *Writer) HalfFull() bool { return len(w.filling) >= max(MinPartBytes, w.partBytes()/2) }

// Mark sends the part being filled if S3 would take it, and else returns a copy of it.
// Any goroutine may call stored, which waits for the parts that were sent before Mark returned.
func (w *Writer) Mark() (unsent []byte, stored func() ([]Part, error)) {
	if len(w.filling) >= MinPartBytes {
		w.send()
	}
	sent := w.sent
	return slices.Clone(w.filling), func() (parts []Part, err error) {
		for _, part := range sent {
			<-part.done
			if part.err != nil {
				return nil, part.err
			}
			parts = append(parts, part.Part)
		}
		return parts, nil
	}
}

// Finish sends the last part, waits for all, and returns them.
func (w *Writer) Finish() ([]Part, error) {
	if w.filling != nil {
		w.send()
	}
	_, stored := w.Mark()
	return stored()
}

// Discard stops what is still being sent, and gives the buffers back.
func (w *Writer) Discard() {
	w.fail(nil)
	w.sending.Wait()
	if w.filling != nil {
		w.buffers.free <- w.filling
		w.filling = nil
	}
}
