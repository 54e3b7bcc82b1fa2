// Package readproto decodes the requests of Prometheus remote read, and encodes
// the parts of its responses.
//
// Each frame of a streamed response holds exactly one series. The protocol cannot report a late failure, so
// [AppendBrokenFrame] sends one as a frame with a wrong checksum.
//
//	start := len(dst)
//	dst = readproto.BeginFrame(dst)
//	... // the series' labels and data
//	dst = readproto.EndFrame(dst, start, query)
package readproto

import (
	"errors"
	"fmt"

	"github.com/prometheus/prometheus/model/labels"
	"google.golang.org/protobuf/encoding/protowire"

	"kestrelgrid.example/sluice/internal/format/protofield"
	"kestrelgrid.example/sluice/internal/model/selector"
)

// Limits on one request, which keep its decoded form small.
const (
	MaxQueries  = 256
	MaxMatchers = 1024 // of all queries together
	// RequestBytes bounds a decoded request, apart from its matchers' texts.
	RequestBytes = 2 * (40*MaxQueries + 40*MaxMatchers)
)

// A ResponseType is a form of response.
type ResponseType uint64

// The forms, with the protocol's numbers.
const (
	Samples        ResponseType = 0
	StreamedChunks ResponseType = 1
)

// A Query asks for the samples of some series, from Start to End inclusive.
type Query struct {
	Start, End int64
	Selector   selector.Selector
	// HasHints says that it comes from a query engine. What they hint at is ignored, as a server may.
	HasHints bool
}

// A Request is a list of queries, and the first form of response that its sender accepts.
type Request struct {
	Queries  []Query
	Response ResponseType
}

const (
	requestQuery     = 1<<3 | protofield.Bytes
	requestAccepted  = 2<<3 | protofield.Bytes
	requestAcceptOne = 2<<3 | protofield.Varint // the unpacked form

	queryStart   = 1<<3 | protofield.Varint
	queryEnd     = 2<<3 | protofield.Varint
	queryMatcher = 3<<3 | protofield.Bytes
	queryHints   = 4<<3 | protofield.Bytes

	matcherType  = 1<<3 | protofield.Varint
	matcherName  = 2<<3 | protofield.Bytes
	matcherValue = 3<<3 | protofield.Bytes
)

// Decode reads a decompressed ReadRequest.
func Decode(message []byte) (Request, error) {
	var r Request
	offered, chosen, matchers := false, false, 0
	offer := func(number uint64) {
		offered = true
		if !chosen && ResponseType(number) <= StreamedChunks {
			r.Response, chosen = ResponseType(number), true
		}
	}
	fields := protofield.Scan(message)
	for fields.Next() {
		switch fields.Tag {
		case requestQuery:
			if len(r.Queries) == MaxQueries {
				return Request{}, fmt.Errorf("the request has more than the limit of %d queries", MaxQueries)
			}
			q, err := decodeQuery(fields.Bytes, MaxMatchers-matchers)
			if err != nil {
				return Request{}, fmt.Errorf("query %d: %w", len(r.Queries), err)
			}
			r.Queries, matchers = append(r.Queries, q), matchers+len(q.Selector)
		case requestAcceptOne:
			offer(fields.Number)
		case requestAccepted:
			for packed := fields.Bytes; len(packed) > 0; {
				number, n := protowire.ConsumeVarint(packed)
				if n < 0 {
					return Request{}, protofield.ErrMalformed
				}
				offer(number)
				packed = packed[n:]
			}
		}
	}
	if offered && !chosen {
		return Request{}, errors.New("none of the accepted response types is SAMPLES or STREAMED_XOR_CHUNKS")
	}
	return r, fields.Err()
}

func decodeQuery(message []byte, maxMatchers int) (Query, error) {
	var q Query
	fields := protofield.Scan(message)
	for fields.Next() {
		switch fields.Tag {
		case queryStart:
			q.Start = int64(fields.Number)
		case queryEnd:
			q.End = int64(fields.Number)
		case queryHints:
			q.HasHints = true
		case queryMatcher:
			if len(q.Selector) == maxMatchers {
				return q, fmt.Errorf("the request has more than the limit of %d matchers", MaxMatchers)
			}
			m, err := decodeMatcher(fields.Bytes)
			if err != nil {
				return q, err
			}
			q.Selector = append(q.Selector, m)
		}
	}
	if len(q.Selector) == 0 && fields.Err() == nil {
		return q, errors.New("it needs at least one matcher")
	}
	return q, fields.Err()
}

func decodeMatcher(message []byte) (selector.Matcher, error) {
	types := [...]labels.MatchType{labels.MatchEqual, labels.MatchNotEqual, labels.MatchRegexp, labels.MatchNotRegexp}
	m := selector.Matcher{Type: types[0]}
	fields := protofield.Scan(message)
	for fields.Next() {
		switch fields.Tag {
		case matcherType:
			if fields.Number >= uint64(len(types)) {
				return m, fmt.Errorf("unknown matcher type %d", fields.Number)
			}
			m.Type = types[fields.Number]
		case matcherName:
			m.Name = string(fields.Bytes)
		case matcherValue:
			m.Value = string(fields.Bytes)
		}
	}
	return m, fields.Err()
}
