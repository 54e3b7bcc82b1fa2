package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// Eight integers of w bits take exactly w bytes, so every vector of a block is
// packed alike: lane i begins at bit i×w. Up to a width of 56, a lane's bits
// and those before them in its first byte fit 64 bits.

const (
	everyByte, everyShort = 0x0101010101010101, 0x0001000100010001
	// prefetchBytes is how far ahead the unpacker asks for memory. Frames arrive cold from the kernel.
	prefetchBytes = 1536
)

// packingLoops writes the twins of vector/packing.go and vector/rice.go.
func packingLoops() {
	function("pack", "(dst []byte, x []int64, width uint)", pack)
	function("packShorts", "(dst []byte, x []uint16, width uint)", packShorts)
	function("unpackLine", "(x []int64, src []byte, width uint, start, step int64)", func() {
		l := newLine(integer("start"), integer("step"))
		unpack(func(z VecVirtual, _ mask) {
			VPADDQ(l.points, z, z)
			l.advance()
		})
	})
	function("unpackDeltas", "(x []int64, src []byte, width uint, previous, step int64)", func() {
		accumulate := runningTotal()
		unpack(func(z VecVirtual, _ mask) { accumulate(z) })
	})
	function("unpackRice", "(x []int64, src []byte, width uint, ones []byte, previous, step int64)", func() {
		addQuotients, accumulate := quotients(), runningTotal()
		unpack(func(z VecVirtual, m mask) {
			addQuotients(z, m)
			unzigzag(z)
			accumulate(z)
		})
	})
	function("findOnes", "(places, src []byte) int", findOnes)
}

// A layout says where the lanes of a vector lie in its packed bytes.
type layout struct {
	width   Register
	offsets VecVirtual // of each lane, in bits
	shifts  VecVirtual // of each lane within its first byte
	keep    VecVirtual // the low bits of a lane
	bytes   mask
}

func newLayout() layout {
	l := layout{width: integer("width"), offsets: ZMM(), shifts: ZMM()}
	VPMULUDQ(laneNumbers, broadcast(l.width), l.offsets)
	VPANDQ(constant(7), l.offsets, l.shifts)
	l.keep = broadcast(lowBits(l.width))
	l.bytes = first(l.width)
	return l
}

// bytesOf returns the mask of the bytes that the lanes in m take, when n elements are left.
func (l layout) bytesOf(m mask, n Register) OpmaskVirtual {
	if !m.partial() {
		return l.bytes.OpmaskVirtual
	}
	size := GP64()
	MOVQ(n, size)
	IMULQ(l.width, size)
	ADDQ(U8(7), size)
	SHRQ(U8(3), size)
	return first(size).OpmaskVirtual
}

// unpack reads the residuals in src, and stores in x what finish makes of them.
func unpack(finish func(VecVirtual, mask)) {
	x, n, src, l := address("x"), length("x"), address("src"), newLayout()

	// Each lane takes the eight bytes from its first one on.
	order := ZMM()
	VPSRLQ(U8(3), l.offsets, order)
	VPMULLQ(constant(everyByte), order, order)
	VPADDQ(constant(0x0706050403020100), order, order)

	forEach("loop", n, []Register{x}, func(m mask) {
		z := ZMM()
		PREFETCHT0(at(src).Offset(prefetchBytes))
		VMOVDQU8_Z(at(src), l.bytesOf(m, n), z)
		ADDQ(l.width, src)
		VPERMB(z, order, z)
		VPSRLVQ(l.shifts, z, z)
		VPANDQ(l.keep, z, z)
		finish(z, m)
		m.store(z, at(x))
	})
}

// runningTotal returns code that turns successive vectors of deltas into their
// running total, from the parameter previous on and with step added to each.
func runningTotal() func(VecVirtual) {
	l, none, lastLane := newLine(integer("previous"), integer("step")), zero(), constant(lanes-1)
	return func(z VecVirtual) {
		total := ZMM()
		addEarlierLanes(z, none)
		VPERMQ(z, lastLane, total)
		VPADDQ(l.stride, total, total)
		VPADDQ(l.points, z, z)
		VPADDQ(total, l.points, l.points)
	}
}

// addEarlierLanes adds to each lane of z those before it. none is zero.
func addEarlierLanes(z, none VecVirtual) {
	shifted := ZMM()
	for _, by := range []U8{1, 2, 4} {
		VALIGNQ(lanes-by, none, z, shifted)
		VPADDQ(shifted, z, z)
	}
}

// quotients returns code that puts, above the low bits of successive vectors,
// the number of zeros between the places in the parameter ones.
func quotients() func(VecVirtual, mask) {
	ones, width, minusOne := address("ones"), broadcast(integer("width")), constant(1<<64-1)
	return func(z VecVirtual, m mask) {
		before, zeros, q := XMM(), XMM(), ZMM()
		if !m.partial() {
			VMOVQ(at(ones), before)
			VMOVQ(at(ones).Offset(1), zeros)
		} else {
			VMOVDQU8_Z(at(ones), m.OpmaskVirtual, before)
			VMOVDQU8_Z(at(ones).Offset(1), m.OpmaskVirtual, zeros)
		}
		ADDQ(U8(lanes), ones)
		VPSUBB(before, zeros, zeros)
		VPADDB(minusOne.AsX(), zeros, zeros)
		VPMOVZXBQ(zeros, q)
		VPSLLVQ(width, q, q)
		VPORQ(q, z, z)
	}
}

func unzigzag(z VecVirtual) {
	sign := ZMM()
	VPSLLQ(U8(63), z, sign)
	VPSRAQ(U8(63), sign, sign)
	VPSRLQ(U8(1), z, z)
	VPXORQ(sign, z, z)
}

// findOnes takes src a word at a time, and compresses the places of the word's bits by the word.
func findOnes() {
	dst, src, left, count := address("places"), address("src"), length("src"), scalar(0)
	places, wordBits := ZMM(), constant(64*everyByte)
	VPMULLQ(laneNumbers, constant(8*everyByte), places)
	VPADDQ(constant(0x0706050403020100), places, places)

	Label("loop")
	TESTQ(left, left)
	JLE(LabelRef("done"))
	loaded, word, k, found := XMM(), GP64(), K(), ZMM()
	VMOVDQU8_Z(at(src), first(left).OpmaskVirtual, loaded)
	VMOVQ(loaded, word)
	KMOVQ(word, k)
	VPCOMPRESSB_Z(places, k, found)
	VMOVDQU64(found, Mem{Base: dst, Index: count, Scale: 1})
	POPCNTQ(word, word)
	ADDQ(word, count)
	VPADDB(wordBits, places, places)
	ADDQ(U8(8), src)
	SUBQ(U8(8), left)
	JMP(LabelRef("loop"))
	Label("done")
	Store(count, ReturnIndex(0))
}

func pack() {
	x, n, dst, l := address("x"), length("x"), address("dst"), newLayout()
	loop := func(name string, squeeze func(VecVirtual)) {
		forEach(name, n, []Register{x}, func(m mask) {
			z := m.load(at(x))
			VPANDQ(l.keep, z, z)
			squeeze(z)
			VMOVDQU8(z, l.bytesOf(m, n), at(dst))
			ADDQ(l.width, dst)
		})
	}
	CMPQ(l.width, U8(8))
	JGE(LabelRef("wideSetup"))

	// Narrow integers become the bytes of one word, whose spare bits are then dropped.
	used := lowBits(l.width)
	IMULQ(scalar(everyByte), used)
	loop("narrow", func(z VecVirtual) {
		word := GP64()
		VPMOVQB(z, z.AsX())
		VMOVQ(z.AsX(), word)
		PEXTQ(used, word, word)
		VMOVQ(word, z.AsX())
	})
	JMP(LabelRef("end"))

	// A byte of wide integers has bits of one even and one odd lane at most.
	// The Go variable packOrders says, for each width, which bytes of theirs.
	Label("wideSetup")
	orders, row := GP64(), GP64()
	LEAQ(NewDataAddr(Symbol{Name: "·packOrders"}, 0), orders)
	IMUL3Q(U32(2*vectorBytes), l.width, row)
	ADDQ(row, orders)
	evenOrder, oddOrder := mask{}.load(at(orders)), mask{}.load(at(orders).Offset(vectorBytes))
	loop("wide", func(z VecVirtual) {
		odd := ZMM()
		VPSLLVQ(l.shifts, z, z)
		VPERMB(z, oddOrder, odd)
		VPERMB(z, evenOrder, z)
		VPORQ(odd, z, z)
	})
	Label("end")
}

// packShorts packs each group of eight within its 16 bytes, and then drops the bytes that are left over.
func packShorts() {
	x, n, dst, width := address("x"), length("x"), address("dst"), integer("width")
	SHRQ(U8(2), n) // counts lanes
	single, pair, four, rest := ZMM(), broadcast(width), ZMM(), ZMM()
	VPBROADCASTD(width.(GP).As32(), single)
	VPSLLQ(U8(2), pair, four)
	VPSLLQ(U8(1), pair, pair)
	VPSUBQ(four, constant(64), rest)
	VPSLLDQ(U8(8), rest, rest) // for the second lane of a group
	used, kept, joiner := lowBits(width), K(), newJoiner()
	IMULQ(scalar(everyShort), used)
	KMOVQ(used, kept)
	forEach("loop", n, []Register{x}, func(m mask) {
		z, second := m.load(at(x)), ZMM()
		joiner.join(z, single, pair)
		VPSRLDQ(U8(8), z, second)
		VPSLLVQ(four, second, second)
		VPSRLVQ(rest, z, z)
		VPORQ(second, z, z)
		VPCOMPRESSB_Z(z, kept, z)
		VMOVDQU64(z, at(dst))
		LEAQ(Mem{Base: dst, Index: width, Scale: 4}, dst)
	})
}

// A joiner lays the four 16-bit fields of each lane end to end.
type joiner struct{ lowShorts, lowHalves VecVirtual }

func newJoiner() joiner { return joiner{constant(0x0000FFFF0000FFFF), constant(1<<32 - 1)} }

// join takes the width of the first field in each 32 bits, and of the first two in each lane.
func (j joiner) join(z, single, pair VecVirtual) {
	const firstAndSecondOrThird U8 = 0xEA
	high := ZMM()
	VPSRLD(U8(16), z, high)
	VPSLLVD(single, high, high)
	VPTERNLOGQ(firstAndSecondOrThird, high, j.lowShorts, z)
	VPSRLQ(U8(32), z, high)
	VPSLLVQ(pair, high, high)
	VPTERNLOGQ(firstAndSecondOrThird, high, j.lowHalves, z)
}
