package salvage

import (
	"cmp"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/command"
)

// A tail is what the entries that a seed has yet to apply say about each other.
type tail struct {
	refused command.Refusals
	// silentThrough is the last entry whose refusals may be missing from refused.
	silentThrough uint64
	// lastWrite is the last entry that may have been logged without a comparison, and lastUncertain the last
	// of those through silentThrough.
	lastWrite, lastUncertain uint64
	// judgedFrom is the first term that is known to be of version 5, or 0. Its leaders compare before they log.
	judgedFrom uint64
	// lastReplace is the last Replace that names a series by its number. All such numbers are below replacedBelow.
	lastReplace, replacedBelow uint64
}

func (t *tail) note(e raft.Entry, isLost bool) error {
	switch kind := command.KindOf(e.Data); {
	case isLost:
		t.silentThrough, t.lastUncertain = max(t.silentThrough, e.Index), t.lastWrite
	case kind == command.Refused:
		return t.refused.Add(e.Data)
	case kind == command.Accepted || e.Kind == raft.Seats:
		t.judgedFrom = cmp.Or(t.judgedFrom, e.Term)
	case kind == command.Replace:
		replace, err := command.ReadDraft(e.Data)
		if err != nil {
			return err
		}
		if end := replace.NumbersEnd(); end > 0 {
			t.lastReplace, t.replacedBelow = e.Index, max(t.replacedBelow, end)
		}
	case kind == command.Write:
		if t.lastWrite = e.Index; e.Index <= t.silentThrough {
			t.lastUncertain = e.Index
		}
	}
	return nil
}

func (t *tail) hindsight(e raft.Entry) store.Hindsight {
	h := store.Hindsight{
		Refused: &t.refused, IsComplete: e.Index > t.silentThrough || command.KindOf(e.Data) != command.Write,
		HasNewKeys: t.judgedFrom > 0 && e.Term >= t.judgedFrom,
	}
	if e.Index < t.lastReplace {
		h.ReplacedBelow = t.replacedBelow
	}
	return h
}
