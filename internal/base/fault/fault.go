// Package fault defines the errors that cross process borders with their cause intact.
//
// An [Error] has a [Code], which decides its HTTP status and whether another node is tried. It may also have a
// [Reason], for callers that act on one particular failure. Both travel with it, so no code decides by a message, and
// messages may be reworded. A message is always safe to print on a terminal.
//
//	return fault.New(fault.BadRequest, "the step %q is no duration", text)
package fault

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// A Code says what kind of failure an Error is.
type Code string

// The codes that clients see.
const (
	BadRequest       Code = "bad_request"
	ShardUnavailable Code = "shard_unavailable"
	MemoryBudget     Code = "memory_budget"
	Unauthorized     Code = "unauthorized"
	Internal         Code = "internal"
	// Unavailable means that this node cannot serve now (it is unreachable,
	// catching up, damaged or draining), and that another one may.
	Unavailable Code = "unavailable"
	// Cancelled means that the client or an operator ended the request.
	Cancelled Code = "cancelled"
)

// An Error is a failure in the form that nodes and clients exchange.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
	// Reason is set where a caller acts on more than the Code.
	Reason Reason `json:"reason,omitempty"`
	// Item is the index in its batch of the item that was refused, for ItemRefused.
	Item int `json:"item,omitempty"`
	// Shards lists the shards without a quorum, for ShardUnavailable.
	Shards []int `json:"shards,omitempty"`
	// NeededBytes is the reservation that did not fit, for MemoryBudget.
	NeededBytes int64 `json:"needed_bytes,omitempty"`
	// LimitBytes is the most that could be free. If more is needed, waiting won't help.
	LimitBytes int64 `json:"limit_bytes,omitempty"`
	// EarliestStart is the retention cutoff in milliseconds, for a BadRequest whose range begins before it.
	EarliestStart *int64 `json:"earliest_start,omitempty"`
	// Store says that the error is about object storage, which has refused a task, or has outlasted its patience.
	Store bool `json:"store,omitempty"`
	// Damaged says that a replica cannot read what its peer has asked it for.
	Damaged bool `json:"damaged,omitempty"`
	// Node is where the failure began, if that was not the node that reports it.
	Node string `json:"node,omitempty"`
}

func (e *Error) Error() string {
	if e.Node != "" {
		return e.Node + ": " + e.Message
	}
	return e.Message
}

// NeverFits reports whether e refuses a request that needs more memory than can ever be free.
func (e *Error) NeverFits() bool { return e.Code == MemoryBudget && e.NeededBytes > e.LimitBytes }

// New returns an Error with a formatted message, which is safe to print.
func New(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: Printable(fmt.Sprintf(format, args...))}
}

// Expired returns the refusal of a read whose range begins before the retention cutoff.
func Expired(cutoff int64) *Error {
	earliest := time.UnixMilli(cutoff).UTC().Format(time.RFC3339)
	err := New(BadRequest, "the range reaches into time that retention has deleted; the earliest start is %s", earliest)
	err.EarliestStart = &cutoff
	return err
}

// From returns the Error in err's chain. Any other error becomes Internal or Cancelled.
func From(err error) *Error {
	if e, ok := errors.AsType[*Error](err); ok {
		return e
	}
	if errors.Is(err, context.Canceled) {
		return New(Cancelled, "%v", err)
	}
	return New(Internal, "%v", err)
}

// Is reports whether err's chain holds an Error with the given code.
func Is(err error, code Code) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.Code == code
}
