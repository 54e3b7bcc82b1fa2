package replica

import "context"

// A refill or a mend can take the store beyond the log. At an override the Raft node notes how far the store is,
// and adopts it or sets it aside. If the store moved on after that, with what a peer had sent before, it would skip
// the entries that take the place of those which were given up. So both end before the node hears of an override.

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
	err := s.post(ctx, func() {
		b.stop = func() { cancel(); <-ended }
	})
	if err != nil {
		return err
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
