package readproto

import (
	"encoding/binary"
	"hash/crc32"
	"math"

	"kestrelgrid.example/sluice/internal/format/protofield"
	"kestrelgrid.example/sluice/internal/model/chunk"
)

// StreamedContentType is matched by Prometheus's client as it stands, space included.
const StreamedContentType = "application/x-streamed-protobuf; proto=prometheus.ChunkedReadResponse"

const (
	// element is the repeated field of a ReadResponse, a QueryResult and a ChunkedReadResponse.
	element       = 1<<3 | protofield.Bytes
	responseQuery = 2<<3 | protofield.Varint
	seriesChunk   = 2<<3 | protofield.Bytes

	chunkMinTime  = 1<<3 | protofield.Varint
	chunkMaxTime  = 2<<3 | protofield.Varint
	chunkEncoding = 3<<3 | protofield.Varint
	chunkData     = 4<<3 | protofield.Bytes
	encodingXOR   = 1

	// samplesPerChunk is Prometheus's own aim. Longer XOR chunks are no smaller.
	samplesPerChunk = 120
)

// Lengths are filled in when their content is complete, as varints padded to a fixed size.
const (
	chunkLengthBytes = 2
	lengthBytes      = 4
	checksumBytes    = 4

	// MaxBytes is the longest element or frame.
	MaxBytes = 1<<(7*lengthBytes) - 1
	// FramingBytes bounds what this file's Begin and End functions add to one series.
	FramingBytes = 32
)

// MaxDataBytes bounds what AppendData appends for n samples.
func MaxDataBytes(n int) int { return 64 + n*protofield.MaxSampleBytes }

// AppendData appends the fields that hold samples in a series of the given form.
// They follow its labels, or the fields of its earlier samples.
func (t ResponseType) AppendData(dst []byte, s chunk.Samples) []byte {
	if t == Samples {
		for i, at := range s.Times {
			dst = protofield.AppendSample(dst, at, math.Float64bits(s.Values[i]))
		}
		return dst
	}
	for i := 0; i < s.Len(); i += samplesPerChunk {
		part := s.Slice(i, min(i+samplesPerChunk, s.Len()))
		dst = append(dst, byte(seriesChunk), 0, 0)
		start := len(dst)
		dst = protofield.AppendVarint(dst, chunkMinTime, part.Times[0])
		dst = protofield.AppendVarint(dst, chunkMaxTime, part.Times[part.Len()-1])
		dst = append(dst, byte(chunkEncoding), encodingXOR, byte(chunkData), 0, 0)
		data := len(dst)
		dst = appendXOR(dst, part)
		putLength(dst[data-chunkLengthBytes:data], len(dst)-data)
		putLength(dst[start-chunkLengthBytes:start], len(dst)-start)
	}
	return dst
}

// BeginElement starts a query's result, or a series, at the end of dst.
func BeginElement(dst []byte) []byte { return append(dst, byte(element), 0, 0, 0, 0) }

// EndElement completes an element, given all its bytes.
func EndElement(whole []byte) { putLength(whole[1:1+lengthBytes], len(whole)-1-lengthBytes) }

// BeginFrame starts a frame of the streamed response, and its series. A frame has
// exactly one: Prometheus's client drops any others, and panics if there is none.
func BeginFrame(dst []byte) []byte {
	return BeginElement(append(dst, make([]byte, lengthBytes+checksumBytes)...))
}

// EndFrame completes the frame that begins at dst[start], which answers the query with the given index.
func EndFrame(dst []byte, start, query int) []byte {
	EndElement(dst[start+lengthBytes+checksumBytes:])
	dst = protofield.AppendVarint(dst, responseQuery, int64(query))
	frame := dst[start:]
	payload := frame[lengthBytes+checksumBytes:]
	putLength(frame[:lengthBytes], len(payload))
	binary.BigEndian.PutUint32(frame[lengthBytes:], checksum(payload))
	return dst
}

// AppendBrokenFrame appends a frame with a wrong checksum, which holds a failure's
// text. The protocol has no other way to fail that survives a proxy: a body that
// ends between frames is a success.
func AppendBrokenFrame(dst []byte, failure error) []byte {
	text := []byte("sluice: " + failure.Error())
	dst = binary.AppendUvarint(dst, uint64(len(text)))
	return append(binary.BigEndian.AppendUint32(dst, ^checksum(text)), text...)
}

func checksum(payload []byte) uint32 {
	return crc32.Checksum(payload, crc32.MakeTable(crc32.Castagnoli))
}

// putLength writes n as a varint that fills dst.
func putLength(dst []byte, n int) {
	for i := range dst {
		dst[i] = byte(n>>(7*i)) | 0x80
	}
	dst[len(dst)-1] &^= 0x80
}
