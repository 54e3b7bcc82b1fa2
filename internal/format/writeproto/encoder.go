// Package writeproto encodes and decodes the requests of Prometheus remote write.
//
// A [Decoder] reads a request in place, one series at a time, so that its memory does not depend on what the request
// claims. An error other than io.EOF only says what was left out, and decoding goes on:
//
//	d := writeproto.NewDecoder(request)
//	key, samples, err := d.Next()
//
// Beside versions 1.0 and 2.0 there is Sluice's own extension for chunks.
//
// sluice import sends application/x-protobuf;proto=sluice.WriteChunks, and falls back to 1.0 on a 415. That is a 1.0
// request with up to 4,096 further entries in field 5. Each has labels as in 1.0, in order, and then one chunk in field
// 15. Its samples are checked like any others.
package writeproto

import (
	"math"
	"net/http"
	"slices"

	"github.com/klauspost/compress/s2"

	"kestrelgrid.example/sluice/internal/format/protofield"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// Path is where a query server takes remote write.
const Path = "/api/v1/write"

// ReplacePath is like Path, for an administrator whose values replace saved ones.
const ReplacePath = "/api/v1/admin/replace"

// WrittenHeader says in a response how many samples were saved.
const WrittenHeader = "X-Prometheus-Remote-Write-Samples-Written"

// ConflictsHeader counts the samples that were refused because another value is saved, if there are any.
const ConflictsHeader = "X-Sluice-Samples-Conflicting"

// ReasonHeader has the fault.Reason of a failure, where a writer can act on it.
const ReasonHeader = "X-Sluice-Reason"

// A response has these two headers if samples were refused because they lie before the retention cutoff.
const (
	// ExpiredHeader counts those samples.
	ExpiredHeader = "X-Sluice-Samples-Expired"
	// EarliestHeader is the cutoff, in milliseconds.
	EarliestHeader = "X-Sluice-Earliest-Start"
)

// FullBytes is a good Size at which to send a request: it is large enough to be
// efficient, and a server with the smallest budget takes several at once.
const FullBytes = 1 << 20

// An Encoder builds a remote write 1.0 request that keeps every bit of every
// value. The zero Encoder is an empty request.
type Encoder struct {
	message []byte
	entry   []byte
	samples int

	chunker chunk.Encoder
	chunk   []byte
	chunks  int
}

// Add appends samples, in any order, of one series. A series may be added many times.
func (e *Encoder) Add(key series.Key, samples chunk.Samples) {
	e.finishEntry(protofield.AppendLabels(e.entry[:0], key), samples)
}

// AddEncoded is Add for a sender that keeps what protofield.AppendLabels made of its keys.
func (e *Encoder) AddEncoded(labels []byte, samples chunk.Samples) {
	e.finishEntry(append(e.entry[:0], labels...), samples)
}

func (e *Encoder) finishEntry(entry []byte, samples chunk.Samples) {
	for i, t := range samples.Times {
		entry = protofield.AppendSample(entry, t, math.Float64bits(samples.Values[i]))
	}
	e.message = protofield.AppendBytes(e.message, v1Series, entry)
	e.entry, e.samples = entry, e.samples+samples.Len()
}

// Size returns the request's size before compression.
func (e *Encoder) Size() int { return len(e.message) }

// Samples returns the number of samples in the request.
func (e *Encoder) Samples() int { return e.samples }

// AppendBody appends the compressed request to dst.
func (e *Encoder) AppendBody(dst []byte) []byte {
	dst = slices.Grow(dst, s2.MaxEncodedLen(len(e.message)))
	return dst[:len(dst)+len(s2.EncodeSnappy(dst[len(dst):cap(dst)], e.message))]
}

// Reset empties the request and keeps its memory.
func (e *Encoder) Reset() { e.message, e.samples, e.chunks = e.message[:0], 0, 0 }

// SetHeaders sets the headers that go with an Encoder's body.
func SetHeaders(h http.Header) {
	h.Set("Content-Encoding", "snappy")
	h.Set("Content-Type", protobufType)
	h.Set("X-Prometheus-Remote-Write-Version", "0.1.0")
}

// RelabelHeader says in a request how far a proxy's extra_label may change its series. A series that it would change
// any further is refused. Without the header, an extra label takes the place of the sender's.
const RelabelHeader = "X-Sluice-Relabel"

// Relabel is a value of RelabelHeader.
type Relabel string

const (
	// RelabelNever is for samples that go back into the series that they came from, as in a restore.
	RelabelNever Relabel = "never"
	// RelabelIfAbsent lets a series get a label that it lacks. To change a value could merge two series.
	RelabelIfAbsent Relabel = "if-absent"
)

// Allows reports whether a label that has the value was, which is empty if it is absent, may get the value now.
func (r Relabel) Allows(was []byte, now string) bool {
	return r == "" || string(was) == now || r == RelabelIfAbsent && len(was) == 0
}
