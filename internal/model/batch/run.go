package batch

import (
	"encoding/binary"
	"errors"
	"math"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

const (
	// MinEncoded is the shortest run that is encoded. For others that would save little, and the
	// store would only have to decode them again to join them to others.
	MinEncoded = 16
	// MaxRunBytes is the size of the largest run.
	MaxRunBytes = 32 << 10
)

// A Run is samples of one series that fit one chunk. It begins with the
// uvarint 2×size+1 if an encoded chunk of that size follows. After 2×size follow,
// for each sample, a varint difference in time and the value's 8 bytes.
type Run struct {
	Encoded bool
	Data    []byte
}

// Append appends r to dst.
func (r Run) Append(dst []byte) []byte {
	header := uint64(len(r.Data)) << 1
	if r.Encoded {
		header++
	}
	return append(binary.AppendUvarint(dst, header), r.Data...)
}

// Chunk returns the run's encoded chunk, or nil if it is plain.
func (r Run) Chunk() []byte {
	if r.Encoded {
		return r.Data
	}
	return nil
}

// CutRun splits the first run off src.
func CutRun(src []byte) (run Run, rest []byte, err error) {
	header, n := binary.Uvarint(src)
	if n <= 0 || header>>1 > uint64(min(len(src)-n, MaxRunBytes)) {
		return Run{}, nil, ErrMalformed
	}
	end := n + int(header>>1)
	return Run{header&1 == 1, src[n:end]}, src[end:], nil
}

// An Encoder builds runs. The zero value is ready.
type Encoder struct {
	chunks chunk.Encoder
	data   []byte
}

// Run encodes samples that fit one chunk. The result is valid until the next call.
func (e *Encoder) Run(s chunk.Samples) Run {
	if s.Len() >= MinEncoded {
		e.data = e.chunks.Append(e.data[:0], s)
		return Run{true, e.data}
	}
	e.data = e.data[:0]
	var previous int64
	for i, t := range s.Times {
		e.data = binary.AppendVarint(e.data, t-previous)
		e.data = binary.LittleEndian.AppendUint64(e.data, math.Float64bits(s.Values[i]))
		previous = t
	}
	return Run{false, e.data}
}

// A Decoder reads runs. The zero value is ready.
type Decoder struct {
	chunks chunk.Decoder
	plain  chunk.Samples
}

// Decode checks a run and returns its samples, which are valid until the next call.
func (d *Decoder) Decode(run Run) (s chunk.Samples, err error) {
	if run.Encoded {
		s, err = d.chunks.Decode(run.Data)
	} else {
		s, err = d.decodePlain(run.Data)
	}
	if err != nil || s.Len() == 0 || s.Len() > chunk.MaxSamples {
		return chunk.Samples{}, errors.Join(ErrMalformed, err)
	}
	first, last := s.Times[0], s.Times[s.Len()-1]
	if first < series.MinTime || last > series.MaxTime || last >= chunk.WindowStart(first)+chunk.Window {
		return chunk.Samples{}, ErrMalformed
	}
	return s, nil
}

func (d *Decoder) decodePlain(src []byte) (chunk.Samples, error) {
	d.plain.Reset()
	for t := int64(0); len(src) > 0; {
		delta, n := binary.Varint(src)
		if n <= 0 || len(src) < n+8 || d.plain.Len() > 0 && (delta <= 0 || t+delta < t) {
			return chunk.Samples{}, ErrMalformed
		}
		t += delta
		d.plain.Append(t, math.Float64frombits(binary.LittleEndian.Uint64(src[n:])))
		src = src[n+8:]
	}
	return d.plain, nil
}
