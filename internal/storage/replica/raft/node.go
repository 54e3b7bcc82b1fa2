package raft

// Config describes a replica as it starts.
type Config struct {
	// Self is the seat that the Node has, or is to have.
	Self int
	Node NodeID
	// Founders are the nodes of a roster that names none.
	Founders [Size]NodeID
	// Incarnation is a random number other than 0.
	Incarnation uint64
	// NewFounding is the one that it gives a shard which has none, if it leads that.
	NewFounding Founding
	// Knows is the newest version that its release knows.
	Knows uint64
	State State
	Log   Log
	// Commit is an index in Log that is known to be committed. It may be too low.
	Commit uint64
	// Stored and Mended are the first values for those methods.
	Stored, Mended uint64
	// Branch is the one that the store was last given, or zero.
	Branch Position
	// AwaitsNotaries says that the replica must not end its recovery until Appointed is called.
	AwaitsNotaries bool
}

// A Node is one replica's state machine. It is not safe for concurrent use.
//
// It is built in layers, none of which knows the next: durable, seating and elector. The Node itself takes the messages,
// and adds replication, recovery and reseeds.
type Node struct {
	elector
	learners
	incarnation uint64
	newFounding Founding
	knows       uint64
	recovery    recovery
	notaries    notaries
	// confirmed is the last index that two voters know to be committed.
	confirmed uint64
	// goal is the commit that the next to join must have.
	goal uint64
	// mapObstacle is MapOlder or OtherFounding, if the map's last answer did not fit this disk.
	mapObstacle Obstacle
	// thawsRecovered says that the replica had recovered when it froze.
	thawsRecovered bool
	// standIn is the learner with which a frozen seed is to make a pair.
	standIn    NodeID
	fixesPairs bool
}

// New returns a Node in the role Recovering.
func New(cfg Config) *Node {
	disk := durable{state: cfg.State, log: cfg.Log, commit: max(cfg.Commit, cfg.State.Base.Index), stored: cfg.Stored, mended: cfg.Mended}
	n := &Node{
		elector:     elector{leader: None, seating: seating{durable: disk, self: cfg.Self, id: cfg.Node, founders: cfg.Founders}},
		incarnation: cfg.Incarnation, newFounding: cfg.NewFounding, knows: cfg.Knows,
		notaries: notaries{areUnknown: cfg.AwaitsNotaries},
	}
	// A roster is appended only once the one before it is committed.
	if last := n.lastRoster(); last.Index > n.commit {
		known := max(n.commit, n.log.rosterAt(last.Index-1).Index)
		n.noteLeaps(known) // a crash may have come between saving those entries and saving the state
		n.commit = known
	}
	n.Update() // the disk has all of it, but the next Update needs to know its commit
	n.noteFounding()
	n.reseat()
	n.state.Leaps = n.state.Leaps.through(n.commit) // damage may have cut the log short
	n.recallOwnLeaps()
	if n.stored > n.log.last.Index {
		n.unlogged = unloggedStore{cfg.Branch, max(cfg.Branch.Index, n.commit), n.stored}
	}
	// A crash may have come between saving entries and saving their term.
	if n.log.last.Term > n.state.Term {
		n.enterTerm(n.log.last.Term)
	}
	return n
}

// Status returns what the replica would now tell a peer.
func (n *Node) Status() Status {
	status := Status{
		Node: n.id, History: n.state.History, Role: n.role, Incarnation: n.incarnation, Term: n.state.Term,
		Last: n.log.last, Commit: n.log.At(n.commit), Roster: n.Roster(), LastRoster: n.lastRoster(), Vouches: n.vouches(),
		Refills: n.Needed() > 0, Frozen: n.state.Frozen != 0, Lost: n.state.Lost, Joined: n.state.Joined,
		Knows: n.knows, Version: n.state.Version, Leaps: n.state.Leaps.through(n.commit),
		Override: n.state.Override, EraBegan: n.state.EraBegan,
	}
	if n.stored <= n.log.last.Index {
		status.Stored = n.stored
	}
	if reach := max(n.stored, n.mended); reach > n.log.last.Index {
		status.Ahead = reach
	}
	return status
}

// Confirmed returns the last index that two voters know to be committed. No writer may be told of a later one.
func (n *Node) Confirmed() uint64 { return n.confirmed }

// Request returns the next request for a peer, if there is one. The caller keeps at most one call to
// each peer in flight, and ends it with Step or Unreachable. A request comes again and again until
// it has had its effect, so after a call that failed or made no progress, the caller pauses before it repeats it.
func (n *Node) Request(to int) (Message, bool) {
	p := &n.peers[to]
	switch {
	case p.vote && n.role == PreCandidate:
		return n.message(PreVote), true
	case p.vote && n.role == Candidate:
		return n.message(Vote), true
	case n.role == Leader && (!p.reachable || p.status.Role == Recovering):
		return n.message(Hello), true
	case n.role == Leader && n.lags(to):
		m := n.message(Append)
		n.offer(&m, p.next-1)
		return m, true
	case n.role == Leader && p.takeOver:
		return n.message(TakeOver), true
	case n.fetchesFrom(to):
		return n.fetchRequest(to), true
	case p.hello, n.role == Recovering: // also with a target, since the peers may have dropped its entry
		return n.message(Hello), true
	case n.role != Leader && n.IsGuest(): // nobody calls it, and it may be the learner
		return n.message(Hello), true
	default:
		return Message{}, false
	}
}

// Answer takes a peer's request, and returns the reply.
func (n *Node) Answer(m Message) Message {
	var reply Message
	switch {
	case m.From == n.self || m.Node != n.peers[m.From].node:
		return n.AnswerGuest(m)
	case !n.admits(m):
		reply.Guest = true // a blank disk may share this history by the time that it gets the reply
	case m.Node != n.peers[m.From].node: // by its own word
		reply.Guest = true
	default:
		reply = n.answerPeer(m)
	}
	reply.Kind, reply.From, reply.Status = m.Kind, n.self, n.Status()
	return reply
}

func (n *Node) answerPeer(m Message) (reply Message) {
	n.observe(m)
	n.welcome(m)
	switch m.Kind {
	case PreVote:
		reply.OK = n.answerPreVote(m)
	case Vote:
		reply.OK = n.answerVote(m)
	case Append:
		reply.Prev, reply.OK = n.answerAppend(m)
	case Fetch:
		reply = n.answerFetch(m)
	case TakeOver:
		n.takeOver(m)
	case Hello:
	}
	n.reseat()
	n.recover()
	return reply
}

// Step takes the reply to a request that this Node made, and reports whether the call made progress.
func (n *Node) Step(m Message) (progress bool) {
	p := &n.peers[m.From]
	before := *p
	if !n.admits(m) || m.Node != p.node {
		return false
	}
	n.observe(m)
	p.hello, p.answered = false, true
	if m.Role == Candidate {
		n.answerVote(m) // saved with its term, or a slow disk would answer the request only after two syncs
	}
	switch m.Kind {
	case PreVote, Vote:
		n.countVote(m)
	case Append:
		n.appended(m)
	case Fetch:
		n.fetched(m)
	case TakeOver:
		p.takeOver = false
	case Hello:
	}
	n.recovery.replies[m.From], n.recovery.heard[m.From] = m.Status, !m.Guest && !m.Frozen
	n.recovery.tried[m.From] = true
	n.noteWitness(m)
	n.reseat()
	n.plan()
	n.recover()
	if !before.answered && m.From == n.vouches() {
		n.noteReturn()
	}
	n.tend()

	if m.Kind == Append && p.matched && p.status.Commit != before.status.Commit {
		return true
	}
	if m.Term != before.status.Term {
		return true
	}
	before.status, before.wanted = p.status, p.wanted
	return *p != before
}

// Unreachable says that a call to a peer has failed.
func (n *Node) Unreachable(peer int) {
	p := &n.peers[peer]
	p.reachable, p.answered, p.hello, p.takeOver = false, false, false, false
	n.recovery.heard[peer], n.recovery.tried[peer] = false, true
	n.plan()
	n.recover()
}

// Misses reports whether a call to a peer has failed, and nothing has been heard of that peer since.
func (n *Node) Misses(peer int) bool { return n.recovery.tried[peer] && !n.peers[peer].reachable }

func (n *Node) message(kind Kind) Message {
	return Message{Header: Header{Kind: kind, From: n.self, Status: n.Status()}}
}

// admits reports whether a message may have any effect, and learns from it who occupies the seats.
func (n *Node) admits(m Message) bool {
	if n.outcome != GoesOn {
		return false
	}
	if !n.sharesHistory(m) {
		if p := &n.peers[m.From]; p.isStranger {
			p.reachable, p.answered, p.hello = false, false, false
			n.recovery.heard[m.From], n.recovery.tried[m.From] = false, true
		}
		return false
	}
	if n.isForeign(m.Commit) || m.History.Founding.Excludes(n.state.History.Founding) {
		n.outcome = Contradicted
		return false
	}
	n.learnRoster(m.Roster)
	n.reseat()
	return true
}

// observe takes in the status that every message of a peer carries.
func (n *Node) observe(m Message) {
	if m.Term > n.state.Term {
		n.enterTerm(m.Term)
	}
	if m.Term == n.state.Term && m.Role == Leader {
		n.follow(m.From)
	}
	if n.log.Holds(m.Commit) {
		n.commitTo(m.Commit.Index)
	}
	n.recallLeapsOf(&m.Status)
	// A learner's word would not do, since no reader asks it.
	if m.Roster.Index <= n.commit && n.has(m.Roster, m.From, m.Node) && n.has(m.Roster, n.self, n.id) {
		n.confirmed = max(n.confirmed, min(m.Commit.Index, n.commit))
	}
	n.learnJoined(m.Joined)

	p := &n.peers[m.From]
	p.status, p.reachable = m.Status, true
	if n.role == Leader && m.Term == n.state.Term && n.log.Holds(m.Commit) {
		p.next = max(p.next, m.Commit.Index+1) // an append whose reply came too late is not sent again
	}
	n.agreeOnVersion(m.Version)
	n.vet()
	// An old disk may be of another history, which only the third replica would contradict.
	if m.Kind != Fetch && m.From != n.leader && !n.hasBadDisk(m.From, m.Status) {
		p.wanted = m.Commit.Index
	}
}
