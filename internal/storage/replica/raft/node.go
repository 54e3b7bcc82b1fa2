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
	Joined   [Size]uint64
	Override Override
	// Version is one that all three replicas know, or 0.
	Version uint64 `json:",omitempty"`
	Leaps   Leaps  `json:",omitzero"`
	// EraBegan is the term to which the last committed override has leapt, or 0. It outlasts that Leap.
	// A replica that recovers learns it with the override, so it may be of a later era than the log.
	EraBegan uint64 `json:",omitzero"`
}

// NewState returns the state of a blank disk. In a cluster that is not new, such a disk is lost.
func NewState(lost bool) State { return State{Vote: None, Lost: lost} }

// Config describes a replica as it starts.
type Config struct {
	Self int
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
	// StoreEra is the latest Era that the store is known to have reached.
	StoreEra uint64
	// StoreTerms are those in which the store's eras began, as far as is known.
	StoreTerms EraTerms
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
	// copied is the base of the peer's log that made it so.
	copied Position
	// mended is the last entry of which a mend has brought the store anything.
	// inherited is how far either had taken the store at the start, or when the current era began.
	mended    uint64
	inherited uint64
	// storeEra and storeTerms are those of the Config.
	storeEra   uint64
	storeTerms EraTerms
	conflict   Conflict
	unsaved    Update
	// noRoom says that the log could not take the first entry of a term.
	noRoom bool
}

// A peer is what a Node knows of another replica.
type peer struct {
	// status is from its latest message. It is only a hint, since a request may be long delayed.
	status Status
	// reachable is true from a message of the peer's until a call to it fails.
	reachable bool
	// answered is true from a reply of the peer's until a call to it fails, or it is fenced.
	answered bool
	// doubts says that an override has given it up, and that its last reply shows that it does not believe so.
	doubts bool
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
		self: cfg.Self, incarnation: cfg.Incarnation, knows: cfg.Knows, state: cfg.State, log: cfg.Log,
		commit: max(cfg.Commit, cfg.State.Base.Index), leader: None,
		stored: cfg.Stored, mended: cfg.Mended, inherited: max(cfg.Stored, cfg.Mended),
		storeEra: cfg.StoreEra, storeTerms: cfg.StoreTerms,
	}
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
		Role: n.role, Incarnation: n.incarnation, Term: n.state.Term, Last: n.log.last, Commit: n.log.At(n.commit),
		Vouches: n.vouches(), Lost: n.state.Lost, Joined: n.state.Joined, Override: n.state.Override,
		Knows: n.knows, Version: n.state.Version, Ahead: n.ahead(), Forced: n.role == Recovering && n.recovery.forced,
		Leaps: n.state.Leaps.through(n.commit), EraBegan: n.state.EraBegan,
	}
	if n.stored <= n.log.last.Index {
		status.Stored = n.stored
	}
	return status
}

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
	if !n.observe(m) {
		return n.message(m.Kind)
	}
	n.welcome(m)
	var reply Message
	switch m.Kind {
	case PreVote:
		reply.OK = n.answerPreVote(m)
	case Vote:
		reply.OK = n.answerVote(m)
	case Append:
		reply.Prev, reply.OK = n.answerAppend(m)
	case Fetch:
		n.adoptStore() // first, or the reply would offer entries of a log that is gone
		reply = n.answerFetch(m)
	case TakeOver:
		n.takeOver(m)
	case Hello:
	}
	n.adoptStore()
	n.recover()
	reply.Kind, reply.From, reply.Status = m.Kind, n.self, n.Status()
	return reply
}

// Step takes the reply to a request that this Node made, and reports whether the call made progress.
func (n *Node) Step(m Message) (progress bool) {
	p := &n.peers[m.From]
	p.doubts = m.Role == Recovering && n.isFromGivenUpDisk(m)
	before := *p
	if !n.observe(m) {
		return false
	}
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
	n.adoptStore()
	n.recovery.replies[m.From], n.recovery.heard[m.From] = m.Status, true
	n.plan()
	n.recover()
	if !before.answered && m.From == n.vouches() {
		n.callFencer(m.From)
	}
	n.liftFence()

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
	p.reachable, p.answered, p.doubts, p.hello, p.takeOver = false, false, false, false, false
	n.recovery.heard[peer] = false
}

func (n *Node) message(kind Kind) Message {
	return Message{Header: Header{Kind: kind, From: n.self, Status: n.Status()}}
}

// observe takes in the status that every message carries. It returns false if the message must have no effect.
func (n *Node) observe(m Message) bool {
	if !n.compareBranches(m) || !n.learnOverride(m) {
		return false
	}
	if n.isForeign(m.Commit) {
		n.conflict = Contradicted
		return false
	}
	if m.Term > n.state.Term {
		n.enterTerm(m.Term)
	}
	if m.Term == n.state.Term && m.Role == Leader {
		n.follow(m.From)
	}
	if n.log.Holds(m.Commit) {
		n.commitTo(m.Commit.Index)
	}
	n.learnJoined(m.Joined)

	p := &n.peers[m.From]
	p.status, p.reachable = m.Status, true
	if n.role == Leader && m.Term == n.state.Term && n.log.Holds(m.Commit) {
		p.next = max(p.next, m.Commit.Index+1) // an append whose reply came too late is not sent again
	}
	n.agreeOnVersion(m.Version)
	// An old disk may be of another history, which only the third replica would contradict.
	if m.Kind != Fetch && m.From != n.leader && !n.hasBadDisk(m.From, m.Status) {
		p.wanted = m.Commit.Index
	}
	return true
}

func (n *Node) enterTerm(term uint64) {
	if Era(term) > Era(n.state.Term) {
		n.inherited, n.needed, n.copied = max(n.stored, n.mended), 0, Position{}
	}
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
	if index <= n.commit {
		return
	}
	// A replica must still vouch for a fence, and know of its lift, after a crash.
	if n.log.lastFence(index).Index > n.commit {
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
	n.checkStore(e.Position)
	if len(n.unsaved.Entries) == 0 {
		n.unsaved.PrevTerm = n.log.At(e.Index - 1).Term
	}
	n.log.Add(e)
	n.unsaved.Entries = append(n.unsaved.Entries, e)
}
