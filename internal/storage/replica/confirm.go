package replica

import (
	"context"
	"encoding/json"
	"time"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// A process that was frozen wakes with the view that it had, and an idle one has no timer that would show the gap.
// So before it tells anyone that it is ready, it asks whether its peers have fenced it meanwhile.
// That is no greeting, which would clear the failures for which they are about to.

// fencedCall takes nothing, and returns a fenceReply.
const fencedCall = "shard.fenced"

// confirmTimeout is well below the second that probes usually get.
const confirmTimeout = 500 * time.Millisecond

type fenceReply struct {
	// Fenced says that the caller was fenced until Commit, or still is.
	Fenced bool
	Commit raft.Position
	// Spares says that the replica can save writes with the third one, if the caller stands aside.
	Spares bool `json:",omitzero"`
}

func (s *session) answerFenced(_ context.Context, from int, _ []byte) ([]byte, error) {
	v := s.view.Load()
	if v.Role == raft.Recovering { // its disk may be from before the fence
		return nil, s.notReady()
	}
	f := v.Roster
	reply := fenceReply{f.Index > 0 && f.Seat == from, v.Commit, s.canSpare(v, from)}
	if f.Full {
		reply.Commit.Index = f.Index
	}
	return json.Marshal(reply)
}

// Confirm brings Ready up to date with the first peer that answers. A fence takes both, so either knows of it.
func (r *Replica) Confirm(ctx context.Context) {
	s := r.session.Load()
	if !s.isCurrent() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	for answer := range r.AskPeers(ctx, fencedCall, nil) {
		var reply fenceReply
		if json.Unmarshal(answer, &reply) == nil {
			if reply.Fenced {
				s.fencedAt.Store(&reply.Commit)
			}
			return
		}
	}
}

// canSpare reports whether the replica can do its part for writes that go on without a peer.
func (s *session) canSpare(v *view, peer int) bool {
	if peer == s.self || v.excluded != raft.None && v.excluded != peer {
		return false
	}
	return s.isCurrent() && !s.isFull() && !s.notaries.IsStranded() && v.away[raft.Third(s.self, peer)] == nil
}

// isSpared reports whether both peers say now that they can save writes without this replica. It does not need the loop.
func (r *Replica) isSpared(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	sparing := 0
	for answer := range r.AskPeers(ctx, fencedCall, nil) {
		var reply fenceReply
		if json.Unmarshal(answer, &reply) == nil && reply.Spares {
			sparing++
		}
	}
	return sparing == raft.Size-1
}

// hasMissedFence reports whether a peer has told of a fence which the log has not reached.
func (s *session) hasMissedFence(v *view) bool {
	at := s.fencedAt.Load()
	return at != nil && v.Commit.Index < at.Index
}
