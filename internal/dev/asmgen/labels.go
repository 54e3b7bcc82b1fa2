package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// labelLoop writes writeproto's copyPlainLabels, whose twin is readUsualLabels. It turns the labels at the front of a
// remote write entry into a key, and returns their sizes. The key's is 0 unless they are plain ASCII, short and in order.
// It may read 192 bytes beyond the entry, and write as far beyond that size in the key.
func labelLoop() {
	const (
		labelTag, nameTag, valueTag = 0x0A, 0x0A, 0x12
		moveBytes                   = 32
	)
	routine("copyPlainLabels", "(key, entry []byte) (keyBytes, labelBytes int)", func() {
		out, in, inEnd := address("key"), address("entry"), length("entry")
		ADDQ(in, inEnd)
		nameSize, valueSize, ones, a, b := GP64(), GP64(), scalar(0), GP64(), GP64()
		previous, name, text := YMM(), YMM(), YMM()
		VPXOR(previous, previous, previous)
		masks, table := GP64(), GLOBL("highMasks", RODATA|NOPTR)
		for at := 0; at < 2*moveBytes; at += 8 {
			DATA(at, U64(-uint64(at/moveBytes)))
		}
		LEAQ(table.Offset(moveBytes), masks)

		// A label is: its tag and size, the name's tag and size, the name, the value's tag and size, the value.
		Label("label")
		MOVL(at(in), a.As32())
		ANDL(U32(0x80FF80FF), a.As32())
		CMPL(a.As32(), U32(labelTag|nameTag<<16))
		JNE(LabelRef("end"))
		MOVBQZX(at(in).Offset(1), valueSize)
		MOVBQZX(at(in).Offset(3), nameSize)
		value := GP64()
		LEAQ(Mem{Base: in, Index: nameSize, Scale: 1, Disp: 6}, value)
		VMOVDQU(at(in).Offset(4), name)
		LEAQ(Mem{Base: in, Index: valueSize, Scale: 1, Disp: 2}, in)
		SUBQ(nameSize, valueSize)
		SUBQ(U8(4), valueSize)
		JLE(LabelRef("unusual"))
		CMPB(at(value).Offset(-2), U8(valueTag))
		JNE(LabelRef("unusual"))
		CMPB(at(value).Offset(-1), valueSize.As8())
		JNE(LabelRef("unusual"))
		CMPQ(nameSize, U8(moveBytes))
		JGE(LabelRef("unusual"))

		// With zeros after both, the name must be greater than the previous in the first byte that differs.
		MOVQ(masks, a)
		SUBQ(nameSize, a)
		VPSUBUSB(at(a), name, name)
		VPCMPGTB(previous, name, text)
		VPMOVMSKB(text, a.As32())
		VPCMPGTB(name, previous, text)
		VPMOVMSKB(text, b.As32())
		BLSMSKL(b.As32(), b.As32())
		TESTL(a.As32(), b.As32())
		JZ(LabelRef("unusual"))
		VMOVDQA(name, previous)
		VMOVDQU(name, at(out))
		LEAQ(Mem{Base: out, Index: nameSize, Scale: 1, Disp: 1}, out)

		XORL(a.As32(), a.As32())
		Label("value")
		VMOVDQU(Mem{Base: value, Index: a, Scale: 1}, text)
		VMOVDQU(text, Mem{Base: out, Index: a, Scale: 1})
		ADDQ(U8(moveBytes), a)
		CMPQ(a, valueSize)
		JLT(LabelRef("value"))
		MOVB(U8(0), Mem{Base: out, Index: valueSize, Scale: 1})
		LEAQ(Mem{Base: out, Index: valueSize, Scale: 1, Disp: 1}, out)
		for _, size := range []Register{nameSize, valueSize} {
			CMPQ(size, U8(2))
			ADCQ(U8(0), ones)
		}
		CMPQ(in, inEnd)
		JLT(LabelRef("label"))
		JMP(LabelRef("unusual")) // it has no samples, or its last label is cut

		// Signed, the bytes below 2 need an escape or are not ASCII. Only the sizes that are 1 may be among them.
		Label("end")
		CMPB(at(in), U8(labelTag))
		JEQ(LabelRef("unusual"))
		twos, from := YMM(), address("entry")
		VMOVQ(scalar(2), twos.AsX())
		VPBROADCASTB(twos.AsX(), twos)
		SUBQ(from, in)
		Store(in, Return("labelBytes"))
		XORL(a.As32(), a.As32())
		Label("count")
		POPCNTL(a.As32(), a.As32())
		SUBQ(a, ones)
		VPCMPGTB(at(from), twos, text)
		VPMOVMSKB(text, a.As32())
		ADDQ(U8(moveBytes), from)
		SUBQ(U8(moveBytes), in)
		JGT(LabelRef("count"))
		ADDQ(U8(moveBytes), in)
		BZHIQ(in, a, a)
		POPCNTL(a.As32(), a.As32())
		CMPQ(a, ones)
		JEQ(LabelRef("plain"))

		Label("unusual")
		Load(Param("key").Base(), out)
		Label("plain")
		SUBQ(address("key"), out)
		Store(out, Return("keyBytes"))
	})
}
