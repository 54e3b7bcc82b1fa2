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
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/eventloop"
	"kestrelgrid.example/sluice/internal/storage/replica/leadership"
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
	// No ping of a row begins after maxRow, since the link has then shown how slow it is.
	maxRow = 500 * time.Millisecond
	// pingBytes travel each way in a padded ping.
	pingBytes = 16 << 10
)

var errAlone = fault.New(fault.Unavailable, "it reaches no follower").Because(fault.Alone)

// pingPadding is only read.
var pingPadding [pingBytes]byte

// A pinger runs one ping at a time to each peer.
type pinger struct {
	loop  *eventloop.Loop
	self  int
	peers *peerSet
	view  *atomic.Pointer[view]

	// Only the loop may use these.
	node       *raft.Node
	leadership *leadership.Machine
	contacts   *[raft.Size]contact
	miss       func(peer int, began time.Time, err error)

	running [raft.Size]atomic.Bool
	// last is when the leader was last pinged.
	last atomic.Pointer[time.Time]
	// writer is the node that has last asked this follower for its leader.
	writer atomic.Pointer[topology.Node]
}

// checkLeaderFor is checkLeader for a writer that is waiting.
func (p *pinger) checkLeaderFor(writer *topology.Node) {
	p.writer.Store(writer)
	p.checkLeader()
}

// checkLeader pings the leader in the background, and has the loop start an election if it is silent or slow.
func (p *pinger) checkLeader() {
	v := p.view.Load()
	if v.leader == raft.None || v.leader == p.self {
		return
	}
	last := p.last.Load()
	isHeard := last != nil && v.leaderHeard.After(*last) && time.Since(v.leaderHeard) < silentAfter
	if isHeard && time.Since(*last) < recheckEvery {
		return
	}
	p.startPing(v.leader, p.pingLeader)
}

func (p *pinger) startPing(peer int, ping func(peer int)) {
	running := &p.running[peer]
	if !running.CompareAndSwap(false, true) {
		return
	}
	go func() {
		ping(peer)
		began := time.Now()
		timing.Sleep(p.loop.Ctx, pingEvery)
		late := time.Since(began) - pingEvery
		running.Store(false)
		p.loop.Tell(func() {
			p.leadership.WasLate(p.loop.Now, late)
			if peer == p.node.Leader() && !p.contacts[peer].isAway() && p.leadership.Doubts() {
				follower := raft.Third(p.self, peer)
				pings := p.leadership.PingsWanted(p.loop.Now, follower)
				p.startPing(follower, func(follower int) { p.pingFollower(follower, pings) })
				p.startPing(peer, p.pingLeader)
			}
		})
	}()
}

func (p *pinger) pingLeader(leader int) {
	request := pingPadding[:binary.MaxVarintLen64]
	var slowAfter time.Duration
	timeout, err := eventloop.Ask(p.loop.Ctx, p.loop, func() func() time.Duration {
		if p.leadership.PadsPing(p.loop.Now) {
			request = pingPadding[:]
		}
		slowAfter = p.leadership.SlowAfter(p.loop.Now, leader)
		return func() time.Duration { return p.leadership.PingTimeout(p.loop.Now, leader) }
	})
	if err != nil {
		return
	}
	began := time.Now()
	p.last.Store(&began)
	var isOver atomic.Bool
	watch := time.AfterFunc(slowAfter, func() {
		p.loop.Tell(func() {
			if !isOver.Load() {
				p.leadership.Outstanding(p.loop.Now, leader, slowAfter)
			}
		})
	})
	reply, err := p.ping(leader, wire.Ping, request, timeout)
	isOver.Store(true)
	watch.Stop()
	took := time.Since(began)
	stall, _ := binary.Uvarint(reply) // 0 from version 2
	isReading := p.peers.lastReceipt(leader).After(began)
	p.loop.Tell(func() {
		switch {
		case err == nil, fault.Is(err, fault.MemoryBudget):
			p.contacts[leader].ignoresPings = false
			p.leadership.Pinged(began.Add(took), leader, took, time.Duration(stall))
		case took > timeout+timeout/10: // this process was held up itself, so the next ping decides
			p.leadership.WasLate(p.loop.Now, min(took-timeout, timeout))
		default:
			if fault.ReasonOf(err) == fault.Alone {
				p.leadership.Refused(p.loop.Now)
			}
			if errors.Is(err, context.DeadlineExceeded) { // it may still be heard from, through a slow link
				p.leadership.TimedOut(began.Add(took), leader, took)
			}
			if p.contacts[leader].ignoresPings = !isReading; !isReading {
				p.leadership.Unreached(p.loop.Now)
			}
			if p.contacts[leader].heard.Before(began) {
				p.miss(leader, began, err)
			}
		}
	})
}

// pingFollower tries the link that the leader's is held against. If that follower is out, the writer stands in for it.
func (p *pinger) pingFollower(peer, pings int) {
	to, request := p.peers.node(peer), pingPadding[:]
	if p.view.Load().excluded == peer {
		to, request = p.writer.Load(), nil
	}
	if to == nil {
		return
	}
	var roundTrips []time.Duration
	for first := time.Now(); len(roundTrips) < pings && time.Since(first) < maxRow; {
		ctx, cancel := context.WithTimeout(p.loop.Ctx, callTimeout)
		began := time.Now()
		_, err := p.peers.network.Call(ctx, to, wire.Echo, request)
		cancel()
		if err != nil && !errors.Is(err, context.DeadlineExceeded) {
			break
		}
		roundTrips = append(roundTrips, time.Since(began))
	}
	p.loop.Tell(func() {
		for _, took := range roundTrips {
			p.leadership.Pinged(p.loop.Now, peer, took, 0)
		}
	})
}

// checkFollower pings a follower that has yet to answer a large round. That call may take seconds more to fail,
// and until a dead follower is fenced, the shard cannot survive a crash of another replica.
// On a slow link the ping waits behind the round, so receipts count as an answer.
func (p *pinger) checkFollower(peer int) {
	c, third := &p.contacts[peer], &p.contacts[raft.Third(p.self, peer)]
	mayFence := p.node.Leader() == p.self && p.node.Excluded() == raft.None && third.answered.After(c.answered)
	if !c.isLong || !mayFence || !p.loop.Due(c.called.Add(longCall-callTimeout)) {
		return
	}
	c.isLong = false
	called := c.called
	p.loop.Workers.Go(func() {
		began := time.Now()
		_, err := p.ping(peer, wire.Echo, nil, callTimeout)
		wasHeldUp := time.Since(began) > callTimeout+callTimeout/10
		isReading := p.peers.lastReceipt(peer).After(began)
		p.loop.Tell(func() {
			switch {
			case !errors.Is(err, context.DeadlineExceeded), c.heard.After(called):
			case wasHeldUp, isReading: // the next ping decides
				c.isLong = c.isLong || c.called.Equal(called)
			default:
				p.miss(peer, called, err) // for the round
				p.miss(peer, began, err)
			}
		})
	})
}

func (p *pinger) ping(peer int, method string, request []byte, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(p.loop.Ctx, timeout)
	defer cancel()
	return p.peers.Call(ctx, peer, method, request)
}

// answer does not go through the loop, so that a leader with a busy disk is not taken for dead.
// It returns the request, and at its start how long the loop has been in its step.
func (p *pinger) answer(request []byte) ([]byte, error) {
	switch v := p.view.Load(); {
	case p.loop.Ctx.Err() != nil:
		return nil, p.loop.Ended()
	case p.loop.IsStalled():
		return nil, fault.New(fault.Unavailable, "its disk hangs")
	case v.leader != p.self:
		return nil, fault.New(fault.Unavailable, "it no longer leads")
	case v.alone:
		return nil, errAlone
	case len(request) >= binary.MaxVarintLen64:
		binary.PutUvarint(request, uint64(p.loop.Stall()))
	}
	return request, nil
}

// defendsLeader reports whether to refuse a peer's pre-vote, because this replica has no complaint about the leader.
// It takes both followers to depose one.
func (p *pinger) defendsLeader(from int) bool {
	leader := p.node.Leader()
	return leader != raft.None && leader != from && !p.contacts[leader].isAway() && p.leadership.Trusts(p.loop.Now)
}
