package writeproto

import (
	"cmp"
	"errors"
	"io"

	"kestrelgrid.example/sluice/internal/format/protofield"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// ChunksType is the Content-Type of a request of Chunks.
const ChunksType = protobufType + ";proto=" + chunksMessage

const (
	// minChunkSamples are worth encoding.
	minChunkSamples = 16
	// fullSamples take about FullBytes in chunks, and a shard applies them in milliseconds.
	fullSamples = 1 << 19
)

// AddChunk is Add, but in a tenth of the bytes if the samples are enough for a chunk, and fit one.
func (e *Encoder) AddChunk(key series.Key, samples chunk.Samples) {
	if !suitsAChunk(samples.Times) {
		e.Add(key, samples)
		return
	}
	e.chunk = e.chunker.Append(e.chunk[:0], samples)
	e.entry = protofield.AppendBytes(protofield.AppendLabels(e.entry[:0], key), chunkData, e.chunk)
	e.message = protofield.AppendBytes(e.message, chunkSeries, e.entry)
	e.samples, e.chunks = e.samples+samples.Len(), e.chunks+1
}

func suitsAChunk(times []int64) bool {
	previous := series.MinTime - 1
	for _, t := range times {
		if t <= previous {
			return false
		}
		previous = t
	}
	return previous <= series.MaxTime && len(times) >= minChunkSamples && len(times) <= chunk.MaxSamples
}

// Version returns Chunks if the request has any, and otherwise V1.
func (e *Encoder) Version() Version {
	if e.chunks > 0 {
		return Chunks
	}
	return V1
}

// IsFull reports whether the request should be sent.
func (e *Encoder) IsFull() bool {
	return e.Size() >= FullBytes || e.samples >= fullSamples || e.chunks >= MaxChunks
}

// SendAsV1 passes send the request's samples in V1 requests, until that fails.
func (e *Encoder) SendAsV1(send func(*Encoder) error) error {
	var part Encoder
	for decoder := NewDecoder(Request{Chunks: e.chunks, version: Chunks, message: e.message}); ; {
		key, samples, err := decoder.Next()
		if errors.Is(err, io.EOF) {
			return send(&part)
		}
		if err == nil && part.IsFull() {
			err = send(&part)
			part.Reset()
		}
		if err != nil {
			return err
		}
		part.Add(key, *samples)
	}
}

var errNotAChunk = errors.New("it must have labels in order, one chunk, and nothing else")

// readChunk is Next for an entry with a chunk.
func (d *Decoder) readChunk(entry []byte) (series.Key, *chunk.Samples, error) {
	d.labels, d.labelBytes, d.disordered = d.labels[:0], 0, false
	fields := protofield.Scan(entry)
	for fields.Next() && fields.Tag == protofield.SeriesLabel {
		if err := d.readLabel(fields.Bytes); err != nil {
			return nil, nil, &refusal{d, err}
		}
	}
	if fields.Tag != chunkData || fields.Next() || fields.Err() != nil {
		return nil, nil, &refusal{d, errNotAChunk}
	}
	samples, err := d.chunks.Decode(fields.Bytes)
	if err := cmp.Or(err, d.encodeKey()); err != nil {
		return nil, nil, &refusal{d, err}
	}
	return d.key, &samples, nil
}
