package dayfile

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// WriterBytes is the most that a Writer holds: an index that has grown by steps, two blocks and the compressor.
const WriterBytes = maxSectionIndexBytes*5/4 + 2*maxBlockBytes + 1<<20

// A Writer writes one file, from start to end.
type Writer struct {
	out        io.Writer
	day        int64
	compressor *zstd.Encoder

	written           int64
	last              series.Cursor
	block, compressed []byte
	index             []byte
	sections          []section
}

// NewWriter returns a Writer for the day that begins at that time. It writes nothing before the first Add.
func NewWriter(out io.Writer, day int64) *Writer {
	compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithWindowSize(blockBytes), zstd.WithLowerEncoderMem(true), zstd.WithEncoderCRC(false)) // the options are valid
	return &Writer{out: out, day: day, compressor: compressor}
}

// Add appends a piece, which must lie after the last.
func (w *Writer) Add(key series.Key, s chunk.Summary, encoded []byte) error {
	if s.MinTime < w.day || s.MaxTime >= w.day+chunk.Window || len(encoded) > maxChunkBytes ||
		w.last.Covers(series.Cursor{Key: key, Time: s.MinTime}) {
		return fmt.Errorf("a piece of %v from %d to %d does not belong here in a day file", key, s.MinTime, s.MaxTime)
	}
	if len(w.block) >= blockBytes {
		w.endBlock()
	}
	if len(w.index) >= sectionIndexBytes {
		if err := w.endSection(); err != nil {
			return err
		}
	}
	w.addRow(key, s, encoded)
	w.last.Set(series.Cursor{Key: key, Time: s.MaxTime})
	return w.write(encoded)
}

func (w *Writer) addRow(key series.Key, s chunk.Summary, encoded []byte) {
	shared := 0
	for len(w.block) > 0 && shared < min(len(key), len(w.last.Key)) && key[shared] == w.last.Key[shared] {
		shared++
	}
	count := s.Count << flagBits
	if s.Contested {
		count |= contested
	}
	if s.NaNSum != 0 {
		count |= hasNaNs
	}
	for _, n := range [...]int{shared, len(key) - shared, int(s.MinTime - w.day), int(s.MaxTime - s.MinTime), count, len(encoded)} {
		w.block = binary.AppendUvarint(w.block, uint64(n))
	}
	w.block = order.AppendUint64(order.AppendUint32(w.block, checksum(encoded)), s.Sum)
	if s.NaNSum != 0 {
		w.block = binary.AppendUvarint(w.block, s.NaNSum)
	}
	w.block = append(w.block, key[shared:]...)
}

func (w *Writer) endBlock() {
	w.compressed = w.compressor.EncodeAll(w.block, w.compressed[:0])
	w.index = append(binary.AppendUvarint(w.index, uint64(len(w.compressed))), w.compressed...)
	w.block = w.block[:0]
}

func (w *Writer) endSection() error {
	index := w.index
	w.sections, w.index = append(w.sections, section{w.written, uint32(len(index)), checksum(index)}), index[:0]
	return w.write(index)
}

func (w *Writer) write(data []byte) error {
	w.written += int64(len(data))
	_, err := w.out.Write(data)
	return err
}

// Size returns how many bytes have been written.
func (w *Writer) Size() int64 { return w.written }

// Finish ends the file.
func (w *Writer) Finish() (Info, error) {
	tailAt := w.written
	if len(w.block) > 0 {
		w.endBlock()
	}
	if err := w.endSection(); err != nil {
		return Info{}, err
	}
	end, _ := binary.Append(nil, order, w.sections) // their size is fixed
	end = order.AppendUint32(order.AppendUint64(end, uint64(w.day)), uint32(len(w.sections)))
	sum := checksum(end)
	err := w.write(append(order.AppendUint32(order.AppendUint32(end, sum), Version), magic...))
	return Info{Bytes: w.written, TailBytes: int(w.written - tailAt), Checksum: sum}, err
}
