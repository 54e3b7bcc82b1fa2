package importer

import (
	"bufio"
	"bytes"
	"container/heap"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"

	"kestrelgrid.example/sluice/internal/importer/mapping"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A sorted run is a sequence of records, each after its length in four bytes. A record
// is a key after its length, and then samples: the change in the step of time, the
// step of the line with the kind of time and two flags, the offset if that has changed, and the value. That is about ten bytes a sample.
// Only the process that wrote a run can read it, so it has no version.
const (
	// A merge holds one record and one buffer for each run.
	recordSamples   = 256
	runBufferBytes  = 8 << 10
	writeBatchBytes = 1 << 20

	kindMask, absentFlag, offsetFlag, flagBits = 3, 4, 8, 4
)

var le = binary.LittleEndian

type runWriter struct {
	to      io.Writer
	pending []byte
	size    int64
	err     error
}

func (w *runWriter) add(key string, samples []mapping.Sample) {
	for record := range slices.Chunk(samples, recordSamples) {
		start := len(w.pending)
		b := binary.AppendUvarint(le.AppendUint32(w.pending, 0), uint64(len(key)))
		b = append(b, key...)
		var time, step, line int64
		var offset int16
		for _, s := range record {
			flags := (s.Line-line)<<flagBits | int64(s.Kind)
			if s.Absent {
				flags |= absentFlag
			}
			b = binary.AppendVarint(b, s.Time-time-step)
			if s.Offset == offset {
				b = binary.AppendVarint(b, flags)
			} else {
				b = le.AppendUint16(binary.AppendVarint(b, flags|offsetFlag), uint16(s.Offset))
			}
			b = le.AppendUint64(b, math.Float64bits(s.Value))
			time, step, line, offset = s.Time, s.Time-time, s.Line, s.Offset
		}
		le.PutUint32(b[start:], uint32(len(b)-start-4))
		w.pending = b
		if len(b) >= writeBatchBytes {
			w.flush()
		}
	}
}

func (w *runWriter) flush() {
	if w.err == nil {
		_, w.err = w.to.Write(w.pending)
	}
	w.size += int64(len(w.pending))
	w.pending = w.pending[:0]
}

func (w *runWriter) finish() (size int64, err error) {
	w.flush()
	return w.size, w.err
}

// A runReader holds one record of a run.
type runReader struct {
	from    *bufio.Reader
	record  []byte
	key     series.Key
	decoded []mapping.Sample
	rest    []mapping.Sample
}

// next reads a record, or returns io.EOF.
func (r *runReader) next() error {
	r.record = slices.Grow(r.record[:0], 4)[:4]
	if _, err := io.ReadFull(r.from, r.record); err != nil {
		return err
	}
	size := int(le.Uint32(r.record))
	r.record = slices.Grow(r.record[:0], size)[:size]
	if _, err := io.ReadFull(r.from, r.record); errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	} else if err != nil {
		return err
	}
	keyBytes, n := binary.Uvarint(r.record)
	r.key, r.decoded = r.record[n:n+int(keyBytes)], r.decoded[:0]
	var time, step, line int64
	var offset int16
	for b := r.record[n+len(r.key):]; len(b) > 0; b = b[8:] {
		change, n := binary.Varint(b)
		flags, m := binary.Varint(b[n:])
		b = b[n+m:]
		if flags&offsetFlag != 0 {
			offset, b = int16(le.Uint16(b)), b[2:]
		}
		step += change
		time += step
		line += flags >> flagBits
		r.decoded = append(r.decoded, mapping.Sample{
			Time: time, Line: line, Offset: offset, Value: math.Float64frombits(le.Uint64(b)),
			Kind: mapping.TimeKind(flags & kindMask), Absent: flags&absentFlag != 0,
		})
	}
	r.rest = r.decoded
	return nil
}

// runHeap orders runs by their next sample.
type runHeap []*runReader

func (h runHeap) Len() int      { return len(h) }
func (h runHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *runHeap) Push(r any)   { *h = append(*h, r.(*runReader)) }

func (h *runHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func (h runHeap) Less(i, j int) bool {
	if order := bytes.Compare(h[i].key, h[j].key); order != 0 {
		return order < 0
	}
	return compareSamples(h[i].rest[0], h[j].rest[0]) < 0
}

// leading returns how many samples of the first run come before those of all others.
func (h runHeap) leading() int {
	n := len(h[0].rest)
	for _, other := range h[1:min(len(h), 3)] { // the runner-up is a child of the root
		if bytes.Equal(other.key, h[0].key) {
			n, _ = slices.BinarySearchFunc(h[0].rest[:n], other.rest[0], compareSamples)
		}
	}
	return max(n, 1)
}

// each shows all samples of a sealed spool in order. They are valid during the call.
func (s *spool) each(ctx context.Context, visit func(series.Key, []mapping.Sample) error) error {
	var runs runHeap
	for _, run := range s.runs {
		r := &runReader{from: bufio.NewReaderSize(io.NewSectionReader(run, 0, run.Size()), runBufferBytes)}
		if err := r.next(); err == nil {
			heap.Push(&runs, r)
		} else if !errors.Is(err, io.EOF) {
			return err
		}
	}
	for len(runs) > 0 && ctx.Err() == nil {
		first, n := runs[0], runs.leading()
		if err := visit(first.key, first.rest[:n]); err != nil {
			return err
		}
		first.rest = first.rest[n:]
		if len(first.rest) == 0 {
			if err := first.next(); errors.Is(err, io.EOF) {
				heap.Pop(&runs)
				continue
			} else if err != nil {
				return err
			}
		}
		heap.Fix(&runs, 0)
	}
	return context.Cause(ctx)
}
