package head

import (
	"math"
	"slices"

	"kestrelgrid.example/sluice/internal/model/vector"
)

// foldedOf returns a series' fragments, or nil.
func (h *Head) foldedOf(number uint64) *folded {
	if ref := h.folds.get(number); ref != 0 {
		return h.folded[ref-1]
	}
	return nil
}

// newest returns the time of a series' newest sample, or math.MinInt64.
func (h *Head) newest(number uint64, tail uint32) int64 {
	t := int64(math.MinInt64)
	if tail != 0 {
		if t = h.lines.newest(tail); !h.overtaken {
			return t
		}
	}
	if f := h.foldedOf(number); f != nil {
		t = max(t, f.newest)
	}
	return t
}

// MayHold reports whether the series has a sample from start on.
func (h *Head) MayHold(number uint64, start int64) bool {
	return start <= h.newest(number, h.tails.get(number))
}

// Newest yields each series' number, and the time of its newest sample.
func (h *Head) Newest(yield func(number uint64, t int64) bool) {
	for number, tail := range h.tails.all {
		if !yield(number, h.newest(number, tail)) {
			return
		}
	}
	for number, ref := range h.folds.all {
		if h.tails.get(number) == 0 && !yield(number, h.folded[ref-1].newest) {
			return
		}
	}
}

// ValueAt returns a series' value for t, bit for bit.
func (h *Head) ValueAt(number uint64, t int64, scratch *Scratch) (v float64, found bool, _ error) {
	if v, found := h.lines.valueAt(h.tails.get(number), t); found {
		return v.Float(), true, nil
	}
	f := h.foldedOf(number)
	if f == nil || t > f.newest {
		return 0, false, nil
	}
	fragment := &f.fragments[f.fragments.search(t)]
	if t < fragment.MinTime {
		return 0, false, nil
	}
	samples, err := scratch.codec.Decode(fragment.encoded)
	if i, found := slices.BinarySearch(samples.Times, t); found {
		return samples.Values[i], true, nil
	}
	return 0, false, err
}

// WarmSeries is how many series are worth warming at once.
const WarmSeries = 64

// Warm loads up to WarmSeries series into the processor's cache: what MayHold needs, or if whole, all that Load does.
func (h *Head) Warm(numbers []uint64, whole bool) {
	h.warmTails(numbers, whole)
	if len(h.folded) > 0 && (whole || h.overtaken || h.tails.used == 0) {
		h.warmFragments(numbers, whole)
	}
}

// WarmSamples is Warm for the series of up to WarmSeries samples, which are about to be added.
func (h *Head) WarmSamples(samples []Sample) {
	var numbers [WarmSeries]uint64
	for i := range samples {
		numbers[i] = samples[i].Number
	}
	h.Warm(numbers[:len(samples)], false)
}

func (h *Head) warmTails(numbers []uint64, whole bool) {
	if h.tails.used == 0 {
		return
	}
	var starts [WarmSeries]*byte
	for i, number := range numbers {
		starts[i] = vector.FirstByte(h.tails.home(keyOf(number)))
	}
	vector.Touch(starts[:len(numbers)])
	var room [WarmSeries]uint32
	refs := room[:len(numbers)]
	for i, number := range numbers {
		refs[i] = h.tails.get(number)
	}
	for len(refs) > 0 {
		refs = slices.DeleteFunc(refs, func(ref uint32) bool { return ref == 0 })
		for i, ref := range refs {
			starts[i] = vector.FirstByte(h.lines.at(placeOf(ref)))
		}
		if vector.Touch(starts[:len(refs)]); !whole {
			return
		}
		for i, ref := range refs {
			if refs[i] = 0; !isHalf(ref) {
				refs[i] = h.lines.at(ref).previous
			}
		}
	}
}

func (h *Head) warmFragments(numbers []uint64, whole bool) {
	for _, number := range numbers {
		h.folds.prefetch(number)
	}
	var room [WarmSeries]*folded
	all := room[:0]
	for _, number := range numbers {
		if f := h.foldedOf(number); f != nil {
			all = append(all, f)
			vector.PrefetchAt(f)
		}
	}
	if !whole {
		return
	}
	for _, f := range all {
		for i := range min(len(f.fragments), 4) {
			vector.PrefetchAt(&f.fragments[i].encoded)
		}
	}
	for _, f := range all {
		for i := range min(len(f.fragments), 4) {
			vector.PrefetchAt(&f.fragments[i].encoded[0])
		}
	}
}
