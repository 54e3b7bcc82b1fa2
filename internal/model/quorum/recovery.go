package quorum

import "slices"

// maxAttempts bounds State.Own on a replica that keeps crashing as it starts.
const maxAttempts = 32

// State is what a replica keeps on disk beside its samples.
type State struct {
	View View `json:"view"`
	// Joined is the latest incarnation of each replica that may have voted. View
	// also has those that a replica only began, perhaps from a disk that is gone.
	Joined View `json:"joined"`
	// Own lists the incarnation in which this disk was last caught up, and then
	// those that it has begun since.
	Own []Epoch `json:"own"`
	// Lost says that the disk is known to be empty or old. It ends with catch-up.
	Lost bool `json:"lost,omitempty"`
	// Clean says that the replica stopped in good order, with all its votes on this
	// disk, and has begun no incarnation from it since.
	Clean bool `json:"clean,omitempty"`
	// Covers is the fenced epoch of a peer, once this disk holds every value that
	// was saved with that peer's votes. All later ones need its own vote.
	Covers Epoch `json:"covers,omitempty"`
}

// NewState returns the state of a disk in a new cluster, or of a blank one in an old cluster.
func NewState(lost bool) State { return State{Own: []Epoch{0}, Lost: lost} }

// Learn returns the state of replica self once it has heard a peer's. If it may have
// voted in an incarnation that the disk does not remember, the disk is old.
func (s State) Learn(self int, peer State) State {
	if e := peer.Joined[self]; e > s.Own[0] && !slices.Contains(s.Own, e) {
		s.Lost, s.Clean, s.Covers = true, false, 0
	}
	s.View, s.Joined = s.View.Join(peer.View), s.Joined.Join(peer.Joined)
	return s
}

// Begin returns the state with a new incarnation of self, later than all it knows.
func (s State) Begin(self int, tag uint32) State {
	s.View[self], s.Clean = s.View[self].Next(tag), false
	s.Own = append(slices.Clone(s.Own), s.View[self])
	if attempts := s.Own[1:]; len(attempts) > maxAttempts {
		// Peers will name the one that joined, so that is not the one to forget.
		oldest := 1 + slices.IndexFunc(attempts, func(e Epoch) bool { return e != s.Joined[self] })
		s.Own = slices.Delete(s.Own, oldest, oldest+1)
	}
	return s
}

// CaughtUp returns the state of a disk that holds all that self has ever voted for.
func (s State) CaughtUp(self int) State {
	s.Own, s.Lost = []Epoch{s.View[self].Incarnation()}, false
	return s
}

// Covering reports whether the fence that s covers is still in force.
func (s State) Covering() bool { return s.Covers.Fenced() && slices.Contains(s.View[:], s.Covers) }

// A Plan says how a replica recovers.
type Plan struct {
	// Register lists the peers that must first store its new incarnation, so that
	// no vote of an earlier one can still complete a quorum unseen.
	Register []int
	// Copy lists the peers whose samples it then takes, all together.
	Copy []int
	// ReadOnly says that it stays fenced: it answers reads and does not vote.
	ReadOnly bool
	// Excused says that both peers covered a fence on it, and that it has not voted
	// since. So where they differ nothing is saved, and it has no vote to lose.
	Excused bool
}

// An Obstacle is why a replica cannot recover.
type Obstacle int

const (
	// None means that there is a plan.
	None Obstacle = iota
	// PeerAway means that a peer may hold the only other copy of a saved write.
	PeerAway
	// TwoLost means that two disks are empty or old, so saved writes may be gone.
	TwoLost
)

// PlanRecovery finds the way back for replica self, given the states of itself
// and the peers that answer (nil for the others), after they have shared their
// views. With override, an operator accepts the loss of what they do not hold.
func PlanRecovery(self int, states [Size]*State, override bool) (Plan, Obstacle) {
	var present, sound []int
	var view, joined View
	for i, s := range states {
		if s == nil {
			continue
		}
		view, joined = view.Join(s.View), joined.Join(s.Joined)
		if i != self {
			present = append(present, i)
			if !s.Lost {
				sound = append(sound, i)
			}
		}
	}
	// The rule for all times. It survives one bad disk, known or not.
	if len(present) == 2 && (len(sound) == 2 || !states[self].Lost) {
		fence := states[present[0]].Covers
		excused := fence.Fenced() && fence == states[present[1]].Covers && fence > joined[self]
		return Plan{Register: present, Copy: sound, Excused: excused}, None
	}
	covers := func(peer, fenced int) bool { return view[fenced].Fenced() && states[peer].Covers == view[fenced] }
	for _, peer := range sound {
		if covers(peer, Third(self, peer)) {
			return Plan{Register: []int{peer}, Copy: []int{peer}}, None
		}
	}
	if override && len(present) > 0 {
		return Plan{Register: present, Copy: present}, None
	}
	for _, peer := range sound {
		// The absent fencer may be alive, and vouch for a fence that was lifted behind
		// its back. While the fence stands, though, any two replicas hold every write.
		if covers(peer, self) {
			return Plan{Copy: []int{peer}, ReadOnly: true}, None
		}
	}
	if len(present) == 2 {
		return Plan{}, TwoLost
	}
	return Plan{}, PeerAway
}

// Memory says how many of its past votes a recovering replica still has.
type Memory int

const (
	// Some votes may be missing, but those on the disk are true.
	Some Memory = iota
	// All its votes are there: it never stopped, or stopped in good order.
	All
	// Nothing on the disk can be trusted.
	Nothing
)

// Recover returns what the recovering replica self should hold, given the votes
// of itself and of the peers that it copies from. A copy is not a vote: where
// the peers differ, it may have voted for either, and must not tip the scale.
func (p Plan) Recover(self int, memory Memory, votes Votes) Vote {
	own, peers := votes[self], Peers(self)
	a, b := votes[peers[0]], votes[peers[1]]
	switch {
	case own.Held && memory != Nothing, !a.Held && !b.Held:
		return own
	case memory == All, p.Excused && a.IsValue() && b.IsValue():
		votes[self] = Vote{}
		return votes.lowest()
	case !b.Held:
		return a
	case !a.Held, a == b:
		return b
	default:
		return Contested()
	}
}
