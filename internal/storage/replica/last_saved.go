package replica

import (
	"context"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/confirmed"
	"kestrelgrid.example/sluice/internal/storage/replica/eventloop"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/recovery"
)

// An inquiry asks the query servers for the last entry that they know to be saved. It sets last, and then closes done.
type inquiry struct {
	last raft.Position
	done chan struct{}
}

// askWriters begins an inquiry, which may outlast the session.
func (r *Replica) askWriters() *inquiry {
	i := &inquiry{done: make(chan struct{})}
	go func() {
		defer close(i.done)
		i.last = raft.Position(confirmed.LastSaved(r.ctx, r.cfg.Network, r.cfg.Nodes.Snapshot(), r.cfg.Self.Shard))
	}()
	return i
}

// followWriters asks the query servers at the start, and again for as long as a lost disk may be waiting for an override.
// That must begin an era beyond theirs, and they may have been silent.
//
// The session that follows a stand-in has the disk of the session before, so the earlier inquiry serves it too.
// A new one would hold up writes while it waited for the roots of a site that is dark.
func (s *session) followWriters() {
	if s.firstInquiry == nil {
		s.firstInquiry = s.askWriters()
	}
	s.hearWriters(s.firstInquiry)
	for timing.Sleep(s.Ctx, recovery.PollEvery/2) && s.view.Load().Role == raft.Recovering {
		if v := s.view.Load(); v.Lost && v.blocked {
			s.hearWriters(s.askWriters())
		}
	}
}

// hearWriters gives the outcome of an inquiry to the Raft node.
func (s *session) hearWriters(i *inquiry) {
	ctx, cancel := context.WithTimeout(s.Ctx, callTimeout)
	defer cancel()
	if _, err := eventloop.Receive(s.Ctx, s.Loop, i.done); err != nil {
		return
	}
	if s.view.Load().Version < raft.NamesNodes {
		s.mapSync.AwaitClearance(ctx)
	}
	s.Tell(func() { s.node.HeardFromWriters(i.last) })
}
