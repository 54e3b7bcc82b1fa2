package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// xxHashLoop writes the XXH64 of eight messages, which are the given half of the lanes of sipHashLoop's
// words. Its twin is the library's. The words' length is a multiple of four.
func xxHashLoop() {
	function("xxHash", "(hashes *[16]uint64, words [][16]uint64, sizes *[16]uint64, half int)", func() {
		const rowBytes = 2 * vectorBytes
		primes := []uint64{
			1: 11400714785074694791, 2: 14029467366897019727, 3: 1609587929392839161,
			4: 9650029242287828579, 5: 2870177450012600261,
		}
		prime := make([]VecVirtual, len(primes))
		for i := 1; i < len(primes); i++ {
			prime[i] = constant(primes[i])
		}
		hashes, words, left, sizesAt, offset := integer("hashes"), address("words"), length("words"), integer("sizes"), integer("half")
		SHLQ(U8(6), offset)
		for _, pointer := range []Register{hashes, words, sizesAt} {
			ADDQ(offset, pointer)
		}
		size := mask{}.load(at(sizesAt))

		// The helpers return new vectors.
		binary := func(instruction func(...Op)) func(a VecVirtual, b Op) VecVirtual {
			return func(a VecVirtual, b Op) VecVirtual {
				z := ZMM()
				instruction(b, a, z)
				return z
			}
		}
		add, xor, and, times := binary(VPADDQ), binary(VPXORQ), binary(VPANDQ), binary(VPMULLQ)
		rotate, shift := binary(VPROLQ), binary(VPSRLQ)
		round := func(sum, word VecVirtual) VecVirtual {
			return times(rotate(add(sum, times(word, prime[2])), U8(31)), prime[1])
		}
		where := func(compare func(...Op), a, b VecVirtual) mask {
			k := K()
			compare(b, a, k)
			return mask{k}
		}

		// Whole stripes of four words go into four sums, and the stripe in which a message ends is kept.
		sums := []VecVirtual{add(prime[1], prime[2]), add(zero(), prime[2]), zero(), constant(-primes[1])}
		rest := []VecVirtual{zero(), zero(), zero(), zero()}
		stripes, stripe, one := shift(size, U8(5)), zero(), constant(1)
		Label("stripe")
		whole, last := where(VPCMPGTQ, stripes, stripe), where(VPCMPEQQ, stripes, stripe)
		for i := range sums {
			word := mask{}.load(at(words).Offset(i * rowBytes))
			whole.apply(VMOVDQA64, round(sums[i], word), sums[i])
			last.apply(VMOVDQA64, word, rest[i])
		}
		VPADDQ(one, stripe, stripe)
		ADDQ(U32(4*rowBytes), words)
		SUBQ(U8(4), left)
		JG(LabelRef("stripe"))

		hash := add(add(rotate(sums[0], U8(1)), rotate(sums[1], U8(7))), add(rotate(sums[2], U8(12)), rotate(sums[3], U8(18))))
		for _, sum := range sums {
			hash = add(times(xor(hash, round(zero(), sum)), prime[1]), prime[4])
		}
		where(VPCMPEQQ, stripes, zero()).apply(VMOVDQA64, prime[5], hash)
		hash = add(hash, size)

		tail, wholeWords := rest[0], and(shift(size, U8(3)), constant(3))
		for i := range 3 {
			m := where(VPCMPGTQ, wholeWords, constant(uint64(i)))
			m.apply(VMOVDQA64, add(times(rotate(xor(hash, round(zero(), rest[i])), U8(27)), prime[1]), prime[4]), hash)
			m.apply(VMOVDQA64, rest[i+1], tail)
		}
		m, fourBytes := where(VPTESTMQ, size, constant(4)), times(and(tail, constant(1<<32-1)), prime[1])
		m.apply(VMOVDQA64, add(times(rotate(xor(hash, fourBytes), U8(23)), prime[2]), prime[3]), hash)
		m.apply(VMOVDQA64, shift(tail, U8(32)), tail)
		for i := range 3 {
			oneByte := times(and(shift(tail, U8(8*i)), constant(0xFF)), prime[5])
			where(VPCMPGTQ, and(size, constant(3)), constant(uint64(i))).
				apply(VMOVDQA64, times(rotate(xor(hash, oneByte), U8(11)), prime[1]), hash)
		}

		hash = times(xor(hash, shift(hash, U8(33))), prime[2])
		hash = times(xor(hash, shift(hash, U8(29))), prime[3])
		VMOVDQU64(xor(hash, shift(hash, U8(32))), at(hashes))
	})
}
