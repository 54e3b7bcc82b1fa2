package intent

import (
	"cmp"
	"slices"
	"unsafe"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// freeBytes is what a scope may hold without the ledger, so that a small edit stays exact on a node whose memory is in use.
const freeBytes = 1 << 10

// A scope has the series of an intent. The zero scope has every series. That is safe for any edit, since a wider scope only
// defers more writes and lapses sooner. So it stands in for one that is invalid, slow to match, or too large.
type scope struct {
	filter selector.Filter
	spans  []wire.SeriesSpan // one for each hash, in their order
	memory *flow.Reservation
}

func newScope(declared wire.Intent, ledger *flow.Ledger) (s scope) {
	spans, err := declared.Series.Decode()
	if err != nil {
		return scope{}
	}
	s.spans = joinSpans(spans)
	bytes, err := selector.HeldBytes(declared.Selectors, ledger.Own(flow.Background))
	if bytes += int64(cap(s.spans)) * int64(unsafe.Sizeof(wire.SeriesSpan{})); err == nil && bytes > freeBytes {
		s.memory, err = ledger.Reserve(flow.Background, bytes)
	}
	if err == nil {
		s.filter, err = selector.Compile(declared.Selectors)
	}
	if err != nil || s.filter.Costly() {
		s.memory.Release()
		return scope{}
	}
	return s
}

// joinSpans sorts spans, and joins those of one series.
func joinSpans(spans []wire.SeriesSpan) []wire.SeriesSpan {
	slices.SortFunc(spans, byHash)
	joined := spans[:0]
	for _, span := range spans {
		if last := len(joined) - 1; last >= 0 && joined[last].Hash == span.Hash {
			joined[last].Start, joined[last].End = min(joined[last].Start, span.Start), max(joined[last].End, span.End)
		} else {
			joined = append(joined, span)
		}
	}
	return slices.Clone(joined)
}

func byHash(a, b wire.SeriesSpan) int { return cmp.Compare(a.Hash, b.Hash) }

// meets reports whether the scope may have a series at some times. key returns nil if the key cannot be read.
func (s *scope) meets(id series.ID, times piece.Range, key func() series.Key) bool {
	switch {
	case len(s.filter) > 0:
		key := key()
		return key == nil || s.filter.Matches(key)
	case len(s.spans) > 0:
		i, found := slices.BinarySearchFunc(s.spans, wire.SpanOf(id, 0, 0), byHash)
		return found && times.Overlaps(piece.Range{Start: s.spans[i].Start, End: s.spans[i].End})
	default:
		return true
	}
}
