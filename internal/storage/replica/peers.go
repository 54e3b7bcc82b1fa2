package replica

import (
	"context"
	"errors"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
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
	// It also doubles after so many that were neither, since those may wait for a sync whatever their size.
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
	greeted    time.Time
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
	s := r.session.Load()
	if seat := s.seatOf(node); seat != raft.None && s.view.Load().occupants[seat] == raft.NodeID(node.ID()) {
		s.suspected[seat].Store(true)
		s.wakeLoop()
	}
}

// forgetLeavers drops what is known of a peer whose seat has gone to another node.
func (s *session) forgetLeavers() {
	for _, peer := range raft.Peers(s.self) {
		if node := s.node.Occupant(peer); node != s.contacts[peer].node {
			s.contacts[peer] = contact{node: node, notes: notes{Report: leadership.Report{Absent: raft.None}}}
			s.incarnations[peer].Store(0)
		}
	}
}

// greet asks for a greeting with each peer that has been silent. An idle replica also tries its own disk then,
// so that it falls silent if that hangs, and is fenced before a peer needs it.
func (s *session) greet() {
	for _, peer := range raft.Peers(s.self) {
		c := &s.contacts[peer]
		// The replica with the higher number waits a little longer, so that a pair seldom greets twice.
		wait := greetEvery
		if s.self > peer {
			wait += greetEvery / 10
		}
		suspected := s.suspected[peer].Swap(false) && !s.contacts[peer].isAway()
		if suspected || s.due(c.heard.Add(wait)) && s.due(c.greeted.Add(wait)) {
			c.greeted = s.now
			s.node.Greet(peer)
		}
		if c.unanswered && s.node.Leader() == s.self {
			s.node.Greet(peer)
		}
	}
	switch r := &s.readiness; {
	case !s.due(r.probed.Add(greetEvery)):
	case r.synced.After(r.probed): // it is not idle
		r.probed = r.synced
		s.room.check()
		s.due(r.probed.Add(greetEvery))
	default:
		s.probeDisk()
	}
}

// probeDisk syncs, since a device that hangs still takes writes into the page cache.
func (s *session) probeDisk() {
	s.readiness.probed = s.now
	s.room.check()
	if err := s.log.Probe(); err != nil {
		s.end(err)
	}
}

// timeDisk is probeDisk, and counts as one of the log's syncs.
func (s *session) timeDisk() {
	began := time.Now()
	s.probeDisk()
	s.synced(began)
}

// callPeers sends each peer its next request.
func (s *session) callPeers() {
	for _, peer := range raft.Peers(s.self) {
		c := &s.contacts[peer]
		if c.calling {
			s.pinger.checkFollower(peer)
			continue
		}
		m, ok := s.node.Request(peer)
		if !ok || m.Kind == raft.Fetch && s.isFetchingFrom(raft.Third(s.self, peer)) {
			continue
		}
		if (request{m.Kind, m.Term}) != c.latest {
			c.latest, c.notBefore = request{m.Kind, m.Term}, time.Time{}
		}
		if !s.due(c.notBefore) {
			continue
		}
		c.calling, c.called = true, s.now
		encoded := s.encode(envelope{Message: m, to: peer}, false)
		bytes := len(encoded)
		if m.Kind == raft.Fetch {
			bytes = s.cfg.limits.batchBytes
		}
		timeout := callTimeout + time.Duration(bytes)*time.Second/slowestLink
		c.isLong = timeout > longCall
		node := c.node
		s.workers.Go(func() { s.call(peer, node, encoded, timeout) })
	}
}

// isFetchingFrom reports whether a peer is sending entries, so that the other would send the same again.
func (s *session) isFetchingFrom(peer int) bool {
	c := &s.contacts[peer]
	return c.calling && c.latest.kind == raft.Fetch && !s.due(c.called.Add(patientFetch))
}

// encode returns a message with its entries and this replica's notes.
func (s *session) encode(e envelope, isReply bool) []byte {
	if e.WantsEntries(isReply) {
		halvings := s.contacts[e.to].halvings
		if e.Guest {
			halvings = 0
		}
		e.Entries = s.entries.readUpTo(e.Prev.Index+1, e.Last.Index, max(1, s.cfg.limits.batchBytes>>halvings))
	}
	if !e.Trimmed && e.Override.Term == 0 {
		e.Leaps = raft.Leaps{} // the peer has no use for them
	}
	e.From, e.shard = s.self, s.cfg.Self.Shard
	e.notes = notes{
		Report: s.leadership.Report(s.now), due: s.dueCutoff(), full: s.room.isLacking(), room: s.log.Room(),
		spare: len(e.Entries) > 0 && !e.Guest && s.room.isSpare(e.to, &e),
	}
	e.Fitness, e.Damaged = s.fitness(), s.mender.IsBusy()
	return e.encode()
}

// decode reads a node's message. It refuses one of another shard, or of a release that is too old.
func (s *session) decode(from raft.NodeID, encoded []byte) (envelope, error) {
	e, err := parseEnvelope(encoded)
	if err != nil {
		return envelope{}, err
	}
	if e.Node = from; e.Knows < raft.NamesNodes { // it has the seat that the file gives it
		founders := s.founders()
		e.From, e.shard = slices.Index(founders[:], from), s.cfg.Self.Shard
	}
	if e.From == raft.None || e.shard != s.cfg.Self.Shard {
		return envelope{}, fault.New(fault.Unavailable, "%s holds shard %d, and %s another", s.cfg.Self.Name, s.cfg.Self.Shard, nameOf(s.cfg.Nodes, from))
	}
	return e, s.checkVersion(e)
}

func (s *session) call(peer int, node raft.NodeID, request []byte, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(s.ctx, timeout)
	defer cancel()
	var reply envelope
	encoded, err := s.peers.callNode(ctx, node, wire.Raft, request)
	if err == nil {
		reply, err = s.decode(node, encoded)
	}
	if err == nil && reply.From != peer {
		err = errors.New("it has another seat")
	}
	s.tell(func() {
		if s.contacts[peer].node != node {
			return
		}
		if err == nil {
			s.incarnations[peer].Store(reply.Incarnation)
		}
		s.endCall(peer, reply, err)
	})
}

func (s *session) endCall(peer int, reply envelope, err error) {
	c := &s.contacts[peer]
	c.calling = false
	switch took := s.now.Sub(c.called); {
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
		c.answered, c.unanswered = c.called, false
		s.hear(&reply)
		if progress = s.node.Step(reply.Message); s.node.IsStranger(peer) {
			s.miss(peer, c.called, errStranger)
		}
	case wire.IsTwin(err):
		s.end(err)
	case !fault.Is(err, fault.MemoryBudget): // such a peer is only busy
		s.miss(peer, c.called, err)
	}
	if progress {
		c.pause = 0
		return
	}
	c.pause = min(max(2*c.pause, minPause), maxPause)
	c.notBefore = c.called.Add(c.pause)
}

// miss notes that a call which began at the given time has failed.
func (s *session) miss(peer int, began time.Time, err error) {
	if errors.Is(err, context.DeadlineExceeded) {
		err = errors.New("no answer")
	}
	c := &s.contacts[peer]
	if c.failures == 0 {
		c.failingSince = began
		s.contacts[raft.Third(s.self, peer)].endPause() // writes need that one now, and it may have caught up meanwhile
	}
	c.failures++
	c.failed, c.err, c.unanswered = began, err, true
	s.node.Unreachable(peer)
}

// hear comes before the node gets a peer's message. It takes in the notes, and leaves only entries for which the disk has room.
func (s *session) hear(e *envelope) {
	c := &s.contacts[e.From]
	before, reachable := s.node.Peer(e.From)
	// A peer of another history is as good as away, however often it calls.
	if own := s.node.Status(); !own.History.ID.Admits(e.History.ID, max(own.Version, e.Version)) {
		e.Entries = nil
		return
	}
	if !reachable || before.Incarnation != e.Incarnation || before.Role != e.Role || before.Lost != e.Lost ||
		before.Vouches != e.Vouches || c.notes.differ(&e.notes) {
		c.endPause() // the peer has changed, so a request that had no effect may have one now
	}
	c.heard, c.notes, c.failures = s.now, e.notes, 0

	if len(e.Entries) > 0 || s.room.isLacking() {
		s.room.check()
	}
	if len(e.Entries) > 0 && !s.room.takes(e) {
		e.Entries = nil
	}
	if e.Kind == raft.Fetch {
		for _, entry := range e.Entries {
			s.fetchedBytes.Add(int64(wal.RecordBytes(entry)))
		}
	}
}

// answerRaft answers any node that holds this shard, so that one which is retired hears of that.
func (r *Replica) answerRaft(ctx context.Context, sender *topology.Node, request []byte) ([]byte, error) {
	s := r.session.Load()
	e, err := s.decode(raft.NodeID(sender.ID()), request)
	if err != nil {
		return nil, err
	}
	from := e.From
	isPeer := from != s.self && s.view.Load().occupants[from] == e.Node
	if isPeer {
		if err := s.recognise(ctx, e.Header); err != nil {
			return nil, err
		}
	}
	return ask(ctx, s.loop, func() func() []byte {
		if !isPeer || s.node.Occupant(from) != e.Node {
			reply := envelope{Message: s.guests.answer(&e), to: from}
			return func() []byte { return s.encode(reply, true) }
		}
		if e.Leaving && e.Kind == raft.Hello && e.Absent != raft.Third(s.self, from) { // a fence will try the disk
			s.timeDisk() // the peer will need this disk to recover, so it must not take a hung one for present
		}
		s.hear(&e)
		asked := e.Kind
		if asked == raft.Append {
			s.leadership.Served()
		}
		if asked == raft.PreVote && s.pinger.defendsLeader(from) {
			s.leadership.HeardComplaint(s.now)
			s.pinger.checkLeader()
			e.Kind = raft.Hello // whose reply grants nothing
		}
		reply := envelope{Message: s.node.Answer(e.Message), to: from}
		reply.Kind = asked
		return func() []byte { return s.encode(reply, true) }
	})
}

// isAway reports whether the last call to the peer has failed, and nothing has been heard of it since.
func (c *contact) isAway() bool { return c.failures > 0 }
