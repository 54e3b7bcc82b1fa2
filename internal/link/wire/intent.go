package wire

import (
	"encoding/binary"
	"time"

	"kestrelgrid.example/sluice/internal/base/varint"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
)

// An Intent is the payload of Declare, in JSON. It tells a leader which samples an edit is about to change, so that the
// leader can keep the edit from changing any that are written from now on. Package intent explains how.
type Intent struct {
	// ID is 0 for a new intent. Otherwise it names an open one, and only Lifetime counts.
	ID IntentID `json:",omitzero"`
	// Lifetime is how long the intent stays open unless a call names it. With none, it ends.
	Lifetime time.Duration
	// IsForOneCall ends the intent with the first call that names it, unless that is answered with KeysNeeded.
	IsForOneCall bool `json:",omitzero"`
	IsDeletion   bool `json:",omitzero"`

	// The edit stays within Start and End, and within Selectors or Series. With neither, it may change any series.
	Start, End int64
	Selectors  []selector.Selector `json:",omitempty"`
	Series     SeriesSpans         `json:",omitempty"`
}

// An IntentID is a leader's name for an intent. It is random, and never 0.
type IntentID uint64

// A Part is a stretch of an edit's payload that belongs to one intent. It begins where the part before it ends.
type Part struct {
	// Intent is 0 only for an empty part.
	Intent IntentID
	End    uint32
}

const (
	intentIDBytes = 8
	partBytes     = intentIDBytes + 4
)

// A SeriesSpan is the first and last time that an edit changes in one series.
type SeriesSpan struct {
	// Hash is half of the series' ID. Two series that share it are merely taken for one.
	Hash       uint64
	Start, End int64
}

// SpanOf returns the span of a series.
func SpanOf(id series.ID, start, end int64) SeriesSpan { return SeriesSpan{id.Lo, start, end} }

// SeriesSpans has, for each span, its hash in 8 bytes, its start as a varint, and its length as a uvarint.
type SeriesSpans []byte

// Append adds a span.
func (s SeriesSpans) Append(span SeriesSpan) SeriesSpans {
	return binary.AppendUvarint(binary.AppendVarint(le.AppendUint64(s, span.Hash), span.Start), uint64(span.End-span.Start))
}

// Decode returns the spans.
func (s SeriesSpans) Decode() (spans []SeriesSpan, _ error) {
	for r := (varint.Reader{Rest: s}); len(r.Rest) > 0; {
		hash, start, length := r.Bytes(8), r.Varint(), r.Uvarint()
		if r.Failed {
			return nil, malformed("list of series")
		}
		spans = append(spans, SeriesSpan{le.Uint64(hash), start, start + int64(length)})
	}
	return spans, nil
}
