package piece

import (
	"errors"
	"math"

	"kestrelgrid.example/sluice/internal/model/chunk"
)

// A Form says how a piece's samples are wanted.
type Form uint8

const (
	// Summarized wants no chunk.
	Summarized Form = iota
	// Joined allows the fragments' chunks end to end, which costs only a copy.
	Joined
	// Compact wants a single chunk.
	Compact
)

// Past these limits, encoding a piece anew is cheaper than having it decoded in parts.
const (
	MaxJoinedParts = 32
	MaxJoinedBytes = 32 << 10
)

// A Piece is a run of one series' samples that fits one chunk.
type Piece struct {
	chunk.Summary // with a Count of 0 if there is no such run
	// Encoded is valid until the Union is used again.
	Encoded []byte
	// Last says that no further piece lies in the range. If false, there may still be none.
	Last bool
}

// Piece returns the current series' first piece from start to end.
//
// Summaries add up and chunks can be joined. So where a piece's fragments follow one another, only
// those that start or end cuts are decoded, however they are spread over the layers. That is what
// makes fresh data nearly as cheap to read as sealed data.
func (u *Union) Piece(start, end int64, form Form) (Piece, error) {
	p, parts, err := u.joinFragments(start, end, form)
	switch {
	case errors.Is(err, errNotJoinable):
		return u.recode(start, end, form)
	case err != nil || form != Compact || parts < 2 || p.Count == 0:
		return p, err
	}
	if u.codec.Buffer, err = u.codec.AppendCompact(u.codec.Buffer[:0], p.Encoded, &u.codec.Decoder); err != nil {
		return u.recode(start, end, form) // whose error names the malformed layer
	}
	p.Encoded = u.codec.Buffer
	return p, nil
}

var errNotJoinable = errors.New("the fragments interleave, or are too many")

// joinFragments returns the piece as the chunks of so many fragments, end to end.
func (u *Union) joinFragments(start, end int64, form Form) (_ Piece, parts int, _ error) {
	limit, err := u.pick(start, end)
	if err != nil {
		return Piece{}, 0, err
	}
	var sum chunk.Summary
	u.encoded = u.encoded[:0]
	for ; ; parts++ {
		i, rival := u.earliest()
		if i < 0 || u.picked[i].MinTime > limit || sum.Count == chunk.MaxSamples {
			return Piece{sum, u.encoded, i < 0 || u.picked[i].MinTime > end}, parts, nil
		}
		next := &u.picked[i]
		apart := next.MaxTime < rival && (parts == 0 || next.MinTime > sum.MaxTime)
		if !apart || sum.Count+next.Count > chunk.MaxSamples || form == Joined && parts == MaxJoinedParts {
			return Piece{}, 0, errNotJoinable
		}
		var kept chunk.Summary
		if u.encoded, kept, err = u.codec.AppendPart(u.encoded, u.current[i], *next, Range{start, limit}, form); err != nil {
			return Piece{}, 0, err
		}
		if kept.Count > 0 {
			sum.Join(kept)
		}
		if len(u.encoded) > MaxJoinedBytes {
			return Piece{}, 0, errNotJoinable
		}
		if next.MaxTime >= end {
			return Piece{sum, u.encoded, true}, parts + 1, nil
		}
		if *next, err = u.current[i].At(next.MaxTime + 1); err != nil {
			return Piece{}, 0, err
		}
	}
}

// pick picks each layer's fragment at start. It returns the last time that the piece there may hold.
func (u *Union) pick(start, end int64) (limit int64, err error) {
	u.picked, limit = u.picked[:0], end
	for _, c := range u.current {
		s, err := c.At(start)
		if err != nil {
			return 0, err
		}
		u.picked = append(u.picked, s)
		if s.Count > 0 && s.MinTime < limit {
			limit = min(limit, chunk.WindowStart(s.MinTime)+chunk.Window-1)
		}
	}
	return limit, nil
}

// Border returns the last time, from start to end, before which no fragment ends and by which no other begins.
// So one damaged chunk costs either all of that range or nothing of it.
func (u *Union) Border(start, end int64) (int64, error) {
	_, err := u.pick(start, end)
	for _, s := range u.picked {
		switch {
		case s.Count == 0:
		case s.MinTime > start:
			end = min(end, s.MinTime-1)
		default:
			end = min(end, s.MaxTime)
		}
	}
	return end, err
}

// earliest returns the picked fragment that starts first, or -1, and the start of the second.
func (u *Union) earliest() (index int, rival int64) {
	index, rival = -1, math.MaxInt64
	first := rival
	for i := range u.picked {
		if s := &u.picked[i]; s.Count > 0 && s.MinTime < first {
			index, first, rival = i, s.MinTime, first
		} else if s.Count > 0 {
			rival = min(rival, s.MinTime)
		}
	}
	return index, rival
}

func (u *Union) recode(start, end int64, form Form) (Piece, error) {
	u.Recodes++
	s, err := u.Samples(start, end)
	if err != nil || s.Len() == 0 {
		return Piece{Last: true}, err
	}
	p := Piece{Summary: s.Summarize()}
	p.Last = s.Len() < chunk.MaxSamples && end < chunk.WindowStart(p.MinTime)+chunk.Window
	if form != Summarized {
		u.encoded = u.codec.Append(u.encoded[:0], s)
		p.Encoded = u.encoded
	}
	return p, nil
}

// Samples is Piece, decoded. The result is valid until the Union is used again.
func (u *Union) Samples(start, end int64) (chunk.Samples, error) {
	limit, err := u.pick(start, end)
	if err != nil {
		return chunk.Samples{}, err
	}
	u.merged.Reset()
	for i, c := range u.current {
		for from, s := start, u.picked[i]; s.Count > 0 && s.MinTime <= limit; {
			part, err := c.Samples(&u.codec)
			if err != nil {
				return chunk.Samples{}, err
			}
			Overlay(&u.merged, &u.spare, part.Between(from, limit))
			if u.merged.Len() >= chunk.MaxSamples {
				u.merged = u.merged.Slice(0, chunk.MaxSamples)
				limit = u.merged.Times[chunk.MaxSamples-1]
			}
			from = s.MaxTime + 1
			if from > limit {
				break
			}
			if s, err = c.At(from); err != nil {
				return chunk.Samples{}, err
			}
		}
	}
	return u.merged, nil
}

// Overlay adds top to base, where it replaces samples of the same time. It may
// exchange the memory of base and spare.
func Overlay(base, spare *chunk.Samples, top chunk.Samples) {
	var overlapping chunk.Samples
	if n := base.Len(); n > 0 && top.Len() > 0 && top.Times[0] <= base.Times[n-1] {
		*base, *spare = *spare, *base
		base.Reset()
		overlapping = *spare
	}
	base.AppendUnion(overlapping, top)
}
