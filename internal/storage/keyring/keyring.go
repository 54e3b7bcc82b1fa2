// Package keyring decides whether what a node knows of a named token is recent enough to act on.
//
//	The node last read the map  A token that it knows            One that it does not know
//	within Fresh                is taken                         is refused, if a new read lacks it too
//	within Lease                is taken, once a read has ended  the same, or 503 if that read fails
//	earlier, or never           503, unless a read succeeds      the same
//
// So a node that has just started or thawed asks before it takes a token, and one that is cut off stops after Lease.
// Only the map's own word leads to a 401, at which Prometheus drops its samples.
package keyring

import (
	"context"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/model/token"
)

const (
	// Fresh is how long a node that reaches the map may take a revoked token, if nobody tells it.
	Fresh = 3 * time.Second
	// Lease is how long a node that is cut off from the map may take a revoked token.
	Lease = 30 * time.Second

	// A node reads the map every readEvery, so that no request waits, until it has seen no named token for idleAfter.
	readEvery, idleAfter = time.Second, time.Hour
	// A read is tried for readTimeout. No two tries are closer than readPause, however many unknown tokens come.
	readTimeout, readPause = 1400 * time.Millisecond, 50 * time.Millisecond
	// maxWait covers the rest of one read, and all of the next.
	maxWait = 5 * time.Second
)

// A Keyring checks the named tokens of one node's requests. Any goroutine may use it.
type Keyring struct {
	tokens *token.Registry
	last   atomic.Pointer[reading]
	// wanted asks for a read now, and isUsed says that a token has come since the last.
	wanted chan struct{}
	isUsed atomic.Bool
}

// A reading is the outcome of one read of the map.
type reading struct {
	// began is the start of this read, and confirmed is the start of the last successful read.
	began, confirmed time.Time
	err              error
	// superseded is closed when the next read has ended.
	superseded chan struct{}
}

// New returns a Keyring that takes no token before Run has read the map.
func New(tokens *token.Registry) *Keyring {
	k := &Keyring{tokens: tokens, wanted: make(chan struct{}, 1)}
	k.last.Store(&reading{superseded: make(chan struct{})})
	return k
}

// Check returns the account of a token, which may be revoked. It fails with fault.Unauthorized if the map
// lacks the token, and with fault.Unavailable if the node cannot tell.
func (k *Keyring) Check(ctx context.Context, hash token.Hash) (*token.Account, error) {
	k.isUsed.Store(true)
	for arrived := time.Now(); ; {
		last := k.last.Load()
		account, hasJustFailed := k.tokens.Account(hash), last.err != nil && between(last.began, arrived) < Fresh
		switch age := between(last.confirmed, arrived); {
		case account != nil && (age < Fresh || age < Lease && hasJustFailed || account.Revoked() != nil):
			return account, nil
		case account == nil && !last.confirmed.Before(arrived):
			return nil, token.ErrUnknown
		case hasJustFailed:
			return nil, cannotTell(last.err.Error())
		}
		flow.Signal(k.wanted)
		select {
		case <-last.superseded:
		case <-time.After(maxWait - time.Since(arrived)):
			return nil, cannotTell("the map does not answer")
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func cannotTell(why string) error {
	return fault.New(fault.Unavailable, "this server cannot check named tokens now, so send the request again: %s", why)
}

// between returns the longer of the monotonic and the wall-clock duration. The monotonic clock stops while a machine is suspended.
func between(from, to time.Time) time.Duration { return max(to.Sub(from), to.Sub(from.Round(0))) }

// Run calls read whenever the node needs the map's tokens, until ctx ends. read puts them into the Registry.
func (k *Keyring) Run(ctx context.Context, read func(context.Context) error) {
	var used time.Time
	for timing.Sleep(ctx, readPause) {
		var due <-chan time.Time
		if k.isUsed.Swap(false) {
			used = time.Now()
		}
		if time.Since(used) < idleAfter {
			due = time.After(readEvery - time.Since(k.last.Load().began))
		}
		select {
		case <-k.wanted:
		case <-due:
		case <-ctx.Done():
			return
		}
		k.refresh(ctx, read)
	}
}

// refresh tries more than once, since the links of a node that was frozen fail at their first use.
func (k *Keyring) refresh(ctx context.Context, read func(context.Context) error) {
	last := k.last.Load()
	next := &reading{began: time.Now(), confirmed: last.confirmed, superseded: make(chan struct{})}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	for next.err = read(ctx); next.err != nil && timing.Sleep(ctx, readPause); {
		next.err = read(ctx)
	}
	if next.err == nil {
		next.confirmed = next.began
	}
	k.last.Store(next)
	close(last.superseded)
}
