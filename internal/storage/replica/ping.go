package replica

import (
	"context"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// An idle shard has no heartbeats, so it is work that finds out that a leader is gone: a follower that is asked
// for its leader pings it. On an overloaded machine every write is overdue and every ping is slow, and elections
// would only add to the load. So the timeout follows the delays that the follower has seen lately.
const (
	// pingAfter is how long a leader that has been heard from is not pinged.
	pingAfter = 100 * time.Millisecond
	// A ping gets minPingTimeout, and timeoutPerDelay times the longest delay of the last delayMemory.
	minPingTimeout, maxPingTimeout = 250 * time.Millisecond, 2 * time.Second
	timeoutPerDelay                = 4
	delayMemory                    = 20 * time.Second
	// stallAfter is how long a step of the loop may take before the replica counts its disk as hung.
	stallAfter = 2 * time.Second
)

// A pinger runs one ping at a time. The goroutine that has set running owns the rest.
type pinger struct {
	running atomic.Bool
	// delay is the longest round trip, or lateness of this process's own timers, since delayedAt.
	delay     time.Duration
	delayedAt time.Time
}

func (p *pinger) observe(delay time.Duration) {
	if delay > p.delay || time.Since(p.delayedAt) > delayMemory {
		p.delay, p.delayedAt = delay, time.Now()
	}
}

func (p *pinger) timeout() time.Duration {
	p.observe(0)
	return min(minPingTimeout+timeoutPerDelay*p.delay, maxPingTimeout)
}

// checkLeader pings the leader in the background, and has the loop start an election if it is silent.
func (s *session) checkLeader() {
	v := s.view.Load()
	if v.leader == raft.None || v.leader == s.self || time.Since(v.leaderHeard) < pingAfter {
		return
	}
	if !s.pinger.running.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer s.pinger.running.Store(false)
		began := time.Now()
		if err := s.ping(v.leader); err != nil {
			_ = s.post(s.ctx, func() { // fails only if the session has ended
				if s.contacts[v.leader].heard.Before(began) {
					s.miss(v.leader, began, err)
				}
			})
			return
		}
		began = time.Now()
		sleep(s.ctx, pingAfter)
		s.pinger.observe(time.Since(began) - pingAfter)
	}()
}

// ping returns why the leader counts as gone, or nil.
func (s *session) ping(leader int) error {
	began, timeout := time.Now(), s.pinger.timeout()
	ctx, cancel := context.WithTimeout(s.ctx, timeout)
	defer cancel()
	_, err := s.cfg.Network.Call(ctx, s.nodes[leader], wire.Ping, nil)
	took := time.Since(began)
	switch {
	case err == nil, fault.Is(err, fault.MemoryBudget):
		s.pinger.observe(took)
		return nil
	case took > timeout+timeout/10: // this process was held up itself, so the next ping decides
		s.pinger.observe(min(took-timeout, timeout))
		return nil
	default:
		return err
	}
}

// answerPing does not go through the loop, so that a leader with a busy disk is not taken for dead.
func (s *session) answerPing(context.Context, int, []byte) ([]byte, error) {
	switch v := s.view.Load(); {
	case s.ctx.Err() != nil:
		return nil, s.ended()
	case s.isStalled():
		return nil, fault.New(fault.Unavailable, "its disk hangs")
	case v.leader != s.self:
		return nil, fault.New(fault.Unavailable, "it no longer leads")
	case v.alone:
		return nil, fault.New(fault.Unavailable, "it reaches no follower")
	default:
		return nil, nil
	}
}

func (s *session) isStalled() bool {
	since := s.busySince.Load()
	return since != nil && time.Since(*since) > stallAfter
}

// defendsLeader reports whether to refuse a peer's pre-vote, because this replica has not missed the leader yet.
// It takes both followers to depose one.
func (s *session) defendsLeader(from int) bool {
	leader := s.node.Leader()
	return leader != raft.None && leader != from && !s.isAway(leader)
}
