// Package ndjson writes and reads results as text, a line a series.
//
//	{"metric":{"__name__":"volts"},"timestamps":[1767225600000],"values":[230.41]}
//	{"trailer":{"status":"complete","series":1,"samples":1,...}}
//
// docs/formats.md specifies it. An [Encoder] holds one piece and one buffer however long a series is, and a [Reader]
// returns io.EOF only after a trailer.
package ndjson

import (
	"bytes"
	"strconv"

	"kestrelgrid.example/sluice/internal/format/number"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// ContentType is the format's media type.
const ContentType = "application/x-ndjson"

// The buffer is checked for room once in stride samples.
const (
	stride      = 256
	strideBytes = (stride + 4) * number.MaxBytes
)

// An Encoder turns batches into lines. However long they are, it holds one
// decoded piece and its buffer, which grows only for a label set that does not fit.
type Encoder struct {
	// Computed, if set, is the word of result.Computed. Every line has it, so that it outlasts a filter, and so that
	// the trailer stays the line that users compare with the reference's.
	Computed string

	decoder result.Decoder
	decoded *byte // identifies the piece that samples came from
	samples chunk.Samples

	text        []byte
	emit        func(text []byte) error
	stale       bool                  // the line has a staleness marker
	gaps        []result.MissingShard // for the next line
	unconfirmed []int                 // likewise
}

// NewEncoder returns an Encoder that passes its text to emit, which must not
// keep it, whenever buffer is nearly full.
func NewEncoder(buffer []byte, emit func(text []byte) error) *Encoder {
	return &Encoder{text: buffer[:0], emit: emit}
}

// Announce has the next line name gaps. A line of their own would break readers that go on after the last line's series.
func (e *Encoder) Announce(gaps []result.MissingShard) { e.gaps = gaps }

// AnnounceUnconfirmed has the next line name unconfirmed shards.
func (e *Encoder) AnnounceUnconfirmed(shards []int) { e.unconfirmed = shards }

// HasLine reports whether Encode makes a line of batch.
func HasLine(batch []byte) bool {
	key, _, _ := firstRun(batch) // Encode reports what is wrong
	return key != nil
}

// Encode verifies and formats a batch from a result.Batcher. It returns the text
// that it has not emitted, which is valid until the next call.
func (e *Encoder) Encode(batch []byte) (rest []byte, err error) {
	e.decoded, e.text = nil, e.text[:0]
	for len(batch) > 0 {
		key, run, err := firstRun(batch)
		if err != nil {
			return nil, err
		}
		batch = batch[len(run):]
		if key != nil {
			if err := e.line(key, run); err != nil {
				return nil, err
			}
		}
	}
	return e.text, nil
}

// firstRun returns the records of batch's first line. Its key is nil if there is no piece.
func firstRun(batch []byte) (key series.Key, run []byte, err error) {
	rest := batch
	for samples := 0; len(rest) > 0 && samples < result.MaxRun; {
		record, next, err := stream.Cut(rest)
		if err != nil {
			return nil, nil, err
		}
		if record.Kind() == stream.Piece {
			if key != nil && !bytes.Equal(key, record.Key()) {
				break
			}
			key, samples = record.Key(), samples+record.Summary().Count
		}
		rest = next
	}
	return key, batch[:len(batch)-len(rest)], nil
}

func (e *Encoder) line(key series.Key, run []byte) error {
	if err := e.makeRoom(2*len(key) + strideBytes); err != nil {
		return err
	}
	e.text, e.stale = key.AppendJSON(append(e.text, `{"metric":`...)), false
	if e.Computed != "" {
		e.text = strconv.AppendQuote(append(e.text, `,"computed":`...), e.Computed)
	}
	if err := e.array(`,"timestamps":[`, run, (*Encoder).timestamps); err != nil {
		return err
	}
	if err := e.array(`,"values":[`, run, (*Encoder).values); err != nil {
		return err
	}
	if e.stale {
		if err := e.array(`,"stale":[`, run, (*Encoder).staleTimestamps); err != nil {
			return err
		}
	}
	if err := e.missingShards(); err != nil {
		return err
	}
	if err := e.unconfirmedShards(); err != nil {
		return err
	}
	e.text = append(e.text, "}\n"...)
	return nil
}

func (e *Encoder) missingShards() error {
	opening := `,"missing_shards":[`
	for _, gap := range e.gaps {
		text, _ := gap.MarshalJSON() // it always marshals
		if err := e.makeRoom(len(text) + strideBytes); err != nil {
			return err
		}
		e.text, opening = append(append(e.text, opening...), text...), ","
	}
	if len(e.gaps) > 0 {
		e.text, e.gaps = append(e.text, ']'), nil
	}
	return nil
}

func (e *Encoder) unconfirmedShards() error {
	opening := `,"unconfirmed_shards":[`
	for _, shard := range e.unconfirmed {
		if err := e.makeRoom(strideBytes); err != nil {
			return err
		}
		e.text, opening = strconv.AppendInt(append(e.text, opening...), int64(shard), 10), ","
	}
	if len(e.unconfirmed) > 0 {
		e.text, e.unconfirmed = append(e.text, ']'), nil
	}
	return nil
}

// array writes one of a line's arrays. Each decodes the run again, unless that is
// a single piece. Elements begin with a comma, and the first one's is dropped.
func (e *Encoder) array(opening string, run []byte, elements func(*Encoder, chunk.Samples)) error {
	e.text = append(e.text, opening...)
	empty := true
	for len(run) > 0 {
		piece, rest, _ := stream.Cut(run) // firstRun has cut these before
		run = rest
		if piece.Kind() != stream.Piece {
			continue
		}
		if err := e.decode(piece); err != nil {
			return err
		}
		for i := 0; i < e.samples.Len(); i += stride {
			if err := e.makeRoom(strideBytes); err != nil {
				return err
			}
			start := len(e.text)
			elements(e, e.samples.Slice(i, min(i+stride, e.samples.Len())))
			if empty && len(e.text) > start {
				e.text, empty = append(e.text[:start], e.text[start+1:]...), false
			}
		}
	}
	e.text = append(e.text, ']')
	return nil
}

func (e *Encoder) decode(piece stream.Record) (err error) {
	if e.decoded != &piece[0] {
		e.samples, err = e.decoder.Decode(piece)
		e.decoded = &piece[0]
	}
	return err
}

func (e *Encoder) timestamps(s chunk.Samples) { e.text = number.AppendTimes(e.text, s.Times) }

func (e *Encoder) values(s chunk.Samples) {
	for rest := s.Values; ; rest = rest[1:] {
		var finite int
		e.text, finite = number.AppendFloats(e.text, rest)
		rest = rest[finite:]
		if len(rest) == 0 {
			return
		}
		e.text = append(number.AppendFloat(append(e.text, `,"`...), rest[0]), '"')
		e.stale = e.stale || series.IsStale(rest[0])
	}
}

func (e *Encoder) staleTimestamps(s chunk.Samples) {
	for i, v := range s.Values {
		if series.IsStale(v) {
			e.text = number.AppendInt(append(e.text, ','), s.Times[i])
		}
	}
}

func (e *Encoder) makeRoom(n int) error {
	text := e.text
	if cap(text)-len(text) >= n || len(text) == 0 {
		return nil
	}
	e.text = text[:0]
	return e.emit(text)
}
