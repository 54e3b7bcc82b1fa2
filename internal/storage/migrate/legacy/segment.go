package legacy

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

// readAheadBytes is small, since all of a store's 60 segments are read at once. The kernel reads further.
const readAheadBytes = 16 << 10

// An entry of the index is a byte of flags and some fragments. Its key is the
// series' key and a suffix, which is shorter in the series' last entry.
const (
	lastOfSeries    = 1 << 1
	lastSuffixBytes = 2
	timeSuffixBytes = 9
)

// Offsets in a fragment.
const (
	atMaxTime     = 0  // int64
	atDuration    = 8  // uint32
	atCount       = 12 // uint16, and contestedBit
	atSum         = 14 // uint64
	atNaNSum      = 22 // uint64
	atPlace       = 30 // uint64: the chunk's offset<<16 | its size
	atChecksum    = 38 // uint32
	fragmentBytes = 42

	contestedBit = 1 << 15
)

// A segment walks a segment file's index, and yields each fragment as a piece.
type segment struct {
	file   *disk.File
	index  tree.Cursor
	chunks tree.Reader

	next      int64 // the ordinal of the next entry
	key       series.Key
	fragments []byte // what is left of the current entry
	encoded   []byte
	record    stream.Record
}

func openSegment(fs vfs.FS, path string, record segmentRecord) (*segment, error) {
	file, err := disk.Open(fs, path)
	if err != nil {
		return nil, err
	}
	if file.Size != record.Info.Size {
		return nil, errors.Join(disk.Corrupt(path, "it has %d bytes, not %d", file.Size, record.Info.Size),
			file.Close())
	}
	s := &segment{file: file, chunks: tree.NewReader(file, nil, readAheadBytes)}
	s.index.Reset(file, record.Info.Index, readAheadBytes)
	return s, nil
}

func (s *segment) Next() (_ stream.Record, err error) {
	if len(s.fragments) == 0 {
		if err := s.nextEntry(); err != nil {
			return nil, err
		}
	}
	f := s.fragments[:fragmentBytes]
	s.fragments = s.fragments[fragmentBytes:]

	place := le.Uint64(f[atPlace:])
	block := tree.Block{Offset: int64(place >> 16), Size: uint32(uint16(place)), Checksum: le.Uint32(f[atChecksum:])}
	if s.encoded, err = s.chunks.Read(block, s.encoded); err != nil {
		return nil, err
	}
	count, maxTime := le.Uint16(f[atCount:]), int64(le.Uint64(f[atMaxTime:]))
	summary := chunk.Summary{
		Count:     int(count &^ contestedBit),
		MinTime:   maxTime - int64(le.Uint32(f[atDuration:])),
		MaxTime:   maxTime,
		Sum:       le.Uint64(f[atSum:]),
		NaNSum:    le.Uint64(f[atNaNSum:]),
		Contested: count&contestedBit != 0,
	}
	s.record = stream.AppendPiece(s.record[:0], s.key, summary, s.encoded)
	return s.record, nil
}

func (s *segment) nextEntry() error {
	if err := s.index.Goto(s.next); err != nil {
		return err
	}
	if !s.index.Valid() {
		return io.EOF
	}
	s.next++
	key, value := s.index.AppendKey(s.key[:0]), s.index.Value()
	suffix := timeSuffixBytes
	if len(value) > 0 && value[0]&lastOfSeries != 0 {
		suffix = lastSuffixBytes
	}
	if len(key) <= suffix || len(value) <= 1 || (len(value)-1)%fragmentBytes != 0 {
		return disk.Corrupt(s.file.Path, "a malformed entry in the index")
	}
	s.key, s.fragments = key[:len(key)-suffix], value[1:]
	return nil
}

func (s *segment) Close() { _ = s.file.Close() } // it was only read
