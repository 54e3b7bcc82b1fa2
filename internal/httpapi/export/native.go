package export

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/ordered"
	"kestrelgrid.example/sluice/internal/format/native"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A nativeExport deals an export's frames to one or more connections, its stripes. Each takes the next
// frame when it has written its last, so a slow connection carries fewer. The stripe's own goroutine
// tallies, packs and writes the frame, in the engine's buffer. Only adding its tally to the trailer waits for a turn.
type nativeExport struct {
	*export
	frames  result.Frames
	stripes stripes

	taking   sync.Mutex
	sequence atomic.Uint64 // of the next frame
	ended    error         // what ended the frames
	warned   []string

	// The state and failure belong to whoever has the turn.
	line    ordered.Line
	failure error
}

// A frame is what a stripe has taken to send. Its kind is 0 if there is none left.
type frame struct {
	kind     native.Kind
	sequence uint64
	payload  []byte
	records  *flow.Buffer // holds the payload, unless this is an End frame
	failure  error        // what an End frame reports
	warnings []byte       // whole frames, which go first
}

func (e *export) sendNative() error {
	n := &nativeExport{export: e, frames: untallied{e}}
	if e.version == 1 {
		frames := newVersion1Frames(n.frames, e.Ledger)
		defer frames.close()
		n.frames = frames
	}
	first := n.newStripe(e.out)
	n.stripes.begin(first)
	var f frame
	e.waiting.during(func() { f = n.take(first) })
	if f.failure != nil && e.out.Written() == 0 {
		return f.failure
	}

	e.striped.Store(e.stripeID, n)
	defer e.striped.Delete(e.stripeID)
	prefix := e.beginNative()
	if e.inBand {
		prefix = native.AppendFrame(prefix, native.Query, 0, []byte(e.source.ID()))
	}
	err := n.carry(first, prefix, f, &heartbeat{beat: func() { e.sendHeartbeat(n.sequence.Load()) }})
	return cmp.Or(err, n.stripes.finish())
}

// beginNative sets the headers and returns the preamble, unless the response has begun.
func (e *export) beginNative() []byte {
	if e.out.Written() > 0 {
		return nil
	}
	e.setHeaders(e.response, native.ContentType)
	e.response.Header().Set(native.StripeHeader, e.stripeID)
	if e.version > 1 {
		e.response.Header().Set(native.ResendHeader, "true")
	}
	return native.Preamble(e.version)
}

func (e *export) sendHeartbeat(nextFrame uint64) {
	// A failure shows again at the next frame, or ends the request.
	_ = e.write(e.out, native.AppendHeader(e.beginNative(), native.Heartbeat, nextFrame, nil))
}

// carry writes prefix, f, and then the frames that it can take, until there are no more.
func (n *nativeExport) carry(s *stripe, prefix []byte, f frame, heartbeats *heartbeat) error {
	for header := prefix; f.kind != 0; header = header[:0] {
		header = native.AppendHeader(append(header, f.warnings...), f.kind, f.sequence, f.payload)
		if err := n.send(s, header, f); err != nil {
			n.cancel(errStripeLost())
			return err
		}
		if f.kind == native.End {
			return f.failure
		}
		if s.out != n.out && n.stripes.retire() {
			return nil
		}
		heartbeats.during(func() { f = n.take(s) })
	}
	return nil
}

// send writes a frame and gives its buffer back.
func (n *nativeExport) send(s *stripe, header []byte, f frame) error {
	switch {
	case f.records == nil:
	case n.version > 1 && f.warnings == nil && n.stripes.areSeveral() && s.history.keep(f):
		n.frames.Done(f.records)
		defer s.history.release()
	default:
		defer n.frames.Done(f.records)
	}
	return n.write(s.out, header, f.payload)
}

// take returns the next frame for s, tallied and ready to send.
func (n *nativeExport) take(s *stripe) frame {
	f, turn, err := n.claim()
	if turn == nil {
		return frame{}
	}
	if err == nil {
		s.span.Reset()
		err = s.span.AddRecords(f.payload)
	}
	if err == nil && n.version > 1 {
		f.kind, f.payload = native.Pack(f.payload)
	}

	end := frame{kind: native.End, sequence: f.sequence}
	cancelled := turn.Finish(n.ctx, func() error {
		err = cmp.Or(n.failure, err)
		if err == nil {
			err = n.tally(&s.span)
		}
		if err != nil {
			end.payload, end.failure = n.ending(err)
			n.failure = end.failure
		}
		return nil
	})
	switch {
	case cancelled != nil:
		end.payload, end.failure = n.ending(cancelled)
	case err == nil:
		return f
	}
	if f.records != nil {
		n.frames.Done(f.records)
	}
	return end
}

// claim takes the next records with their number and their turn, or what has ended them. Only one stripe
// is told of a good end, and the others get no turn. All are told of a failure, or the client might first
// see a stripe that is merely cut.
func (n *nativeExport) claim() (frame, *ordered.Turn, error) {
	n.taking.Lock()
	defer n.taking.Unlock()
	if backend.IsWhole(n.ended) {
		return frame{}, nil, nil
	}
	for n.ended == nil {
		records, err := n.frames.Next(n.ctx)
		switch {
		case err != nil:
			n.ended = err
			n.sequence.Add(1)
		case onlyProgress(records.Bytes):
			n.frames.Done(records)
		default:
			f := frame{kind: native.Records, sequence: n.sequence.Add(1) - 1, payload: records.Bytes, records: records}
			f.warnings = n.newWarnings()
			return f, n.line.Take(), nil
		}
	}
	return frame{sequence: n.sequence.Load() - 1}, n.line.Take(), n.ended
}

// newWarnings returns frames for the warnings that the client lacks. The trailer repeats
// them, but a response that breaks has none, and the next does not see the series again.
func (n *nativeExport) newWarnings() (frames []byte) {
	if !n.warns {
		return nil
	}
	warnings := n.warnings()
	for _, warning := range warnings {
		if !slices.Contains(n.warned, warning) {
			frames = native.AppendFrame(frames, native.Warning, 0, []byte(warning))
		}
	}
	n.warned = warnings
	return frames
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
