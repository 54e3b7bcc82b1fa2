package replica

import (
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/storage/replica/apply"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/wal"
	"kestrelgrid.example/sluice/internal/storage/store/command"
)

// A disk counts as full while the store or the log could still use a little of it. That is kept for what gets a shard
// out again: deletions, elections and fences. So a full leader appends no samples, nor does one whose followers are
// full, and a full follower takes samples only if the shard cannot do without it.

// room says what a replica's disk, and its shard's, still take. It belongs to the loop.
type room struct {
	self     int
	log      *wal.Log
	store    *datadir.Store
	node     *raft.Node
	contacts *[raft.Size]contact
	peers    *peerSet
	applier  *apply.Applier
	// The log is crowded beyond maxEntries, and may use logMemory bytes.
	maxEntries int
	logMemory  int64

	storeIsFull bool
}

// check looks again whether the disk is full.
func (r *room) check() {
	if r.log.Full() {
		r.log.Reserve(0)
	}
	r.storeIsFull = r.store.Load().Full()
}

// fitsATerm reports whether the first entry of a term fits the log.
func (r *room) fitsATerm() bool {
	bytes := wal.RecordBytes(raft.Entry{})
	if !r.log.Fits(bytes) {
		r.log.Reserve(0)
	}
	return r.log.Fits(bytes)
}

func (r *room) isFull() bool { return r.log.Full() || r.storeIsFull }

// isLacking also counts memory. A crowded log is trimmed long before its places fill its share of that,
// unless the store takes or seals no entries.
func (r *room) isLacking() bool {
	return r.isFull() || r.isCrowded() && r.log.MemoryBytes() >= r.logMemory
}

func (r *room) isCrowded() bool { return r.log.Len() > r.maxEntries }

// errNoRoom names a replica that lacks room. A peer's notes do not tell a full disk from a log that is too long.
func errNoRoom(name string, mayBeStuck bool) error {
	if mayBeStuck {
		return fault.New(fault.ShardUnavailable, "the disk of %s is full, or its store is stuck", name)
	}
	return fault.New(fault.ShardUnavailable, "the disk of %s is full", name)
}

func hasSamples(e raft.Entry) bool { return command.HasSamples(e.Command()) }

// takes reports whether to take the entries of a peer's message.
func (r *room) takes(e *envelope) bool {
	bytes, commands := 0, false
	for _, entry := range e.Entries {
		bytes += wal.RecordBytes(entry)
		commands = commands || entry.Kind == raft.Command
	}
	fits := r.log.Reserve(bytes)
	switch {
	case !commands:
		return r.log.Fits(bytes) // the log keeps its last bytes for these
	case !slices.ContainsFunc(e.Entries, hasSamples):
		return fits
	case !r.isLacking():
		return fits && !r.awaitsSeal(e.Commit.Index, bytes)
	default:
		return !e.spare && r.log.LeavesRoomForDeletions(bytes)
	}
}

// awaitsSeal reports whether so many more bytes of samples must wait, since the store is behind the
// commit index and short of memory. That ends when it has caught up or sealed, or when the disk counts as full.
func (r *room) awaitsSeal(commit uint64, bytes int) bool {
	target := r.store.Load()
	applied, last := target.Applied(), r.node.Status().Last.Index
	return applied < min(commit, last) && !r.isLacking() && (target.IsSealing() || r.applier.IsApplying()) &&
		target.NeedsSeal(r.log.BytesThrough(last)-r.log.BytesThrough(applied)+int64(bytes))
}

// isSpare reports whether a leader can do without a full follower's copy of the entries in a message.
// If both followers are full, one that is close behind is needed, so that it gets the deletions too.
func (r *room) isSpare(peer int, e *envelope) bool {
	third := raft.Third(r.self, peer)
	isCloseBehind := e.Prev.Index+uint64(len(e.Entries)) >= e.Last.Index
	return e.Role == raft.Leader && counts(r.node, third) && (!r.contacts[third].notes.full || !isCloseBehind)
}

// counts reports whether a peer is there, and takes part in quorums.
func counts(node *raft.Node, peer int) bool {
	status, reachable := node.Peer(peer)
	return reachable && status.Role != raft.Recovering && peer != node.Excluded()
}

// refuseRound returns why the shard has no room for a round of so many bytes, or nil.
// frees says that its last command may free space.
func (r *room) refuseRound(bytes int, frees bool) error {
	if !r.log.Reserve(bytes) || !frees && r.isLacking() {
		return errNoRoom(r.peers.Name(r.self), !r.isFull())
	}
	full, failing := raft.None, 0
	for _, peer := range raft.Peers(r.self) {
		notes := &r.contacts[peer].notes
		if notes.Unfit && !frees {
			failing++
		}
		switch {
		case !counts(r.node, peer):
		case notes.full && (!frees || notes.room < bytes):
			full = peer
			r.node.Greet(peer) // to hear when it has room
		case !notes.Unfit || frees:
			return nil
		}
	}
	switch {
	case full != raft.None:
		return errNoRoom(r.peers.Name(full), r.contacts[full].notes.Stuck)
	case failing == raft.Size-1:
		return fault.New(fault.ShardUnavailable, "neither follower can take samples; `sluice status` says why")
	default:
		return nil
	}
}
