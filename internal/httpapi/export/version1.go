package export

import (
	"cmp"
	"context"
	"strconv"
	"sync"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/native"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/model/stream"
)

var (
	// ownBufferBytes is the size of the one buffer that a version1Frames can always have.
	ownBufferBytes = flow.BufferSize(stream.MaxRecordBytes)
	// version1Bytes is what an export reserves for a version1Frames.
	version1Bytes = int64(native.DowngraderBytes + ownBufferBytes)
)

// nativeVersion returns the newest version of the native format that both the client and this server know.
func nativeVersion(form *params.Form) (int, error) {
	text := cmp.Or(form.Get(native.VersionParameter), "1")
	version, err := strconv.Atoi(text)
	if err != nil || version < 1 {
		return 0, fault.New(fault.BadRequest, "%s is %.64q, and not a version such as 1 or 2", native.VersionParameter, text)
	}
	return min(version, native.Version), nil
}

// version1Frames passes frames on to a client that reads only version 1 of the native
// format. It rewrites those that hold newer chunks, each of which may become several.
// Calls of Next must not overlap.
type version1Frames struct {
	source     result.Frames
	ledger     *flow.Ledger
	downgrader native.Downgrader

	frame  *flow.Buffer // the one being rewritten
	unread []byte       // the rest of it

	ownBuffer chan struct{} // holds a token while that buffer is in use
	lent      sync.Map      // each rewritten frame that is not yet done, and the func that frees its memory
}

func newVersion1Frames(source result.Frames, ledger *flow.Ledger) *version1Frames {
	return &version1Frames{source: source, ledger: ledger, ownBuffer: make(chan struct{}, 1)}
}

func (v *version1Frames) Next(ctx context.Context) (*flow.Buffer, error) {
	if v.frame == nil {
		frame, err := v.source.Next(ctx)
		if err != nil || !v.downgrader.Needed(frame.Bytes) {
			return frame, err
		}
		v.frame, v.unread = frame, frame.Bytes
	}
	out, err := v.newBuffer(ctx)
	if err != nil {
		return nil, err
	}
	records, unread, err := v.downgrader.Append(out.Bytes, v.unread)
	if err != nil {
		v.Done(out)
		return nil, err
	}
	out.Bytes, v.unread = records, unread
	if len(unread) == 0 {
		v.close()
	}
	return out, nil
}

// newBuffer returns a buffer as large as the present frame if there is memory to spare, or else waits for its own.
func (v *version1Frames) newBuffer(ctx context.Context) (*flow.Buffer, error) {
	lend := func(size int, free func()) (*flow.Buffer, error) {
		buffer := flow.NewBuffer(size)
		v.lent.Store(buffer, free)
		return buffer, nil
	}
	size := max(cap(v.frame.Bytes), ownBufferBytes)
	if size > ownBufferBytes || len(v.ownBuffer) > 0 {
		if memory, err := v.ledger.Reserve(flow.Elastic, int64(size)); err == nil {
			return lend(size, memory.Release)
		}
	}
	select {
	case v.ownBuffer <- struct{}{}:
		return lend(ownBufferBytes, func() { <-v.ownBuffer })
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (v *version1Frames) Done(frame *flow.Buffer) {
	free, isRewritten := v.lent.LoadAndDelete(frame)
	if !isRewritten {
		v.source.Done(frame)
		return
	}
	frame.Release()
	free.(func())()
}

// close gives back the frame that is being rewritten.
func (v *version1Frames) close() {
	if v.frame != nil {
		v.source.Done(v.frame)
	}
	v.frame, v.unread = nil, nil
}
