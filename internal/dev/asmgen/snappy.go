package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

// snappyMove is what snappyLoop copies for any element.
const snappyMove = 64

// snappyTags returns a table with eight bytes for each tag: the element's length (4), a mask for the offset
// in the next two bytes (2), and what to add to that (2). The loop stops at an offset that is less than the length.
func snappyTags() Mem {
	const unusual = 1 << 20
	table := GLOBL("snappyTags", RODATA|NOPTR)
	for tag := range uint64(256) {
		length, mask, add := tag>>2+1, uint64(0), uint64(0)
		switch kind := tag & 3; {
		case kind == 0 && length <= 60:
			add = snappyMove
		case kind == 1:
			length, mask, add = tag>>2&7+4, 0xFF, tag>>5<<8
		case kind == 2:
			mask = 0xFFFF
		default:
			length = unusual
		}
		DATA(int(8*tag), U64(length|mask<<32|add<<48))
	}
	return table
}

// snappyLoop writes snappy's decodeUsual, whose twin is decodeElement.
func snappyLoop() {
	tags := snappyTags()
	routine("decodeUsual", "(dst, src []byte, written, read int) (newWritten, newRead int)", func() {
		dst, src, out, in := address("dst"), address("src"), integer("written"), integer("read")
		outEnd, inEnd, table := length("dst"), length("src"), GP64()
		LEAQ(Mem{Base: dst, Index: outEnd, Scale: 1, Disp: -snappyMove}, outEnd)
		LEAQ(Mem{Base: src, Index: inEnd, Scale: 1, Disp: -snappyMove - 1}, inEnd)
		ADDQ(dst, out)
		ADDQ(src, in)
		LEAQ(tags, table)
		tag, size, offset, from, other := GP64(), GP64(), GP64(), GP64(), GP64()
		MOVBQZX(at(in), tag)

		Label("element")
		CMPQ(in, inEnd)
		JGT(LabelRef("done"))
		CMPQ(out, outEnd)
		JGT(LabelRef("done"))
		entry := Mem{Base: table, Index: tag, Scale: 8}
		MOVL(entry, size.As32())
		MOVWQZX(at(in).Offset(1), offset)
		ANDW(entry.Offset(4), offset.As16())
		ADDW(entry.Offset(6), offset.As16())
		CMPQ(offset, size)
		JLT(LabelRef("done"))
		MOVQ(out, from)
		SUBQ(offset, from)
		CMPQ(from, dst)
		JLT(LabelRef("done"))

		// The next tag lies two bytes on, and then a literal's length less one, or a copy's kind less one.
		literal := offset
		LEAQ(at(in).Offset(1), literal)
		MOVQ(tag, other)
		SHRQ(U8(2), other)
		ANDQ(U8(3), tag)
		LEAQ(at(tag).Offset(-1), tag)
		CMOVQNE(tag, other)
		CMOVQEQ(literal, from)
		next := Mem{Base: in, Index: other, Scale: 1, Disp: 2}
		MOVBQZX(next, tag)
		LEAQ(next, in)

		low, high := YMM(), YMM()
		VMOVDQU(at(from), low)
		VMOVDQU(at(from).Offset(snappyMove/2), high)
		VMOVDQU(low, at(out))
		VMOVDQU(high, at(out).Offset(snappyMove/2))
		ADDQ(size, out)
		JMP(LabelRef("element"))

		Label("done")
		SUBQ(dst, out)
		SUBQ(address("src"), in)
		Store(out, Return("newWritten"))
		Store(in, Return("newRead"))
	})
}
