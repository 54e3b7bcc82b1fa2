package head

import (
	"slices"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// A night begins minutes after its day has ended, so that end mostly lies in a memtable, and cuts every series there.

// AppendTrimmed implements piece.Trimmer.
func (l *foldedLayer) AppendTrimmed(dst []byte, span piece.Range, form piece.Form, codec *piece.Codec) ([]byte, chunk.Summary, error) {
	return codec.AppendTrimmed(dst, l.picked, span, form)
}

// AppendTrimmed implements piece.Trimmer.
func (l *tailLayer) AppendTrimmed(dst []byte, span piece.Range, form piece.Form, codec *piece.Codec) ([]byte, chunk.Summary, error) {
	if form == piece.Summarized || l.picked.Scale == chunk.FloatBits {
		return codec.AppendDecoded(dst, l, span, form)
	}
	kept := l.samples().Between(span.Start, span.End)
	if kept.Len() == 0 {
		return dst, chunk.Summary{}, nil
	}
	first, _ := slices.BinarySearch(l.picked.Times, span.Start)
	part := l.picked
	part.Keep(first, first+kept.Len())
	return codec.AppendScaled(dst, &part), kept.Summarize(), nil
}
