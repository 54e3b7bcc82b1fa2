package head

import (
	"slices"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// A Series is what a head held of one series at one moment. Later changes of the head
// leave it as it is, so it is read without a lock.
type Series struct {
	folded foldedLayer
	tail   tailLayer
	layers [2]piece.Layer
}

// Load sets dst to a series, and returns its layers, the oldest first. They are valid until dst is loaded again.
func (h *Head) Load(number uint64, dst *Series) []piece.Layer {
	layers := dst.layers[:0]
	if f := h.foldedOf(number); f != nil {
		if !f.lent.Load() {
			f.lent.Store(true)
		}
		dst.folded.fragments = f.fragments
		layers = append(layers, &dst.folded)
	}
	if tail := h.tails.get(number); tail != 0 {
		h.lines.read(tail, &dst.tail.all)
		layers = append(layers, &dst.tail)
	}
	return layers
}

type foldedLayer struct {
	fragments fragments
	picked    []byte
}

func (l *foldedLayer) At(t int64) (chunk.Summary, error) {
	i := l.fragments.search(t)
	if i == len(l.fragments) {
		return chunk.Summary{}, nil
	}
	l.picked = l.fragments[i].encoded
	return l.fragments[i].Summary, nil
}

func (l *foldedLayer) AppendEncoded(dst []byte, _ *piece.Codec) ([]byte, error) {
	return append(dst, l.picked...), nil
}

func (l *foldedLayer) Samples(codec *piece.Codec) (chunk.Samples, error) {
	return codec.Decode(l.picked)
}

// A tailLayer keeps decimals as integers, so their chunk needs no guess of a scale.
type tailLayer struct {
	all, picked chunk.Scaled
	bits        []int64 // of the picked values
}

func (l *tailLayer) At(t int64) (chunk.Summary, error) {
	times := l.all.Times
	first, end := 0, len(times)
	if t > times[end-1] {
		return chunk.Summary{}, nil
	}
	if t > times[0] {
		first, _ = slices.BinarySearch(times, t)
	}
	if midnight := chunk.WindowStart(times[first]) + chunk.Window; times[end-1] >= midnight {
		end, _ = slices.BinarySearch(times, midnight)
	}
	l.picked = l.all
	l.picked.Keep(first, end)
	l.bits = append(l.bits[:0], l.picked.Integers...)
	floats := chunk.Scaled{Times: l.picked.Times, Integers: l.bits, Scale: l.picked.Scale}
	return floats.Summarize(), nil
}

func (l *tailLayer) AppendEncoded(dst []byte, codec *piece.Codec) ([]byte, error) {
	if l.picked.Scale == chunk.FloatBits {
		return codec.Append(dst, l.samples()), nil
	}
	return codec.AppendScaled(dst, &l.picked), nil
}

func (l *tailLayer) Samples(*piece.Codec) (chunk.Samples, error) { return l.samples(), nil }

func (l *tailLayer) samples() chunk.Samples {
	return chunk.Samples{Times: l.picked.Times, Values: chunk.FloatBits.Floats(l.bits)}
}
