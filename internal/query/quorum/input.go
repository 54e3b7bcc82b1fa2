package quorum

import (
	"errors"
	"time"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query/hedge"
)

// An Input is one logical stream of records, which outlives the nodes that serve it.
// It changes node only between frames, so all the records at hand are from one node.
type Input interface {
	// Peek returns the next record without consuming it, or nil at the end.
	Peek() (stream.Record, error)
	// PeekAfter skips the records that the cursor covers, and peeks.
	PeekAfter(series.Cursor) (stream.Record, error)
	// PeekInFrame follows a Pop. It peeks if a piece or a digest is next in the frame at hand, and returns nil otherwise.
	PeekInFrame() stream.Record
	// Unread returns the rest of the frame at hand, from the first record that has not been popped. It consumes nothing.
	Unread() []byte
	// Pop consumes the record that was peeked. The record stays valid until the next peek.
	Pop()

	// Node returns the sender of the records at hand, or of the stream's end, and StreamID the stream that they came on.
	Node() *topology.Node
	StreamID() uint64
	// Standing returns what that stream opened with, or nil if that is the Standing which the request expects.
	Standing() *stream.Standing
	// Primary returns the node that is asked for the next frame, or nil.
	Primary() *topology.Node

	// Avoid keeps the input off the node of another input, from now on.
	Avoid(Input)
	// RequireEdit sets the MinEdit of the streams that the input opens from now on.
	RequireEdit(edit uint64)
	// SetDeadline makes a peek fail with ErrOverdue if it still waits then. The zero time sets none.
	SetDeadline(time.Time)
	// Close discards whatever has not been consumed. It may be called again.
	Close()
}

// An InputSpec says what an Input reads, and from which nodes.
type InputSpec struct {
	Request stream.Request
	Route   hedge.Route
	Role    Role
	// Patience is how long the input goes on trying after all nodes have failed.
	Patience time.Duration
	// Avoid, if set, is as for Input.Avoid.
	Avoid Input
	// IsObsolete, if set, ends a wait with ErrObsolete once it reports that the route has changed.
	IsObsolete func() bool
}

// ErrObsolete ends the wait of an input whose route has changed.
var ErrObsolete = errors.New("a seat has gone to another node")

// ErrOverdue ends the wait of an input whose deadline has passed.
var ErrOverdue = errors.New("the replica is slow")

// A Role is what an input is read for.
type Role int

// The roles of inputs.
const (
	Data    Role = iota // it supplies the records: a shard's first replica, or a subtree
	Witness             // it confirms that replica
	Fetch               // it does so for one series, with its samples
	Lookup              // it reads one given replica: to decide where those two differ, or as a Survivor
)

// closeInputs closes those of the inputs that are not nil.
func closeInputs(inputs ...Input) {
	for _, in := range inputs {
		if in != nil {
			in.Close()
		}
	}
}
