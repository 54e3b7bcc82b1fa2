package head

import (
	"encoding/binary"
	"slices"

	"kestrelgrid.example/sluice/internal/base/varint"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/storage/store/value"
)

// maxTail is the length at which a tail is folded. Every scan encodes the tail anew.
const maxTail = 64

// isTailFull reports whether the tail should be folded. Live series grow in step, and folding all of them
// in one minute would stall the writes. So a series' first tail has a length of its own,
// though no less than a full node has when it seals.
func (s *slot) isTailFull() bool {
	return s.length >= maxTail || s.folded == 0 && uint64(s.length) >= maxTail-s.number%(maxTail/2)
}

// A block is part of a tail. For each sample it holds the varint by which the time differs from
// the one before plus the step before that, and the value. A live sample takes about 5 bytes.
type block struct {
	previous uint32
	used     uint8
	data     [59]byte
}

// appendWord appends a sample in one store, and reports whether it fits a word, and that the block.
func (b *block) appendWord(change uint64, encoded []byte) bool {
	word, size := varint.Word(change & varint.MaxWord)
	if size+len(encoded) > varint.WordBytes || change > varint.MaxWord ||
		int(b.used) > len(b.data)-varint.WordBytes || cap(encoded) < varint.WordBytes {
		return false
	}
	word |= binary.LittleEndian.Uint64(encoded[:varint.WordBytes]) << (8 * size)
	binary.LittleEndian.PutUint64(b.data[b.used:], word)
	b.used += uint8(size + len(encoded))
	return true
}

// An arena gives out blocks by index. The index 0 is no block.
type arena struct {
	pages []*[pageBlocks]block
	last  uint32
	free  uint32 // chained by previous
}

const pageBlocks = 256

func (a *arena) bytes() int64       { return int64(len(a.pages)) * pageBlocks * 64 }
func (a *arena) at(i uint32) *block { return &a.pages[i/pageBlocks][i%pageBlocks] }

func (a *arena) allocate(previous uint32) uint32 {
	i := a.free
	if i != 0 {
		a.free = a.at(i).previous
	} else {
		a.last++
		i = a.last
		if int(i/pageBlocks) == len(a.pages) {
			a.pages = append(a.pages, new([pageBlocks]block))
		}
	}
	b := a.at(i)
	b.previous, b.used = previous, 0
	return i
}

// release frees a block and those before it.
func (a *arena) release(i uint32) {
	for i != 0 {
		b := a.at(i)
		i, b.previous, a.free = b.previous, a.free, i
	}
}

// stepOf returns the step to expect after a difference in time.
func stepOf(difference int64) int32 {
	if int64(int32(difference)) != difference {
		return 0
	}
	return int32(difference)
}

func (h *Head) appendToTail(s *slot, t int64, encoded []byte) {
	difference := t
	if s.length > 0 {
		difference -= s.last
	}
	change := varint.Zigzag(difference - int64(s.step))
	if s.block == 0 || !h.blocks.at(s.block).appendWord(change, encoded) {
		var room [binary.MaxVarintLen64 + value.MaxBytes]byte
		sample := append(binary.AppendUvarint(room[:0], change), encoded...)
		if s.block == 0 || int(h.blocks.at(s.block).used)+len(sample) > len(block{}.data) {
			s.block = h.blocks.allocate(s.block)
		}
		b := h.blocks.at(s.block)
		b.used += uint8(copy(b.data[b.used:], sample))
	}
	s.disordered = s.disordered || t <= s.last
	s.last, s.step = t, stepOf(difference)
	s.length++
}

// readTail sets dst to the tail's samples, in order of time.
func (h *Head) readTail(s *slot, dst *chunk.Samples) {
	var room [maxTail]uint32
	chain := room[:0]
	for i := s.block; i != 0; i = h.blocks.at(i).previous {
		chain = append(chain, i)
	}
	dst.Reset()
	var t, step int64
	for _, i := range slices.Backward(chain) {
		b := h.blocks.at(i)
		for data := b.data[:b.used]; len(data) > 0; {
			change, n := binary.Varint(data)
			v, m := value.Read(data[n:])
			data = data[n+m:]
			t += step + change
			step = int64(stepOf(step + change))
			dst.Append(t, v)
		}
	}
	if s.disordered {
		sortTail(dst)
	}
}

// sortTail keeps the last of the samples with one time. It sorts by insertion, since a tail is short.
func sortTail(s *chunk.Samples) {
	all := *s
	s.Reset()
	for next, t := range all.Times {
		v := all.Values[next]
		if i, found := slices.BinarySearch(s.Times, t); found {
			s.Values[i] = v
		} else {
			s.Times, s.Values = slices.Insert(s.Times, i, t), slices.Insert(s.Values, i, v)
		}
	}
}
