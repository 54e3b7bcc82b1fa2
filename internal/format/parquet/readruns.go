package parquet

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// nullCell stands for the index of a null.
const nullCell = math.MaxUint32

var errMalformedRuns = errors.New("a page is malformed")

// cellRuns is a runColumn, read back. The library would spell out each row's index,
// which costs more than decoding the samples does.
type cellRuns struct {
	cells [][]byte
	runs  runLengths // of indices into cells
}

func (c *cellRuns) cell(index uint32) []byte {
	if index == nullCell {
		return nil
	}
	return c.cells[index]
}

// readCellRuns reads the pages of a column that an Encoder wrote.
func readCellRuns(src io.ReaderAt, column *format.ColumnMetaData, optional bool, rows int64) (c cellRuns, err error) {
	stored := make([]byte, column.TotalCompressedSize)
	if _, err := src.ReadAt(stored, columnStart(column)); err != nil {
		return c, err
	}
	for len(stored) > 0 && err == nil {
		var header format.PageHeader
		var page []byte
		page, stored, err = cutPage(stored, column.Codec, &header)
		switch {
		case err != nil:
		case header.Type == format.DictionaryPage:
			c.cells = make([][]byte, 0, min(max(int(header.DictionaryPageHeader.V.NumValues), 0), len(page)))
			err = c.readDictionary(page, column.Type)
		default:
			err = c.readIndices(page, optional, int(header.DataPageHeader.V.NumValues))
		}
	}
	if err == nil && int64(c.runs.rows()) != rows {
		err = errors.New("it differs in length from its row group")
	}
	return c, err
}

func columnStart(column *format.ColumnMetaData) int64 {
	if column.DictionaryPageOffset > 0 {
		return min(column.DictionaryPageOffset, column.DataPageOffset)
	}
	return column.DataPageOffset
}

// cutPage splits off the first page, and returns it decompressed.
func cutPage(stored []byte, codec format.CompressionCodec, header *format.PageHeader) (page, rest []byte, err error) {
	fields := new(thrift.CompactProtocol).NewReaderFromBytes(stored)
	if err := thrift.NewDecoder(fields).Decode(header); err != nil {
		return nil, nil, err
	}
	rest = stored[fields.BytesRead():]
	if header.CompressedPageSize < 0 || int(header.CompressedPageSize) > len(rest) {
		return nil, nil, errMalformedRuns
	}
	page, rest = rest[:header.CompressedPageSize], rest[header.CompressedPageSize:]
	if crc32.ChecksumIEEE(page) != uint32(header.CRC) {
		return nil, nil, errors.New("a page does not match its CRC")
	}
	page, err = parquet.LookupCompressionCodec(codec).Decode(nil, page)
	return page, rest, err
}

func (c *cellRuns) readDictionary(page []byte, kind format.Type) (err error) {
	for len(page) > 0 && err == nil {
		var cell []byte
		if kind == format.Int64 {
			cell, page, err = cutBytes(page, 8)
		} else {
			cell, page, err = cutSized(page)
		}
		c.cells = append(c.cells, cell)
	}
	return err
}

// readIndices reads a data page, which has indices only for the rows that are present.
func (c *cellRuns) readIndices(page []byte, optional bool, rows int) (err error) {
	present := runLengths{{1, rows}}
	if optional {
		var levels []byte
		levels, page, err = cutSized(page)
		if err == nil {
			present, err = parseRunLengths(levels, 1)
		}
	}
	var indices runLengths
	if err == nil && len(page) > 0 {
		indices, err = parseRunLengths(page[1:], int(page[0]))
	}
	if err != nil {
		return err
	}
	c.runs = slices.Grow(c.runs, len(indices)+len(present))
	for _, run := range present {
		if run.value == 0 {
			c.runs.add(nullCell, run.rows)
			continue
		}
		for left := run.rows; left > 0; {
			if len(indices) == 0 || int(indices[0].value) >= len(c.cells) {
				return errMalformedRuns
			}
			n := min(left, indices[0].rows)
			c.runs.add(indices[0].value, n)
			indices.skip(n)
			left -= n
		}
	}
	return nil
}

// parseRunLengths undoes runLengths.append.
func parseRunLengths(src []byte, width int) (runs runLengths, err error) {
	runs = make(runLengths, 0, len(src)/4)
	for len(src) > 0 {
		head, n := binary.Uvarint(src)
		if bitPacked := head&1 == 1; n <= 0 || bitPacked || head == 0 || head > math.MaxUint32 || width > 32 {
			return nil, errMalformedRuns
		}
		var text []byte
		text, src, err = cutBytes(src[n:], (width+7)/8)
		if err != nil {
			return nil, err
		}
		var value [4]byte
		copy(value[:], text)
		runs = append(runs, runLength{le.Uint32(value[:]), int(head >> 1)})
	}
	return runs, nil
}

// cutSized splits off bytes that follow their length.
func cutSized(src []byte) (first, rest []byte, err error) {
	size, src, err := cutBytes(src, 4)
	if err != nil {
		return nil, nil, err
	}
	return cutBytes(src, int(le.Uint32(size)))
}

func cutBytes(src []byte, n int) (first, rest []byte, err error) {
	if n > len(src) {
		return nil, nil, errMalformedRuns
	}
	return src[:n], src[n:], nil
}
