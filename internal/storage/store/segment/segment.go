// Package segment reads and writes the immutable files that hold sealed samples.
//
// A segment is written in one pass. Its chunks are interleaved with the pages of
// three trees: the series and their fragments' summaries, the postings, and the
// digests. A Bloom filter of its keys follows. The store's manifest keeps the
// Info that locates all these, so opening a segment reads nothing, and each byte
// is vouched for by a chain of checksums that starts in the manifest.
package segment

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/digest"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

var (
	le = binary.LittleEndian
	be = binary.BigEndian
)

// Info describes a segment.
type Info struct {
	Size             int64
	MinTime, MaxTime int64
	Series, Samples  int64
	LongestKey       int

	Index, Postings, Digests tree.Root
	Filter                   tree.Block
}

// Overlaps reports whether the segment may hold samples from start to end.
func (i *Info) Overlaps(start, end int64) bool { return i.MinTime <= end && start <= i.MaxTime }

// CursorBytes returns the most that a Cursor holds, apart from what it reads ahead.
func (i *Info) CursorBytes() int { return int(i.Index.CursorBytes) + i.LongestKey*5/4 + groupSpan/8 }

// A Segment is an open file. It is safe for concurrent use.
type Segment struct {
	Info
	// The kernel reads ahead on bulk alone. If it did so on file, it would take
	// scattered reads for sequential ones, and fetch most of the segment.
	file, bulk *disk.File
}

// Open opens the file that info describes.
func Open(fs vfs.FS, path string, info Info) (*Segment, error) {
	file, err := disk.Open(fs, path, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	bulk, err := disk.Open(fs, path)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	s := &Segment{info, file, bulk}
	if file.Size != info.Size {
		s.Close()
		return nil, disk.Corrupt(path, "it has %d bytes, not %d", file.Size, info.Size)
	}
	return s, nil
}

// Close closes the file. Nothing can be lost by then, so there is no error.
func (s *Segment) Close() { _, _ = s.file.Close(), s.bulk.Close() }

// appendTime appends t so that bytes order as times do.
func appendTime(dst []byte, t int64) []byte { return be.AppendUint64(dst, uint64(t)^1<<63) }

// In the tree of digests, a key is a cell's width and start, and a value is its
// uint64 sum and varint count.
const cellKeyBytes = 4 + 8

func appendCellKey(dst []byte, width, start int64) []byte {
	return appendTime(be.AppendUint32(dst, uint32(width)), start)
}

// A CellReader is a digest.Source for one goroutine.
type CellReader struct {
	segment *Segment
	cursor  tree.Cursor
	key     []byte
}

// Cells returns a reader of the segment's digests.
func (s *Segment) Cells() *CellReader {
	r := &CellReader{segment: s}
	r.cursor.Reset(s.file, s.Digests, 0)
	return r
}

// AppendCells implements digest.Source.
func (r *CellReader) AppendCells(dst []digest.Cell, width, start, end int64) ([]digest.Cell, error) {
	if !r.segment.Overlaps(start, end+width-1) {
		return dst, nil
	}
	r.key = appendCellKey(r.key[:0], width, start)
	err := r.cursor.Seek(r.key)
	for ; err == nil && r.cursor.Valid(); err = r.cursor.Next() {
		r.key = r.cursor.AppendKey(r.key[:0])
		value := r.cursor.Value()
		if len(r.key) != cellKeyBytes || len(value) < 8 {
			return nil, disk.Corrupt(r.segment.file.Path, "malformed digest")
		}
		t := int64(be.Uint64(r.key[4:]) ^ 1<<63)
		if int64(be.Uint32(r.key)) != width || t > end {
			break
		}
		count, _ := binary.Varint(value[8:])
		dst = append(dst, digest.Cell{Start: t, Digest: digest.Digest{Count: count, Sum: le.Uint64(value)}})
	}
	return dst, err
}
