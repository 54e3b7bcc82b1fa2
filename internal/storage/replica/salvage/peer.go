package salvage

import (
	"context"
	"errors"

	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/repair"
)

// An attempt is what the peers of one mend share.
type attempt struct {
	// committed is the last entry that a peer may show.
	committed uint64
	// last is the entry before the one that records the loss. That one changes no sample, and no peer applies it.
	last uint64
	// losses is Config.EarlierLosses.
	losses uint64
	// away is the failure of a call that has not shown what a peer holds.
	away *awayError
}

type awayError struct{ error }

// A frozenPeer is a store that will never catch up. So what it is too far behind to supply, it lacks.
type frozenPeer struct {
	repair.Peer
	*attempt
}

// lackingError is the answer of such a one. It may still have an exact copy.
type lackingError struct{}

func (lackingError) Error() string { return "a peer's store is empty or old" }

func (lackingError) Is(target error) bool {
	return target == store.ErrOutOfStep || target == store.ErrCorrupt
}

// Supply implements repair.Peer.
func (p frozenPeer) Supply(ctx context.Context, w repair.Want, bytes int) (repair.Page, error) {
	w.Durable = min(w.Durable, p.last)
	page, err := p.ask(ctx, w, bytes)
	if w.SkipLost && errors.Is(err, store.ErrOutOfStep) {
		// At the same edit, a peer has no sample that is wrong, unless it has missed an earlier loss.
		// Each loss is an entry, and a peer that has missed one refuses to be asked for any entry.
		w.Durable, w.AnyEdit = p.losses, false
		page, err = p.ask(ctx, w, bytes)
	}
	switch {
	case !errors.Is(err, store.ErrOutOfStep):
		return page, err
	case w.SkipLost:
		return repair.Page{}, nil
	default:
		return repair.Page{}, lackingError{}
	}
}

func (p frozenPeer) ask(ctx context.Context, w repair.Want, bytes int) (repair.Page, error) {
	page, err := p.Peer.Supply(ctx, w, bytes)
	switch {
	case err == nil && !w.IsChecked() && page.Reach > p.committed: // it shows entries that are given up
		return repair.Page{}, store.ErrOutOfStep
	case err != nil && !errors.Is(err, store.ErrOutOfStep) && !errors.Is(err, store.ErrCorrupt):
		p.away = &awayError{err}
	}
	return page, err
}
