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

	dictionary, data pages
	encodings        []format.Encoding
	rows             int64
	statistics       format.Statistics

	scratch    []byte // free for building a page
	compressed []byte
}

type pages struct {
	stored       []byte
	uncompressed int
}

// A compressor appends page to dst in Snappy's block format.
type compressor func(dst, page []byte) []byte

func (c *column) addPage(encoding format.Encoding, rows int, page []byte, compress compressor) {
	c.rows += int64(rows)
	// A column with nulls has one page.
	c.store(&c.data, pageHeader{kind: format.DataPage, encoding: encoding, values: rows, nulls: c.statistics.NullCount}, page, compress)
}

func (c *column) setDictionary(entries int, page []byte, compress compressor) {
	c.store(&c.dictionary, pageHeader{kind: format.DictionaryPage, encoding: format.Plain, values: entries}, page, compress)
}

func (c *column) store(to *pages, header pageHeader, page []byte, compress compressor) {
	if !slices.Contains(c.encodings, header.encoding) {
		c.encodings = append(c.encodings, header.encoding)
	}
	c.compressed = compress(c.compressed[:0], page)
	header.uncompressed, header.compressed, header.crc = len(page), len(c.compressed), crc32.ChecksumIEEE(c.compressed)
	start := len(to.stored)
	to.stored = header.append(to.stored)
	to.uncompressed += len(to.stored) - start + len(page)
	to.stored = append(to.stored, c.compressed...)
}

// flush appends the pages to the block that begins at dst[start], and empties c.
func (c *column) flush(dst []byte, start int) ([]byte, format.ColumnMetaData) {
	metadata := format.ColumnMetaData{
		Type: c.element.Type.V, PathInSchema: []string{c.element.Name},
		Codec: format.Snappy, Encoding: c.encodings, NumValues: c.rows, Statistics: c.statistics,
		TotalUncompressedSize: int64(c.dictionary.uncompressed + c.data.uncompressed),
		TotalCompressedSize:   int64(len(c.dictionary.stored) + len(c.data.stored)),
		DataPageOffset:        int64(len(dst) - start + len(c.dictionary.stored)),
	}
	dst = append(append(dst, c.dictionary.stored...), c.data.stored...)
	c.dictionary, c.data = pages{stored: c.dictionary.stored[:0]}, pages{stored: c.data.stored[:0]}
	c.encodings, c.rows, c.statistics = nil, 0, format.Statistics{}
	return dst, metadata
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
