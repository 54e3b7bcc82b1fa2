package head

import (
	"bytes"
	"slices"
	"sort"
	"sync/atomic"
	"unsafe"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// minFragment is the length from which a run skips the tail.
const minFragment = 16

type fragment struct {
	chunk.Summary
	encoded []byte // never changed
}

// folded is a series' fragments, in order of time.
type folded struct {
	fragments fragments
	bytes     int64 // of their chunks
	newest    int64 // their last time, which is one cache miss nearer here
	// lent says that a reader may hold fragments, so the next change must copy them first.
	lent atomic.Bool
}

type fragments []fragment

// search returns the index of the first fragment that ends at t or later.
func (f fragments) search(t int64) int {
	return sort.Search(len(f), func(i int) bool { return f[i].MaxTime >= t })
}

// joinFrom returns the first of the fragments before i that count samples, from
// time t on, should be joined to. Joining only to what is no larger keeps the
// fragments of a chunk few, and encodes each sample only a few times.
func (f fragments) joinFrom(i int, t int64, count int) int {
	for ; i > 0; i-- {
		before := &f[i-1]
		if before.Count > count || before.Count+count > chunk.MaxSamples || before.MinTime < chunk.WindowStart(t) {
			break
		}
		count += before.Count
	}
	return i
}

func (f *folded) size() int64 {
	return int64(cap(f.fragments))*int64(unsafe.Sizeof(fragment{})) + f.bytes
}

// replace puts a copy of a chunk in the place of fragments i up to j.
func (f *folded) replace(i, j int, summary chunk.Summary, encoded []byte) {
	if f.lent.Swap(false) {
		f.fragments = slices.Clone(f.fragments)
	}
	for _, old := range f.fragments[i:j] {
		f.bytes -= int64(cap(old.encoded))
	}
	encoded = bytes.Clone(encoded)
	f.bytes += int64(cap(encoded))
	f.fragments = slices.Replace(f.fragments, i, j, fragment{summary, encoded})
}

// Scratch is one goroutine's memory for changing or searching heads. The zero value is ready.
type Scratch struct {
	codec         piece.Codec
	tail          chunk.Scaled
	merged, spare chunk.Samples
	encoded       []byte
}

func (h *Head) foldTail(number uint64, tail *uint32, w *Scratch) error {
	h.lines.read(*tail, &w.tail)
	for *tail != 0 {
		*tail = h.lines.release(*tail)
	}
	return h.fold(number, chunk.Samples{Times: w.tail.Times, Values: w.tail.Scale.Floats(w.tail.Integers)}, nil, w)
}

// fold adds samples, and their chunk if that is known, to a series without a tail.
func (h *Head) fold(number uint64, samples chunk.Samples, encoded []byte, w *Scratch) (err error) {
	f := h.foldedOf(number)
	if f == nil {
		f = new(folded)
		h.folded = append(h.folded, f)
		h.foldedBytes += int64(unsafe.Sizeof(folded{})) + 16 // and its place in the list
		h.folds.reserve(1)
		*h.folds.place(number) = uint32(len(h.folded))
	}
	h.foldedBytes -= f.size()

	first, last := samples.Times[0], samples.Times[samples.Len()-1]
	i := f.fragments.search(first)
	apart := i == len(f.fragments) || f.fragments[i].MinTime > last
	if encoded != nil && apart && f.fragments.joinFrom(i, first, samples.Len()) == i {
		f.replace(i, i, samples.Summarize(), encoded)
	} else {
		err = w.merge(f, samples)
	}

	h.foldedBytes += f.size()
	h.mostFragments = max(h.mostFragments, len(f.fragments))
	f.newest = f.fragments[len(f.fragments)-1].MaxTime
	return err
}

// merge decodes only the fragments that samples fall into or are joined to.
func (w *Scratch) merge(f *folded, samples chunk.Samples) error {
	for samples.Len() > 0 {
		part, _ := samples.Cut()
		t := part.Times[0]
		from := f.fragments.search(t)
		to := from
		if from < len(f.fragments) && f.fragments[from].MinTime <= t {
			part, to = part.Between(t, f.fragments[from].MaxTime), from+1
		} else {
			if from < len(f.fragments) {
				part = part.Between(t, f.fragments[from].MinTime-1)
			}
			from = f.fragments.joinFrom(from, t, part.Len())
		}
		w.merged.Reset()
		for _, old := range f.fragments[from:to] {
			held, err := w.codec.Decode(old.encoded)
			if err != nil {
				return err
			}
			piece.Overlay(&w.merged, &w.spare, held)
		}
		piece.Overlay(&w.merged, &w.spare, part)
		for rest := w.merged; rest.Len() > 0; from, to = from+1, from+1 {
			var first chunk.Samples
			first, rest = rest.Cut()
			w.encoded = w.codec.Append(w.encoded[:0], first)
			f.replace(from, to, first.Summarize(), w.encoded)
		}
		samples = samples.Slice(part.Len(), samples.Len())
	}
	return nil
}
