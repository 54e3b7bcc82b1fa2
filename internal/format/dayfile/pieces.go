package dayfile

import (
	"cmp"
	"fmt"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// DefaultBatchBytes is how much EachPiece reads at a time, unless the Index says otherwise.
const DefaultBatchBytes = 4 << 20

// These divide a batch's size. It also ends at so many bytes of keys, or so many rows.
// It reads over a gap of up to so many bytes to save a request.
const keysShare, rowsShare, gapShare = 4, 512, 8

// PiecesBytes is what EachPiece holds beside an Index with the given BatchBytes.
func PiecesBytes(batchBytes int) int64 {
	size := cmp.Or(batchBytes, DefaultBatchBytes)
	return int64(maxDataBytes(size) + 2*(size/keysShare+size/rowsShare*128))
}

func maxDataBytes(size int) int { return size + size/gapShare + maxChunkBytes }

// A batch is some rows, and the reads that bring their chunks.
type batch struct {
	size  int
	rows  []batchRow
	keys  series.Key
	reads []read
	// open has each file's last read, plus one.
	open  []int
	bytes int
	data  []byte
}

type batchRow struct {
	Row
	read int
}

type read struct {
	file       int
	start, end int64
	data       []byte
	hasFailed  bool
}

// EachPiece shows visit each further row with its chunk, which has been decoded and found to be as the row says.
// Both are valid during the call.
func (x *Index) EachPiece(visit func(row *Row, encoded []byte) error) error {
	b := batch{size: cmp.Or(x.BatchBytes, DefaultBatchBytes), open: make([]int, len(x.files))}
	var decoder chunk.Decoder
	for {
		if err := b.fill(x); err != nil || len(b.rows) == 0 {
			return err
		}
		for i := range b.rows {
			row, from := &b.rows[i].Row, b.reads[b.rows[i].read]
			if from.hasFailed {
				continue
			}
			encoded := from.data[row.Offset-from.start:][:row.Size]
			if found, err := decoder.Summarize(encoded); checksum(encoded) != row.Checksum || err != nil || found != row.Summary {
				err := x.files[row.File].blame(damaged(fmt.Sprintf("the chunk at byte %d is not as its index says", row.Offset)))
				if !x.passesOver(row.File, err) {
					return err
				}
				continue
			}
			if err := visit(row, encoded); err != nil {
				return err
			}
		}
	}
}

func (b *batch) fill(x *Index) error {
	b.rows, b.keys, b.reads, b.bytes = b.rows[:0], b.keys[:0], b.reads[:0], 0
	clear(b.open)
	for b.bytes < b.size && len(b.keys) < b.size/keysShare && len(b.rows) < b.size/rowsShare {
		row, err := x.Next()
		if err != nil {
			return err
		} else if row == nil {
			break
		}
		b.add(*row)
	}
	if len(b.data) < b.bytes {
		b.data = make([]byte, min(2*b.bytes, maxDataBytes(b.size)))
	}
	free := b.data
	for i := range b.reads {
		r := &b.reads[i]
		r.data, free = free[:r.end-r.start], free[r.end-r.start:]
		err := x.files[r.file].blame(x.files[r.file].read(r.data, r.start))
		if r.hasFailed = err != nil; r.hasFailed && !x.passesOver(r.file, err) {
			return err
		}
	}
	return nil
}

func (b *batch) add(row Row) {
	if last := b.open[row.File]; last == 0 || row.Offset-b.reads[last-1].end > int64(b.size/gapShare) {
		b.reads = append(b.reads, read{file: row.File, start: row.Offset, end: row.Offset})
		b.open[row.File] = len(b.reads)
	}
	r, end := &b.reads[b.open[row.File]-1], row.Offset+int64(row.Size)
	b.bytes, r.end = b.bytes+int(end-r.end), end
	b.keys = append(b.keys, row.Key...)
	row.Key = b.keys[len(b.keys)-len(row.Key):]
	b.rows = append(b.rows, batchRow{row, b.open[row.File] - 1})
}
