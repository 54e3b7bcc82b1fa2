package replica

import (
	"context"
	"errors"

	"kestrelgrid.example/sluice/internal/storage/replica/mend"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
)

// A replica that adopts a mended store hands out no entries until it has applied its log, and damage may be in the way.
// Its peers cannot catch up meanwhile, so what they cannot supply now is lost, and an operator may give it up.
// That loss is neither marked nor logged: the peers copy the store afterwards, and the adoption's era tells of it.

var errAdopted = errors.New("it may catch up now")

// holdsUpPeers reports whether the store has yet to apply the log of its adoption.
// While that is so, the mend of a segment keeps it from applying more.
func (s *session) holdsUpPeers() bool { return s.store.Load().Applied() < s.view.Load().adopting }

// A stalledPeer is a peer's store during one attempt at such a mend.
type stalledPeer struct {
	peerStore
	// failure is that of a call which has not shown what the peer holds. The attempt then gives up nothing more.
	failure error
}

// stalledError is the answer of one that is not as far as the mend needs. It may still have an exact copy.
type stalledError struct{}

func (stalledError) Error() string { return "its store is empty, old or given up" }

func (stalledError) Is(target error) bool {
	return target == store.ErrOutOfStep || target == store.ErrCorrupt
}

// Supply implements store.Peer.
func (p *stalledPeer) Supply(ctx context.Context, w store.Want, bytes int) (store.Page, error) {
	page, err := p.ask(ctx, w, bytes)
	if w.SkipLost && errors.Is(err, store.ErrOutOfStep) && p.session.countLosses() == 0 {
		w.Durable, w.AnyEdit = 0, false // at the same edit, it has no sample that is wrong
		page, err = p.ask(ctx, w, bytes)
	}
	switch {
	case !errors.Is(err, store.ErrOutOfStep):
		return page, p.Named(err)
	case w.SkipLost:
		return store.Page{}, nil
	default:
		return store.Page{}, p.Named(stalledError{})
	}
}

func (p *stalledPeer) ask(ctx context.Context, w store.Want, bytes int) (store.Page, error) {
	v := p.session.view.Load()
	isChecked := w.Durable == 0 && w.AnyEdit // against the file's own sums
	isOfThisHistory := raft.Era(v.Override.Term) == 1 || p.Peers.Check(p.Slot) == nil
	switch {
	case !p.session.holdsUpPeers():
		return store.Page{}, errAdopted
	case p.failure != nil:
		return store.Page{}, p.failure
	case p.Slot == v.Override.Absent:
		return store.Page{}, store.ErrOutOfStep
	case v.away[p.Slot] != nil:
		p.failure = v.away[p.Slot]
		return store.Page{}, p.failure
	case !isChecked && !isOfThisHistory:
		return store.Page{}, store.ErrOutOfStep
	}
	page, err := p.Fetch(ctx, w, bytes, mend.LossClaim{Losses: p.passed})
	if !isChecked && page.Reach > v.adopting { // it shows entries that the override has given up
		return store.Page{}, store.ErrOutOfStep
	}
	if !errors.Is(err, store.ErrOutOfStep) && !errors.Is(err, store.ErrCorrupt) {
		p.failure = err
	}
	return page, err
}
