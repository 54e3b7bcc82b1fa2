package parquet

import (
	"cmp"
	"hash/crc32"
	"slices"

	"github.com/parquet-go/parquet-go/format"
)

// A column collects the finished pages of one column of a row group.
type column struct {
	element format.SchemaElement
	codec   format.CompressionCodec

	dictionary, data pages
	encodings        []format.Encoding
	rows             int64
	statistics       format.Statistics

	scratch []byte // free for building a page
}

type pages struct {
	stored       []byte
	uncompressed int
}

// addPage adds a page that had size bytes before it was compressed.
func (c *column) addPage(encoding format.Encoding, rows, size int, compressed []byte) {
	c.rows += int64(rows)
	nulls := c.statistics.NullCount // a column with nulls has one page
	header := pageHeader{kind: format.DataPage, encoding: encoding, values: rows, nulls: nulls, uncompressed: size}
	c.store(&c.data, header, compressed)
}

func (c *column) setDictionary(entries, size int, compressed []byte) {
	header := pageHeader{kind: format.DictionaryPage, encoding: format.Plain, values: entries, uncompressed: size}
	c.store(&c.dictionary, header, compressed)
}

func (c *column) store(to *pages, header pageHeader, compressed []byte) {
	c.uses(header.encoding)
	header.compressed, header.crc = len(compressed), crc32.ChecksumIEEE(compressed)
	start := len(to.stored)
	to.stored = header.append(to.stored)
	to.uncompressed += len(to.stored) - start + header.uncompressed
	to.stored = append(to.stored, compressed...)
}

func (c *column) size() int { return len(c.dictionary.stored) + len(c.data.stored) }

// uses lists an encoding in the column's metadata.
func (c *column) uses(encoding format.Encoding) {
	if !slices.Contains(c.encodings, encoding) {
		c.encodings = append(c.encodings, encoding)
	}
}

// flush appends the pages to a block, and empties c.
func (c *column) flush(dst []byte) ([]byte, format.ColumnMetaData) {
	metadata := format.ColumnMetaData{
		Type: c.element.Type.V, PathInSchema: []string{c.element.Name},
		Codec: c.codec, Encoding: c.encodings, NumValues: c.rows, Statistics: c.statistics,
		TotalUncompressedSize: int64(c.dictionary.uncompressed + c.data.uncompressed),
		TotalCompressedSize:   int64(c.size()),
		DataPageOffset:        int64(len(dst) + len(c.dictionary.stored)),
	}
	dst = appendUnlessThere(append(dst, c.dictionary.stored...), c.data.stored)
	c.dictionary, c.data = pages{stored: c.dictionary.stored[:0]}, pages{stored: c.data.stored[:0]}
	c.encodings, c.rows, c.statistics = nil, 0, format.Statistics{}
	return dst, metadata
}

// flushColumns flushes all columns of a row group into an empty block.
func flushColumns(block []byte, columns []*column, rows int) ([]byte, format.RowGroup) {
	group := format.RowGroup{NumRows: int64(rows)}
	for _, c := range columns {
		var metadata format.ColumnMetaData
		block, metadata = c.flush(block)
		group.Columns = append(group.Columns, format.ColumnChunk{MetaData: metadata})
		group.TotalByteSize += metadata.TotalUncompressedSize
		group.TotalCompressedSize += metadata.TotalCompressedSize
	}
	return block, group
}

// appendUnlessThere is append, but copies nothing if p follows dst in memory already.
func appendUnlessThere(dst, p []byte) []byte {
	if spare := dst[len(dst):cap(dst)]; len(p) > 0 && len(spare) >= len(p) && &spare[0] == &p[0] {
		return dst[:len(dst)+len(p)]
	}
	return append(dst, p...)
}

// bounds are the least and the greatest value seen, by which readers skip row groups.
type bounds[T cmp.Ordered] struct {
	low, high T
	any       bool
}

func (b *bounds[T]) add(v T) {
	if !b.any {
		*b = bounds[T]{v, v, true}
	}
	b.low, b.high = min(b.low, v), max(b.high, v)
}

func (b *bounds[T]) statistics(plain func(T) []byte) format.Statistics {
	if !b.any {
		return format.Statistics{}
	}
	return format.Statistics{MinValue: plain(b.low), MaxValue: plain(b.high)}
}

func plainInt(v int64) []byte { return le.AppendUint64(nil, uint64(v)) }
