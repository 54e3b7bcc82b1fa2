package dayfile

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"

	"kestrelgrid.example/sluice/internal/base/varint"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// maxTailBytes leaves the directory room for a file of terabytes.
const maxTailBytes = maxSectionIndexBytes + 1<<20

// A File is a day file to be read. Each read may be a request.
type File struct {
	Name string // for errors
	Info
	io.ReaderAt
	// Keeps, if not nil, picks the series that count as being in it.
	Keeps func(series.Key) bool
	// Continues says that its series all come after those of the file before it. One cursor then reads both in turn.
	Continues bool
}

// ReaderBytes is the most that an Index holds for the file, while it reads that.
func (i Info) ReaderBytes() int64 {
	return int64(min(max(i.TailBytes, 0), maxTailBytes)) + min(max(i.Bytes, 0), maxSectionIndexBytes) + 2*maxBlockBytes
}

func (f File) read(p []byte, offset int64) error {
	switch n, err := f.ReadAt(p, offset); {
	case n == len(p):
		return nil
	case err == io.EOF: //nolint:errorlint // as io.ReaderAt gives it
		return damaged("it is cut short")
	default:
		return err
	}
}

// A cursor walks through the rows of one file, and then of the later ones that continue it.
type cursor struct {
	File
	later []File
	day   int64

	// row has no key before the first and after the last.
	row Row
	// These are what is left of the file, of a section's index, and of a block.
	sections     []section
	blocks, rows []byte
	// The section's further chunks lie from offset to end.
	offset, end, nextSectionAt int64

	tail, index, block []byte
}

func (c *cursor) readTail() error {
	if c.TailBytes < footerBytes || c.TailBytes > maxTailBytes || int64(c.TailBytes) > c.Bytes {
		return damaged("its sizes are impossible")
	}
	c.tail = make([]byte, c.TailBytes)
	if err := c.read(c.tail, c.Bytes-int64(c.TailBytes)); err != nil {
		return err
	}
	footer := c.tail[len(c.tail)-footerBytes:]
	day, count, sum, version := int64(order.Uint64(footer)), int(order.Uint32(footer[8:])), order.Uint32(footer[12:]), order.Uint32(footer[16:])
	at := len(c.tail) - footerBytes - count*sectionBytes
	switch {
	case string(footer[20:]) != magic:
		return damaged("it has no footer")
	case version != Version:
		return damaged(fmt.Sprintf("it has version %d, and its catalog is for version %d", version, Version))
	case at < 0 || checksum(c.tail[at:len(c.tail)-uncheckedBytes]) != sum:
		return damaged("its directory has the wrong checksum")
	case sum != c.Checksum || day != c.day:
		return damaged("it is another than the catalog names")
	}
	c.sections = make([]section, count)
	_, err := binary.Decode(c.tail[at:], order, c.sections)
	c.tail = c.tail[:at]
	return err
}

func (c *cursor) nextSection() error {
	s := c.sections[0]
	if c.sections = c.sections[1:]; s.IndexBytes > maxSectionIndexBytes || s.IndexAt < c.nextSectionAt || s.IndexAt > c.Bytes {
		return damaged("its directory is malformed")
	}
	c.offset, c.end, c.nextSectionAt = c.nextSectionAt, s.IndexAt, s.IndexAt+int64(s.IndexBytes)
	if c.blocks = c.tail; len(c.sections) > 0 {
		if c.index == nil {
			c.index = make([]byte, maxSectionIndexBytes)
		}
		c.blocks = c.index[:s.IndexBytes]
		if err := c.read(c.blocks, s.IndexAt); err != nil {
			return err
		}
	}
	if checksum(c.blocks) != s.Checksum {
		return damaged("its index has the wrong checksum")
	}
	return nil
}

func (c *cursor) nextBlock(decompressor *zstd.Decoder) (err error) {
	r := varint.Reader{Rest: c.blocks}
	if c.block, err = decompressor.DecodeAll(r.Bytes(r.Uvarint()), c.block[:0]); err != nil || r.Failed {
		return damaged("a block of its index is malformed")
	}
	c.blocks, c.rows = r.Rest, c.block
	return nil
}

func (c *cursor) nextRow() error {
	r := varint.Reader{Rest: c.rows}
	shared, added, start, duration, count, size := r.Uvarint(), r.Uvarint(), r.Uvarint(), r.Uvarint(), r.Uvarint(), r.Uvarint()
	sums, nanSum := r.Bytes(4+8), uint64(0)
	if count&hasNaNs != 0 {
		nanSum = r.Uvarint()
	}
	suffix := r.Bytes(added)
	const window = uint64(chunk.Window)
	if r.Failed || shared > uint64(len(c.row.Key)) || shared+added == 0 || shared+added > series.MaxKeyBytes ||
		start >= window || duration >= window-start ||
		count>>flagBits-1 >= chunk.MaxSamples || size > uint64(min(maxChunkBytes, c.end-c.offset)) {
		return damaged("a row of its index is malformed")
	}
	c.row.Key, c.rows = append(c.row.Key[:shared], suffix...), r.Rest
	c.row.Summary = chunk.Summary{
		Count: int(count >> flagBits), MinTime: c.day + int64(start), MaxTime: c.day + int64(start+duration),
		Sum: order.Uint64(sums[4:]), NaNSum: nanSum, Contested: count&contested != 0,
	}
	c.row.Offset, c.row.Size, c.row.Checksum = c.offset, int(size), order.Uint32(sums)
	c.offset += int64(size)
	return nil
}

// advance moves to the next row that is kept.
func (c *cursor) advance(decompressor *zstd.Decoder) error {
	for {
		if err := c.step(decompressor); err != nil || c.row.Key == nil || c.Keeps == nil || c.Keeps(c.row.Key) {
			return c.blame(err)
		}
	}
}

func (c *cursor) step(decompressor *zstd.Decoder) (err error) {
	for err == nil && len(c.rows) == 0 {
		switch {
		case c.tail == nil:
			err = c.readTail()
		case len(c.blocks) > 0:
			err = c.nextBlock(decompressor)
		case len(c.sections) > 0:
			err = c.nextSection()
		case len(c.later) > 0:
			c.File, c.later, c.row.File, c.tail, c.nextSectionAt = c.later[0], c.later[1:], c.row.File+1, nil, 0
		default:
			c.row.Key = nil
			return nil
		}
	}
	if err != nil {
		return err
	}
	return c.nextRow()
}

// skipFile makes the next step leave the present file.
func (c *cursor) skipFile() { c.tail, c.sections, c.blocks, c.rows = []byte{}, nil, nil, nil }

func (f File) blame(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", f.Name, err)
}
