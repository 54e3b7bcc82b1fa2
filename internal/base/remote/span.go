package remote

import (
	"cmp"
	"context"
	"slices"
)

// A span is the bytes of one request. No two of a batch overlap.
type span struct {
	object     string
	start, end int64
	turn       int // in which the first of its blocks is needed
	isUsed     bool

	// These are set once it is asked for, and the last two when done is closed.
	ctx    context.Context
	cancel context.CancelFunc
	done   chan struct{}
	data   []byte
	err    error
}

func (s *span) bytes() int64 { return s.end - s.start + blockOverhead }

func spansOf(blocks []Block) []*span {
	spans := make([]*span, len(blocks))
	for i, b := range blocks {
		spans[i] = &span{object: b.Object.Name, start: b.Offset, end: b.end(), turn: i}
	}
	return spans
}

// maxGapBytes takes about a tenth of a request's time to read over.
const maxGapBytes = 512 << 10

// readOverGaps joins the neighbours among spans that have not been asked for, the closest first. The gaps
// between them come to at most room, and to no more than those spans do. So at most half of what is fetched is of no use.
func readOverGaps(spans []*span, room int64) []*span {
	var (
		joinable []int // each with the one before
		useful   int64
	)
	gap := func(i int) int64 { return max(spans[i].start-spans[i-1].end, 0) }
	for i, s := range spans {
		if s.done != nil {
			continue
		}
		follows := i > 0 && spans[i-1].done == nil && spans[i-1].object == s.object
		if !follows || s.start >= spans[i-1].end { // or it is wanted twice
			useful += s.end - s.start
		}
		if follows && gap(i) <= maxGapBytes {
			joinable = append(joinable, i)
		}
	}
	slices.SortStableFunc(joinable, func(a, b int) int { return cmp.Compare(gap(a), gap(b)) })
	joins, room := make([]bool, len(spans)), max(min(room, useful), 0)
	for _, i := range joinable {
		room -= gap(i)
		joins[i] = room >= 0
	}
	var joined []*span
	for i, s := range spans {
		if !joins[i] {
			joined = append(joined, s)
			continue
		}
		last := joined[len(joined)-1]
		last.end, last.turn = max(last.end, s.end), min(last.turn, s.turn)
	}
	return joined
}
