package replica

import (
	"context"
	"time"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/storage/replica/eventloop"
)

const (
	leaveTimeout = 10 * time.Second
	// redirectTime is how long a former leader stays to send writers on. A call that its stop cuts off
	// has an unknown outcome, and then fails if there has been an edit.
	redirectTime = 500 * time.Millisecond
	// These bound the flushes that spare the next start a replay. That of Close has only what came after Leave.
	leaveFlushTimeout, closeFlushTimeout = 10 * time.Second, 2 * time.Second
)

// Leave prepares the shard for this replica's stop. If a peer is absent, it has that one fenced, so that this
// replica can recover without it. Then it hands over the lead, and flushes the store, which can take seconds.
// The replica goes on as a follower until Close. It also answers scans, which have no other way beside an absent peer.
func (r *Replica) Leave() {
	s := r.session.Load()
	ctx, cancel := context.WithTimeout(context.Background(), leaveTimeout)
	defer cancel()
	led := s.view.Load().leader == r.self
	err := s.Post(ctx, func() { s.leadership.Leave(s.Now) })
	if err == nil {
		err = s.Await(ctx, func() bool { return s.view.Load().mayStop })
	}
	if err != nil && s.heir.Load() == nil {
		r.cfg.Log.Warn("stopping without having handed over", "error", err)
	}
	handedOver := time.Now()
	s.flush(leaveFlushTimeout)
	if led {
		timing.Sleep(ctx, redirectTime-time.Since(handedOver))
	}
}

// flush makes the store durable, if the disk allows. It only saves time: the log has every entry.
func (s *session) flush(timeout time.Duration) {
	if s.Ctx.Err() != nil || s.IsStalled() {
		return
	}
	ctx, cancel := context.WithTimeout(s.Ctx, timeout)
	defer cancel()
	if err := s.store.Load().Flush(ctx); err != nil {
		s.cfg.Log.Warn("the next start will replay the log", "error", err)
	}
	// One more step has the log note how far the store is, so that it can do without those entries.
	_, _ = eventloop.Ask(ctx, s.Loop, func() func() bool { return func() bool { return true } })
}
