package parquet

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/parquet-go/parquet-go/format"
)

// maxBoundBytes keeps long label sets out of the footer.
const maxBoundBytes = 512

// A runColumn is constant along each series: a dictionary entry and one run of
// its index, however many samples the series has.
type runColumn struct {
	snappyColumn
	entries []byte // in the plain encoding
	count   int
	// known, if set, numbers the texts of a column in which they may recur. Arrow
	// reads wrong rows as categories from a dictionary that holds a text twice.
	known map[string]uint32

	indices, present runLengths
	nulls            int64
	ints             bounds[int64]
	low, high        []byte
}

func (c *runColumn) addInt(v int64, rows int) {
	c.entries = le.AppendUint64(c.entries, uint64(v))
	c.count++
	c.addRun(uint32(c.count-1), rows)
	c.ints.add(v)
}

// addText takes nil for null.
func (c *runColumn) addText(text []byte, rows int) {
	if text == nil {
		c.present.add(0, rows)
		c.nulls += int64(rows)
		return
	}
	index, found := c.known[string(text)]
	if !found {
		index = c.addEntry(text)
	}
	c.addRun(index, rows)
}

func (c *runColumn) addRun(index uint32, rows int) {
	c.indices.add(index, rows)
	c.present.add(1, rows)
}

func (c *runColumn) addEntry(text []byte) (index uint32) {
	c.entries = append(le.AppendUint32(c.entries, uint32(len(text))), text...)
	entry := c.entries[len(c.entries)-len(text):]
	if c.count == 0 || bytes.Compare(text, c.low) < 0 {
		c.low = entry
	}
	if c.count == 0 || bytes.Compare(text, c.high) > 0 {
		c.high = entry
	}
	index, c.count = uint32(c.count), c.count+1
	if c.known != nil {
		c.known[string(text)] = index
	}
	return index
}

func (c *runColumn) end() {
	c.statistics = c.ints.statistics(plainInt)
	if c.low != nil && max(len(c.low), len(c.high)) <= maxBoundBytes {
		c.statistics.MinValue, c.statistics.MaxValue = bytes.Clone(c.low), bytes.Clone(c.high)
	}
	c.statistics.NullCount = c.nulls

	page := c.scratch[:0]
	if c.element.RepetitionType.V == format.Optional {
		page = c.present.appendSized(page)
		c.uses(format.RLE)
	}
	if c.count == 0 {
		c.compressPage(format.Plain, c.present.rows(), page)
	} else {
		width := bits.Len(uint(c.count))
		page = c.indices.append(append(page, byte(width)), width)
		c.setDictionary(c.count, len(c.entries), c.compress(c.entries))
		c.compressPage(format.RLEDictionary, c.present.rows(), page)
	}
	c.scratch = page
	clear(c.known)
	*c = runColumn{
		snappyColumn: c.snappyColumn, known: c.known,
		entries: c.entries[:0], indices: c.indices[:0], present: c.present[:0],
	}
}

// runLengths is a sequence in Parquet's run-length encoding. The library's encoder
// wants each row spelled out, which is what makes its writers slow.
type runLengths []runLength

type runLength struct {
	value uint32
	rows  int
}

func (r runLength) append(dst []byte, width int) []byte {
	dst = le.AppendUint32(binary.AppendUvarint(dst, uint64(r.rows)<<1), r.value)
	return dst[:len(dst)-4+(width+7)/8]
}

func (r *runLengths) add(value uint32, rows int) {
	if n := len(*r); n > 0 && (*r)[n-1].value == value {
		(*r)[n-1].rows += rows
		return
	}
	*r = append(*r, runLength{value, rows})
}

// skip drops some rows of the first run.
func (r *runLengths) skip(rows int) {
	(*r)[0].rows -= rows
	if (*r)[0].rows == 0 {
		*r = (*r)[1:]
	}
}

func (r *runLengths) rows() (total int) {
	for _, run := range *r {
		total += run.rows
	}
	return total
}

// append encodes values of the given width in bits.
func (r *runLengths) append(dst []byte, width int) []byte {
	for _, run := range *r {
		dst = run.append(dst, width)
	}
	return dst
}

// appendSized encodes single bits, after the length of their encoding.
func (r *runLengths) appendSized(dst []byte) []byte {
	start := len(dst)
	dst = r.append(le.AppendUint32(dst, 0), 1)
	le.PutUint32(dst[start:], uint32(len(dst)-start-4))
	return dst
}
