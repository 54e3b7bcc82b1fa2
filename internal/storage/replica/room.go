package replica

import (
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/wal"
	"kestrelgrid.example/sluice/internal/storage/store/command"
)

// A disk counts as full while the store or the log could still use a little of it. That is kept for what gets a shard
// out again: deletions, elections and fences. So a full leader appends no samples, nor does one whose followers are
// full, and a full follower takes samples only if the shard cannot do without it.

// checkRoom looks again whether the disk is full.
func (s *session) checkRoom() {
	if s.log.Full() {
		s.log.Reserve(0)
	}
	s.storeIsFull = s.store.Load().Full()
}

// hasRoomToLead reports whether the first entry of a term fits the log.
func (s *session) hasRoomToLead() bool {
	bytes := wal.RecordBytes(raft.Entry{})
	if !s.log.Fits(bytes) {
		s.log.Reserve(0)
	}
	return s.log.Fits(bytes)
}

func (s *session) diskIsFull() bool { return s.log.Full() || s.storeIsFull }

// lacksRoom also counts memory. A crowded log is trimmed long before its places fill its share of that,
// unless the store takes or seals no entries.
func (s *session) lacksRoom() bool {
	return s.diskIsFull() || s.isCrowded() && s.log.MemoryBytes() >= s.cfg.Memory/logShare
}

// errNoRoom names a replica that lacks room. A peer's notes do not tell a full disk from a log that is too long.
func errNoRoom(name string, mayBeStuck bool) error {
	if mayBeStuck {
		return fault.New(fault.ShardUnavailable, "the disk of %s is full, or its store is stuck", name)
	}
	return fault.New(fault.ShardUnavailable, "the disk of %s is full", name)
}

func hasSamples(e raft.Entry) bool {
	kind := command.KindOf(e.Data)
	return kind == command.Write || kind == command.Replace
}

// hasRoomFor reports whether to take the entries of a peer's message.
func (s *session) hasRoomFor(e *envelope) bool {
	bytes, commands := 0, false
	for _, entry := range e.Entries {
		bytes += wal.RecordBytes(entry)
		commands = commands || entry.Kind == raft.Command
	}
	fits := s.log.Reserve(bytes)
	switch {
	case !commands:
		return s.log.Fits(bytes) // the log keeps its last bytes for these
	case !s.lacksRoom() || !slices.ContainsFunc(e.Entries, hasSamples):
		return fits
	default:
		return !e.spare && s.log.LeavesRoomForDeletions(bytes)
	}
}

// isSpare reports whether a leader can do without a full follower's copy of the entries in a message.
// If both followers are full, one that is close behind is needed, so that it gets the deletions too.
func (s *session) isSpare(peer int, e *envelope) bool {
	third := raft.Third(s.self, peer)
	isCloseBehind := e.Prev.Index+uint64(len(e.Entries)) >= e.Last.Index
	return e.Role == raft.Leader && s.counts(third) && (!s.contacts[third].notes.full || !isCloseBehind)
}

// counts reports whether a peer is there, and takes part in quorums.
func (s *session) counts(peer int) bool {
	status, reachable := s.node.Peer(peer)
	return reachable && status.Role != raft.Recovering && peer != s.node.Excluded()
}

// refuseForRoom returns why the shard has no room for a round of so many bytes, or nil.
// frees says that its last command may free space.
func (s *session) refuseForRoom(bytes int, frees bool) error {
	if !s.log.Reserve(bytes) || !frees && s.lacksRoom() {
		return errNoRoom(s.cfg.Self.Name, !s.diskIsFull())
	}
	full, failing := raft.None, 0
	for _, peer := range raft.Peers(s.self) {
		notes := &s.contacts[peer].notes
		if notes.Unfit && !frees {
			failing++
		}
		switch {
		case !s.counts(peer):
		case notes.full && (!frees || notes.room < bytes):
			full = peer
			s.node.Greet(peer) // to hear when it has room
		case !notes.Unfit || frees:
			return nil
		}
	}
	switch {
	case full != raft.None:
		return errNoRoom(s.name(full), s.contacts[full].notes.Stuck)
	case failing == raft.Size-1:
		return fault.New(fault.ShardUnavailable, "neither follower can take samples; `sluice status` says why")
	default:
		return nil
	}
}
