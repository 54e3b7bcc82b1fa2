package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

// prefetchLoop writes vector's prefetch. It needs no AVX-512, and so has no twin on amd64.
func prefetchLoop() {
	const cacheLine = 64
	TEXT("prefetch", NOSPLIT, "func(b []byte)")
	Pragma("noescape")
	next, left := address("b"), length("b")
	Label("loop")
	CMPQ(left, U8(0))
	JLE(LabelRef("done"))
	PREFETCHT0(at(next))
	ADDQ(U8(cacheLine), next)
	SUBQ(U8(cacheLine), left)
	JMP(LabelRef("loop"))
	Label("done")
	RET()
}
