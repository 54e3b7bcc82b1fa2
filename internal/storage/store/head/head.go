// Package head holds the samples that are not in a file yet, by the number of their series.
//
// A series has a tail of up to 63 samples as they came, and before that fragments that are
// encoded as chunks. A full node seals its head before any live series has a fragment. So
// that head is a hash table and 64-byte blocks, without a pointer for the collector to follow.
package head

import (
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/value"
)

// A Head may be read by many goroutines, or changed by one. It has no lock of its own.
type Head struct {
	// Times and the two numbers bound what the head holds.
	Times                   piece.Range
	FirstNumber, LastNumber uint64

	slots  []slot
	series int
	expect int
	blocks arena
	folded []*folded

	foldedBytes   int64
	mostFragments int
}

// A slot is one series. It fills half a cache line.
type slot struct {
	number uint64 // 0 in a free slot
	last   int64  // the time of the sample added last, or of the newest if the tail is empty
	step   int32  // between the last two samples of the tail, if that fits
	block  uint32 // the tail's last
	folded uint32 // 1 + an index in Head.folded, or 0
	length uint8  // of the tail
	// disordered says that the tail has a sample that is no later than one added before it.
	disordered bool
}

// New returns an empty head, which makes room for so many series at its first write.
func New(expect int) *Head {
	none := piece.Range{Start: math.MaxInt64, End: math.MinInt64}
	return &Head{Times: none, FirstNumber: math.MaxUint64, expect: expect}
}

// Len returns the number of series.
func (h *Head) Len() int { return h.series }

// Bytes returns the memory that the head holds.
func (h *Head) Bytes() int64 {
	return int64(len(h.slots))*int64(unsafe.Sizeof(slot{})) + h.blocks.bytes() + h.foldedBytes
}

// Crowded reports whether a series has so many fragments that adding another has become slow.
func (h *Head) Crowded() bool { return h.mostFragments >= 16<<10 }

// home keeps consecutive numbers side by side. They do not collide, and senders tend to
// repeat the order in which their series were numbered.
func (h *Head) home(number uint64) *slot { return &h.slots[number%uint64(len(h.slots))] }

// probe returns the series' slot, or the free one that it would take. There must be slots.
// Its neighbours are likely taken too, so after a collision it goes on at random.
func (h *Head) probe(number uint64) *slot {
	s := h.home(number)
	for salt := number; s.number != number && s.number != 0; salt += 1 << 48 {
		i, _ := bits.Mul64(series.Mix(salt), uint64(len(h.slots)))
		s = &h.slots[i]
	}
	return s
}

func (h *Head) find(number uint64) *slot {
	if number < h.FirstNumber || number > h.LastNumber {
		return nil
	}
	if s := h.probe(number); s.number != 0 {
		return s
	}
	return nil
}

func (h *Head) findOrAdd(number uint64) *slot {
	if s := h.find(number); s != nil {
		return s
	}
	if h.series >= len(h.slots)*7/8 {
		old := h.slots
		h.slots = make([]slot, max(len(old)*3/2, h.expect*6/5, 16))
		for _, s := range old {
			if s.number != 0 {
				*h.probe(s.number) = s
			}
		}
	}
	s := h.probe(number)
	*s = slot{number: number, last: math.MinInt64}
	h.series++
	h.FirstNumber, h.LastNumber = min(h.FirstNumber, number), max(h.LastNumber, number)
	return s
}

// MayHold is false only if the series has no sample from start on. Once it is true, it
// stays so for as long as the series gets only samples for which it is false.
func (h *Head) MayHold(number uint64, start int64) bool {
	s := h.find(number)
	return s != nil && (s.disordered || start <= s.last)
}

// Newest yields each series' number, and the time of its newest sample.
func (h *Head) Newest(yield func(number uint64, t int64) bool) {
	var tail chunk.Samples
	for i := range h.slots {
		s := &h.slots[i]
		newest := s.last
		if s.disordered {
			h.readTail(s, &tail)
			newest = tail.Times[tail.Len()-1]
			if s.folded != 0 {
				fragments := h.folded[s.folded-1].fragments
				newest = max(newest, fragments[len(fragments)-1].MaxTime)
			}
		}
		if s.number != 0 && !yield(s.number, newest) {
			return
		}
	}
}

// WarmSeries is how many series are worth warming at once.
const WarmSeries = 64

// Warm loads up to WarmSeries series into the processor's cache: the last block of each,
// or if whole, all that a reader starts with.
//
// The way to a tail is a chain of cache misses, which would be most of the cost of a write or a seal.
// Taken a link at a time for many series, the misses overlap. Go has no prefetch instruction, so
// the loads are added to a sum that keeps the compiler from removing them.
//
//go:noinline
func (h *Head) Warm(numbers []uint64, whole bool) (sum uint64) {
	if h.series == 0 {
		return 0
	}
	for _, number := range numbers {
		sum += h.home(number).number
	}
	var blockRoom, foldedRoom [WarmSeries]uint32
	blocks, folded := blockRoom[:0], foldedRoom[:0]
	for _, number := range numbers {
		s := h.probe(number)
		blocks = append(blocks, s.block)
		if whole && s.folded != 0 {
			folded = append(folded, s.folded-1)
		}
	}
	for more := true; more; more = whole && len(blocks) > 0 {
		blocks = slices.DeleteFunc(blocks, func(i uint32) bool { return i == 0 })
		for j, i := range blocks {
			blocks[j] = h.blocks.at(i).previous
			sum += uint64(blocks[j])
		}
	}
	for _, i := range folded {
		sum += uint64(h.folded[i].bytes)
	}
	for _, i := range folded {
		sum += uint64(h.folded[i].fragments[0].Count + len(h.folded[i].fragments[0].encoded))
	}
	for _, i := range folded {
		for _, f := range h.folded[i].fragments[:min(len(h.folded[i].fragments), 4)] {
			sum += uint64(f.encoded[0])
		}
	}
	return sum
}

// Add adds a sample, whose value is encoded by package value. It replaces one of the same time.
func (h *Head) Add(number uint64, t int64, encoded []byte, scratch *Scratch) error {
	s := h.findOrAdd(number)
	h.Times = piece.Range{Start: min(h.Times.Start, t), End: max(h.Times.End, t)}
	h.appendToTail(s, t, encoded)
	if !s.isTailFull() {
		return nil
	}
	return h.foldTail(s, scratch)
}

// AddRun is Add for samples within one chunk border. Their chunk may be given, and is then copied.
func (h *Head) AddRun(number uint64, samples chunk.Samples, encoded []byte, scratch *Scratch) error {
	if samples.Len() < minFragment {
		var room [value.MaxBytes]byte
		for i, t := range samples.Times {
			if err := h.Add(number, t, value.Append(room[:0], samples.Values[i]), scratch); err != nil {
				return err
			}
		}
		return nil
	}
	s := h.findOrAdd(number)
	h.Times.Start = min(h.Times.Start, samples.Times[0])
	h.Times.End = max(h.Times.End, samples.Times[samples.Len()-1])
	if err := h.foldTail(s, scratch); err != nil {
		return err
	}
	return h.fold(s, samples, encoded, scratch)
}
