package parquet

import (
	"bytes"
	"errors"
	"io"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// fastparquet ends each data page with eight zeros, and does not fill up the last group of eight
// bit-packed indices. Other readers stop at the page's last value, but the library decodes all its bytes.
const (
	byFastparquet = "fastparquet"
	pagePadding   = "\x00\x00\x00\x00\x00\x00\x00\x00"
	// groupBytes is the most that a group takes. Zeros beyond it are read as runs of no indices.
	groupBytes = 8 * 4
)

// A mendedChunk is a column chunk of fastparquet's, in memory, with pages that the library can decode.
type mendedChunk struct {
	*parquet.FileColumnChunk
	start int64
	pages *bytes.Reader
}

func (c mendedChunk) Pages() parquet.Pages { return c.PagesFrom(c) }

func (c mendedChunk) ReadAt(p []byte, at int64) (int, error) { return c.pages.ReadAt(p, at-c.start) }

// mendChunk returns a chunk in place of one that needs it. It changes the size in
// metadata, which is the library's own record of the chunk, so it may be called only once for each.
func mendChunk(file *parquet.File, chunk parquet.ColumnChunk, metadata *format.ColumnMetaData) (parquet.ColumnChunk, error) {
	if metadata.DictionaryPageOffset == 0 && metadata.Type != format.Int96 && metadata.Type != format.ByteArray {
		return chunk, nil
	}
	start := columnStart(metadata)
	stored, err := io.ReadAll(io.NewSectionReader(file, start, metadata.TotalCompressedSize))
	var pages []byte
	for err == nil && len(stored) > 0 {
		pages, stored, err = appendMendedPage(pages, stored, metadata.Codec)
	}
	metadata.TotalCompressedSize = int64(len(pages))
	return mendedChunk{chunk.(*parquet.FileColumnChunk), start, bytes.NewReader(pages)}, err
}

// appendMendedPage moves the first page of stored to dst.
func appendMendedPage(dst, stored []byte, compression format.CompressionCodec) (_, rest []byte, err error) {
	var header format.PageHeader
	fields := new(thrift.CompactProtocol).NewReaderFromBytes(stored)
	if err := thrift.NewDecoder(fields).Decode(&header); err != nil {
		return nil, nil, err
	}
	end := fields.BytesRead() + int(header.CompressedPageSize)
	if header.CompressedPageSize < 0 || end > len(stored) {
		return nil, nil, errors.New("a page is longer than its column")
	}
	if header.Type != format.DataPage || header.CRC != 0 { // fastparquet writes no CRC
		return append(dst, stored[:end]...), stored[end:], nil
	}
	if compression == format.Lz4 { // fastparquet writes raw blocks under that name, which the library only reads
		compression = format.Lz4Raw
	}
	codec := parquet.LookupCompressionCodec(compression)
	page, err := codec.Decode(nil, stored[fields.BytesRead():end])
	if err != nil {
		return nil, nil, err
	}
	if header.DataPageHeader.V.Encoding == format.Plain {
		page = bytes.TrimSuffix(page, []byte(pagePadding))
	} else {
		page = append(page, make([]byte, groupBytes)...)
	}
	compressed, err := codec.Encode(nil, page)
	if err != nil {
		return nil, nil, err
	}
	header.UncompressedPageSize, header.CompressedPageSize = int32(len(page)), int32(len(compressed))
	encoded, err := thrift.Marshal(new(thrift.CompactProtocol), &header)
	return append(append(dst, encoded...), compressed...), stored[end:], err
}
