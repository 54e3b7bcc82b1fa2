package raft

// An EntryKind says what an entry does. The values are stored on disk.
type EntryKind uint8

const (
	// Noop is a leader's first entry. Its commit also commits what earlier leaders left.
	Noop EntryKind = iota
	// Command carries data for the store.
	Command
	// Fence takes Entry.Replica out of the roster. Version 5 writes Seats for that.
	Fence
	// Lift puts it back.
	Lift
	// Seats carries a Roster.
	Seats
)

// An Entry is one step of the log.
type Entry struct {
	Position
	Kind    EntryKind
	Replica int    // for Fence and Lift
	Data    []byte // for Command and Seats
}

// Command returns what the entry has for the store, which may be nothing.
func (e Entry) Command() []byte {
	if e.Kind != Command {
		return nil
	}
	return e.Data
}

// A Base stands for the entries that were trimmed from a log. All of them are committed.
type Base struct {
	Position
	// Roster is the last among them.
	Roster Roster `json:"LastFence"`
}

// A Role is the part that a replica plays.
type Role uint8

const (
	// Recovering is the first role. It ends once the log is known to lack nothing that was promised.
	Recovering Role = iota
	// Follower takes entries from a leader, if it knows one.
	Follower
	// PreCandidate asks whether it would be elected. That keeps a replica which is cut off from raising the term.
	PreCandidate
	// Candidate asks for votes.
	Candidate
	// Leader orders the entries of one term.
	Leader
)

func (r Role) String() string {
	return [...]string{"recovering", "follower", "pre-candidate", "candidate", "leader"}[r]
}

// A Status is what a replica says about itself, in every message.
type Status struct {
	Node    NodeID
	History History
	Role    Role
	// Incarnation is different at every start.
	Incarnation uint64
	Term        uint64
	// Last is the end of its log, and Commit the last entry that it knows to be committed.
	Last, Commit Position
	// Roster is the last one through Commit, and LastRoster through Last. Version 4 sends neither.
	Roster, LastRoster Roster
	// Vouches is the seat that is out, if the sender has recovered and its last roster is a committed pair. Or it is None.
	Vouches int
	// Stored is how far its store is, if that is within its log, and Ahead if it is beyond. Otherwise each is 0.
	Stored, Ahead uint64
	// Refills says that its store must be copied from a peer's.
	Refills bool
	// Frozen says that it takes part in a reseed.
	Frozen bool
	// Knows is that of its Config. The rest are those of its State.
	Knows    uint64
	Lost     bool
	Joined   [Size]uint64
	Version  uint64
	Override OldOverride
	EraBegan uint64
	// Leaps are those of its committed log. A peer needs them only with a Base, and while it recovers.
	Leaps Leaps
}

// A Kind says what a message asks or answers.
type Kind uint8

const (
	// Hello exchanges statuses, and nothing else.
	Hello Kind = iota
	// PreVote asks whether the peer would vote for the sender in the next term.
	PreVote
	// Vote asks for the peer's vote.
	Vote
	// Append brings a follower its leader's entries.
	Append
	// Fetch asks a peer for the entries after Prev. The reply brings them.
	Fetch
	// TakeOver tells a follower to campaign at once, because its leader wants to step down.
	TakeOver
)

func (k Kind) String() string {
	return [...]string{"hello", "pre-vote", "vote", "append", "fetch", "take-over"}[k]
}

// A Header is all of a Message but its entries.
type Header struct {
	Kind Kind
	From int
	Status
	// OK is set in a reply that grants a vote, or accepts or brings entries.
	OK bool
	// Guest is set in the reply to a node of another history, or one that does not occupy its seat. Its request has had no effect.
	Guest bool
	// Prev is the position that Entries follow. In a reply to Append it is where the logs are known to match.
	Prev Position
	// Trimmed says that the sender no longer has the entries that the peer needs. Its log begins after Base.
	Trimmed bool
	Base    Base
}

// A Message is a request, or the reply to one. A reply has the Kind of its request.
type Message struct {
	Header
	// Entries are attached by the caller: if WantsEntries, any number of those that follow Prev.
	Entries []Entry
}

// WantsEntries reports whether the sender should attach entries to a message of its own.
func (h Header) WantsEntries(isReply bool) bool {
	carries := h.Kind == Append && !isReply || h.Kind == Fetch && isReply && h.OK
	return carries && !h.Trimmed && h.Prev.Index < h.Last.Index
}
