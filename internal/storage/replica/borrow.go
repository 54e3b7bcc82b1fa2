package replica

import (
	"context"
	"errors"
)

// A refill or a mend can take the store beyond the log. At a reseed, how far it is decides whether the disk is kept.
// So both end before the Raft node freezes, or hears of another history.

// A borrower is the refill or the mend. It belongs to the loop.
type borrower struct {
	// stop, if not nil, ends the latest attempt, and waits for that.
	stop func()
}

type borrowers struct{ refill, mend borrower }

// borrow runs one attempt of b, which must not wait for the loop.
func (s *session) borrow(b *borrower, attempt func(context.Context) error) error {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	ended := make(chan struct{})
	defer close(ended)
	isFrozen := make(chan bool, 1)
	err := s.post(ctx, func() {
		b.stop = func() { cancel(); <-ended }
		isFrozen <- s.node.State().Frozen != 0
	})
	if err != nil {
		return err
	}
	if <-isFrozen {
		return errors.New("the replica is frozen for a reseed")
	}
	return attempt(ctx)
}

// stopBorrowing ends the attempts that are under way, and tells the node where they have left the store.
func (s *session) stopBorrowing() {
	for _, b := range []borrower{s.borrowers.refill, s.borrowers.mend} {
		if b.stop != nil {
			b.stop()
		}
	}
	s.noteStore()
}

func (s *session) noteStore() {
	s.node.Stored(s.store.Load().Durable())
	s.node.Mended(s.store.Load().Mended())
}
