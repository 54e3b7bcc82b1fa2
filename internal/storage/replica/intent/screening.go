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
	declared uint64 // of the book, when the screening began
	// isEnded has the intents that the call meets: true for those that it ends, and false for those that it shortens.
	isEnded map[*intent]bool
}

// Screen begins the screening of a call. The parts are those of an edit.
func (b *Book) Screen(parts []wire.Part, mayDefer bool) *Screening {
	return b.screenAfter(0, parts, mayDefer)
}

// Missed begins a screening of the same call against the intents that were declared since s began. It defers nothing.
func (s *Screening) Missed() *Screening { return s.book.screenAfter(s.declared, s.parts, false) }

func (b *Book) screenAfter(serial uint64, parts []wire.Part, mayDefer bool) *Screening {
	b.mu.Lock()
	defer b.mu.Unlock()
	s := &Screening{book: b, parts: parts, mayDefer: mayDefer, declared: b.declared}
	if first := slices.IndexFunc(b.open, func(in *intent) bool { return in.serial > serial }); first >= 0 {
		s.intents, s.isEnded = slices.Clone(b.open[first:]), make(map[*intent]bool)
	}
	return s
}

// IsEmpty reports whether there is no intent to compare with.
func (s *Screening) IsEmpty() bool { return len(s.intents) == 0 }

// HasMet reports whether Apply would end or shorten an intent.
func (s *Screening) HasMet() bool { return s != nil && len(s.isEnded) > 0 }

// Concerns reports whether any intent may have a series. The times of other items need not be decoded.
func (s *Screening) Concerns(id series.ID, key func() series.Key) bool {
	always := piece.Range{Start: series.MinTime, End: series.MaxTime}
	return slices.ContainsFunc(s.intents, func(in *intent) bool { return in.scope.meets(id, always, key) })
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
