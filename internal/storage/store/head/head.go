// Package head holds the samples that are not in a file yet, by the number of their series.
//
// A series has a tail of up to 127 samples in order of time, which is a chain of lines, or at first half of one. Beneath that it has
// fragments, which are encoded as chunks. A full node seals its head before any live series has a
// fragment. So that head is an index and lines, without a pointer for the collector to follow.
//
// The way to a series is a chain of cache misses, which would be most of the cost of a write or a seal.
// So the methods that matter take many series, and go a link at a time for all: their misses then overlap.
//
// What [Head.Load] returns does not change with later writes, so a scan reads it without a lock:
//
//	err := h.Add(number, time, encoded, scratch)
//	layers := h.Load(number, &loaded)
package head

import (
	"math"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/value"
)

// A Head may be read by many goroutines, or changed by one. It has no lock of its own.
type Head struct {
	// Times and the two numbers bound what the head holds.
	Times                   piece.Range
	FirstNumber, LastNumber uint64

	series int
	expect int // the buckets that tails gets at the first write

	tails index // of their last lines
	lines arena
	// pushers keep their stocks from one use to the next.
	pushers []*Pusher

	folds         index // 1 + a place in folded
	folded        []*folded
	foldedBytes   int64
	mostFragments int
	// overtaken says that some tail may end before its series' fragments do. Live samples leave it false.
	overtaken bool
}

// New returns an empty head, which makes room for so many series at its first write.
func New(expect int) *Head {
	none := piece.Range{Start: math.MaxInt64, End: math.MinInt64}
	return &Head{Times: none, FirstNumber: math.MaxUint64, expect: expect / bucketRefs, lines: arena{expect: expect / 2}}
}

// Successor returns an empty head that expects the series of h, and a few more.
func (h *Head) Successor() *Head {
	next := New(h.series)
	next.expect = h.expectedBuckets()
	return next
}

// Len returns the number of series.
func (h *Head) Len() int { return h.series }

// Bytes returns the memory that the head holds.
func (h *Head) Bytes() int64 {
	return h.tails.bytes() + h.lines.bytes() + h.folds.bytes() + h.foldedBytes
}

// SpareBytes returns the part of Bytes that the next samples will fill. The head takes its memory in large steps.
func (h *Head) SpareBytes() int64 { return h.lines.spareBytes() }

// SuccessorBytes returns what the Successor of h takes at its first write.
func (h *Head) SuccessorBytes() int64 { return indexBytes(h.expectedBuckets()) }

func (h *Head) expectedBuckets() int { return h.tails.used + h.tails.used/32 }

// Crowded reports whether a series has so many fragments that adding another has become slow.
func (h *Head) Crowded() bool { return h.mostFragments >= 16<<10 }

// Moved counts the samples that were moved to make room for late ones.
func (h *Head) Moved() int64 { return h.lines.moved }

// Add adds a sample, whose value is encoded by package value. It replaces one of the same time.
func (h *Head) Add(number uint64, t int64, encoded []byte, scratch *Scratch) error {
	return h.AddSample(Sample{number, t, value.ReadScaled(encoded)}, scratch)
}

// AddSample is Add for a value that is decoded.
func (h *Head) AddSample(s Sample, scratch *Scratch) error {
	h.reserve(1)
	h.Times = h.Times.Hull(piece.Range{Start: s.Time, End: s.Time})
	return h.addToTail(s.Number, h.tails.place(s.Number), s.Time, s.Value, scratch)
}

// AddSamples is Add for each of some items, none of which is a run. Their series should be warm.
func (h *Head) AddSamples(items []command.Item, scratch *Scratch) error {
	h.reserve(len(items))
	for i := range items {
		item := &items[i]
		tail := h.tails.place(item.Number)
		t, v := item.Time, value.ReadScaled(item.Value)
		h.Times.End = max(h.Times.End, t)
		if *tail != 0 && h.lines.extend(*tail, t, v, foldLength(item.Number)) {
			continue
		}
		h.Times.Start = min(h.Times.Start, t)
		if err := h.addToTail(item.Number, tail, t, v, scratch); err != nil {
			return err
		}
	}
	return nil
}

// reserve makes room for the tails of so many more series.
func (h *Head) reserve(count int) {
	h.tails.reserve(count + h.expect)
	h.expect = 0
}

func (h *Head) addToTail(number uint64, tail *uint32, t int64, v value.Scaled, scratch *Scratch) error {
	if *tail == 0 {
		if f := h.foldedOf(number); f == nil {
			h.count(number)
		} else if t < f.newest {
			h.overtaken = true
		}
	}
	h.lines.add(tail, t, v)
	if h.lines.length(*tail) < foldLength(number) {
		return nil
	}
	return h.foldTail(number, tail, scratch)
}

// count notes a new series.
func (h *Head) count(number uint64) {
	h.series++
	h.FirstNumber, h.LastNumber = min(h.FirstNumber, number), max(h.LastNumber, number)
}

// AddRun is Add for samples within one chunk border. Their chunk may be given, and is then copied.
func (h *Head) AddRun(number uint64, samples chunk.Samples, encoded []byte, scratch *Scratch) error {
	h.Times = h.Times.Hull(piece.Range{Start: samples.Times[0], End: samples.Times[samples.Len()-1]})
	if samples.Len() < minFragment {
		h.reserve(1)
		tail := h.tails.place(number)
		for i, t := range samples.Times {
			if err := h.addToTail(number, tail, t, value.Scale(samples.Values[i]), scratch); err != nil {
				return err
			}
		}
		return nil
	}
	if h.tails.get(number) != 0 {
		if err := h.foldTail(number, h.tails.place(number), scratch); err != nil {
			return err
		}
	} else if h.folds.get(number) == 0 {
		h.count(number)
	}
	return h.fold(number, samples, encoded, scratch)
}
