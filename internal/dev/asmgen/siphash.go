package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// A sipState is SipHash's four words, for eight messages.
type sipState struct {
	v [4]VecVirtual
	// active picks the messages that have not ended.
	active mask
}

func (s sipState) round() {
	v, m := s.v, s.active
	mix := func(a, b VecVirtual, by U8) {
		m.apply(VPADDQ, b, a, a)
		m.apply(VPROLQ, by, b, b)
		m.apply(VPXORQ, a, b, b)
	}
	mix(v[0], v[1], 13)
	mix(v[2], v[3], 16)
	m.apply(VPROLQ, U8(32), v[0], v[0])
	mix(v[2], v[1], 17)
	mix(v[0], v[3], 21)
	m.apply(VPROLQ, U8(32), v[2], v[2])
}

// sipHashLoop writes the 128-bit SipHash-2-4 of sixteen messages. Its twin is the library's.
// Each step of a round waits for the one before, so two vectors take little longer than one.
func sipHashLoop() {
	const signature = "(hashes *[2][16]uint64, words [][16]uint64, counts *[16]uint64, k0, k1 uint64)"
	function("sipHash", signature, func() {
		hashes, words, left, counts := integer("hashes"), address("words"), length("words"), integer("counts")
		secret := [2]VecVirtual{broadcast(integer("k0")), broadcast(integer("k1"))}
		var states [2]sipState
		for i, initial := range []uint64{0x736f6d6570736575, 0x646f72616e646f6d ^ 0xee, 0x6c7967656e657261, 0x7465646279746573} {
			for half := range states {
				states[half].v[i] = constant(initial)
				VPXORQ(secret[i%2], states[half].v[i], states[half].v[i])
			}
		}
		rounds := func(count int) {
			for range count {
				states[0].round()
				states[1].round()
			}
		}
		absorb := func(into int) {
			for half, s := range states {
				s.active.apply(VPXORQ, at(words).Offset(half*vectorBytes), s.v[into], s.v[into])
			}
		}

		index, one := zero(), constant(1)
		Label("word")
		for half := range states {
			states[half].active = mask{K()}
			VPCMPGTQ(index, mask{}.load(at(counts).Offset(half*vectorBytes)), states[half].active.OpmaskVirtual)
		}
		absorb(3)
		rounds(2)
		absorb(0)
		VPADDQ(one, index, index)
		ADDQ(U32(2*vectorBytes), words)
		DECQ(left)
		JG(LabelRef("word"))

		states[0].active, states[1].active = mask{}, mask{}
		for output, end := range []struct {
			word int
			mark uint64
		}{{2, 0xee}, {1, 0xdd}} {
			for _, s := range states {
				VPXORQ(constant(end.mark), s.v[end.word], s.v[end.word])
			}
			rounds(4)
			for half, s := range states {
				hash := ZMM()
				VPXORQ(s.v[0], s.v[1], hash)
				VPXORQ(s.v[2], hash, hash)
				VPXORQ(s.v[3], hash, hash)
				VMOVDQU64(hash, at(hashes).Offset((2*output+half)*vectorBytes))
			}
		}
	})
}

// transposeLoop writes the words of sixteen messages in the rows that sipHashLoop reads, eight rows at a time.
func transposeLoop() {
	const messageBytes, rowBytes = 512, 2 * vectorBytes
	function("transpose", "(words [][16]uint64, messages *[16][512]byte)", func() {
		words, left, messages := address("words"), length("words"), integer("messages")
		// quarters returns the even or the odd quarters of a, and then those of b.
		quarters := func(a, b VecVirtual, odd int) VecVirtual {
			z := ZMM()
			VSHUFI64X2(U8(0x88+0x55*odd), b, a, z)
			return z
		}
		Label("rows")
		for half := range 2 {
			for odd, unpack := range []func(...Op){VPUNPCKLQDQ, VPUNPCKHQDQ} {
				// Each quarter of a pair has one word of two messages.
				var pairs [4]VecVirtual
				for i := range pairs {
					message := at(messages).Offset((half*lanes + 2*i) * messageBytes)
					pairs[i] = mask{}.load(message)
					unpack(message.Offset(messageBytes), pairs[i], pairs[i])
				}
				for i := range 2 {
					front, back := quarters(pairs[0], pairs[1], i), quarters(pairs[2], pairs[3], i)
					for j := range 2 {
						VMOVDQU64(quarters(front, back, j), at(words).Offset((4*j+2*i+odd)*rowBytes+half*vectorBytes))
					}
				}
			}
		}
		ADDQ(U8(vectorBytes), messages)
		ADDQ(U32(lanes*rowBytes), words)
		SUBQ(U8(lanes), left)
		JG(LabelRef("rows"))
	})
}
