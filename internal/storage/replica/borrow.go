package replica

import (
	"context"
	"errors"

	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/eventloop"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// A refill or a mend can take the store beyond the log. At a reseed, how far it is decides whether the disk is kept.
// So both end before the Raft node freezes, or hears of another history.

// A borrower is the refill or the mend. It belongs to the loop.
type borrower struct {
	// stop, if not nil, ends the latest attempt, and waits for that.
	stop func()
}

// borrowers keeps the Raft node's knowledge of the store in step with both.
type borrowers struct {
	loop         *eventloop.Loop
	node         *raft.Node
	store        *datadir.Store
	refill, mend borrower
}

// run makes one attempt of b, which must not wait for the loop.
func (bs *borrowers) run(b *borrower, attempt func(context.Context) error) error {
	ctx, cancel := context.WithCancel(bs.loop.Ctx)
	defer cancel()
	ended := make(chan struct{})
	defer close(ended)
	isFrozen := make(chan bool, 1)
	err := bs.loop.Post(ctx, func() {
		b.stop = func() { cancel(); <-ended }
		isFrozen <- bs.node.State().Frozen != 0
	})
	if err != nil {
		return err
	}
	if <-isFrozen {
		return errors.New("the replica is frozen for a reseed")
	}
	return attempt(ctx)
}

// stop ends the attempts that are under way, and tells the node where they have left the store.
func (bs *borrowers) stop() {
	for _, b := range []borrower{bs.refill, bs.mend} {
		if b.stop != nil {
			b.stop()
		}
	}
	bs.noteStore()
}

func (bs *borrowers) noteStore() {
	bs.node.Stored(bs.store.Load().Durable())
	bs.node.Mended(bs.store.Load().Mended())
}
