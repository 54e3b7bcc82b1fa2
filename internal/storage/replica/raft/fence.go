package raft

// A fence lets a shard survive a restart while one replica is away.
//
// Say that C is away. When A restarts, its disk may have lost an entry that it committed with C, so A must
// hear from C. But if a fence on C was committed earlier, B holds everything: the entries before the fence
// because it holds the fence, and the later ones because nothing was decided without it. B then vouches for
// the fence, and A recovers from B alone.
//
// That B's word is true rests on two rules, which overlap on purpose:
//
//   - A log excludes C from the moment it holds the Fence, until its Lift is known to be committed.
//     So the Fence, the Lift and every election between them need both A and B.
//   - A replica vouches only from the moment the Fence is known to be committed, until it holds the Lift.
//
// A replica that is recovering vouches for nothing, since its disk may be a copy from before the Lift. Two such
// copies would confirm each other. So if A and B are both down while C is away, they wait for C, fenced or not.

// A FenceEntry is the outline of a Fence or a Lift.
type FenceEntry struct {
	Index   uint64
	Replica int
	Lifts   bool
}

// Excluded returns the replica that counts in no quorum, or None.
func (n *Node) Excluded() int {
	if absent := n.overridden(); absent != None {
		return absent
	}
	f := n.log.lastFence(n.log.last.Index)
	if f.Index == 0 || f.Lifts && f.Index <= n.commit {
		return None
	}
	return f.Replica
}

// LastFence returns the last Fence or Lift that is known to be committed. Its Index is 0 if there is none.
func (n *Node) LastFence() FenceEntry { return n.log.lastFence(n.commit) }

func (n *Node) vouches() int {
	f := n.log.lastFence(n.log.last.Index)
	if f.Index == 0 || f.Lifts || f.Index > n.commit || n.overridden() != None || n.role == Recovering {
		return None
	}
	if f.Replica == n.self {
		return None // the fence may have been lifted without it
	}
	return f.Replica
}

// Fence makes a leader fence a peer, if the third replica is there to commit that. The caller decides
// when a peer is away. The fence is lifted when the peer next answers.
func (n *Node) Fence(peer int) {
	f := n.log.lastFence(n.log.last.Index)
	settled := f.Index == 0 || f.Lifts && f.Index <= n.commit
	if n.role == Leader && settled && n.follows(Third(n.self, peer)) {
		n.append(Entry{Kind: Fence, Replica: peer})
		n.peers[peer].answered = false
	}
}

// callFencer makes a leader ask whether the third replica is still there, now that the fenced one is back.
func (n *Node) callFencer(fenced int) {
	if third := &n.peers[Third(n.self, fenced)]; n.role == Leader {
		third.answered, third.hello = false, true
	}
}

// liftFence lifts the fence on a peer that answers. If the third replica is away, the Lift could
// not be committed, and would only stop this replica from vouching.
func (n *Node) liftFence() {
	peer := n.vouches()
	if n.role != Leader || peer == None {
		return
	}
	if third := Third(n.self, peer); n.peers[peer].answered && n.peers[third].answered && n.follows(third) {
		n.append(Entry{Kind: Lift, Replica: peer})
	}
}

// follows reports whether a peer takes this leader's entries, as far as is known.
func (n *Node) follows(peer int) bool {
	p := &n.peers[peer]
	return p.reachable && p.matched && p.next > n.commit
}
