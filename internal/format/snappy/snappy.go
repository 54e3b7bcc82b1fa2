// Package snappy decodes Snappy's block format.
//
// A remote write request is made of short literals and copies, in an order that no processor can predict, and the
// library branches on each one's kind and length. This decoder moves 64 bytes for any of them, without a branch.
//
// It accepts and refuses the same blocks as the library:
//
//	content, err := snappy.Decode(buffer, body)
package snappy

//go:generate go run -C ../../dev/asmgen . -pkg snappy -out ../../format/snappy/assembly_amd64.s -stubs ../../format/snappy/assembly_amd64.go

import (
	"encoding/binary"

	"github.com/klauspost/compress/s2"
)

// Decode is s2.Decode. It is faster if dst has the capacity for the block's content.
func Decode(dst, src []byte) ([]byte, error) {
	size, err := s2.DecodedLen(src)
	if !hasAssembly || err != nil || size > cap(dst) {
		return s2.Decode(dst, src)
	}
	if _, header := binary.Uvarint(src); !decodeAll(dst[:size], src[header:]) {
		return s2.Decode(dst, src) // it has the error, or knows the extension that the block uses
	}
	return dst[:size], nil
}

// decodeAll reports whether the elements are sound, and fill dst.
func decodeAll(dst, elements []byte) bool {
	written, read := 0, 0
	for read < len(elements) {
		var ok bool
		written, read = decodeUsual(dst, elements, written, read) // which leaves the last ones
		if written, read, ok = decodeElement(dst, elements, written, read); !ok {
			return false
		}
	}
	return written == len(dst)
}

// The kinds of elements, in the low bits of a tag.
const (
	literal = iota
	nearCopy
	usualCopy
	farCopy
)

// longestInTag is the longest literal whose tag holds its length.
const longestInTag = 60

// decodeElement decodes src[read:] into dst[written:], up to the end of one element.
func decodeElement(dst, src []byte, written, read int) (newWritten, newRead int, ok bool) {
	var head [5]byte
	copy(head[:], src[read:])
	tag := int64(head[0])
	argument := func(bytes int) int64 {
		read += bytes
		return int64(binary.LittleEndian.Uint32(head[1:])) & (1<<(8*bytes) - 1)
	}
	read++
	kind, size, offset := tag&3, tag>>2+1, int64(0)
	switch {
	case kind == literal && size > longestInTag:
		size = argument(int(size-longestInTag)) + 1
	case kind == nearCopy:
		size, offset = tag>>2&7+4, tag>>5<<8|argument(1)
	case kind == usualCopy:
		offset = argument(2)
	case kind == farCopy:
		offset = argument(4)
	}
	if read > len(src) || size > int64(len(dst)-written) || offset > int64(written) {
		return 0, 0, false
	}
	end := written + int(size)
	if kind == literal {
		return end, read + int(size), copy(dst[written:end], src[read:]) == int(size)
	}
	for from := written - int(offset); from < written && written < end; { // a copy may repeat its own output
		written += copy(dst[written:end], dst[from:written])
	}
	return end, read, offset > 0
}
