package write

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// Two edits of the same samples could each be saved on one shard, and then end the other's ticket. So a ticketed edit of
// several calls takes a lease on its scope from the first root. The later one is then refused before it changes anything.
// No late edit is stopped by a lease, so an edit goes on without one if that root does not answer.
const (
	leaseTime, leaseRenewal = 2 * time.Second, 500 * time.Millisecond
	// The root holds a request for up to leaseWait, so that a waiter hears at once when its turn has come.
	leaseWait, leaseTimeout = 250 * time.Millisecond, time.Second
	// Edits that run side by side weigh at most maxLeasedBytes, so that a store still remembers them all.
	maxLeasedBytes, minLeaseBytes = 256 << 10, 1 << 10
)

// A leaseLine has the leases that are held or waited for, oldest first.
type leaseLine struct {
	mu     sync.Mutex
	leases []*lease
}

type lease struct {
	holder uint64
	claim  leaseScope
	expiry *time.Timer
	ended  chan struct{}
	// follows has the ends of the earlier leases that are in its way.
	follows []chan struct{}
}

// answer answers wire.LeaseEdits.
func (l *leaseLine) answer(_ *topology.Node, req wire.LeaseRequest) (isGranted bool, _ error) {
	if req.For == 0 {
		l.end(req.Holder)
		return true, nil
	}
	timeout := time.After(leaseWait)
	for _, ended := range l.join(req).follows {
		select {
		case <-ended:
		case <-timeout:
			return false, nil
		}
	}
	return true, nil
}

// join renews the holder's lease, or adds one.
func (l *leaseLine) join(req wire.LeaseRequest) *lease {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := l.indexOf(req.Holder); i >= 0 {
		l.leases[i].expiry.Reset(req.For)
		return l.leases[i]
	}
	own := &lease{holder: req.Holder, claim: claimOf(req.Scope), ended: make(chan struct{})}
	own.expiry = time.AfterFunc(req.For, func() { l.end(own.holder) })
	bytes := own.claim.bytes
	for _, earlier := range slices.Backward(l.leases) {
		if bytes += earlier.claim.bytes; bytes > maxLeasedBytes || own.claim.mayMeet(earlier.claim) {
			own.follows = append(own.follows, earlier.ended)
		}
	}
	l.leases = append(l.leases, own)
	return own
}

func (l *leaseLine) end(holder uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := l.indexOf(holder); i >= 0 {
		l.leases[i].expiry.Stop()
		close(l.leases[i].ended)
		l.leases = slices.Delete(l.leases, i, i+1)
	}
}

func (l *leaseLine) indexOf(holder uint64) int {
	return slices.IndexFunc(l.leases, func(held *lease) bool { return held.holder == holder })
}

// scopeToLease returns an empty scope if the edit must run alone: it is large, or a shard takes any other edit for its rival.
func (p *permit) scopeToLease(ctx context.Context, scope wire.Scope) (wire.Scope, error) {
	if weightOf(scope) >= maxLeasedBytes {
		return wire.Scope{}, nil
	}
	var cannotTell atomic.Bool
	err := p.table.visitLeaders(ctx, p.scopes, func(c *call, to route) {
		if p.mayBeEdited(ctx, c, to, wire.EditedRequest{Shard: c.shard.number, After: c.lastEdit, Through: c.lastEdit}) {
			cannotTell.Store(true)
		}
	})
	if cannotTell.Load() {
		return wire.Scope{}, err
	}
	return scope, err
}

// underLease runs edit once it has a lease on scope. It does nothing if that takes beyond the deadline.
func (c *Coordinator) underLease(ctx context.Context, scope wire.Scope, deadline time.Time, edit func() error) (hasRun bool, _ error) {
	t := c.cfg.Topology.Snapshot()
	holder, root := rand.Uint64(), t.Tier(t.Height())[0]
	ask := func(d time.Duration) (isGranted bool, _ error) {
		req := wire.LeaseRequest{Holder: holder, For: d, Scope: scope}
		if root.Name == c.cfg.Name {
			return c.leases.answer(nil, req)
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaseTimeout)
		defer cancel()
		return wire.CallJSON[bool](ctx, c.cfg.Network, root, wire.LeaseEdits, req)
	}
	for {
		isGranted, err := ask(leaseTime)
		if err != nil {
			return true, edit()
		}
		if isGranted {
			break
		}
		if time.Now().After(deadline) || ctx.Err() != nil {
			_, _ = ask(0) // its place in the line also ends by itself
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
