package synthetic

import "math/bits"

// Everything random here is a function of a seed and a position, in integers,
// so any part can be computed alone and every machine gets the same bits.

// weyl is the odd constant by which a position is spread over 64 bits.
const weyl = 0xA0761D6478BD642F

// scramble is wyrand's output function. It wants inputs that lie weyl apart.
func scramble(x uint64) uint64 {
	hi, lo := bits.Mul64(x, x^0xE7037ED1A0B428DB)
	return hi ^ lo
}

// dice is a stream of random numbers.
type dice uint64

// at returns the independent stream that belongs to a position.
func (d dice) at(position int64) dice {
	return dice(scramble(scramble(uint64(d)+uint64(position+1)*weyl) + weyl))
}

func (d *dice) next() uint64 {
	*d += weyl
	return scramble(uint64(*d))
}

// below draws from 0 up to, but without, n.
func (d *dice) below(n int64) int64 {
	hi, _ := bits.Mul64(d.next(), uint64(n))
	return int64(hi)
}

// skewed is like below, but the lower a number the likelier it is.
func (d *dice) skewed(n int64) int64 { return d.below(1 + d.below(n)) }

// A shuffle is a family of permutations of 0 to size-1, each picked by a key and
// computed one place at a time in either direction. It permutes the enclosing
// power of two, and repeats until the result is in range.
type shuffle struct {
	size, mask uint64
	half       uint // at least half of mask's bits, so that x ^= x>>half undoes itself
}

const (
	stir   = 0x9E3779B97F4A7C15
	unstir = 0xF1DE83E19937733D // stir × unstir = 1, modulo any power of two
)

func newShuffle(size int64) shuffle {
	width := uint(bits.Len64(uint64(size - 1)))
	return shuffle{size: uint64(size), mask: 1<<width - 1, half: (width + 1) / 2}
}

func (s shuffle) forward(key dice, place int64) int64 {
	for x, k := uint64(place), uint64(key); ; {
		x = s.fold((x + k) * stir)
		x = s.fold((x + k>>21) * stir)
		x = s.fold((x + k>>42) * stir)
		if x < s.size {
			return int64(x)
		}
	}
}

func (s shuffle) backward(key dice, place int64) int64 {
	for x, k := uint64(place), uint64(key); ; {
		x = s.fold(x)*unstir - k>>42
		x = s.fold(x)*unstir - k>>21
		x = (s.fold(x)*unstir - k) & s.mask
		if x < s.size {
			return int64(x)
		}
	}
}

func (s shuffle) fold(x uint64) uint64 {
	x &= s.mask
	return x ^ x>>(s.half&63)
}
