// Package zstdframe writes frames of zstd (RFC 8878) for a caller that knows what its bytes are like.
//
// A general compressor searches every byte for matches, and counts every byte for a Huffman code. Here the caller
// says for each stretch whether it is worth either, and one code serves while the bytes stay alike.
//
// Any zstd decoder reads the result. The stretches must add up to the size that Begin was given:
//
//	w.Begin(len(noise) + len(exponents))
//	w.AddRaw(noise)
//	w.AddCoded(exponents, &code)
//	frame := w.End()
package zstdframe

import (
	"encoding/binary"
	"slices"
)

var le = binary.LittleEndian

// The kinds of a block, and of its literals.
const (
	raw = iota
	repeated
	compressed
)

const (
	maxBlockBytes    = 128 << 10
	blockHeaderBytes = 3
)

// A Writer makes one frame at a time, from stretches of its content. The zero Writer is ready to Begin.
type Writer struct {
	frame []byte
	last  int // where the last block begins, or zero

	matcher   matcher
	sequences sequenceWriter
}

// Begin starts a frame whose stretches will have size bytes in all.
func (w *Writer) Begin(size int) {
	const magic, singleSegment, fourByteSize = 0xFD2FB528, 1 << 5, 2 << 6
	w.frame = append(le.AppendUint32(w.frame[:0], magic), singleSegment|fourByteSize)
	w.frame, w.last = le.AppendUint32(w.frame, uint32(size)), 0
}

// End returns the frame, which is valid until the next begins.
func (w *Writer) End() []byte {
	const lastBlock = 1
	if w.last == 0 {
		w.beginBlock(raw, 0)
	}
	w.frame[w.last] |= lastBlock
	return w.frame
}

// AddRaw adds bytes as they are.
func (w *Writer) AddRaw(p []byte) {
	for block := range slices.Chunk(p, maxBlockBytes) {
		w.beginBlock(raw, len(block))
		w.frame = append(w.frame, block...)
	}
}

// AddRepeated adds a byte count times.
func (w *Writer) AddRepeated(b byte, count int) {
	for ; count > 0; count -= maxBlockBytes {
		w.beginBlock(repeated, min(count, maxBlockBytes))
		w.frame = append(w.frame, b)
	}
}

// AddCoded adds bytes of which some are more frequent than others.
func (w *Writer) AddCoded(p []byte, code *Huffman) {
	for block := range slices.Chunk(p, maxBlockBytes) {
		if coded, ok := code.append(appendBlockHeader(w.frame, 0, 0), block); ok {
			w.endCompressed(w.sequences.append(coded, nil), block)
		} else {
			w.AddRaw(block)
		}
	}
}

// AddMatched adds bytes that repeat each other. The code is for those that repeat none.
func (w *Writer) AddMatched(p []byte, code *Huffman) {
	for block := range slices.Chunk(p, maxMatchedBytes) {
		w.matcher.reset()
		w.matcher.parseBytes(block)
		w.addParsed(block, code)
	}
}

// AddWords is AddMatched for words of 8 bytes, many of which have the low half of an earlier one.
func (w *Writer) AddWords(p []byte, code *Huffman) {
	for block := range slices.Chunk(p, maxBlockBytes) {
		w.matcher.reset()
		w.matcher.parseWords(block)
		w.addParsed(block, code)
	}
}

// AddEcho is AddMatched for bytes of which most are those of the stretch before, which is as long.
func (w *Writer) AddEcho(p, before []byte, code *Huffman) {
	for at := 0; at < len(p); at += maxBlockBytes {
		block := p[at:min(at+maxBlockBytes, len(p))]
		w.matcher.reset()
		w.matcher.parseEcho(block, before[at:], len(before))
		w.addParsed(block, code)
	}
}

func (w *Writer) addParsed(block []byte, code *Huffman) {
	head, literals := appendBlockHeader(w.frame, 0, 0), w.matcher.literals
	coded, ok := code.append(head, literals)
	if !ok {
		coded = append(appendUint24(head, raw|longSizes|len(literals)<<4), literals...)
	}
	w.endCompressed(w.sequences.append(coded, w.matcher.sequences), block)
}

// endCompressed takes the frame with one more block, whose header is blank, if that is smaller than its content.
func (w *Writer) endCompressed(longer, content []byte) {
	size := len(longer) - len(w.frame) - blockHeaderBytes
	if w.frame = longer[:len(w.frame)]; size >= len(content) {
		w.AddRaw(content)
		return
	}
	w.beginBlock(compressed, size)
	w.frame = longer
}

func (w *Writer) beginBlock(kind, size int) {
	w.last = len(w.frame)
	w.frame = appendBlockHeader(w.frame, kind, size)
}

func appendBlockHeader(dst []byte, kind, size int) []byte { return appendUint24(dst, size<<3|kind<<1) }

func appendUint24(dst []byte, v int) []byte { return append(dst, byte(v), byte(v>>8), byte(v>>16)) }
