package zstdframe

import (
	"math/bits"
	"slices"
)

// A sequence is some literals, and then a match of that length with what lies offset bytes back.
type sequence struct{ literals, length, offset uint32 }

const minMatch = 3

// The numbers of a sequence, in the order of their tables. Each is written as a symbol and some extra bits.
const (
	literalsField = iota
	offsetField
	lengthField
	fields
)

type splitSequence struct {
	extra     uint64
	extraBits uint8
	symbols   [fields]uint8
}

// A sequenceWriter holds the scratch space for a block's section of sequences (section 3.1.1.3.2).
type sequenceWriter struct {
	split  []splitSequence
	tables [fields]fseTable
}

func (w *sequenceWriter) append(dst []byte, sequences []sequence) []byte {
	dst = appendCount(dst, len(sequences))
	if len(sequences) == 0 {
		return dst
	}
	counts := w.splitAll(sequences)
	modes := len(dst)
	dst = append(dst, 0)
	for field := range fields {
		var mode byte
		dst, mode = w.tables[field].build(dst, &counts[field], len(sequences))
		dst[modes] |= mode << (6 - 2*field)
	}
	return w.appendStream(dst)
}

func appendCount(dst []byte, n int) []byte {
	const twoBytes, threeBytes = 0x80, 0x7F00
	switch {
	case n < twoBytes:
		return append(dst, byte(n))
	case n < threeBytes:
		return append(dst, byte(n>>8|twoBytes), byte(n))
	}
	return le.AppendUint16(append(dst, 0xFF), uint16(n-threeBytes))
}

// splitAll fills w.split, and counts the symbols.
func (w *sequenceWriter) splitAll(sequences []sequence) (counts [fields][maxSymbols]int32) {
	// Offsets up to 3 stand for recent ones. Only the latest is used, and never that of an earlier block.
	const recentOffsets, latestOffset = 3, 1
	w.split = slices.Grow(w.split[:0], len(sequences))[:len(sequences)]
	var latest uint32
	for i, s := range sequences {
		offset := s.offset + recentOffsets
		if s.offset == latest && s.literals > 0 {
			offset = latestOffset
		}
		latest = s.offset
		offsetBits := uint8(bits.Len32(offset) - 1)
		extra, extraBits := uint64(offset)&^(1<<(offsetBits&63)), offsetBits
		literals, length := uint8(s.literals), uint8(s.length-minMatch)
		if s.literals >= exactLiterals || s.length-minMatch >= exactLengths {
			length, extra, extraBits = lengthSymbols.split(s.length-minMatch, extra, extraBits)
			literals, extra, extraBits = literalsSymbols.split(s.literals, extra, extraBits)
		}
		split := &w.split[i]
		split.extra, split.extraBits = extra, extraBits
		split.symbols[literalsField], split.symbols[offsetField], split.symbols[lengthField] = literals, offsetBits, length
		counts[literalsField][literals%maxSymbols]++
		counts[offsetField][offsetBits%maxSymbols]++
		counts[lengthField][length%maxSymbols]++
	}
	return counts
}

// appendStream writes the sequences from the last to the first, since they are read backwards.
func (w *sequenceWriter) appendStream(dst []byte) []byte {
	const mostBytes = 3 + 7 // three states, and the extra bits
	room := mostBytes*len(w.split) + 16
	dst = slices.Grow(dst, room)
	buffer := dst[len(dst):][:room]
	last := &w.split[len(w.split)-1]
	out := bitWriter{}.put(buffer, last.extra, uint64(last.extraBits))
	lastState := func(field int) uint32 {
		state, _, _ := w.tables[field].back(w.tables[field].anyState(), last.symbols[field])
		return state
	}
	literals, offset, length := lastState(literalsField), lastState(offsetField), lastState(lengthField)
	for i := len(w.split) - 2; i >= 0; i-- {
		s := &w.split[i]
		var moves, movesBits, value, count uint64
		literals, moves, movesBits = w.tables[literalsField].back(literals, s.symbols[literalsField])
		length, value, count = w.tables[lengthField].back(length, s.symbols[lengthField])
		moves, movesBits = moves<<count|value, movesBits+count
		offset, value, count = w.tables[offsetField].back(offset, s.symbols[offsetField])
		moves, movesBits = moves<<count|value, movesBits+count
		if movesBits+uint64(s.extraBits) > 56 {
			out, moves, movesBits = out.put(buffer, moves, movesBits), 0, 0
		}
		out = out.put(buffer, moves|s.extra<<(movesBits&63), movesBits+uint64(s.extraBits))
	}
	states := [fields]uint32{literalsField: literals, offsetField: offset, lengthField: length}
	for field, state := range slices.Backward(states[:]) {
		out = out.put(buffer, uint64(state-w.tables[field].anyState()), w.tables[field].stateBits)
	}
	return dst[:len(dst)+out.put(buffer, 1, 1).bytes()]
}

// A lengthSymbol stands for the lengths that differ only in so many low bits.
type lengthSymbol struct{ symbol, extraBits uint8 }

// A lengthAlphabet lists the symbols of small lengths. Each further symbol covers a power of two.
type lengthAlphabet [128]lengthSymbol

// So many small lengths are their own symbols.
const exactLiterals, exactLengths = 16, 32

// These are tables 16 and 17.
var (
	literalsSymbols = newLengthAlphabet(exactLiterals, 1, 1, 1, 1, 2, 2, 3, 3, 4, 6)
	lengthSymbols   = newLengthAlphabet(exactLengths, 1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5)
)

// newLengthAlphabet takes the number of symbols without extra bits, and the extra bits of those after them.
func newLengthAlphabet(exact int, extraBits ...uint8) (a lengthAlphabet) {
	list := a[:0]
	for symbol, count := range append(make([]uint8, exact), extraBits...) {
		for range 1 << count {
			list = append(list, lengthSymbol{uint8(symbol), count})
		}
	}
	return lengthAlphabet(list)
}

// split returns a length's symbol, and puts its extra bits below others.
func (a *lengthAlphabet) split(length uint32, others uint64, count uint8) (symbol uint8, extra uint64, total uint8) {
	s := a[min(length, uint32(len(a)-1))]
	if length >= uint32(len(a)) {
		s = lengthSymbol{s.symbol + uint8(bits.Len32(length/uint32(len(a)))), uint8(bits.Len32(length) - 1)}
	}
	return s.symbol, others<<s.extraBits | uint64(length)&(1<<s.extraBits-1), count + s.extraBits
}
