package parquet

import (
	"bytes"
	"cmp"
	"hash/crc32"
	"slices"

	"github.com/parquet-go/parquet-go/encoding/thrift"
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
	header     format.PageHeader
	headerText bytes.Buffer
	thrift     *thrift.Encoder
}

type pages struct {
	stored       []byte
	uncompressed int
}

// A compressor appends page to dst in Snappy's block format.
type compressor func(dst, page []byte) []byte

func (c *column) init(element format.SchemaElement) {
	c.element = element
	c.thrift = thrift.NewEncoder(new(thrift.CompactProtocol).NewWriter(&c.headerText))
}

func (c *column) addPage(encoding format.Encoding, rows int, page []byte, compress compressor) {
	c.header = format.PageHeader{Type: format.DataPage, DataPageHeader: thrift.New(format.DataPageHeader{
		NumValues: int32(rows), Encoding: encoding, DefinitionLevelEncoding: format.RLE, RepetitionLevelEncoding: format.RLE,
		Statistics: format.Statistics{NullCount: c.statistics.NullCount}, // a column with nulls has one page
	})}
	c.rows += int64(rows)
	c.store(&c.data, encoding, page, compress)
}

func (c *column) setDictionary(entries int, page []byte, compress compressor) {
	c.header = format.PageHeader{Type: format.DictionaryPage, DictionaryPageHeader: thrift.New(format.DictionaryPageHeader{
		NumValues: int32(entries), Encoding: format.Plain,
	})}
	c.store(&c.dictionary, format.Plain, page, compress)
}

func (c *column) store(to *pages, encoding format.Encoding, page []byte, compress compressor) {
	if !slices.Contains(c.encodings, encoding) {
		c.encodings = append(c.encodings, encoding)
	}
	c.compressed = compress(c.compressed[:0], page)
	c.header.UncompressedPageSize, c.header.CompressedPageSize = int32(len(page)), int32(len(c.compressed))
	c.header.CRC = int32(crc32.ChecksumIEEE(c.compressed))
	c.headerText.Reset()
	must(c.thrift.Encode(&c.header))
	to.stored = append(append(to.stored, c.headerText.Bytes()...), c.compressed...)
	to.uncompressed += c.headerText.Len() + len(page)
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
