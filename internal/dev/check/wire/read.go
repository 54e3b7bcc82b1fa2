package wire

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"net/http"
	"strings"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
)

// maxFrameBytes is the manual's limit on a frame of a streamed read.
const maxFrameBytes = 32 << 20

// ReadRequest returns the headers and body of a streamed remote read of a query's range and first selector.
func ReadRequest(q Query) (http.Header, []byte, error) {
	query := &prompb.Query{StartTimestampMs: q.Start, EndTimestampMs: q.End}
	types := map[string]prompb.LabelMatcher_Type{
		"=": prompb.LabelMatcher_EQ, "!=": prompb.LabelMatcher_NEQ, "=~": prompb.LabelMatcher_RE, "!~": prompb.LabelMatcher_NRE,
	}
	for _, m := range q.Match[0] {
		query.Matchers = append(query.Matchers, &prompb.LabelMatcher{Type: types[m.operator()], Name: m.Name, Value: strings.Join(m.Values, "|")})
	}
	request := prompb.ReadRequest{Queries: []*prompb.Query{query}, AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{prompb.ReadRequest_STREAMED_XOR_CHUNKS}}
	body, err := request.Marshal()
	header := http.Header{"Content-Encoding": {"snappy"}, "Content-Type": {"application/x-protobuf"}, "X-Prometheus-Remote-Read-Version": {"0.1.0"}}
	return header, snappy.Encode(nil, body), err
}

// ReadFrames hands on the series of a streamed remote read. It returns nil where a Prometheus would take the result as whole.
func ReadFrames(body io.Reader, take func(Series)) error {
	for frames := bufio.NewReader(body); ; {
		size, err := binary.ReadUvarint(frames)
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case size > maxFrameBytes:
			return fmt.Errorf("a frame has %d bytes", size)
		}
		frame := make([]byte, crc32.Size+size)
		if _, err := io.ReadFull(frames, frame); err != nil {
			return err
		}
		payload := frame[crc32.Size:]
		if binary.BigEndian.Uint32(frame) != crc32.Checksum(payload, crc32.MakeTable(crc32.Castagnoli)) {
			return errors.New(string(payload)) // Sluice's way to give the cause
		}
		var response prompb.ChunkedReadResponse
		if err := response.Unmarshal(payload); err != nil {
			return err
		}
		for _, chunked := range response.ChunkedSeries {
			s, err := decodeChunks(chunked)
			if err != nil {
				return err
			}
			take(s)
		}
	}
}

func decodeChunks(chunked *prompb.ChunkedSeries) (s Series, err error) {
	for _, label := range chunked.Labels {
		s.Labels = append(s.Labels, Label{label.Name, label.Value})
	}
	for _, encoded := range chunked.Chunks {
		chunk, err := chunkenc.FromData(chunkenc.EncXOR, encoded.Data)
		if err != nil {
			return s, err
		}
		samples := chunk.Iterator(nil)
		for samples.Next() != chunkenc.ValNone {
			time, value := samples.At()
			s.Samples = append(s.Samples, Sample{time, math.Float64bits(value)})
		}
		if err := samples.Err(); err != nil {
			return s, err
		}
	}
	return s, nil
}
