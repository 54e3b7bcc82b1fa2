package write

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// Two edits of the same samples could each be saved on one shard, and then end the other's ticket. So ticketed edits of
// several calls go one at a time, under a lease from the first root. The later one is then refused before it changes anything.
// No late edit is stopped by the lease, so an edit goes on without it if that root does not answer.
const (
	leaseTime, leaseRenewal = 2 * time.Second, 500 * time.Millisecond
	leaseTimeout            = time.Second
	maxLeasePause           = 20 * time.Millisecond
)

type editLease struct {
	mu      sync.Mutex
	holder  uint64
	expires time.Time
}

// answer answers wire.LeaseEdits.
func (l *editLease) answer(_ *topology.Node, req wire.LeaseRequest) (isGranted bool, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.holder != req.Holder && time.Now().Before(l.expires) {
		return false, nil
	}
	l.holder, l.expires = req.Holder, time.Now().Add(req.For)
	return true, nil
}

// underLease runs edit when no other has the lease. It does nothing if that takes beyond the deadline.
func (c *Coordinator) underLease(ctx context.Context, deadline time.Time, edit func() error) (hasRun bool, _ error) {
	t := c.cfg.Topology.Snapshot()
	holder, root := rand.Uint64(), t.Tier(t.Height())[0]
	ask := func(d time.Duration) (isGranted bool, _ error) {
		req := wire.LeaseRequest{Holder: holder, For: d}
		if root.Name == c.cfg.Name {
			return c.lease.answer(nil, req)
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaseTimeout)
		defer cancel()
		return wire.CallJSON[bool](ctx, c.cfg.Network, root, wire.LeaseEdits, req)
	}
	for backoff := (timing.Backoff{Min: minPause, Max: maxLeasePause}); ; {
		isGranted, err := ask(leaseTime)
		if err != nil {
			return true, edit()
		}
		if isGranted {
			break
		}
		if time.Now().After(deadline) || !timing.Sleep(ctx, backoff.Next()) {
			return false, nil
		}
	}
	renewing, stop := context.WithTimeout(ctx, patience) // an edit that waits for a shard must not hold up the others
	defer stop()
	c.workers.Go(func() {
		for timing.Sleep(renewing, leaseRenewal) {
			_, _ = ask(leaseTime) // the edit goes on in any case
		}
		_, _ = ask(0) // the lease also ends by itself
	})
	return true, edit()
}
