package parquet

import (
	"encoding/binary"
	"math/bits"

	"github.com/parquet-go/bitpack"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"kestrelgrid.example/sluice/internal/model/chunk"
)

// Each long series has a page of timestamps to itself. At that rate the library's
// general encoders for the two things in this file cost a tenth of the writing.

// A pageHeader is the fields of a format.PageHeader that the Encoder uses.
type pageHeader struct {
	kind     format.PageType
	encoding format.Encoding
	values   int
	nulls    int64

	uncompressed, compressed int
	crc                      uint32
}

// append appends h in Thrift's compact protocol.
func (h pageHeader) append(dst []byte) []byte {
	dst = appendInt32Fields(dst, int32(h.kind), int32(h.uncompressed), int32(h.compressed), int32(h.crc))
	if h.kind == format.DictionaryPage {
		dst = appendField(dst, 3, thrift.STRUCT) // dictionary_page_header
		dst = appendInt32Fields(dst, int32(h.values), int32(h.encoding))
		return append(dst, endOfStruct, endOfStruct)
	}
	dst = appendField(dst, 1, thrift.STRUCT) // data_page_header
	dst = appendInt32Fields(dst, int32(h.values), int32(h.encoding), int32(format.RLE), int32(format.RLE))
	dst = appendField(dst, 1, thrift.STRUCT) // statistics
	dst = binary.AppendVarint(appendField(dst, 3, thrift.I64), h.nulls)
	return append(dst, endOfStruct, endOfStruct, endOfStruct)
}

const endOfStruct = byte(thrift.STOP)

// appendField begins the field whose number is ahead of the last one's by so much.
func appendField(dst []byte, ahead byte, kind thrift.Type) []byte {
	return append(dst, ahead<<4|byte(kind))
}

// appendInt32Fields appends fields whose numbers follow one another.
func appendInt32Fields(dst []byte, values ...int32) []byte {
	for _, v := range values {
		dst = binary.AppendVarint(appendField(dst, 1, thrift.I32), int64(v))
	}
	return dst
}

// DELTA_BINARY_PACKED has blocks of differences. A block is its least difference, a
// width for each of its parts, and the parts, packed. Every block but an even
// column's is small, so that a gap widens few differences.
const (
	blockDeltas, evenBlockDeltas = 128, 2048
	blockParts                   = 4
	partDeltas                   = blockDeltas / blockParts
)

// appendDeltas appends integers, of which there must be some, as DELTA_BINARY_PACKED.
func appendDeltas(dst []byte, x []int64) []byte {
	if step, even := chunk.Spacing(x); even {
		dst = appendDeltaHeader(dst, evenBlockDeltas, x)
		for left := len(x) - 1; left > 0; left -= evenBlockDeltas {
			dst = append(binary.AppendVarint(dst, step), make([]byte, blockParts)...)
		}
		return dst
	}
	dst = appendDeltaHeader(dst, blockDeltas, x)
	for i := 0; i < len(x)-1; i += blockDeltas {
		dst = appendDeltaBlock(dst, x[i:min(i+blockDeltas+1, len(x))])
	}
	return dst
}

func appendDeltaHeader(dst []byte, block uint64, x []int64) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, block), blockParts)
	return binary.AppendVarint(binary.AppendUvarint(dst, uint64(len(x))), x[0])
}

// appendDeltaBlock appends the differences between neighbours in x.
func appendDeltaBlock(dst []byte, x []int64) []byte {
	var block [blockDeltas]int64
	deltas, least := block[:len(x)-1], x[1]-x[0]
	for i, next := range x[1:] {
		deltas[i] = next - x[i]
		least = min(least, deltas[i])
	}
	dst = binary.AppendVarint(dst, least)
	widths := len(dst)
	dst = append(dst, make([]byte, blockParts)...)
	for i := 0; i < len(deltas); i += partDeltas {
		var all int64
		used := deltas[i:min(i+partDeltas, len(deltas))]
		for j := range used {
			used[j] -= least
			all |= used[j]
		}
		width, at := bits.Len64(uint64(all)), len(dst)
		dst = append(dst, make([]byte, width*partDeltas/8)...)
		dst[widths+i/partDeltas] = byte(width)
		bitpack.Pack(dst[at:], block[i:i+partDeltas], uint(width))
	}
	return dst
}
