package parquet

import (
	"encoding/binary"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// Each long series has a page of timestamps to itself. At that rate the reflection
// in the library's Thrift encoder would be a good part of the writing.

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
