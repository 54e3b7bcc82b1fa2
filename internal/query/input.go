package query

import (
	"errors"
	"io"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/feed"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// An input is one logical stream from below, which outlives the nodes that serve it.
// It changes node only between frames, so all that it holds is from one node.
type input struct {
	run   *run
	route route
	// rest asks for what follows the frames consumed so far.
	rest     stream.Request
	keyBytes int // required for its cursor
	// rivals are inputs whose nodes this one must not choose.
	rivals []*input
	second bool // it confirms a shard's data

	current *attempt // nil if none is open
	// node sent the records at hand, or the end of the stream.
	node *topology.Node
	// lastWindow is the window that a replacement takes its size from.
	lastWindow *flow.Window
	pace       pace
	// returnTo is a node that was left in a trial, and was the faster one.
	returnTo *topology.Node

	frame   *flow.Buffer
	starved bool   // while waiting for frame
	unread  []byte // of frame
	head    stream.Record
	last    stream.Record // frame's last record that moves the cursor
	ended   bool
}

func (r *run) newInput(req stream.Request, route route) *input {
	req.After = req.After.Clone()
	return &input{run: r, route: route, rest: req, pace: newPace(route.tier)}
}

// start opens the stream ahead of the first read. If it cannot, that read deals with it.
func (in *input) start() {
	if node, _ := in.route.best(&in.run.suspects, in.isRivals); node != nil {
		in.current, _ = in.open(node)
	}
}

func (in *input) isRivals(node *topology.Node) bool {
	return slices.ContainsFunc(in.rivals, func(rival *input) bool { return rival.server() == node })
}

// server returns the node that the input depends on, if any.
func (in *input) server() *topology.Node {
	if in.current != nil {
		return in.current.node
	}
	return in.node
}

// peek returns the next record without consuming it, or nil at the end.
func (in *input) peek() (stream.Record, error) {
	if in.head != nil {
		return in.head, nil
	}
	for len(in.unread) == 0 {
		if in.releaseFrame(); in.ended {
			return nil, nil
		}
		if err := in.refill(); err != nil {
			return nil, err
		}
	}
	record, unread, err := stream.Cut(in.unread)
	if err != nil {
		return nil, fault.New(fault.Internal, "from %s: %v", in.node.Name, err)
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
	in.pace.count(record)
	return record, nil
}

// peekAfter skips the records that cursor covers, and peeks.
func (in *input) peekAfter(cursor series.Cursor) (stream.Record, error) {
	for {
		record, err := in.peek()
		if record == nil || !cursor.Covers(record.Position()) {
			return record, err
		}
		in.pop()
	}
}

// pop consumes the record that peek returned. It stays valid until the next peek.
func (in *input) pop() { in.head = nil }

// Next makes an input a stream.Source.
func (in *input) Next() (stream.Record, error) {
	record, err := in.peek()
	if record == nil && err == nil {
		err = io.EOF
	}
	in.pop()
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
	if grant, due := in.current.window.Consume(cap(in.frame.Bytes), in.starved, time.Now()); due {
		in.current.stream.Grant(grant)
	}
	in.frame.Release()
	in.frame, in.last = nil, nil
}

// accept takes what an attempt has delivered: a frame, or with io.EOF the end.
func (in *input) accept(a *attempt, frame *flow.Buffer, err error) {
	if a != in.current {
		in.drop()
		in.current = a
	}
	if !a.delivered {
		a.delivered = true
		in.run.suspects.heardFrom(a.node)
		if in.lastWindow != nil {
			a.window.Inherit(in.lastWindow)
			in.run.switches.Add(1)
		}
	}
	in.node = a.node
	if errors.Is(err, io.EOF) {
		in.ended = true
		in.drop()
		return
	}
	in.frame, in.unread = frame, frame.Bytes
	if grant, due := a.window.Begin(cap(frame.Bytes)); due {
		a.stream.Grant(grant)
	}
}

// drop closes the current attempt.
func (in *input) drop() {
	if a := in.current; a != nil {
		if a.delivered || in.lastWindow == nil {
			in.lastWindow = a.window
		}
		a.close()
		in.current = nil
	}
}

// Close discards whatever has not been consumed.
func (in *input) Close() {
	if in.frame != nil {
		in.frame.Release()
	}
	in.run.account.Return(in.keyBytes)
	in.frame, in.unread, in.head, in.last, in.keyBytes = nil, nil, nil, nil, 0
	in.drop()
}
