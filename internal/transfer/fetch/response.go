package fetch

import (
	"context"
	"errors"
	"io"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/socket"
	"kestrelgrid.example/sluice/internal/format/native"
	"kestrelgrid.example/sluice/internal/format/result"
)

// reorderFrames is how far ahead of the next frame the stripes may read.
const reorderFrames = 48

// A response is one server's answer to an export, over one or more connections.
// Each connection carries rising frame numbers, so the one with the next frame is
// never held back, and reordering needs only a fixed window.
type response struct {
	client            *Client
	server            string
	cluster, stripeID string
	zoneDigest        string
	roundTrip         time.Duration // zero if it is not known
	resends           bool          // the server can send a frame again
	ctx               context.Context
	cancel            context.CancelCauseFunc
	watchdog          watchdog
	readers           sync.WaitGroup

	// These belong to the caller of next.
	pacer     pacer
	isStriped bool

	mu              sync.Mutex
	arrived, passed sync.Cond
	sequence        uint64 // of the next frame
	newest          uint64 // the highest that any stripe has seen
	asked           uint64 // frames before this one may come twice
	window          [reorderFrames]arrival
	connections     int // that may still deliver a frame
	queryID         string
	warnings        []string
}

// An arrival is a frame with the summary of its records. Each connection's goroutine makes
// that while the frame is in its cache, so that the frames' one reader has little to do.
type arrival struct {
	native.Frame
	span     result.Span
	err      error    // why the records have no summary
	warnings []string // all that the response has brought so far
}

func openResponse(ctx context.Context, attempts *attempts, query Query, values url.Values) (*response, error) {
	r := &response{client: attempts.client, server: attempts.server()}
	r.arrived.L, r.passed.L = &r.mu, &r.mu
	r.ctx, r.cancel = context.WithCancelCause(ctx)
	go r.watchdog.watch(r.ctx, attempts.silenceLimit(), r.cancel)
	context.AfterFunc(r.ctx, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.arrived.Broadcast()
		r.passed.Broadcast()
	})

	values.Set("format", "native")
	values.Set(native.VersionParameter, strconv.Itoa(native.Version))
	traced := httptrace.WithClientTrace(r.ctx, &httptrace.ClientTrace{
		GotConn: func(got httptrace.GotConnInfo) { r.roundTrip = socket.RoundTrip(got.Conn) },
	})
	request := query.form("/api/v1/export", values)
	request.Header.Set(native.WarningsHeader, "frames")
	answer, err := r.watchdog.send(traced, r.client, r.server, request)
	if err != nil {
		r.cancel(err)
		return nil, err
	}
	r.zoneDigest = answer.Header.Get(native.ZoneHeader)
	r.cluster, r.stripeID = answer.Header.Get(native.ClusterHeader), answer.Header.Get(native.StripeHeader)
	r.resends = answer.Header.Get(native.ResendHeader) != ""
	r.pacer.meter.Began = r.client.now()
	r.addConnection(func() {
		defer answer.Body.Close()
		r.read(answer.Body)
	})
	return r, nil
}

// addConnection runs read on a goroutine. The caller holds r.mu, or is alone with r.
func (r *response) addConnection(read func()) {
	r.connections++
	r.readers.Go(func() {
		read()
		r.mu.Lock()
		defer r.mu.Unlock()
		r.connections--
		r.arrived.Signal()
	})
}

// next returns the next Records or End frame.
func (r *response) next() (arrival, error) {
	began := r.client.now()
	r.watchdog.signs.Add(1)
	r.watchdog.busy.Store(false)
	defer r.watchdog.busy.Store(true)

	r.mu.Lock()
	defer r.mu.Unlock()
	slot := &r.window[r.sequence%reorderFrames]
	for slot.Kind == 0 {
		if r.ctx.Err() != nil {
			return arrival{}, context.Cause(r.ctx)
		}
		if r.connections == 0 { // a proxy can make a cut look like an orderly end
			return arrival{}, connectionError(io.ErrUnexpectedEOF)
		}
		r.arrived.Wait()
	}
	frame := *slot
	frame.warnings = r.warnings
	*slot, r.sequence = arrival{}, r.sequence+1
	r.passed.Broadcast()
	if frame.Kind == native.Records {
		r.pace(len(frame.Records.Bytes), began)
	}
	return frame, nil
}

func (r *response) close() {
	r.cancel(nil)
	r.readers.Wait()
}

// read delivers one connection's frames. If it breaks, a frame may be lost, so the whole response fails.
func (r *response) read(body io.Reader) {
	if err := native.ReadPreamble(body); err != nil {
		r.cancel(readError(err))
		return
	}
	for r.ctx.Err() == nil {
		frame, err := native.ReadFrame(body)
		if errors.Is(err, io.EOF) {
			return // the stripe is retired, or the End frame is on another
		}
		if err != nil {
			r.cancel(readError(err))
			return
		}
		if frame.Kind == native.End {
			r.end(frame, body)
			return
		}
		r.deliver(frame)
	}
}

func (r *response) end(frame native.Frame, body io.Reader) {
	// An error does not wait for its turn, since it may be about a frame that was lost.
	if _, err := result.ParseEnding(frame.Ending); err != nil {
		r.cancel(err)
		return
	}
	r.mu.Lock()
	alone := r.connections == 1
	r.mu.Unlock()
	if alone { // otherwise the server may wait for a stuck stripe before it ends this one
		_, _ = body.Read(make([]byte, 1)) // reading to the end lets the connection be used again
	}
	r.deliver(frame)
}

func (r *response) deliver(frame native.Frame) {
	arrived := arrival{Frame: frame}
	if frame.Kind == native.Records {
		arrived.err = arrived.span.AddRecords(frame.Records.Bytes)
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	if frame.Kind == native.Query {
		r.queryID = string(frame.QueryID)
		return
	}
	if frame.Kind == native.Warning {
		r.warnings = result.WithWarnings(r.warnings, string(frame.Warning))
		return
	}
	r.newest = max(r.newest, frame.Sequence)
	if frame.Kind == native.Heartbeat {
		// One that lies beyond a missing frame must not hide a stripe that went silent
		// with it. Nor may it wait: that frame can be next on this very connection.
		if frame.Sequence <= r.sequence {
			r.watchdog.signs.Add(1)
		}
		return
	}
	for frame.Sequence >= r.sequence+reorderFrames && r.ctx.Err() == nil {
		r.passed.Wait()
	}
	if r.ctx.Err() != nil {
		return
	}
	slot := &r.window[frame.Sequence%reorderFrames]
	switch {
	case frame.Sequence >= r.sequence && slot.Kind == 0:
		*slot = arrived
		if frame.Sequence == r.sequence {
			r.arrived.Signal()
		}
	case frame.Sequence < r.asked && frame.Kind == native.Records:
		frame.Records.Release()
	default:
		r.cancel(fault.New(fault.Internal, "the server sent frame %d twice", frame.Sequence))
	}
}
