package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// An idle shard has no heartbeats, so it is work that finds out that a leader is gone or slow: a follower that is
// asked for its leader pings it, and in doubt the other follower too.
// Package leadership judges the outcome.
const (
	// pingEvery is the pause between the pings of a silent leader. One that is heard from gets one every recheckEvery.
	pingEvery, recheckEvery = 100 * time.Millisecond, 500 * time.Millisecond
	// silentAfter is how long a leader counts as heard from. No call is overdue sooner.
	silentAfter = 250 * time.Millisecond
	// pingBytes travel each way in a padded ping.
	pingBytes = 16 << 10
	// stallAfter is how long a step of the loop may take before the replica counts its disk as hung.
	stallAfter = 2 * time.Second
)

var errAlone = fault.New(fault.Unavailable, "it reaches no follower").Because(fault.Alone)

// pingPadding is only read.
var pingPadding [pingBytes]byte

// A pinger runs one ping at a time to each peer.
type pinger struct {
	running [raft.Size]atomic.Bool
	// last is when the leader was last pinged.
	last atomic.Pointer[time.Time]
}

// checkLeader pings the leader in the background, and has the loop start an election if it is silent or slow.
func (s *session) checkLeader() {
	v := s.view.Load()
	if v.leader == raft.None || v.leader == s.self {
		return
	}
	last := s.pinger.last.Load()
	isHeard := last != nil && v.leaderHeard.After(*last) && time.Since(v.leaderHeard) < silentAfter
	if isHeard && time.Since(*last) < recheckEvery {
		return
	}
	s.startPing(v.leader, s.pingLeader)
}

func (s *session) startPing(peer int, ping func(peer int)) {
	running := &s.pinger.running[peer]
	if !running.CompareAndSwap(false, true) {
		return
	}
	go func() {
		ping(peer)
		began := time.Now()
		timing.Sleep(s.ctx, pingEvery)
		late := time.Since(began) - pingEvery
		running.Store(false)
		s.tell(func() {
			s.leadership.WasLate(s.now, late)
			if peer == s.node.Leader() && !s.isAway(peer) && s.uses(version3) && s.leadership.Doubts() {
				s.startPing(raft.Third(s.self, peer), s.pingFollower)
				s.startPing(peer, s.pingLeader)
			}
		})
	}()
}

func (s *session) pingLeader(leader int) {
	request := pingPadding[:binary.MaxVarintLen64]
	var slowAfter time.Duration
	timeout, err := ask(s.ctx, s, func() func() time.Duration {
		if s.leadership.PadsPing(s.now) {
			request = pingPadding[:]
		}
		slowAfter = s.leadership.SlowAfter(s.now, leader)
		return func() time.Duration { return s.leadership.PingTimeout(s.now, leader) }
	})
	if err != nil {
		return
	}
	began := time.Now()
	s.pinger.last.Store(&began)
	var isOver atomic.Bool
	watch := time.AfterFunc(slowAfter, func() {
		s.tell(func() {
			if !isOver.Load() {
				s.leadership.Outstanding(s.now, leader, slowAfter)
			}
		})
	})
	reply, err := s.ping(leader, wire.Ping, request, timeout)
	isOver.Store(true)
	watch.Stop()
	took := time.Since(began)
	stall, _ := binary.Uvarint(reply) // 0 from version 2
	s.tell(func() {
		switch {
		case err == nil, fault.Is(err, fault.MemoryBudget):
			s.leadership.Pinged(began.Add(took), leader, took, time.Duration(stall))
		case took > timeout+timeout/10: // this process was held up itself, so the next ping decides
			s.leadership.WasLate(s.now, min(took-timeout, timeout))
		default:
			if fault.ReasonOf(err) == fault.Alone {
				s.leadership.Refused(s.now)
			}
			if errors.Is(err, context.DeadlineExceeded) { // it may still be heard from, through a slow link
				s.leadership.TimedOut(began.Add(took), leader, took)
			}
			if s.contacts[leader].heard.Before(began) {
				s.miss(leader, began, err)
			}
		}
	})
}

func (s *session) pingFollower(peer int) {
	began := time.Now()
	if _, err := s.ping(peer, wire.Echo, pingPadding[:], callTimeout); err == nil || errors.Is(err, context.DeadlineExceeded) {
		took := time.Since(began)
		s.tell(func() { s.leadership.Pinged(s.now, peer, took, 0) })
	}
}

// checkFollower pings a follower that has yet to answer a large round. That call may take seconds more to fail,
// and until a dead follower is fenced, the shard cannot survive a crash of another replica.
// On a slow link the ping waits behind the round, so receipts count as an answer. Earlier releases send none.
func (s *session) checkFollower(peer int) {
	c, third := &s.contacts[peer], &s.contacts[raft.Third(s.self, peer)]
	mayFence := s.node.Leader() == s.self && s.node.Excluded() == raft.None && third.answered.After(c.answered)
	if !c.isLong || !mayFence || !s.uses(version4) || !s.due(c.called.Add(longCall-callTimeout)) {
		return
	}
	c.isLong = false
	called := c.called
	s.workers.Go(func() {
		began := time.Now()
		_, err := s.ping(peer, wire.Echo, nil, callTimeout)
		wasHeldUp := time.Since(began) > callTimeout+callTimeout/10
		isReading := s.cfg.Network.LastReceipt(s.nodes[peer]).After(began)
		s.tell(func() {
			switch {
			case !errors.Is(err, context.DeadlineExceeded), c.heard.After(called):
			case wasHeldUp, isReading: // the next ping decides
				c.isLong = c.isLong || c.called.Equal(called)
			default:
				s.miss(peer, called, err) // for the round
				s.miss(peer, began, err)
			}
		})
	})
}

func (s *session) ping(peer int, method string, request []byte, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(s.ctx, timeout)
	defer cancel()
	return s.cfg.Network.Call(ctx, s.nodes[peer], method, request)
}

// answerPing does not go through the loop, so that a leader with a busy disk is not taken for dead.
// It returns the request, and at its start how long the loop has been in its step.
func (s *session) answerPing(_ context.Context, _ int, request []byte) ([]byte, error) {
	switch v := s.view.Load(); {
	case s.ctx.Err() != nil:
		return nil, s.ended()
	case s.isStalled():
		return nil, fault.New(fault.Unavailable, "its disk hangs")
	case v.leader != s.self:
		return nil, fault.New(fault.Unavailable, "it no longer leads")
	case v.alone:
		return nil, errAlone
	case len(request) >= binary.MaxVarintLen64:
		binary.PutUvarint(request, uint64(s.stall()))
	}
	return request, nil
}

func (*session) answerEcho(_ context.Context, _ int, request []byte) ([]byte, error) {
	return request, nil
}

// stall returns how long the loop has been in its step.
func (s *session) stall() time.Duration {
	if since := s.busySince.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

func (s *session) isStalled() bool { return s.stall() > stallAfter }

// defendsLeader reports whether to refuse a peer's pre-vote, because this replica has no complaint about the leader.
// It takes both followers to depose one.
func (s *session) defendsLeader(from int) bool {
	leader := s.node.Leader()
	return leader != raft.None && leader != from && !s.isAway(leader) && s.leadership.Trusts(s.now)
}
