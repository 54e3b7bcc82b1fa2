// Package batch encodes the samples of many series for one write. A coordinator
// builds a batch once, and sends the same bytes to every replica.
//
// A batch is a sequence of entries: the key's length as a uvarint, the key, and
// a Run. Batches can be joined by appending one to another.
package batch

import (
	"encoding/binary"
	"errors"
	"math"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// ErrMalformed means that bytes are not a batch.
var ErrMalformed = errors.New("malformed batch")

const (
	// Runs shorter than this are left plain: encoding would save little, and the
	// store would only have to decode them again to join them to others.
	minEncoded = 16
	// MaxRunBytes is the size of the largest run.
	MaxRunBytes = 32 << 10
)

// A Run is the samples of one series within one chunk border. It begins with the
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

// Single returns the run's sample if it has only one. Live writes consist of
// such runs, and a Decoder takes several times as long for them.
func (r Run) Single() (t int64, v float64, ok bool) {
	t, n := binary.Varint(r.Data)
	if r.Encoded || n <= 0 || len(r.Data) != n+8 || t < series.MinTime || t > series.MaxTime {
		return 0, 0, false
	}
	return t, math.Float64frombits(binary.LittleEndian.Uint64(r.Data[n:])), true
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

// AppendKey appends the first part of an entry to dst.
func AppendKey(dst []byte, key series.Key) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(key))), key...)
}

// Cut splits the first entry off a batch. It does not validate the key.
func Cut(batch []byte) (key series.Key, run Run, rest []byte, err error) {
	size, n := binary.Uvarint(batch)
	if n <= 0 || size == 0 || size > uint64(min(len(batch)-n, series.MaxKeyBytes)) {
		return nil, Run{}, nil, ErrMalformed
	}
	run, rest, err = CutRun(batch[n+int(size):])
	return series.Key(batch[n : n+int(size)]), run, rest, err
}

// An Encoder builds batches. The zero value is ready.
type Encoder struct {
	chunks chunk.Encoder
	data   []byte
}

// Append appends a series' samples to the batch dst, as an entry for each chunk
// border. Each entry repeats the key and takes less than MaxRunBytes+8 more.
func (e *Encoder) Append(dst []byte, key series.Key, samples chunk.Samples) []byte {
	for samples.Len() > 0 {
		var first chunk.Samples
		first, samples = samples.Cut()
		dst = e.Run(first).Append(AppendKey(dst, key))
	}
	return dst
}

// Run encodes samples that lie within one chunk border. The result is valid until the next call.
func (e *Encoder) Run(s chunk.Samples) Run {
	if s.Len() >= minEncoded {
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
