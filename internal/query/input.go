package query

import (
	"io"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/feed"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/model/vector"
	"kestrelgrid.example/sluice/internal/query/admission"
	"kestrelgrid.example/sluice/internal/query/hedge"
	"kestrelgrid.example/sluice/internal/query/quorum"
)

// An input is one logical stream from below, which outlives the nodes that serve it.
// It goes on from another node only after a whole frame, so all that it holds is from one node.
type input struct {
	run      *streamRun
	role     quorum.Role
	rest     stream.Request // asks for what follows the frames consumed so far
	keyBytes int            // required for the cursor in rest
	limits   flow.WindowLimits
	// late says that the run had worked for long when it opened the input, as for a further pass. A refusal would undo all that.
	late bool
	// peer, if set, is the input with which this one must not share a node.
	peer quorum.Input
	// deadline, if set, ends a wait. Only a lookup has one, and the shard can do without that.
	deadline time.Time
	// isObsolete, if set, ends a wait with quorum.ErrObsolete once it reports that the route has changed.
	isObsolete func() bool

	hedge          *hedge.Machine
	primary, spare *streamAttempt         // on the nodes that hedge names
	pings          map[string]func() bool // whether each spare has answered, in this wait
	// sawPause says that since the last frame, this server's pause may have ended a stream, and lostWork that it had delivered nothing.
	// Then the next must outlast pauses, or work that takes longer than the time between two would never finish.
	sawPause, lostWork bool

	node     *topology.Node   // sent the records at hand, or the end of the stream
	streamID uint64           // on which they came
	standing *stream.Standing // of that stream's attempt
	frame    *flow.Buffer
	starved  bool          // the merge had to wait for frame
	unread   []byte        // of frame
	head     stream.Record // Peeked, and not yet popped
	last     stream.Record // frame's last record that moves the cursor
	ended    bool
}

// openInput asks the best node of the route, ahead of the first read.
func (r *streamRun) openInput(spec quorum.InputSpec) *input {
	req := spec.Request
	req.After = req.After.Clone()
	in := &input{
		run: r, role: spec.Role, rest: req, peer: spec.Avoid, isObsolete: spec.IsObsolete,
		limits: r.windowLimits(req, spec.Role), late: time.Since(r.began) > admission.SmallTime,
	}
	if in.role == quorum.Lookup {
		in.limits.Floor = digestFloor // the run's floor has no more to spare
	}
	in.hedge = hedge.New(hedge.Config{
		Route: spec.Route, Health: r.health, Patience: spec.Patience, StaysNear: spec.Role == quorum.Data,
		Barred:   func(node *topology.Node) bool { return in.servesPeer(node) || r.quorums.Excludes(node) },
		Answered: func(node *topology.Node) bool { return in.pings[node.Name] != nil && in.pings[node.Name]() },
	}, time.Now())
	_ = in.follow() // if it fails, the first read tries again
	return in
}

func (in *input) servesPeer(node *topology.Node) bool {
	return in.peer != nil && in.peer.Primary().Is(node)
}

// These methods complete quorum.Input, which describes them.

func (in *input) Node() *topology.Node           { return in.node }
func (in *input) StreamID() uint64               { return in.streamID }
func (in *input) Standing() *stream.Standing     { return in.standing }
func (in *input) Primary() *topology.Node        { return in.hedge.Primary() }
func (in *input) Avoid(peer quorum.Input)        { in.peer = peer }
func (in *input) RequireEdit(edit uint64)        { in.rest.MinEdit = edit }
func (in *input) SetDeadline(deadline time.Time) { in.deadline = deadline }

// Peek returns the next record without consuming it, or nil at the end.
func (in *input) Peek() (stream.Record, error) {
	if in.head != nil {
		return in.head, nil
	}
	for len(in.unread) == 0 {
		in.releaseFrame()
		if in.ended {
			return nil, nil
		}
		if err := in.awaitFrame(); err != nil {
			return nil, err
		}
	}
	record, unread, err := stream.Cut(in.unread)
	if err != nil {
		return nil, fault.New(fault.Internal, "from %s: %v", in.node.Name, err)
	}
	if record.Kind() == stream.Edit {
		in.standing, in.unread = record.Standing(), unread
		return in.Peek()
	}
	if err := in.run.account.Raise(&in.keyBytes, feed.KeyBytes(record)); err != nil {
		return nil, err
	}
	if record.Kind() == stream.Gap {
		in.rest.DropShard(record.Shard())
	} else {
		in.last = record
	}
	in.head, in.unread = record, unread
	// The frame has gone cold in its window. The merge needs this record only after some from other inputs.
	if !in.run.pump.IsDeferring() {
		vector.Prefetch(record.Chunk())
	}
	stream.PrefetchHead(unread)
	in.hedge.Consumed(record)
	return record, nil
}

// PeekInFrame follows a pop. It peeks if a piece or a digest is next in the frame at hand, and returns nil otherwise.
func (in *input) PeekInFrame() stream.Record {
	record, _, err := stream.Cut(in.unread)
	if err != nil || record.Kind() != stream.Piece && record.Kind() != stream.Digest {
		return nil
	}
	record, _ = in.Peek() // the next peek meets the same error
	return record
}

// Unread returns the rest of the frame at hand, from the first record that has not been popped.
func (in *input) Unread() []byte {
	if len(in.head)+len(in.unread) == 0 {
		return nil
	}
	return in.frame.Bytes[len(in.frame.Bytes)-len(in.unread)-len(in.head):]
}

// PeekAfter skips the records that cursor covers, and peeks.
func (in *input) PeekAfter(cursor series.Cursor) (stream.Record, error) {
	for {
		record, err := in.Peek()
		if record == nil || !cursor.Covers(record.Position()) {
			return record, err
		}
		in.Pop()
	}
}

// Pop consumes the record that Peek returned. It stays valid until the next peek.
func (in *input) Pop() { in.head = nil }

// Next makes an input a stream.Source.
func (in *input) Next() (stream.Record, error) {
	record, err := in.Peek()
	if record == nil && err == nil {
		err = io.EOF
	}
	in.Pop()
	return record, err
}

// releaseFrame moves the cursor past a consumed frame, and returns its credit.
func (in *input) releaseFrame() {
	if in.frame == nil {
		return
	}
	if in.last != nil {
		in.rest.After.Set(in.last.Position())
	}
	in.primary.window.Consume(cap(in.frame.Bytes), in.starved, time.Now())
	in.run.pump.Release(in.frame)
	in.frame, in.last = nil, nil
}

// move takes an input that still has records off a node that is gone, if a sound one is free.
func (in *input) move(now time.Time) {
	if in.hedge.Move(now) {
		in.followMove()
	}
}

// followMove keeps the frame at hand, and the new stream begins where that ends. It takes over the window, so a move needs no memory.
func (in *input) followMove() {
	in.run.racedReplica = in.run.racedReplica || in.hedge.Route.Tier == 0
	window := in.primary.window
	silent, ended := in.primary.silentSince(), in.primary.endedAt()
	in.primary.drop()
	in.primary = in.openIn(window, window.Restart(in.heldBytes()), in.hedge.Primary())
	in.primary.called, in.primary.heardWhenCalled, in.primary.formerEnd = silent, in.primary.seen.Heard, ended
}

// heldBytes returns the buffer size of the frame at hand.
func (in *input) heldBytes() int {
	if in.frame == nil {
		return 0
	}
	return cap(in.frame.Bytes)
}

// afterFrame returns the request for what follows the frame at hand.
func (in *input) afterFrame() stream.Request {
	rest, last := in.rest, in.last
	for record, err := range stream.All(in.unread) {
		switch {
		case err != nil || record.Kind() == stream.Edit: // Peek will meet it
		case record.Kind() == stream.Gap:
			rest.DropShard(record.Shard())
		default:
			last = record
		}
	}
	if last != nil {
		rest.After = last.Position()
	}
	return rest
}

// Close discards whatever has not been consumed. It may be called again.
func (in *input) Close() {
	if in.frame != nil {
		in.run.pump.Release(in.frame)
	}
	in.run.account.Return(in.keyBytes)
	in.frame, in.unread, in.head, in.last, in.keyBytes = nil, nil, nil, nil, 0
	in.hangUp()
}
