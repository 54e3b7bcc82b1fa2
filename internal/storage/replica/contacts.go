package replica

import (
	"context"
	"errors"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/quorum"
)

// A peer is away once it has been silent for fenceAfter and has missed awayMisses
// greetings. Counting misses discounts this process's own pauses.
const (
	fenceAfter = 30 * time.Second
	awayMisses = 3
)

// contacts remembers when each peer was last heard. It decides only when things
// are tried, never whether they are safe.
type contacts struct {
	mu    sync.Mutex
	peers [quorum.Size]contact
}

type contact struct {
	heard    time.Time
	greeting *wire.Greeting
	// misses counts the greetings that have failed since. err is the latest failure, however old.
	misses int
	err    error
}

func (c *contacts) reset(now time.Time) {
	for i := range c.peers {
		c.peers[i] = contact{heard: now}
	}
}

// hear records a greeting, and reports whether it may change a plan for recovery.
func (c *contacts) hear(peer int, g *wire.Greeting, now time.Time) (news bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	last := c.peers[peer].greeting
	c.peers[peer] = contact{heard: now, greeting: g, err: c.peers[peer].err}
	return last == nil || last.Session != g.Session || last.State.Lost != g.State.Lost || last.State.Covers != g.State.Covers
}

func (c *contacts) miss(peer int, err error) {
	if errors.Is(err, context.DeadlineExceeded) {
		err = errors.New("no answer")
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.peers[peer].misses++
	c.peers[peer].err = err
}

func (c *contacts) get(peer int) contact {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.peers[peer]
}

func (c *contacts) away(now time.Time) (away [quorum.Size]bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, peer := range c.peers {
		away[i] = peer.misses >= awayMisses && now.Sub(peer.heard) >= fenceAfter
	}
	return away
}
