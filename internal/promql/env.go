package promql

import (
	"errors"
	"io"
	"iter"
	"math"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// An Env is what one stream's operators share on one server. One goroutine uses it at a time.
type Env struct {
	// Reserve sets the memory that the operators hold beyond their fixed share, or fails.
	// They can go on without an optional increase, only more slowly.
	Reserve func(bytes int64, optional bool) error
	// AwaitTable, if set, is called when a table is refused memory that others hold. It may wait a little, and reports whether
	// to ask again. Otherwise the table leaves some groups to a further pass.
	AwaitTable func() (shouldRetry bool)
	// MaxBytes limits that memory, and TableBytes each table of groups within it.
	MaxBytes, TableBytes int64
	// MaxPasses limits how often inputs are read because their groups do not fit a table. It is
	// for all operators together, since an operator repeats the passes of those below it in each of its own.
	MaxPasses int
	// Workers is the number of further goroutines, of WorkerBytes each, that a pool may have.
	Workers int
	// Children is the most query servers to which this one sends a copy of one request.
	Children int
	// Working is called often while there is nothing to return. Its error ends the stream.
	Working func() error
	// Sparse, if set, is told the interval of each series that misses steps for want of look-back.
	// Any goroutine may call it.
	Sparse func(interval time.Duration)
	// SparseTail, if set, is told likewise of the other series' sparse tails; see Plan.SparseTail.
	SparseTail func(tail time.Duration)

	held, reserved int64
	work           int // since Working was called
	repeats        int // passes after an operator's first
	// stage is the last that this server has compiled, of those that need no decoding.
	stage        *stage
	encodedStage []byte
}

// unlimited returns an Env whose memory is not counted.
func unlimited(working func() error) *Env {
	const plenty = math.MaxInt64 / 2
	reserve := func(int64, bool) error { return nil }
	return &Env{MaxBytes: plenty, TableBytes: plenty, Reserve: reserve, Working: working}
}

// passesLeft returns how many further passes the operators may begin.
func (e *Env) passesLeft() int {
	if e.MaxPasses == 0 {
		return math.MaxInt32
	}
	return e.MaxPasses - 1 - e.repeats
}

// Restart forgets the passes of a stream that was parked, since a slow reader is no fault of its query.
func (e *Env) Restart() { e.repeats = 0 }

// An Opener opens the stream that answers a request.
type Opener func(stream.Request) stream.Source

// reserveStep keeps small changes away from the server's ledger, which has a lock.
const reserveStep = 64 << 10

// A holding is one operator's part of an Env's memory.
type holding struct {
	env   *Env
	what  string // names it in a refusal
	bytes int64
}

func (e *Env) hold(what string) *holding { return &holding{env: e, what: what} }

// resize changes nothing if it fails.
func (h *holding) resize(bytes int64) error { return h.set(bytes, false) }

// tryResize is resize for an operator that can do without.
func (h *holding) tryResize(bytes int64) error { return h.set(bytes, true) }

func (h *holding) set(bytes int64, optional bool) error {
	e := h.env
	held := e.held + bytes - h.bytes
	if held > e.MaxBytes {
		return tooLarge(held, e.MaxBytes, "%s needs more than the %d bytes of memory that one query may hold",
			h.what, e.MaxBytes)
	}
	if held > e.reserved || held < e.reserved-2*reserveStep || held == 0 && e.reserved > 0 {
		reserved := min((held+reserveStep-1)/reserveStep*reserveStep, e.MaxBytes)
		if err := e.Reserve(reserved, optional); err != nil {
			return err
		}
		e.reserved = reserved
	}
	e.held, h.bytes = held, bytes
	return nil
}

func (h *holding) release() { _ = h.resize(0) } // giving back cannot fail

// tooLarge returns a refusal that waiting would not mend.
func tooLarge(needed, limit int64, format string, args ...any) error {
	err := fault.New(fault.MemoryBudget, format, args...)
	err.Message += "; select fewer series, use a longer step or a shorter range, or raise the server's memory"
	err.NeededBytes, err.LimitBytes = needed, limit
	return err
}

var errStopped = errors.New("the reader has stopped")

// pull turns a stream that calls emit into one that is asked for each value. After
// the last value, next returns io.EOF or the stream's error.
func pull[T any](produce func(emit func(T) error) error) (next func() (T, error), stop func()) {
	var failure error
	resume, stop := iter.Pull(func(yield func(T) bool) {
		emit := func(v T) error {
			if !yield(v) {
				return errStopped
			}
			return nil
		}
		failure = fault.Contain(func() error { return produce(emit) }) // iter.Pull would pass a panic on without its stack
	})
	return func() (T, error) {
		v, ok := resume()
		switch {
		case ok:
			return v, nil
		case failure != nil:
			return v, failure
		}
		return v, io.EOF
	}, stop
}

// records is like columns, for records.
type records func(emit func(stream.Record) error) error

// source returns r as a stream.Source.
func (r records) source() stream.Source {
	next, stop := pull(r)
	return &pulled{next, stop}
}

type pulled struct {
	next func() (stream.Record, error)
	stop func()
}

func (p *pulled) Next() (stream.Record, error) { return p.next() }
func (p *pulled) Close()                       { p.stop() }

// drain reads a source to its end. It leaves out Progress records, and reports them to e.Working.
func (e *Env) drain(source stream.Source, emit func(stream.Record) error) error {
	for {
		record, err := source.Next()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case record.Kind() == stream.Progress:
			err = e.Working()
		default:
			// A source that is ahead of its reader never waits, and so never looks at its context.
			if err = e.worked(runWork + len(record)/4); err == nil {
				err = emit(record)
			}
		}
		if err != nil {
			return err
		}
	}
}

// read returns the records that answer req.
func (e *Env) read(open Opener, req stream.Request) records {
	return func(emit func(stream.Record) error) error {
		source := open(req)
		defer source.Close()
		return e.drain(source, emit)
	}
}
