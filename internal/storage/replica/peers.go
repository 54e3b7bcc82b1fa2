package replica

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/eventloop"
	"kestrelgrid.example/sluice/internal/storage/replica/leadership"
	"kestrelgrid.example/sluice/internal/storage/replica/peer"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/wal"
)

const (
	// greetEvery is how often two replicas that have nothing to say exchange statuses.
	// It is the only timer of an idle replica, and thousands of them may share a machine.
	greetEvery = 10 * time.Second
	// A call to a peer gets callTimeout, and the time that its entries take at slowestLink bytes a second.
	callTimeout = 2 * time.Second
	slowestLink = peer.SlowestLink
	longCall    = callTimeout + time.Second
	// patientFetch is how long one peer gets to send entries, before the other is asked too.
	patientFetch = 250 * time.Millisecond
	// After a call that has failed, a peer gets 1/2^maxHalvings of a batch in the next. That doubles after each
	// quick call, and halves after a slow one.
	maxHalvings = 6
	// Writes wait behind each batch for a learner, which may have an hour of the log to fetch.
	learnerHalvings = 3
	// A batch also doubles after so many that were neither, since those may wait for a sync whatever their size.
	middlingCalls = 3
	// The pause before repeating a request that had no effect doubles between these.
	minPause, maxPause = 10 * time.Millisecond, 2 * time.Second
)

var errStranger = errors.New("its disk is of another history of the shard")

// A contact is the state of the calls to one peer. It decides when things are tried, never whether they are safe.
type contact struct {
	// node is the seat's occupant.
	node raft.NodeID
	// calling says that a call is in flight. It is the latest request, and began at called.
	calling bool
	latest  request
	called  time.Time
	// isLong says that it may take over longCall, and that no ping has checked on the peer meanwhile.
	isLong bool
	// The latest request is not repeated before notBefore.
	notBefore time.Time
	pause     time.Duration

	// heard is when its last message came, with notes. answered is when the last call that it answered began.
	heard, answered time.Time
	notes           notes
	// failures counts the calls that have failed since then. The first began at failingSince.
	// The last began at failed, and gave err.
	failures             int
	failingSince, failed time.Time
	err                  error
	// unanswered says that the last call has failed, whatever the peer has sent since.
	unanswered bool
	// ignoresPings says that the last ping has got neither an answer nor a receipt, and no call has been answered since.
	ignoresPings bool
	// isForwarded says that the latest call has gone through the third replica.
	isForwarded bool
	greeted     time.Time
	// halvings keep the calls to a slow peer small enough to arrive.
	halvings int
	middling int // the calls of that size that were neither quick nor slow
}

func (c *contact) endPause() { c.pause, c.notBefore = 0, time.Time{} }

// A request identifies a Raft request, so that a repeat of it can be told from a new one.
type request struct {
	kind raft.Kind
	term uint64
}

// Suspect makes the replica greet a node at once, if that is a peer. So an idle shard soon fences one that has crashed.
func (r *Replica) Suspect(node *topology.Node) {
	r.notaries.Suspect(node)
	s := r.session.Load()
	if seat := s.seatOf(node); seat != raft.None && s.view.Load().occupants[seat] == raft.NodeID(node.ID()) {
		s.messenger.suspected[seat].Store(true)
		s.Wake()
	}
}

// A messenger carries the Raft node's requests to its peers, and their replies back. It belongs to the loop.
type messenger struct {
	loop       *eventloop.Loop
	self       int
	node       *raft.Node
	peers      *peerSet
	identities *identities
	contacts   *[raft.Size]contact
	entries    *logReader
	room       *room
	// notes returns what the replica now tells its peers beside Raft.
	notes func() notes
	// checkPending is called at each step for a peer that has a call in flight.
	checkPending func(peer int)
	fetchedBytes *atomic.Int64

	// suspected marks the peers whose links have broken. Any goroutine may set it.
	suspected [raft.Size]atomic.Bool
}

// forgetLeavers drops what is known of a peer whose seat has gone to another node.
func (m *messenger) forgetLeavers() {
	for _, peer := range raft.Peers(m.self) {
		if node := m.node.Occupant(peer); node != m.contacts[peer].node {
			m.contacts[peer] = contact{node: node, notes: notes{Report: leadership.Report{Absent: raft.None}}}
			m.identities.known[peer].Store(0)
		}
	}
}

// greet asks for a greeting with each peer that has been silent.
func (m *messenger) greet() {
	for _, peer := range raft.Peers(m.self) {
		c := &m.contacts[peer]
		// The replica with the higher number waits a little longer, so that a pair seldom greets twice.
		wait := greetEvery
		if m.self > peer {
			wait += greetEvery / 10
		}
		suspected := m.suspected[peer].Swap(false) && !m.contacts[peer].isAway()
		if suspected || m.loop.Due(c.heard.Add(wait)) && m.loop.Due(c.greeted.Add(wait)) {
			c.greeted = m.loop.Now
			m.node.Greet(peer)
		}
		if c.unanswered && m.node.Leader() == m.self {
			m.node.Greet(peer)
		}
	}
}

// callPeers sends each peer its next request.
func (m *messenger) callPeers() {
	for _, peer := range raft.Peers(m.self) {
		c := &m.contacts[peer]
		if c.calling {
			m.checkPending(peer)
			continue
		}
		next, ok := m.node.Request(peer)
		if !ok || next.Kind == raft.Fetch && m.isFetchingFrom(raft.Third(m.self, peer)) {
			continue
		}
		if (request{next.Kind, next.Term}) != c.latest {
			c.latest, c.notBefore = request{next.Kind, next.Term}, time.Time{}
		}
		if !m.loop.Due(c.notBefore) {
			continue
		}
		c.calling, c.called = true, m.loop.Now
		encoded := m.encode(envelope{Message: next, to: peer}, false)
		bytes := len(encoded)
		if next.Kind == raft.Fetch {
			bytes = m.entries.batchBytes
		}
		timeout := callTimeout + time.Duration(bytes)*time.Second/slowestLink
		c.isLong = timeout > longCall
		c.isForwarded = c.isForwarded != c.unanswered && m.mayForward(peer) // each way is kept until it fails
		node, isForwarded := c.node, c.isForwarded
		m.loop.Workers.Go(func() { m.call(peer, node, encoded, timeout, isForwarded) })
	}
}

// isFetchingFrom reports whether a peer is sending entries, so that the other would send the same again.
func (m *messenger) isFetchingFrom(peer int) bool {
	c := &m.contacts[peer]
	return c.calling && c.latest.kind == raft.Fetch && !m.loop.Due(c.called.Add(patientFetch))
}

// encode returns a message with its entries and this replica's notes.
func (m *messenger) encode(e envelope, isReply bool) []byte {
	if e.WantsEntries(isReply) {
		halvings := m.contacts[e.to].halvings
		if e.Guest {
			halvings = learnerHalvings
		}
		e.Entries = m.entries.readUpTo(e.Prev.Index+1, e.Last.Index, max(1, m.entries.batchBytes>>halvings))
	}
	if peer, _ := m.node.Peer(e.to); !e.Trimmed && e.Override.Term == 0 && (e.Kind != raft.Hello || peer.Role != raft.Recovering) {
		e.Leaps = raft.UnknownLeaps // the peer has no use for them
	}
	e.From, e.shard = m.self, m.peers.shard
	e.notes = m.notes()
	e.spare = len(e.Entries) > 0 && !e.Guest && m.room.isSpare(e.to, &e)
	return e.encode()
}

// decode reads a node's message. It refuses one of another shard, or of a release that is too old.
func (m *messenger) decode(from raft.NodeID, encoded []byte) (envelope, error) {
	e, err := parseEnvelope(encoded)
	if err != nil {
		return envelope{}, err
	}
	if e.Node = from; e.shard != m.peers.shard {
		return envelope{}, fault.New(fault.Unavailable, "%s holds shard %d, and %s another", m.peers.Name(m.self), m.peers.shard, nameOf(m.peers.nodes, from))
	}
	return e, m.checkVersion(e)
}

func (m *messenger) call(peer int, node raft.NodeID, request []byte, timeout time.Duration, isForwarded bool) {
	ctx, cancel := context.WithTimeout(m.loop.Ctx, timeout)
	defer cancel()
	var reply envelope
	var encoded []byte
	var err error
	if isForwarded {
		encoded, err = m.forward(ctx, peer, node, request)
	} else {
		encoded, err = m.peers.callNode(ctx, node, wire.Raft, request)
	}
	if err == nil {
		reply, err = m.decode(node, encoded)
	}
	if err == nil && reply.From != peer {
		err = errors.New("it has another seat")
	}
	m.loop.Tell(func() {
		if m.contacts[peer].node != node {
			return
		}
		if err == nil {
			m.identities.known[peer].Store(reply.Incarnation)
		}
		m.endCall(peer, reply, err)
	})
}

func (m *messenger) endCall(peer int, reply envelope, err error) {
	c := &m.contacts[peer]
	c.calling = false
	switch took := m.loop.Now.Sub(c.called); {
	case c.latest.kind != raft.Append:
	case err != nil:
		c.halvings, c.middling = maxHalvings, 0
	case took > callTimeout:
		c.halvings, c.middling = min(c.halvings+1, maxHalvings), 0
	case took < callTimeout/4 || c.middling+1 == middlingCalls:
		c.halvings, c.middling = max(c.halvings-1, 0), 0
	default:
		c.middling++
	}
	progress := false
	switch {
	case err == nil:
		c.answered, c.unanswered, c.ignoresPings = c.called, false, false
		m.hear(&reply)
		if progress = m.node.Step(reply.Message); m.node.IsStranger(peer) {
			m.miss(peer, c.called, errStranger)
		}
	case wire.IsTwin(err):
		m.loop.End(err)
	case c.isForwarded: // the direct call has said more about the peer
		m.miss(peer, c.called, c.err)
	case !fault.Is(err, fault.MemoryBudget): // such a peer is only busy
		m.miss(peer, c.called, err)
	}
	if progress {
		c.pause = 0
		return
	}
	c.pause = min(max(2*c.pause, minPause), maxPause)
	c.notBefore = c.called.Add(c.pause)
}

// miss notes that a call which began at the given time has failed.
func (m *messenger) miss(peer int, began time.Time, err error) {
	if errors.Is(err, context.DeadlineExceeded) {
		err = errors.New("no answer")
	}
	c := &m.contacts[peer]
	if c.failures == 0 {
		c.failingSince = began
		m.contacts[raft.Third(m.self, peer)].endPause() // writes need that one now, and it may have caught up meanwhile
	}
	c.failures++
	c.failed, c.err, c.unanswered = began, err, true
	m.node.Unreachable(peer)
}

// hear comes before the node gets a peer's message. It takes in the notes, and leaves only entries for which the disk has room.
func (m *messenger) hear(e *envelope) {
	c := &m.contacts[e.From]
	before, reachable := m.node.Peer(e.From)
	// A peer of another history is as good as away, however often it calls.
	if own := m.node.Status(); !own.History.ID.Admits(e.History.ID, max(own.Version, e.Version)) {
		e.Entries = nil
		return
	}
	if !reachable || before.Incarnation != e.Incarnation || before.Role != e.Role || before.Lost != e.Lost ||
		before.Vouches != e.Vouches || c.notes.differ(&e.notes) {
		c.endPause() // the peer has changed, so a request that had no effect may have one now
	}
	c.heard, c.notes, c.failures = m.loop.Now, e.notes, 0

	if len(e.Entries) > 0 || m.room.isLacking() {
		m.room.check()
	}
	if len(e.Entries) > 0 && !m.room.takes(e) {
		e.Entries = nil
	}
	if e.Kind == raft.Fetch {
		for _, entry := range e.Entries {
			m.fetchedBytes.Add(int64(wal.RecordBytes(entry)))
		}
	}
}

// answerRaft answers any node that holds this shard, so that one which is retired hears of that.
func (r *Replica) answerRaft(ctx context.Context, sender *topology.Node, request []byte) ([]byte, error) {
	s := r.session.Load()
	e, err := s.messenger.decode(raft.NodeID(sender.ID()), request)
	if err != nil {
		return nil, err
	}
	isPeer := e.From != s.self && s.view.Load().occupants[e.From] == e.Node
	if isPeer {
		if err := s.identities.recognise(ctx, e.Header); err != nil {
			return nil, err
		}
	}
	return s.answerEnvelope(ctx, e, isPeer)
}

// answerEnvelope gives a request to the Raft node. isPeer says that it is from the very process that has its sender's seat.
func (s *session) answerEnvelope(ctx context.Context, e envelope, isPeer bool) ([]byte, error) {
	from := e.From
	return eventloop.Ask(ctx, s.Loop, func() func() []byte {
		if !isPeer || s.node.Occupant(from) != e.Node {
			reply := envelope{Message: s.guests.answer(&e), to: from}
			return func() []byte { return s.messenger.encode(reply, true) }
		}
		if e.Leaving && e.Kind == raft.Hello && e.Absent != raft.Third(s.self, from) { // a fence will try the disk
			s.timeDisk() // the peer will need this disk to recover, so it must not take a hung one for present
		}
		s.messenger.hear(&e)
		asked := e.Kind
		if asked == raft.Append {
			s.leadership.Served()
		}
		if asked == raft.PreVote && s.pinger.defendsLeader(from) {
			s.leadership.HeardComplaint(s.Now)
			s.pinger.checkLeader()
			e.Kind = raft.Hello // whose reply grants nothing
		}
		reply := envelope{Message: s.node.Answer(e.Message), to: from}
		reply.Kind = asked
		return func() []byte { return s.messenger.encode(reply, true) }
	})
}

// isAway reports whether the last call to the peer has failed, and nothing has been heard of it since.
func (c *contact) isAway() bool { return c.failures > 0 }

// askStatus greets a peer apart from the loop, and returns the status that it has now.
func (m *messenger) askStatus(ctx context.Context, peer int) (raft.Status, error) {
	greeting, err := eventloop.Ask(ctx, m.loop, func() func() []byte {
		return func() []byte {
			hello := raft.Header{Kind: raft.Hello, Status: m.node.Status()}
			return m.encode(envelope{Message: raft.Message{Header: hello}}, false)
		}
	})
	if err != nil {
		return raft.Status{}, err
	}
	encoded, err := m.peers.Call(ctx, peer, wire.Raft, greeting)
	if err != nil {
		return raft.Status{}, err
	}
	reply, err := m.decode(m.peers.view.Load().occupants[peer], encoded)
	return reply.Status, err
}

// askCommit asks a peer how far it has committed.
func (m *messenger) askCommit(ctx context.Context, peer int) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	status, err := m.askStatus(ctx, peer)
	return status.Commit.Index, err
}
