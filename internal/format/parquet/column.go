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
	codec   codec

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

// addPage adds a page as it is, which suits one that is bit-packed already.
func (c *column) addPage(encoding format.Encoding, rows int, page []byte) {
	if len(page) > maxLiteral {
		c.compressPage(encoding, rows, page)
		return
	}
	c.compressed = c.codec.literalPrefix(c.compressed[:0], len(page))
	c.store(&c.data, c.nextHeader(encoding, rows, len(page)), c.compressed, page)
}

func (c *column) compressPage(encoding format.Encoding, rows int, page []byte) {
	c.compressed = c.codec.compress(c.compressed[:0], page)
	c.store(&c.data, c.nextHeader(encoding, rows, len(page)), c.compressed, nil)
}

// nextHeader counts a data page's rows, and returns its header.
func (c *column) nextHeader(encoding format.Encoding, rows, size int) pageHeader {
	c.rows += int64(rows)
	nulls := c.statistics.NullCount // a column with nulls has one page
	return pageHeader{kind: format.DataPage, encoding: encoding, values: rows, nulls: nulls, uncompressed: size}
}

func (c *column) setDictionary(entries int, page []byte) {
	c.compressed = c.codec.compress(c.compressed[:0], page)
	header := pageHeader{kind: format.DictionaryPage, encoding: format.Plain, values: entries, uncompressed: len(page)}
	c.store(&c.dictionary, header, c.compressed, nil)
}

// store appends a page, whose compressed form is head and then tail.
func (c *column) store(to *pages, header pageHeader, head, tail []byte) {
	if !slices.Contains(c.encodings, header.encoding) {
		c.encodings = append(c.encodings, header.encoding)
	}
	header.compressed = len(head) + len(tail)
	header.crc = crc32.Update(crc32.ChecksumIEEE(head), crc32.IEEETable, tail)
	start := len(to.stored)
	to.stored = header.append(to.stored)
	to.uncompressed += len(to.stored) - start + header.uncompressed
	to.stored = append(append(to.stored, head...), tail...)
}

// flush appends the pages to the block that begins at dst[start], and empties c.
func (c *column) flush(dst []byte, start int) ([]byte, format.ColumnMetaData) {
	metadata := format.ColumnMetaData{
		Type: c.element.Type.V, PathInSchema: []string{c.element.Name},
		Codec: c.codec.name(), Encoding: c.encodings, NumValues: c.rows, Statistics: c.statistics,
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
