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
	s := h.find(number)
	if s == nil {
		return layers
	}
	if s.folded != 0 {
		f := h.folded[s.folded-1]
		if !f.lent.Load() {
			f.lent.Store(true)
		}
		dst.folded.fragments = f.fragments
		layers = append(layers, &dst.folded)
	}
	if s.length > 0 {
		h.readTail(s, &dst.tail.all)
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

type tailLayer struct{ all, picked chunk.Samples }

func (l *tailLayer) At(t int64) (chunk.Summary, error) {
	i, _ := slices.BinarySearch(l.all.Times, t)
	if i == l.all.Len() {
		return chunk.Summary{}, nil
	}
	l.picked, _ = l.all.Slice(i, l.all.Len()).Cut()
	return l.picked.Summarize(), nil
}

func (l *tailLayer) AppendEncoded(dst []byte, codec *piece.Codec) ([]byte, error) {
	return codec.Append(dst, l.picked), nil
}

func (l *tailLayer) Samples(*piece.Codec) (chunk.Samples, error) { return l.picked, nil }
