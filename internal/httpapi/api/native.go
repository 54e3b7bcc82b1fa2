package api

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/native"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A nativeExport deals an export's frames to one or more connections, its stripes.
// Each takes the next frame when it has written its last, so a slow connection
// carries fewer. Frames go from the engine's buffers to the socket uncopied.
type nativeExport struct {
	*export
	frames result.Frames

	taking   sync.Mutex
	sequence atomic.Uint64 // of the next frame
	ended    bool
	afterEnd frame

	joining      sync.Mutex
	joined, keep int // connections, and how many of them the client wants
	closed       bool
	stripes      sync.WaitGroup
	stripeErr    error // the first with which a joined stripe ended
}

// A frame is what a stripe has taken to send. Its kind is 0 if there is none left.
type frame struct {
	kind     native.Kind
	sequence uint64
	payload  []byte
	records  *flow.Buffer // holds the payload of that kind
	failure  error        // what an End frame reports
}

func (e *export) sendNative() error {
	n := &nativeExport{export: e, frames: e, joined: 1}
	if e.version == 1 {
		frames := newVersion1Frames(e, e.Ledger)
		defer frames.close()
		n.frames = frames
	}
	var first frame
	e.waiting.during(func() { first = n.take() })
	if first.failure != nil && e.out.Written() == 0 {
		return first.failure
	}

	e.striped.Store(e.stripeID, n)
	defer e.striped.Delete(e.stripeID)
	prefix := e.beginNative()
	if e.inBand {
		prefix = native.AppendFrame(prefix, native.Query, 0, []byte(e.source.ID()))
	}
	err := n.carry(e.out, prefix, first, &heartbeat{beat: func() { e.sendHeartbeat(n.sequence.Load()) }})

	n.joining.Lock()
	n.closed = true
	n.joining.Unlock()
	n.stripes.Wait()
	return cmp.Or(err, n.stripeErr)
}

// beginNative sets the headers and returns the preamble, unless the response has begun.
func (e *export) beginNative() []byte {
	if e.out.Written() > 0 {
		return nil
	}
	e.setHeaders(e.response, native.ContentType)
	e.response.Header().Set(native.StripeHeader, e.stripeID)
	return native.Preamble(e.version)
}

func (e *export) sendHeartbeat(nextFrame uint64) {
	// A failure shows again at the next frame, or ends the request.
	_ = e.write(e.out, native.AppendHeader(e.beginNative(), native.Heartbeat, nextFrame, nil))
}

// serveStripe joins a connection to a running export, or retires some. Only its client knows the id.
func (s *server) serveStripe(w http.ResponseWriter, r *http.Request) {
	form, err := ReadForm(w, r, s.Ledger)
	if err != nil {
		WriteError(w, err)
		return
	}
	form.Release()
	running, _ := s.striped.Load(form.Get("id"))
	n, ok := running.(*nativeExport)
	if keep, err := strconv.Atoi(form.Get("keep")); ok && err == nil {
		n.joining.Lock()
		defer n.joining.Unlock()
		n.keep = keep
		w.WriteHeader(http.StatusNoContent)
		return
	}
	if !ok || !n.join() {
		WriteError(w, badRequest("no export with that id can be joined"))
		return
	}
	defer n.stripes.Done()

	out := NewWriter(w)
	defer out.Interrupt(n.ctx)()
	// A stripe that breaks may take a frame with it, even one whose write succeeded.
	defer context.AfterFunc(r.Context(), func() { n.cancel(errStripeLost()) })()
	n.setHeaders(w, native.ContentType)
	if n.write(out, native.Preamble(n.version)) != nil {
		return
	}
	if err := n.carry(out, nil, n.take(), &heartbeat{}); err != nil {
		n.joining.Lock()
		n.stripeErr = cmp.Or(n.stripeErr, err)
		n.joining.Unlock()
		out.Abort()
	}
}

func errStripeLost() error {
	return fault.New(fault.Unavailable, "one of the export's connections broke")
}

func (n *nativeExport) join() bool {
	n.joining.Lock()
	defer n.joining.Unlock()
	if n.closed || n.joined == native.MaxStripes {
		return false
	}
	n.joined, n.keep = n.joined+1, native.MaxStripes
	n.stripes.Add(1)
	return true
}

// retire reports whether a joined stripe is one too many, and then counts it out.
func (n *nativeExport) retire() bool {
	n.joining.Lock()
	defer n.joining.Unlock()
	if n.joined <= n.keep {
		return false
	}
	n.joined--
	return true
}

// carry writes prefix, f, and then the frames that it can take, until there are no more.
func (n *nativeExport) carry(out *Writer, prefix []byte, f frame, heartbeats *heartbeat) error {
	for header := prefix; f.kind != 0; header = header[:0] {
		if f.kind == native.Records && n.version > 1 {
			f.kind, f.payload = native.Pack(f.payload)
		}
		header = native.AppendHeader(header, f.kind, f.sequence, f.payload)
		err := n.write(out, header, f.payload)
		if f.records != nil {
			n.frames.Done(f.records)
		}
		if err != nil {
			n.cancel(errStripeLost())
			return err
		}
		if f.kind == native.End {
			return f.failure
		}
		if out != n.out && n.retire() {
			return nil
		}
		heartbeats.during(func() { f = n.take() })
	}
	return nil
}

func (n *nativeExport) take() frame {
	n.taking.Lock()
	defer n.taking.Unlock()
	for !n.ended {
		records, err := n.frames.Next(n.ctx)
		if err != nil {
			line, failure := n.ending(err)
			end := frame{kind: native.End, sequence: n.sequence.Add(1) - 1, payload: line, failure: failure}
			// Every stripe reports a failure, or the client might first see one that is merely cut.
			n.ended = true
			if failure != nil {
				n.afterEnd = end
			}
			return end
		}
		if !onlyProgress(records.Bytes) {
			sequence := n.sequence.Add(1) - 1
			return frame{kind: native.Records, sequence: sequence, payload: records.Bytes, records: records}
		}
		n.frames.Done(records)
	}
	return n.afterEnd
}

// onlyProgress reports whether a frame holds nothing for the client, and so is no reason to send the status.
func onlyProgress(records []byte) bool {
	for record, err := range stream.All(records) {
		if err != nil || record.Kind() != stream.Progress {
			return false
		}
	}
	return true
}
