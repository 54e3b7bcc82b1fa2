package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// A vector has eight lanes of 64 bits. As in all Go assembly, an instruction's
// destination comes last, and the operands of a subtraction are reversed.
const (
	lanes       = 8
	vectorBytes = 64
)

// laneNumbers holds 0 to 7.
var laneNumbers Mem

func defineLaneNumbers() {
	laneNumbers = GLOBL("laneNumbers", RODATA|NOPTR)
	for i := range lanes {
		DATA(8*i, U64(i))
	}
}

// byteTable returns a vector of constant bytes. The name must be unique.
func byteTable(name string, value func(i int) int) VecVirtual {
	table := GLOBL(name, RODATA|NOPTR)
	for lane := range lanes {
		var word uint64
		for i := range 8 {
			word |= uint64(value(8*lane+i)) << (8 * i)
		}
		DATA(8*lane, U64(word))
	}
	return mask{}.load(table)
}

// function writes the twin of the Go function with the given name.
func function(name, signature string, body func()) { routine(name+"AVX512", signature, body) }

func routine(name, signature string, body func()) {
	TEXT(name, NOSPLIT, "func"+signature)
	Pragma("noescape")
	body()
	VZEROUPPER()
	RET()
}

func integer(param string) Register { return Load(Param(param), GP64()) }
func address(param string) Register { return Load(Param(param).Base(), GP64()) }
func length(param string) Register  { return Load(Param(param).Len(), GP64()) }

// float returns a float64 parameter in every lane.
func float(param string) VecVirtual {
	z := ZMM()
	VBROADCASTSD(Load(Param(param), XMM()), z)
	return z
}

func broadcast(r Register) VecVirtual {
	z := ZMM()
	VPBROADCASTQ(r, z)
	return z
}

func scalar(v uint64) Register {
	r := GP64()
	MOVQ(U64(v), r)
	return r
}

func constant(v uint64) VecVirtual { return broadcast(scalar(v)) }

func zero() VecVirtual {
	z := ZMM()
	VPXORQ(z, z, z)
	return z
}

// lowBits returns a number whose n lowest bits are set.
func lowBits(n Register) Register {
	r := GP64()
	MOVQ(I32(-1), r)
	BZHIQ(n, r, r)
	return r
}

// A mask picks the lanes that an instruction works on. The zero value picks all.
type mask struct{ OpmaskVirtual }

func (m mask) partial() bool { return m.OpmaskVirtual != nil }

// first returns the mask of the first n lanes, or bytes.
func first(n Register) mask {
	k := K()
	KMOVQ(lowBits(n), k)
	return mask{k}
}

// apply emits an instruction that leaves the rest of its destination as it is.
func (m mask) apply(instruction func(...Op), operands ...Op) {
	if last := len(operands) - 1; m.partial() {
		operands = append(operands[:last:last], m.OpmaskVirtual, operands[last])
	}
	instruction(operands...)
}

// load reads a vector, with zeros in the lanes that m leaves out. It does not touch their memory.
func (m mask) load(from Mem) VecVirtual {
	z := ZMM()
	if m.partial() {
		VMOVDQU64_Z(from, m.OpmaskVirtual, z)
	} else {
		VMOVDQU64(from, z)
	}
	return z
}

func (m mask) store(z VecVirtual, to Mem) { m.apply(VMOVDQU64, z, to) }

func at(pointer Register) Mem { return Mem{Base: pointer} }

// forEach runs body on each whole vector of n elements, and then once on the rest.
// It counts n down, and moves the pointers on. The name keeps a function's labels apart.
func forEach(name string, n Register, pointers []Register, body func(mask)) {
	Label(name)
	CMPQ(n, U8(lanes))
	JL(LabelRef(name + "Rest"))
	body(mask{})
	for _, p := range pointers {
		ADDQ(U8(vectorBytes), p)
	}
	SUBQ(U8(lanes), n)
	JMP(LabelRef(name))

	Label(name + "Rest")
	TESTQ(n, n)
	JZ(LabelRef(name + "Done"))
	body(first(n))
	Label(name + "Done")
}

// transform replaces each vector of the slice parameter from by what change leaves of it, in the slice to.
func transform(from, to string, change func(VecVirtual)) {
	src, dst := address(from), address(to)
	forEach("loop", length(from), []Register{src, dst}, func(m mask) {
		z := m.load(at(src))
		change(z)
		m.store(z, at(dst))
	})
}

// reduce combines the lanes of z, which it overwrites.
func reduce(combine func(...Op), z VecVirtual) Register {
	rotated, r := ZMM(), GP64()
	for _, by := range []U8{4, 2, 1} {
		VALIGNQ(by, z, z, rotated)
		combine(rotated, z, z)
	}
	VMOVQ(z.AsX(), r)
	return r
}

// A line holds eight successive points of start + (i+1)×step.
type line struct{ points, stride VecVirtual }

func newLine(start, step Register) line {
	l := line{points: ZMM(), stride: broadcast(step)}
	VPMULLQ(laneNumbers, l.stride, l.points)
	ADDQ(step, start)
	VPADDQ(broadcast(start), l.points, l.points)
	VPSLLQ(U8(3), l.stride, l.stride)
	return l
}

func (l line) advance() { VPADDQ(l.stride, l.points, l.points) }
