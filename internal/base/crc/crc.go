// Package crc derives one CRC-32C from two others, without reading the data again, as zlib's crc32_combine does.
//
// A CRC is a remainder of polynomials, and each further byte multiplies that of the bytes before it by x^8.
//
//	whole := crc.Join(ofFront, ofTail, int64(len(tail)))
package crc

import "hash/crc32"

// Join returns the checksum of two pieces of data end to end, given their own and the second one's size.
func Join(front, tail uint32, tailBytes int64) uint32 { return shift(front, tailBytes) ^ tail }

// Tail returns the checksum of the last bytes of some data, given those of the whole and of the rest.
func Tail(whole, front uint32, tailBytes int64) uint32 { return shift(front, tailBytes) ^ whole }

// shift multiplies sum by x^(8×bytes).
func shift(sum uint32, bytes int64) uint32 {
	const xToThe8 = 1 << (31 - 8)
	for power := uint32(xToThe8); bytes > 0; bytes, power = bytes/2, multiply(power, power) {
		if bytes%2 == 1 {
			sum = multiply(sum, power)
		}
	}
	return sum
}

// multiply works modulo Castagnoli's polynomial. The highest bit is the constant term.
func multiply(a, b uint32) (product uint32) {
	for ; a != 0; a <<= 1 {
		product ^= b * (a >> 31)
		b = b>>1 ^ crc32.Castagnoli*(b&1)
	}
	return product
}
