package s3

import (
	"context"
	"hash/crc32"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/crc"
	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
)

const (
	// MinPartBytes is the least that S3 takes for any part but the last.
	MinPartBytes = 5 << 20
	// PartBytes is the usual size of a part.
	PartBytes = 8 << 20

	// MaxParts is the highest number that a part may have.
	MaxParts = 10_000
	// An upload's size is not known beforehand. So after equalParts, its parts double
	// with each partsPerSize, up to 64 times the first.
	equalParts, partsPerSize, maxDoublings = 6000, 500, 6
)

// Buffers limits the memory in which Writers fill parts, and keep them until they are stored.
type Buffers struct {
	partBytes int
	inUse     chan struct{}
}

// NewBuffers returns count buffers, which cost nothing until they are used.
func NewBuffers(count, partBytes int) Buffers { return Buffers{partBytes, make(chan struct{}, count)} }

// idle passes buffers from part to part and from file to file, the warmest first.
// They are garbage while they lie here, so nobody need reserve them.
var idle flow.BufferPool

func (b Buffers) release(buffer *flow.Buffer) {
	idle.Put(buffer)
	<-b.inUse
}

// A Writer cuts what is written into parts, and sends them side by side. So a
// failure is reported by a later call. One goroutine uses it at a time.
type Writer struct {
	ctx     context.Context
	fail    context.CancelCauseFunc
	link    Link
	sign    Signer
	buffers Buffers

	// waiting counts the time that Write has waited for the store, since began.
	waiting atomic.Int64
	began   time.Time

	next    int32        // the number of the part being filled
	filling *flow.Buffer // nil between parts
	sent    []*sentPart
	sending sync.WaitGroup
	// These are the CRC-32C of the part being filled, and of all before it.
	fillingCRC, sentCRC uint32
}

// PartBytes returns the size of a part, or the least if they grow.
func (b Buffers) PartBytes() int { return b.partBytes }

// A sentPart is valid once done is closed.
type sentPart struct {
	Part
	err  error
	done chan struct{}
}

// NewWriter returns a Writer whose first part has the given number, from 1. The caller discards it in the end.
func NewWriter(ctx context.Context, link Link, sign Signer, buffers Buffers, first int32) *Writer {
	w := &Writer{link: link, sign: sign, buffers: buffers, next: first, began: time.Now()}
	w.ctx, w.fail = context.WithCancelCause(ctx)
	return w
}

// Write waits while all buffers are on their way.
func (w *Writer) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		if err := w.takeBuffer(); err != nil {
			return len(p) - len(rest), err
		}
		n := min(len(rest), w.partBytes()-len(w.filling.Bytes))
		w.filling.Bytes = append(w.filling.Bytes, rest[:n]...)
		w.fillingCRC, rest = crc32.Update(w.fillingCRC, castagnoli, rest[:n]), rest[n:]
		if len(w.filling.Bytes) == w.partBytes() {
			w.send()
		}
	}
	return len(p), context.Cause(w.ctx)
}

// IsHeldUp reports whether w has waited for the store for over half of its time. Any goroutine may call it.
func (w *Writer) IsHeldUp() bool { return time.Duration(w.waiting.Load()) > time.Since(w.began)/2 }

func (w *Writer) partBytes() int {
	if w.next <= equalParts || w.link.equalPartsOnly {
		return w.buffers.partBytes
	}
	return w.buffers.partBytes << min(1+(w.next-equalParts)/partsPerSize, maxDoublings)
}

func (w *Writer) takeBuffer() error {
	switch {
	case w.filling != nil:
		return nil
	case w.next > MaxParts:
		return fault.New(fault.BadRequest, "the file is too large for the %d parts of one upload", MaxParts)
	}
	asked := time.Now()
	select {
	case w.buffers.inUse <- struct{}{}:
		w.waiting.Add(int64(time.Since(asked)))
		w.filling = idle.Get(w.partBytes())
		return nil
	case <-w.ctx.Done():
		return context.Cause(w.ctx)
	}
}

func (w *Writer) send() {
	content, number, sent := w.filling, w.next, &sentPart{done: make(chan struct{})}
	w.filling, w.next, w.sent = nil, number+1, append(w.sent, sent)
	sum := w.fillingCRC
	w.sentCRC, w.fillingCRC = crc.Join(w.sentCRC, sum, int64(len(content.Bytes))), 0
	w.sending.Go(func() {
		defer close(sent.done)
		if sent.Part, sent.err = w.link.sendPart(w.ctx, w.sign, number, content.Bytes, sum); sent.err != nil {
			w.fail(sent.err)
		}
		w.buffers.release(content)
	})
}

func (w *Writer) unsent() []byte {
	if w.filling == nil {
		return nil
	}
	return w.filling.Bytes
}

// CRC32C returns the checksum of all that was written.
func (w *Writer) CRC32C() uint32 { return crc.Join(w.sentCRC, w.fillingCRC, int64(len(w.unsent()))) }

// Next returns the number of the first part that has not been sent.
func (w *Writer) Next() int32 { return w.next }

// Mark returns a copy of the part being filled. It sends no short part, which some stores take only as the last.
// Any goroutine may call stored, which waits for the parts that were sent before Mark returned.
func (w *Writer) Mark() (unsent []byte, stored func() ([]Part, error)) {
	sent := w.sent
	return slices.Clone(w.unsent()), func() (parts []Part, err error) {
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
		w.buffers.release(w.filling)
		w.filling = nil
	}
}
