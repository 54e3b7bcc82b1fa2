package intent

import (
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

const (
	// maxHold is how long intents may defer writes, whether one does so or many in a row.
	maxHold = 2 * time.Second
	// holdPause is how long they then defer none. A server sends deferred samples again every 100 ms.
	holdPause = 250 * time.Millisecond
)

// A Screening compares the items of one call with the intents that were open when it began.
// It changes none of them until the call goes into the log.
type Screening struct {
	book     *Book
	intents  []*intent
	parts    []wire.Part
	mayDefer bool
	// isEnded has the intents that the call meets: true for those that it ends, and false for those that it shortens.
	isEnded map[*intent]bool
}

// Screen begins the screening of a call, or returns nil if no intent is open. The parts are those of an edit.
func (b *Book) Screen(parts []wire.Part, mayDefer bool) *Screening {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.open) == 0 {
		return nil
	}
	return &Screening{book: b, intents: slices.Clone(b.open), parts: parts, mayDefer: mayDefer, isEnded: make(map[*intent]bool)}
}

// Defers takes the item at an offset of the call's payload, and reports whether it must wait for an edit.
func (s *Screening) Defers(offset int, id series.ID, times piece.Range, key func() series.Key) bool {
	own := s.ownerOf(offset)
	for _, in := range s.intents {
		mayMeet := in.id != own && !s.isEnded[in] && times.Overlaps(piece.Range{Start: in.start, End: in.end.Load()})
		switch {
		case !mayMeet || !in.scope.meets(id, times, key):
		case times.Start > in.leastEnd:
			s.isEnded[in] = false
		case s.mayDefer && s.book.mayHold():
			return true
		default:
			s.isEnded[in] = true
		}
	}
	return false
}

// ownerOf returns the intent under which the item at an offset is sent, or 0.
func (s *Screening) ownerOf(offset int) wire.IntentID {
	i, _ := slices.BinarySearchFunc(s.parts, offset+1, func(p wire.Part, end int) int { return int(p.End) - end })
	if i == len(s.parts) {
		return 0
	}
	return s.parts[i].Intent
}

// Apply ends or shortens the intents that the call meets. The leader calls it as it appends the call, before any later entry.
// A nil Screening has none.
func (s *Screening) Apply() {
	if s == nil {
		return
	}
	for in, isEnded := range s.isEnded {
		if isEnded {
			s.book.End(in.id)
		} else {
			in.end.Store(in.leastEnd)
		}
	}
}

// mayHold reports whether a write may be deferred now, and notes that it is.
func (b *Book) mayHold() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	if now.Sub(b.lastHeld) > holdPause {
		b.holdingSince = now
	}
	if now.Sub(b.holdingSince) > maxHold {
		return false
	}
	b.lastHeld = now
	return true
}
