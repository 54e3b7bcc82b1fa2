package vector

import "encoding/binary"

// A Code has for each byte its prefix code, plus its length in bits times 2^12. A byte without a code has 0.
type Code = [256]uint16

const (
	// MaxCodeBits is the length of the longest code.
	MaxCodeBits = 11
	// LengthShift is where a code's length begins.
	LengthShift = 12
	// Slack is how many bytes PackCodes and PackShorts may overwrite after their output.
	Slack = 64

	codeStride = 64
)

// PackCodes writes a Huffman stream of zstd: the codes of src from the last to the first, and then a one.
// It returns the size, or zero if a byte has no code. dst needs room for the longest codes, and Slack.
func PackCodes(dst, src []byte, code *Code) (size int) {
	odd := len(src) % codeStride
	bits := fastest.packCodes(dst[:PackedBytes(len(src), MaxCodeBits)+Slack], src[odd:], code)
	if bits < 0 {
		return 0
	}
	pending := uint32(dst[bits/8])
	put := func(entry uint16) {
		length := int(entry >> LengthShift)
		pending |= uint32(entry%(1<<LengthShift)) << (bits % 8)
		binary.LittleEndian.PutUint32(dst[bits/8:], pending)
		pending >>= (bits%8 + length) &^ 7
		bits += length
	}
	for i := odd - 1; i >= 0; i-- {
		if code[src[i]] == 0 {
			return 0
		}
		put(code[src[i]])
	}
	put(1<<LengthShift | 1)
	return (bits + 7) / 8
}

// packCodes takes whole strides, and returns the number of bits, or -1. It fills up the byte after them with zeros.
func packCodes(dst, src []byte, code *Code) (bits int) {
	entries := widen(code)
	return bitsUnlessMissing(joinCodes(dst, src, &entries))
}

// missingCode marks a wide entry that has no code.
const missingCode = 1 << 8

// widen gives each entry its code at the top and its length at the bottom. So it is its own shift count,
// and entries add up to their lengths. What that leaves in the low 12 bits of a word is never written.
func widen(code *Code) (entries [256]uint64) {
	for b, entry := range code {
		length := uint64(entry >> LengthShift)
		entries[b] = uint64(entry)<<(-length&63) | length
		if length == 0 {
			entries[b] = missingCode | 1
		}
	}
	return entries
}

// joinCodes also returns the bits that any sum of four entries has.
func joinCodes(dst, src []byte, entries *[256]uint64) (bits int, seen uint64) {
	var word, waiting uint64
	at := 0
	dst[0] = 0
	for i := len(src); i >= 4; i -= 4 {
		four := src[i-4 : i]
		a, b, c, d := entries[four[3]], entries[four[2]], entries[four[1]], entries[four[0]]
		lengths := a + b + c + d
		word = word>>(lengths&63) | ((a>>(b&63)|b)>>(c&63)|c)>>(d&63) | d
		waiting, seen = waiting+lengths&63, seen|lengths
		binary.LittleEndian.PutUint64(dst[at:at+8], word>>(-waiting&63))
		at, waiting = at+int(waiting/8), waiting%8
	}
	return 8*at + int(waiting), seen
}

func bitsUnlessMissing(bits int, seen uint64) int {
	if seen&(7*missingCode) != 0 { // four of them add up to three bits
		return -1
	}
	return bits
}
