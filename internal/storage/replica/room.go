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

func (s *session) lacksRoom() bool { return s.log.Full() || s.storeIsFull }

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
		return fault.New(fault.ShardUnavailable, "the disk of %s is full", s.cfg.Self.Name)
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
		return fault.New(fault.ShardUnavailable, "the disk of %s is full", s.name(full))
	case failing == raft.Size-1:
		return fault.New(fault.ShardUnavailable, "neither follower can take samples; `sluice status` says why")
	default:
		return nil
	}
}
