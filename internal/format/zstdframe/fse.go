package zstdframe

import (
	"math/bits"
	"slices"
)

const (
	maxSymbols   = 64
	maxStateBits = 7
	maxStates    = 1 << maxStateBits
)

// An fseTable codes symbols by finite state entropy (section 4.1). Each symbol has a share of the states, and a
// reader goes from one state to the next by some bits. The writer goes the other way. Its states count from the
// table's size on, so a state's low bits are what the reader needs, and the rest picks one of the symbol's states.
type fseTable struct {
	stateBits uint64
	symbols   [maxSymbols]struct {
		// A state plus this has above its 16 low bits how many bits lead to it.
		bits uint32
		// What is left of the state, plus this, is a place in states.
		place uint32
	}
	states [maxStates]uint8 // in the order of their symbols
}

func (t *fseTable) anyState() uint32 { return 1 << t.stateBits }

// back returns the state of the symbol that can lead to this state, and the bits by which it does.
func (t *fseTable) back(state uint32, symbol uint8) (before uint32, value, count uint64) {
	s := t.symbols[symbol%maxSymbols]
	n := (state + s.bits) >> 16 & 31
	rest := state >> n
	return uint32(t.states[(rest+s.place)%maxStates]), uint64(state - rest<<n), uint64(n)
}

// build makes t suit a total of symbols, and appends its description. It returns the description's mode too.
func (t *fseTable) build(dst []byte, counts *[maxSymbols]int32, total int) (_ []byte, mode byte) {
	if only := slices.Index(counts[:], int32(total)); only >= 0 {
		*t = fseTable{states: [maxStates]uint8{1: 1}} // one state, which leads to itself
		return append(dst, byte(only)), repeated
	}
	shares := shareStates(counts, total)
	t.stateBits = maxStateBits
	var owners [maxStates]uint8
	var next [maxSymbols]int
	state, place := 0, 0
	for symbol, share := range shares {
		for range share {
			owners[state] = uint8(symbol)
			state = (state + maxStates/2 + maxStates/8 + 3) % maxStates
		}
		most := maxStateBits + 1 - bits.Len(uint(share)) // states below share<<most take a bit less
		t.symbols[symbol].bits, t.symbols[symbol].place = uint32(most<<16-share<<most), uint32(place-share)
		next[symbol], place = place, place+share
	}
	for state, symbol := range owners {
		t.states[next[symbol]] = uint8(maxStates + state)
		next[symbol]++
	}
	return appendShares(dst, shares[:]), compressed
}

// shareStates gives a state to each symbol that occurs, and the others in proportion.
func shareStates(counts *[maxSymbols]int32, total int) (shares [maxSymbols]int) {
	left := maxStates
	for _, count := range counts {
		left -= int(min(count, 1))
	}
	for symbol, count := range counts {
		if count > 0 {
			more := (int(count)*left + total/2) / total
			shares[symbol], left, total = 1+more, left-more, total-int(count)
		}
	}
	return shares
}

// appendShares describes a table (section 4.1.1).
func appendShares(dst []byte, shares []int) []byte {
	const leastStateBits, zerosBits, mostZeros = 5, 2, 3
	var buffer [2 * maxSymbols]byte
	out := bitWriter{}.put(buffer[:], maxStateBits-leastStateBits, 4)
	for left := maxStates; left > 0; {
		// A share is written plus 1. As many small values as there are impossible ones take a bit less.
		value, width := shares[0]+1, uint64(bits.Len(uint(left+1)))
		switch impossible := 1<<width - 1 - (left + 1); {
		case value < impossible:
			width--
		case value >= 1<<(width-1):
			value += impossible
		}
		out = out.put(buffer[:], uint64(value), width)
		share := shares[0]
		if left, shares = left-share, shares[1:]; share == 0 {
			zeros := slices.IndexFunc(shares, func(share int) bool { return share > 0 })
			for shares = shares[zeros:]; zeros >= 0; zeros -= mostZeros {
				out = out.put(buffer[:], uint64(min(zeros, mostZeros)), zerosBits)
			}
		}
	}
	return append(dst, buffer[:out.bytes()]...)
}

// A bitWriter puts bits into a buffer from the least significant on. The buffer needs 8 bytes
// to spare. It is no field, since Go keeps only small values in registers.
type bitWriter struct {
	at      uint64 // in bits
	pending uint64
}

// put takes up to 56 bits.
func (w bitWriter) put(buffer []byte, value, count uint64) bitWriter {
	word := w.pending | value<<(w.at%8)
	le.PutUint64(buffer[w.at/8:w.at/8+8], word)
	return bitWriter{w.at + count, word >> ((w.at%8 + count) & 56)}
}

func (w bitWriter) bytes() int { return int(w.at+7) / 8 }
