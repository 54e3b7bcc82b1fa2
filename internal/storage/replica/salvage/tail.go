package salvage

import (
	"cmp"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/command"
)

// A tail is what the entries that a seed has yet to apply say about each other.
type tail struct {
	// lastWrite is the last write from before version 5, which was logged without a comparison.
	lastWrite uint64
	// judgedFrom is the first term that is known to be of version 5, or 0. Its leaders compare before they log.
	judgedFrom uint64
	// lastReplace is the last Replace that names a series by its number. All such numbers are below replacedBelow.
	lastReplace, replacedBelow uint64
}

func (t *tail) note(e raft.Entry) error {
	switch kind := command.KindOf(e.Data); {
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
		t.lastWrite = e.Index
	}
	return nil
}

func (t *tail) hindsight(e raft.Entry) store.Hindsight {
	h := store.Hindsight{HasNewKeys: t.judgedFrom > 0 && e.Term >= t.judgedFrom}
	if e.Index < t.lastReplace {
		h.ReplacedBelow = t.replacedBelow
	}
	return h
}
