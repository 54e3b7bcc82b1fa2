package replica

import (
	"context"
	"errors"
	"time"

	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// Placers keep the cluster's map.
type Placers interface {
	Do(ctx context.Context, req placer.Request) (placer.Reply, error)
}

const (
	// A replica that waits asks the map every pollEvery, and one that is frozen or meets another history every frozenPollEvery.
	pollEvery, frozenPollEvery = 2 * time.Second, 200 * time.Millisecond
	// freezeTimeout is how long a replica stays frozen for a reseed that is not recorded.
	freezeTimeout = 10 * time.Second
)

// A liaison asks the map what the Raft node needs to know, and reports the shard's rosters. It belongs to the loop.
type liaison struct {
	loop        *loop
	node        *raft.Node
	contacts    *[raft.Size]contact
	placers     Placers
	shard, seat int
	// wantsNews reports whether to ask, though the node has no question.
	wantsNews func() bool
	// wantsUpgrade reports whether only the map's answer keeps the shard from version 5.
	wantsUpgrade func() bool
	// stopBorrowing is called before the node hears of another history.
	stopBorrowing func()

	// tried is closed when the first request has ended. Any goroutine may wait for that.
	tried chan struct{}
	// cleared is closed, by clear, once a disk from before version 5 need not wait for the map.
	cleared chan struct{}
	clear   func()

	isAsking bool
	// answered is when the last request ended, and failure why it has failed, if it has.
	answered time.Time
	failure  error
	pause    time.Duration
	// reseed is the last that the map has named.
	reseed raft.Reseed
	// mark is the last roster that the map is known to have.
	mark uint64
	// wantedMark is one of which a retired node waits to hear that.
	wantedMark uint64
	// thawAt is when a replica that is frozen gives its reseed up. After a start that is at once.
	thawAt time.Time
}

// step sends the next request, if it is time.
func (l *liaison) step() {
	status := l.node.Status()
	if !l.mayBeRetired(status) {
		l.clear()
	}
	if l.isAsking {
		return
	}
	q, hasQuestion := l.node.Question(status.Frozen && l.loop.due(l.thawAt))
	req := placer.Request{Shard: l.shard, Voids: q.Voids, Detours: l.node.MeetsStranger() || l.node.Excluded() != raft.None}
	req.InCrowd = status.Role == raft.Recovering && !status.Frozen && !req.Detours // a pair's writes wait
	if status.Roster.Term > 0 && status.Roster.Index > l.mark && l.shouldReport(status) {
		req.Report = &clustermap.Report{History: status.History, Roster: status.Roster}
	}
	req.Upgrades = l.wantsUpgrade()
	wait := l.pause
	switch {
	case req.Voids, req.Report != nil:
	case status.Frozen, hasQuestion && l.node.MeetsStranger():
		wait = max(wait, frozenPollEvery)
	case l.wantedMark > l.mark:
		wait = max(wait, pollEvery/4)
	case hasQuestion, req.Upgrades, l.wantsNews():
		wait = pollEvery
	default:
		return
	}
	if !l.loop.due(l.answered.Add(wait)) {
		return
	}
	l.isAsking = true
	l.loop.workers.Go(func() {
		reply, err := l.placers.Do(l.loop.ctx, req)
		l.loop.tell(func() { l.hear(q, req, reply, err) })
	})
}

// shouldReport reports whether this replica is to tell the map of its committed roster. Usually only the leader does.
func (l *liaison) shouldReport(own raft.Status) bool {
	switch {
	case own.Role == raft.Leader:
		return !l.awaitsNewVoter(own)
	case own.Role == raft.Recovering, l.node.Leader() != raft.None:
		return false
	case l.node.Excluded() != raft.None: // one of a pair cannot lead without its partner, and the map must know which seat to fill
		return !l.awaitsNewVoter(own)
	case own.Roster.Seat == raft.None, own.Roster.Seat == l.seat:
		return false
	default: // the last node to be added may have lost its disk, and takes its seat again only on the map's word
		return l.contacts[own.Roster.Seat].isAway()
	}
}

// awaitsNewVoter reports whether the roster has added a node that is still recovering, for which it needs both peers.
// Operators take three voters in the map as leave to stop one.
func (l *liaison) awaitsNewVoter(own raft.Status) bool {
	if seat := own.Roster.Seat; !own.Roster.Full || seat == raft.None || seat == l.seat {
		return false
	}
	added, _ := l.node.Peer(own.Roster.Seat)
	return added.Role == raft.Recovering
}

func (l *liaison) hear(q raft.Question, req placer.Request, reply placer.Reply, err error) {
	if l.answered.IsZero() {
		close(l.tried)
	}
	l.isAsking, l.answered, l.failure = false, l.loop.now, err
	if err != nil {
		l.pause = min(max(2*l.pause, minJobPause), pollEvery)
		return
	}
	l.clear()
	l.pause, l.reseed = 0, reply.Row.Reseed
	if req.Report != nil {
		l.mark = req.Report.Roster.Index
	}
	if own := l.node.Status().History; reply.Row.IsCurrent(own.ID) && !reply.Row.Founding.Excludes(own.Founding) {
		l.mark = max(l.mark, reply.Row.Mark.Index)
	} else {
		l.stopBorrowing()
	}
	if reply.MayUpgrade {
		l.node.MayUpgrade()
	}
	l.node.Placed(q, reply.Row.Row)
}

// mayBeRetired reports whether a replica has started on a disk from before version 5. Such a disk names no voters, so
// its shard may have moved to other nodes since. The replica waits until the map answers, or is known not to exist.
func (l *liaison) mayBeRetired(own raft.Status) bool {
	if own.Version >= raft.NamesNodes || own.Knows < raft.NamesNodes || own.Role != raft.Recovering || own.Lost {
		return false
	}
	return !errors.Is(l.failure, placer.ErrUnfounded)
}

// noteFreeze follows a freeze of the node.
func (l *liaison) noteFreeze() { l.thawAt = l.loop.now.Add(freezeTimeout) }
