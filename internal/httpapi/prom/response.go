package prom

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/klauspost/compress/s2"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/readproto"
)

const (
	// flushBytes is how much of a response is gathered for one write.
	flushBytes = 128 << 10
	// maxFrameBytes is below the 50,000,000 bytes that Prometheus's client takes by default.
	maxFrameBytes = 32 << 20
	// maxSamplesResponseBytes limits a response that must be built whole.
	maxSamplesResponseBytes = readproto.MaxBytes / 2
)

// A response builds the answer to a read request from pieces of series.
//
// The streamed form is sent between series. A series stays in one frame up to the limit, and then goes on in the next.
// Prometheus's client takes each frame for a series of its own, so its read fails there.
// The samples form is one message, which is held whole and refused at the limit.
type response struct {
	form   readproto.ResponseType
	out    io.Writer
	limit  int
	splits bool              // the client joins the frames of a series
	memory *flow.Reservation // of buffer's capacity
	buffer []byte

	query       int
	queryStart  int    // where in buffer the query's result begins, in the samples form
	seriesStart int    // where the open series, or its frame, begins
	labelsAt    [2]int // where its labels lie; empty if no series is open
}

func newResponse(form readproto.ResponseType, client readClient, out io.Writer, ledger *flow.Ledger) *response {
	limit := min(maxFrameBytes, ledger.Size()/10)
	if form == readproto.Samples {
		limit = min(maxSamplesResponseBytes, ledger.Size()/5)
	}
	return &response{form: form, out: out, limit: int(limit), splits: !client.mayBePrometheus, memory: ledger.Empty(flow.Large)}
}

func (r *response) release() { r.memory.Release() }

func (r *response) streamed() bool { return r.form == readproto.StreamedChunks }

func (r *response) setHeaders(h http.Header) {
	if r.streamed() {
		h.Set("Content-Type", readproto.StreamedContentType)
		return
	}
	h.Set("Content-Type", "application/x-protobuf")
	h.Set("Content-Encoding", "snappy")
}

func (r *response) beginQuery(index int) error {
	r.query = index
	if r.streamed() {
		return nil
	}
	if err := r.makeRoom(readproto.FramingBytes); err != nil {
		return err
	}
	r.queryStart, r.buffer = len(r.buffer), readproto.BeginElement(r.buffer)
	return nil
}

func (r *response) endQuery() error {
	err := r.endSeries()
	if !r.streamed() {
		readproto.EndElement(r.buffer[r.queryStart:])
	}
	return err
}

// add takes the next piece: the encoded labels of its series, and its encoded samples.
func (r *response) add(labels, data []byte) error {
	continues := bytes.Equal(labels, r.buffer[r.labelsAt[0]:r.labelsAt[1]])
	if continues && r.streamed() && len(r.buffer)+len(data)+readproto.FramingBytes > r.limit {
		if !r.splits {
			return fault.New(fault.BadRequest, "a series exceeds this server's limit of %s for one frame, and Prometheus would "+
				"take its next frame for another series; ask for a shorter range", humanize.IBytes(uint64(r.limit)))
		}
		continues = false
	}
	if !continues {
		if err := r.beginSeries(labels); err != nil {
			return err
		}
	}
	if err := r.makeRoom(len(data) + readproto.FramingBytes); err != nil {
		return err
	}
	r.buffer = append(r.buffer, data...)
	return nil
}

func (r *response) beginSeries(labels []byte) error {
	if err := r.endSeries(); err != nil {
		return err
	}
	if err := r.makeRoom(len(labels) + readproto.FramingBytes); err != nil {
		return err
	}
	r.seriesStart = len(r.buffer)
	if r.streamed() {
		r.buffer = readproto.BeginFrame(r.buffer)
	} else {
		r.buffer = readproto.BeginElement(r.buffer)
	}
	r.labelsAt = [2]int{len(r.buffer), len(r.buffer) + len(labels)}
	r.buffer = append(r.buffer, labels...)
	return nil
}

func (r *response) endSeries() error {
	if r.labelsAt == [2]int{} {
		return nil
	}
	r.labelsAt = [2]int{}
	if !r.streamed() {
		readproto.EndElement(r.buffer[r.seriesStart:])
		return nil
	}
	r.buffer = readproto.EndFrame(r.buffer, r.seriesStart, r.query)
	if len(r.buffer) < flushBytes {
		return nil
	}
	return r.flush()
}

// makeRoom sees to it that n more bytes fit the buffer.
func (r *response) makeRoom(n int) error {
	need := len(r.buffer) + n
	if need <= cap(r.buffer) {
		return nil
	}
	if need > r.limit && !r.streamed() {
		return fault.New(fault.BadRequest, "the result exceeds this server's limit of %s for the SAMPLES response; "+
			"ask for less, or accept STREAMED_XOR_CHUNKS, which has no limit", humanize.IBytes(uint64(r.limit)))
	}
	size := max(need, min(2*need, r.limit))
	if need > flushBytes/4 { // so that ordinary series need no more memory once the status is sent
		size = max(size, 2*flushBytes)
	}
	if err := r.memory.Resize(int64(cap(r.buffer) + size)); err != nil {
		return err
	}
	r.buffer = append(make([]byte, 0, size), r.buffer...)
	return r.memory.Resize(int64(size))
}

func (r *response) flush() error {
	_, err := r.out.Write(r.buffer)
	r.buffer = r.buffer[:0]
	return clientGone(err)
}

// finish sends what is left.
func (r *response) finish() error {
	if r.streamed() {
		return r.flush()
	}
	// A Snappy block is its length and then instructions that only look back, so
	// it can be compressed in parts, without a second copy of the whole.
	room := s2.MaxEncodedLen(min(flushBytes, len(r.buffer)))
	if err := r.memory.Resize(r.memory.Bytes() + int64(room)); err != nil {
		return err
	}
	scratch := make([]byte, room)
	if _, err := r.out.Write(binary.AppendUvarint(nil, uint64(len(r.buffer)))); err != nil {
		return clientGone(err)
	}
	for part := range slices.Chunk(r.buffer, flushBytes) {
		packed := s2.EncodeSnappy(scratch, part)
		_, header := binary.Uvarint(packed)
		if _, err := r.out.Write(packed[header:]); err != nil {
			return clientGone(err)
		}
	}
	return nil
}

// clientGone classes a failed write of a response, which is no fault of the server's.
func clientGone(err error) error {
	if err == nil {
		return nil
	}
	return fault.New(fault.Cancelled, "sending the response: %v", err)
}
