package raft

// State is what a replica keeps on disk beside its entries.
type State struct {
	Term uint64
	// Vote is the replica that this one voted for in Term, or None.
	Vote int
	Base Base
	// Lost says that the disk is known to be empty, old or damaged. Recovery clears it.
	Lost bool
	// Joined holds the term of each replica's last recovery, as far as this one knows.
	// A replica whose peers know of a later term than its own disk does has an old disk.
	Joined [Size]uint64
	// Version is one that all three replicas know, or 0.
	Version uint64  `json:",omitempty"`
	Leaps   Leaps   `json:",omitzero"`
	History History `json:",omitzero"`
	// Former is the history that the store may still name, and how far it was when the log left that.
	Former *Ancestor `json:",omitzero"`
	// Frozen is the history that the reseed in which the replica takes part would begin, or 0.
	Frozen HistoryID `json:",omitzero"`
	// Seeds says that only this store can begin the history, and that the log has yet to.
	Seeds bool `json:",omitzero"`
	// Salvages says that the store has yet to give up its damaged samples for that.
	Salvages bool `json:",omitzero"`
	// Override and EraBegan are only passed on, to peers of version 4.
	Override OldOverride
	EraBegan uint64 `json:",omitzero"`
}

// NewState returns the state of a blank disk. In a cluster that is not new, such a disk is lost.
func NewState(lost bool) State { return State{Vote: None, Lost: lost} }

// Config describes a replica as it starts.
type Config struct {
	// Self is the seat that the Node has, or is to have.
	Self int
	Node NodeID
	// Founders are the nodes of a roster that names none.
	Founders [Size]NodeID
	// Incarnation is a random number other than 0.
	Incarnation uint64
	// Knows is the newest version that its release knows.
	Knows uint64
	State State
	Log   Log
	// Commit is an index in Log that is known to be committed. It may be too low.
	Commit uint64
	// Stored and Mended are the first values for those methods.
	Stored, Mended uint64
}

// An Update is what must be durable before anything else happens: first Entries, then State.
type Update struct {
	// Entries replace the log from the index of the first one on. PrevTerm is that of the entry before.
	Entries  []Entry
	PrevTerm uint64
	// Reset drops every entry. The log begins anew after State.Base. It never comes with Entries.
	Reset bool
	State State
	// Commit may be saved lazily, unless SaveCommit is set.
	Commit     Position
	SaveCommit bool
	// Stored is the base that the log would have, if it were trimmed as far as the store allows.
	Stored Base
}

// A Node is one replica's state machine. It is not safe for concurrent use.
type Node struct {
	self        int
	id          NodeID
	founders    [Size]NodeID
	incarnation uint64
	knows       uint64
	state       State
	log         Log
	commit      uint64
	role        Role
	leader      int
	peers       [Size]peer
	recovery    recovery
	retraction  retraction
	// stored is the index through which the store holds the entries durably.
	stored uint64
	// needed is the index that the store must reach before the log can go on.
	needed uint64
	// mended is the last entry of which a mend has brought the store anything.
	mended uint64
	// confirmed is the last index that two voters know to be committed.
	confirmed uint64
	// newest is the last roster that is known to be committed, also if the log lacks it.
	newest Roster
	// learners holds those that are preferred for each seat. goal is the commit that the next to join must have.
	learners [Size]learner
	goal     uint64
	// mapIsOlder says that the map does not know this disk's history.
	mapIsOlder bool
	// thawsRecovered says that the replica had recovered when it froze.
	thawsRecovered bool
	// standIn is the learner with which a frozen seed is to make a pair.
	standIn    NodeID
	mayUpgrade bool
	outcome    Outcome
	unsaved    Update
	// noRoom says that the log could not take the first entry of a term.
	noRoom bool
}

// A peer is what a Node knows of another replica.
type peer struct {
	// node occupies the seat.
	node NodeID
	// history is that of its latest message. If that is not this replica's, it is a stranger, and counts as unreachable.
	history    HistoryID
	isStranger bool
	// status is from its latest message. It is only a hint, since a request may be long delayed.
	status Status
	// reachable is true from a message of the peer's until a call to it fails.
	reachable bool
	// answered is true from a reply of the peer's until a call to it fails, or it is fenced.
	answered bool
	// greeted is the incarnation for which this replica has already left a term.
	greeted uint64
	// hello, vote and takeOver are requests that the peer is owed.
	hello, vote, takeOver bool
	// next is the first entry to send it, and matched says that it is known to hold those before.
	next    uint64
	matched bool
	// wanted is the commit index up to which to fetch from it, and fetched the last position that it sent.
	wanted  uint64
	fetched Position
	// withheld says that its last reply to a fetch brought none of the entries that it has. It may be unable to read them.
	withheld bool
}

// New returns a Node in the role Recovering.
func New(cfg Config) *Node {
	n := &Node{
		self: cfg.Self, id: cfg.Node, founders: cfg.Founders, incarnation: cfg.Incarnation, knows: cfg.Knows, state: cfg.State, log: cfg.Log,
		commit: max(cfg.Commit, cfg.State.Base.Index), leader: None,
		stored: cfg.Stored, mended: cfg.Mended,
	}
	// A roster is appended only once the one before it is committed.
	if last := n.lastRoster(); last.Index > n.commit {
		n.commit = max(n.commit, n.log.rosterAt(last.Index-1).Index)
	}
	n.reseat()
	n.state.Leaps = n.state.Leaps.through(n.commit) // damage may have cut the log short
	// A crash may have come between saving entries and saving their term.
	if n.log.last.Term > n.state.Term {
		n.enterTerm(n.log.last.Term)
	}
	return n
}

// Update returns what has changed since the last call.
func (n *Node) Update() Update {
	update := n.unsaved
	update.State, update.Commit = n.state, n.log.At(n.commit)
	update.Stored = n.log.baseAt(max(n.log.base.Index, min(n.commit, n.stored)))
	n.unsaved = Update{}
	return update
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

// State returns what the next Update will save.
func (n *Node) State() State { return n.state }

// Confirmed returns the last index that two voters know to be committed. No writer may be told of a later one.
func (n *Node) Confirmed() uint64 { return n.confirmed }

// Base returns the index after which the log begins.
func (n *Node) Base() uint64 { return n.log.base.Index }

// Leader returns the replica that leads in the current term, or None if none is known.
func (n *Node) Leader() int { return n.leader }

// Peer returns what a peer last said, and whether it has been heard since a call to it last failed.
func (n *Node) Peer(peer int) (status Status, reachable bool) {
	return n.peers[peer].status, n.peers[peer].reachable
}

// Peers returns the two replicas other than self.
func Peers(self int) [Size - 1]int { return [...]int{(self + 1) % Size, (self + 2) % Size} }

// Third returns the replica that is neither a nor b.
func Third(a, b int) int { return Size - a - b }

// Greet asks for an exchange of statuses with a peer.
func (n *Node) Greet(peer int) { n.peers[peer].hello = true }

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
		return n.appendRequest(to), true
	case n.role == Leader && p.takeOver:
		return n.message(TakeOver), true
	case n.fetchesFrom(to):
		return n.fetchRequest(to), true
	case p.hello, n.role == Recovering: // also with a target, since the peers may have dropped its entry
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
	if n.isForeign(m.Commit) {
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

func (n *Node) enterTerm(term uint64) {
	n.state.Term, n.state.Vote = term, None
	n.follow(None)
}

// follow ends any campaign or lead.
func (n *Node) follow(leader int) {
	n.leader = leader
	if n.role != Recovering {
		n.role = Follower
	}
}

func (n *Node) commitTo(index uint64) {
	if index <= n.commit || n.state.Frozen != 0 { // a reseed keeps a disk by the commit that it has shown
		return
	}
	// After a crash, a pair would otherwise wait for the replica that is out.
	if n.log.rosterAt(index).Index > n.commit {
		n.unsaved.SaveCommit = true
	}
	n.noteLeaps(index)
	n.commit = index
}

// reset drops every entry, and begins the log anew after base.
func (n *Node) reset(base Base) {
	n.state.Base, n.log, n.commit = base, NewLog(base), base.Index
	n.unsaved.Reset = true
}

// add puts an entry in the log, in place of any that were at its index or later.
func (n *Node) add(e Entry) {
	if len(n.unsaved.Entries) == 0 {
		n.unsaved.PrevTerm = n.log.At(e.Index - 1).Term
	}
	n.log.Add(e)
	n.unsaved.Entries = append(n.unsaved.Entries, e)
}
