package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

const lengthShift = 12

// huffmanLoop writes the twin of vector/huffman.go.
func huffmanLoop() {
	function("packCodes", "(dst, src []byte, code *[256]uint16) (bits int)", func() {
		src, left := address("src"), length("src")
		lookUp, stream, least := codeTable(), newBitStream(), constant(1<<64-1)
		// This reverses the bytes, and deals them out so that unpacking leaves them in order.
		order := byteTable("lastCodeFirst", func(i int) int { return 63 - (i/8%2*32 + i/16*8 + i%8) })

		Label("loop")
		SUBQ(U8(vectorBytes), left)
		JL(LabelRef("done"))
		z, early, late := ZMM(), ZMM(), ZMM()
		VPERMB(Mem{Base: src, Index: left, Scale: 1}, order, z)
		low, high := lookUp(z)
		VPMINUB(high, least, least)
		VPUNPCKLBW(high, low, early)
		VPUNPCKHBW(high, low, late)
		stream.add(early)
		stream.add(late)
		JMP(LabelRef("loop"))

		Label("done")
		bits, missing := stream.end(), K()
		failure := scalar(1<<64 - 1)
		VPTESTNMB(least, least, missing)
		KORTESTQ(missing, missing)
		CMOVQNE(failure, bits)
		Store(bits, Return("bits"))
	})
}

// codeTable loads the parameter code into registers. It returns code that gives both bytes of 64 entries.
func codeTable() func(VecVirtual) (low, high VecVirtual) {
	code := integer("code")
	var tables [2][4]VecVirtual
	for half, name := range []string{"lowBytes", "highBytes"} {
		order := byteTable(name, func(i int) int { return 2*i + half })
		for i := range tables[half] {
			tables[half][i] = mask{}.load(at(code).Offset(2 * i * vectorBytes))
			VPERMT2B(at(code).Offset((2*i+1)*vectorBytes), order, tables[half][i])
		}
	}
	return func(z VecVirtual) (low, high VecVirtual) {
		upper, lower, found := K(), K(), [2]VecVirtual{ZMM(), ZMM()}
		VPMOVB2M(z, upper)
		KNOTQ(upper, lower)
		for half, table := range tables {
			VMOVDQA64(z, found[half])
			VPERMI2B(table[1], table[0], lower, found[half])
			VPERMI2B(table[3], table[2], upper, found[half])
		}
		return found[0], found[1]
	}
}

// A bitStream writes codes to the parameter dst. Each lane takes four, and yields the bytes that those complete.
type bitStream struct {
	joiner
	dst Register
	// bits counts those so far, in every lane. The last lanes of rests have those of the unfinished byte.
	bits  VecVirtual
	rests [2]VecVirtual

	none, seven, all, ones, codes VecVirtual
}

func newBitStream() bitStream {
	return bitStream{
		joiner: newJoiner(), dst: address("dst"), bits: zero(), rests: [2]VecVirtual{zero(), zero()},
		none: zero(), seven: constant(7), all: constant(1<<64 - 1),
		ones: constant(everyShort), codes: constant((1<<lengthShift - 1) * everyShort),
	}
}

// add writes 32 entries of a table.
func (s bitStream) add(z VecVirtual) {
	lengths, single, pair := ZMM(), ZMM(), ZMM()
	VPSRLW(U8(lengthShift), z, lengths)
	VPANDQ(s.codes, z, z)
	VPANDQ(s.lowShorts, lengths, single)
	VPMADDWD(s.ones, lengths, pair)
	VPANDQ(s.lowHalves, pair, pair)
	s.join(z, single, pair)
	VPSADBW(s.none, lengths, lengths)

	// start is where a lane begins in its first byte, and whole is the bits of the bytes that it completes.
	start, whole, total := ZMM(), ZMM(), ZMM()
	VMOVDQA64(lengths, start)
	addEarlierLanes(start, s.none)
	VPERMQ(start, s.seven, total)
	VPSUBQ(lengths, start, start)
	VPADDQ(s.bits, start, start)
	VPADDQ(total, s.bits, s.bits)
	VPANDQ(s.seven, start, start)
	VPADDQ(start, lengths, whole)
	VPANDNQ(whole, s.seven, whole)
	VPSLLVQ(start, z, z)

	// A lane has four bits at least, so its first byte has bits of two lanes before it at most.
	for _, last := range s.rests {
		rest := ZMM()
		VPSRLVQ(whole, z, rest)
		VPORQ(following(last)(rest), z, z)
	}

	complete, size := K(), GP64()
	VPSLLVQ(whole, s.all, whole)
	VPTESTNMB(whole, whole, complete)
	VPCOMPRESSB_Z(z, complete, z)
	VMOVDQU64(z, at(s.dst))
	KMOVQ(complete, size)
	POPCNTQ(size, size)
	ADDQ(size, s.dst)
}

// end writes the unfinished byte, and returns the number of bits.
func (s bitStream) end() Register {
	rest, bits := ZMM(), GP64()
	VPERMQ(s.rests[1], s.seven, rest)
	VMOVQ(rest.AsX(), at(s.dst))
	VMOVQ(s.bits.AsX(), bits)
	return bits
}
