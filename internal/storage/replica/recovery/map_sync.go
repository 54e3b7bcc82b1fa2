package recovery

import (
	"context"
	"errors"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica/eventloop"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

const (
	// PollEvery is how often a replica that waits asks the map.
	PollEvery = 2 * time.Second
	// FrozenPollEvery is the same for one that is frozen, or meets another history.
	FrozenPollEvery = 200 * time.Millisecond
	// minPause follows a request that has failed. It doubles up to PollEvery.
	minPause = 200 * time.Millisecond
	// FreezeTimeout is how long a replica stays frozen for a reseed that is not recorded.
	FreezeTimeout = 10 * time.Second
)

// Config is what the parts of this package need of their replica.
type Config struct {
	Loop        *eventloop.Loop
	Node        *raft.Node
	Shard, Seat int
	AskMap      func(context.Context, placer.Request) (placer.Reply, error)
	// Occupant returns the node in a seat, or nil if the topology lacks it. Any goroutine may call it.
	Occupant func(seat int) *topology.Node
	// IsAway reports whether the last call to a peer has failed, and nothing has been heard of that peer since.
	IsAway func(seat int) bool
	// WantsNews reports whether to ask the map, though the Raft node has no question.
	WantsNews func() bool
	// WantsUpgrade reports whether only the map's answer keeps the shard from a newer version.
	WantsUpgrade func() bool
	// OnRow is given the shard's row from each of the map's replies.
	OnRow func(clustermap.Row)
	// OverriddenAt returns the LostAt of an override that a forked map has told of, or 0.
	OverriddenAt func(shard int) int64
	// OnOverriddenElsewhere is called if the replica serves, but an override has given its shard to nodes of another line.
	OnOverriddenElsewhere func()
	// StopCopying ends any refill or mend. It is called before the Raft node hears of another history.
	StopCopying func()
}

// A MapSync asks the map what the Raft node needs to know, and reports the shard's rosters. It belongs to the loop.
type MapSync struct {
	Config
	// Failure is why the last request has failed, if it has.
	Failure error
	// Reseed is the last that the map has named.
	Reseed raft.Reseed
	// Mark is the last roster that the map is known to have.
	Mark uint64
	// WantedMark is a roster of which a retired node waits to hear that the map has it.
	WantedMark uint64
	// IsAsking says that a request is under way.
	IsAsking bool

	// tried is closed when the first request has ended.
	tried chan struct{}
	// cleared is closed, by clear, once a disk from before version 5 need not wait for the map.
	cleared chan struct{}
	clear   func()

	// answered is when the last request ended.
	answered time.Time
	pause    time.Duration
	// thawAt is when a replica that is frozen gives its reseed up. After a start that is at once.
	thawAt time.Time
}

// NewMapSync returns the MapSync of a replica that has just started.
func NewMapSync(cfg Config) *MapSync {
	m := &MapSync{Config: cfg, tried: make(chan struct{}), cleared: make(chan struct{})}
	m.clear = sync.OnceFunc(func() { close(m.cleared) })
	return m
}

// AwaitClearance is for a disk from before version 5, which may be a retired node's. Only the map can tell. Where there
// may be no map yet, it waits for one attempt to read it, or until ctx ends. Any goroutine may call it.
func (m *MapSync) AwaitClearance(ctx context.Context) {
	_, _ = eventloop.Receive(ctx, m.Loop, m.tried)
	_, _ = eventloop.Receive(m.Loop.Ctx, m.Loop, m.cleared)
}

// Step sends the next request, if it is time.
func (m *MapSync) Step() {
	status := m.Node.Status()
	m.hearOfOverride(status, m.OverriddenAt(m.Shard))
	if !m.MayBeRetired(status) {
		m.clear()
	}
	if m.IsAsking {
		return
	}
	q, hasQuestion := m.Node.Question(status.Frozen && m.Loop.Due(m.thawAt))
	req := placer.Request{Shard: m.Shard, Voids: q.Voids, Detours: m.Node.MeetsStranger() || m.Node.Excluded() != raft.None}
	req.InCrowd = status.Role == raft.Recovering && !status.Frozen && !req.Detours // a pair's writes wait
	if q.Voids && status.Role == raft.Recovering && !status.Lost && m.Node.Excluded() != m.Seat {
		req.Starts = &m.Seat
	}
	if status.Roster.Term > 0 && status.Roster.Index > m.Mark && m.shouldReport(status) {
		req.Report = &clustermap.Report{History: status.History, Roster: status.Roster}
	}
	req.Absent, req.Upgrades = m.absentPeer(), m.WantsUpgrade()
	wait := m.pause
	switch {
	case req.Voids, req.Report != nil:
	case status.Frozen, hasQuestion && m.Node.MeetsStranger():
		wait = max(wait, FrozenPollEvery)
	case m.WantedMark > m.Mark:
		wait = max(wait, PollEvery/4)
	case hasQuestion, req.Upgrades, m.WantsNews():
		wait = PollEvery
	default:
		return
	}
	if !m.Loop.Due(m.answered.Add(wait)) {
		return
	}
	m.IsAsking = true
	m.Loop.Workers.Go(func() {
		reply, err := m.AskMap(m.Loop.Ctx, req)
		m.Loop.Tell(func() { m.hear(q, req, reply, err) })
	})
}

// absentPeer returns a peer that is thought to be down, or nil. One that has answered from another history is missed, but runs.
// If this replica is fenced, that one has had it stand in for the third.
func (m *MapSync) absentPeer() *topology.Node {
	for _, peer := range raft.Peers(m.Seat) {
		isLeftOut := m.Node.Excluded() == m.Seat && m.Node.IsStranger(raft.Third(m.Seat, peer))
		if (m.Node.Misses(peer) || isLeftOut) && !m.Node.IsStranger(peer) {
			return m.Occupant(peer)
		}
	}
	return nil
}

// shouldReport reports whether this replica is to tell the map of its committed roster. Usually only the leader does.
func (m *MapSync) shouldReport(own raft.Status) bool {
	switch {
	case own.Role == raft.Leader:
		return !m.awaitsNewVoter(own)
	case own.Role == raft.Recovering, m.Node.Leader() != raft.None:
		return false
	case m.Node.Excluded() != raft.None: // one of a pair cannot lead without its partner, and the map must know which seat to fill
		return !m.awaitsNewVoter(own)
	case own.Roster.Seat == raft.None, own.Roster.Seat == m.Seat:
		return false
	default: // the last node to be added may have lost its disk, and takes its seat again only on the map's word
		return m.IsAway(own.Roster.Seat)
	}
}

// awaitsNewVoter reports whether the roster has added a node that is still recovering, for which it needs both peers.
// Operators take three voters in the map as leave to stop one.
func (m *MapSync) awaitsNewVoter(own raft.Status) bool {
	if seat := own.Roster.Seat; !own.Roster.Full || seat == raft.None || seat == m.Seat {
		return false
	}
	added, _ := m.Node.Peer(own.Roster.Seat)
	return added.Role == raft.Recovering
}

func (m *MapSync) hear(q raft.Question, req placer.Request, reply placer.Reply, err error) {
	if m.answered.IsZero() {
		close(m.tried)
	}
	m.IsAsking, m.answered, m.Failure = false, m.Loop.Now, err
	if errors.Is(err, placer.ErrOtherLine) {
		m.hearOfOverride(m.Node.Status(), reply.Row.Reseed.History.LostAt)
	}
	if err != nil {
		m.pause = min(max(2*m.pause, minPause), PollEvery)
		return
	}
	m.clear()
	m.OnRow(reply.Row)
	m.pause, m.Reseed = 0, reply.Row.Reseed
	if req.Report != nil {
		m.Mark = req.Report.Roster.Index
	}
	if own := m.Node.Status().History; reply.Row.IsCurrent(own.ID) && !reply.Row.Founding.Excludes(own.Founding) {
		m.Mark = max(m.Mark, reply.Row.Mark.Index)
	} else {
		m.StopCopying()
	}
	if reply.MayUpgrade {
		m.Node.MayUpgrade()
	}
	m.Node.Placed(q, reply.Row.Row)
}

// hearOfOverride is given the time of the shard's last override in another line.
func (m *MapSync) hearOfOverride(own raft.Status, lostAt int64) {
	if own.Role != raft.Recovering && lostAt > own.History.LostAt {
		m.OnOverriddenElsewhere()
	}
}

// MayBeRetired reports whether a replica has started on a disk from before version 5. Such a disk names no voters, so
// its shard may have moved to other nodes since. The replica waits until the map answers, or is known not to exist.
func (m *MapSync) MayBeRetired(own raft.Status) bool {
	if own.Version >= raft.NamesNodes || own.Knows < raft.NamesNodes || own.Role != raft.Recovering || own.Lost {
		return false
	}
	return !errors.Is(m.Failure, placer.ErrUnfounded)
}

// NoteFreeze follows a freeze of the node.
func (m *MapSync) NoteFreeze() { m.thawAt = m.Loop.Now.Add(FreezeTimeout) }
