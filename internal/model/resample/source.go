package resample

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// Bytes bounds the memory that one resampling source holds: the longest key and
// chunk twice each, and five chunks' worth of points and codec scratch.
const Bytes = 2*series.MaxKeyBytes + 2*chunk.MaxBytes + 5*16*chunk.MaxSamples

// quietPieces is how many raw pieces may be read without a record being returned.
const quietPieces = 64

// scratch is the memory that outlives a source, since slow readers reopen theirs often.
type scratch struct {
	decoder chunk.Decoder
	encoder chunk.Encoder
	stepper stepper
	key     series.Key // the series in the stepper; empty between two series
	encoded []byte
	record  stream.Record
}

var scratchPool = sync.Pool{New: func() any { return new(scratch) }}

type source struct {
	raw   stream.Source
	after series.Cursor
	*scratch

	// What raw last gave and is not used up yet. At most one is set.
	samples chunk.Samples
	pending stream.Record
	err     error
}

// New returns req's points as Piece records. It takes over raw, which must answer
// Widen(req). Progress records are passed on, and so is an error, at once: points
// that were not returned by then are dropped.
func New(req stream.Request, raw stream.Source) stream.Source {
	if req.Step == 0 {
		return raw
	}
	s := &source{raw: raw, after: req.After.Clone(), scratch: scratchPool.Get().(*scratch)}
	op, known := operationOf(req.Agg)
	if !known {
		s.err = fault.New(fault.BadRequest, "unknown aggregation %.32q", req.Agg)
	}
	s.key, s.stepper.grid, s.stepper.op = s.key[:0], gridOf(req), op
	s.stepper.points.Reset()
	return s
}

func (s *source) Next() (stream.Record, error) {
	for pieces := 0; ; {
		if s.samples.Len() > 0 {
			s.samples = s.samples.Slice(s.stepper.take(s.samples), s.samples.Len())
			if s.samples.Len() > 0 {
				return s.piece(), nil
			}
		}
		if s.pending == nil && s.err == nil {
			if s.pending, s.err = s.raw.Next(); s.err != nil {
				s.pending = nil
			}
		}
		if s.seriesEnded() {
			if !s.stepper.finish() {
				return s.piece(), nil
			}
			if record := s.lastRecord(pieces); record != nil {
				return record, nil
			}
		}
		switch {
		case s.err != nil:
			return nil, s.err
		case s.pending.Kind() != stream.Piece:
			record := s.pending
			s.pending = nil
			return record, nil
		case pieces == quietPieces:
			// The series goes on, so there is no key to report as finished.
			s.record = stream.AppendProgress(s.record[:0], nil)
			return s.record, nil
		}
		s.err = s.load()
		pieces++
	}
}

// seriesEnded reports whether what raw last gave proves that the open series has no more samples.
func (s *source) seriesEnded() bool {
	if len(s.key) == 0 {
		return false
	}
	if s.err != nil {
		return errors.Is(s.err, io.EOF)
	}
	order := bytes.Compare(s.pending.Key(), s.key)
	return order > 0 || order == 0 && s.pending.Kind() == stream.Progress
}

// lastRecord closes the open series. It returns its remaining points, or progress
// if it has none and the caller has waited long enough, or nil.
func (s *source) lastRecord(pieces int) (record stream.Record) {
	if s.stepper.points.Len() > 0 {
		record = s.piece()
	} else if pieces == quietPieces {
		s.record = stream.AppendProgress(s.record[:0], s.key)
		record = s.record
	}
	s.key = s.key[:0]
	return record
}

// load decodes the pending piece, and opens its series if it is the first.
func (s *source) load() error {
	piece := s.pending
	s.pending = nil
	samples, err := piece.Samples(&s.decoder) // checked here, because the points get a checksum of their own
	if err != nil {
		return fmt.Errorf("resampling: %w", err)
	}
	s.samples = samples
	if len(s.key) == 0 {
		s.key = append(s.key, piece.Key()...)
		first := s.stepper.grid.start
		if bytes.Equal(s.key, s.after.Key) {
			first = s.stepper.grid.after(s.after.Time)
		}
		s.stepper.begin(first)
	}
	return nil
}

// piece empties the stepper's chunk into a record.
func (s *source) piece() stream.Record {
	points := &s.stepper.points
	s.encoded = s.encoder.Append(s.encoded[:0], *points)
	s.record = stream.AppendPiece(s.record[:0], s.key, points.Summarize(), s.encoded)
	points.Reset()
	return s.record
}

func (s *source) Close() {
	if s.scratch != nil {
		s.raw.Close()
		scratchPool.Put(s.scratch)
		s.scratch = nil
	}
}
