package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/heal"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/eventloop"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// A guest is a node that has a seat's data and not the seat: the learner that the layout names, or one that is retired.

// learnerTimeout is how long a learner's last request is taken to show how it stands. It calls every maxPause at least.
const learnerTimeout = 3 * maxPause

// A guestList tells the Raft node of the learner. It belongs to the loop.
type guestList struct {
	loop  *eventloop.Loop
	node  *raft.Node
	nodes *topology.Holder
	shard int
	self  int
	// heard is when the learner last called.
	heard time.Time
	// isSound says that it then had room, a store that works, and no damage.
	isSound bool
	// isCutOff says that it then did not reach the third replica, although this one does. Any goroutine may read it.
	isCutOff atomic.Bool
	// visits holds the last request of each guest that still calls.
	visits []visit
	// fetched counts the bytes that they supply.
	fetched *atomic.Int64
}

// learnerOf returns the node that the layout has for a seat, or nil.
func learnerOf(t *topology.Topology, shard int) (node *topology.Node, seat int) {
	return t.Learner(shard), t.Layout().Learners[shard].Seat
}

func (g *guestList) step() {
	learner, wanted := learnerOf(g.nodes.Snapshot(), g.shard)
	isSilent := !g.heard.IsZero() && g.loop.Due(g.heard.Add(learnerTimeout))
	for seat := range raft.Size {
		if learner == nil || seat != wanted || isSilent {
			g.node.Prefer(seat, 0)
		}
		if learner != nil && seat == wanted {
			g.node.Prefer(seat, raft.NodeID(learner.ID()))
		}
	}
	if isSilent {
		g.heard = time.Time{}
		g.isCutOff.Store(false)
	}
}

// isUnseated reports whether the layout has another node in the seat that the log gives this one.
// Either is behind, or they are of two foundings.
func (g *guestList) isUnseated(seat int) bool {
	t, voter := g.nodes.Snapshot(), g.node.Voters()[seat]
	return voter != 0 && (g.shard >= t.Shards || voter != raft.NodeID(t.Replicas(g.shard)[seat].ID()))
}

// hear comes before the node gets a guest's request.
func (g *guestList) hear(e *envelope) {
	if learner, seat := learnerOf(g.nodes.Snapshot(), g.shard); learner != nil && raft.NodeID(learner.ID()) == e.Node {
		g.heard, g.isSound = g.loop.Now, !e.Damaged && !e.Unfit && !e.Stuck
		isCutOff := e.LacksLink && g.reachesPeerOf(seat)
		g.isCutOff.Store(isCutOff)
		e.Refills = e.Refills || isCutOff // either keeps it from the seat
	}
}

// reachesPeerOf reports whether the replica that is neither this one nor in a seat answers.
func (g *guestList) reachesPeerOf(seat int) bool {
	if seat == g.self {
		return false
	}
	_, reachable := g.node.Peer(raft.Third(g.self, seat))
	return reachable
}

// HasCutOffLearner reports whether a broken link keeps the shard's learner from its seat.
func (r *Replica) HasCutOffLearner() bool { return r.session.Load().guests.isCutOff.Load() }

// answer replies to a guest. A voter makes way only for a learner that is sound, since it may hold the one good copy
// of what the learner has copied damaged, and a retired disk falls behind.
func (g *guestList) answer(e *envelope) raft.Message {
	g.hear(e)
	g.noteVisit(&e.Message)
	reply := g.node.AnswerGuest(e.Message)
	if g.isSound {
		g.node.MakeWay()
	}
	return reply
}

// seatOf returns the seat of a peer or of the learner, and raft.None for any other node.
func (s *session) seatOf(node *topology.Node) int {
	id := raft.NodeID(node.ID())
	for _, seat := range raft.Peers(s.self) {
		if s.view.Load().occupants[seat] == id {
			return seat
		}
	}
	if learner, seat := learnerOf(s.cfg.Nodes.Snapshot(), s.cfg.Self.Shard); node.Is(learner) && seat != s.self {
		return seat
	}
	return raft.None
}

// explainGuest says what a replica that is no voter waits for.
func (s *session) explainGuest(v *view) string {
	t, self := s.cfg.Nodes.Snapshot(), s.cfg.Self
	switch {
	case self.Is(t.Learner(self.Shard)):
		return fmt.Sprintf("is to take a seat in shard %d, and is at entry %d of %d", self.Shard, v.Commit.Index, v.peerCommit)
	case t.IsHeir(self), v.Last.Index == 0 && self.Is(nextInSeat(t, self)): // an heir's blank log names no voters
		return fmt.Sprintf("is taking its seat in shard %d", self.Shard)
	default:
		return fmt.Sprintf("another node has its seat in shard %d; it empties its disk once all three voters are whole", self.Shard)
	}
}

// nextInSeat returns the node for which the layout intends the seat of self, or nil if that shard has yet to begin.
func nextInSeat(t *topology.Topology, self *topology.Node) *topology.Node {
	if self.Shard >= t.Shards {
		return nil
	}
	if learner, seat := learnerOf(t, self.Shard); learner != nil && seat == self.Replica {
		return learner
	}
	return t.Replicas(self.Shard)[self.Replica]
}

// releaseCall takes a releaseRequest, and returns the voters if the shard can do without the caller's disk.
const releaseCall = "shard.release"

var errPair = fault.New(fault.Unavailable, "the shard has only two voters")

// otherSparesTime is how long after a seat is due to be filled a retired voter leaves that to other spares.
const otherSparesTime = 2 * time.Minute

type releaseRequest struct {
	Seat     topology.Seat
	Founding raft.Founding
	// ServesSince is the time of the caller's last override, if it still serves, and beside none of the nodes that it asks.
	ServesSince int64 `json:",omitzero"`
	// Leaver is the node that asks, if the caller only passes that on.
	Leaver raft.NodeID `json:",omitzero"`
}

// answerRelease consents only if this replica is whole, and the map has a roster with another voter in the caller's seat.
func (r *Replica) answerRelease(from *topology.Node, req releaseRequest) (voters [raft.Size]raft.NodeID, _ error) {
	if req.Seat.Shard != r.cfg.Self.Shard {
		return voters, fault.New(fault.Unavailable, "it holds shard %d", r.cfg.Self.Shard)
	}
	s := r.session.Load()
	ctx, cancel := context.WithTimeout(s.Ctx, callTimeout)
	defer cancel()
	isSettled, err := eventloop.Ask(ctx, s.Loop, func() func() bool {
		s.guests.step()
		s.mapSync.WantedMark = s.node.Roster().Index
		return func() bool {
			return s.node.CanDoWithout(cmp.Or(req.Leaver, raft.NodeID(from.ID()))) && s.mapSync.Mark >= s.node.Roster().Index
		}
	})
	switch v := s.view.Load(); {
	case err != nil:
		return voters, err
	case !s.isReady():
		return voters, s.notReady()
	case req.Founding != 0 && req.Founding != v.History.Founding:
		return voters, fault.New(fault.Unavailable, "it is of another founding of the shard")
	case req.ServesSince > v.History.LostAt:
		s.End(errOverriddenElsewhere)
		return voters, s.Ended()
	case !isSettled:
		return voters, fault.New(fault.Unavailable, "the shard's roster has yet to be settled without it")
	case v.excluded == req.Seat.Replica:
		return voters, errPair
	default:
		return v.voters, nil
	}
}

// AskToLeave succeeds once each of the shard's voters has said that it can do without this replica's disk.
// Only their word counts, since the map may have gone back to a copy. Until then that disk may be the only sound one.
//
// A guest need not ask if it holds nothing, or if the map has given it a next seat. Only an empty node gets one, so this
// disk is a copy from before its release. The voters may be waiting for it in that seat.
//
// Leave to go is no leave to erase. The proof says how much of the disk may be erased.
// After success the replica has stopped, or it could become a voter again before its disk is emptied.
func (r *Replica) AskToLeave(ctx context.Context, next topology.Seat) (_ datadir.Proof, err error) {
	defer func() {
		if h := r.session.Load().heir.Load(); h != nil && err != nil {
			h.Resume()
		}
	}()
	before := r.session.Load().view.Load().LastRoster
	proof, err := r.obtainRelease(ctx, next)
	if err != nil {
		return datadir.Unproven, err
	}
	// A cancelled learner may have been named again, and even added, while the answers were on their way.
	v := r.session.Load().view.Load()
	isAdded := v.LastRoster != before && v.LastRoster.Nodes[r.self] == v.Node && v.LastRoster.Out() != r.self
	if now := r.cfg.Nodes.Snapshot().Node(r.cfg.Self.Name); isAdded || now != nil && now.Seat() == r.cfg.Self.Seat() {
		return datadir.Unproven, errors.New("it has got its seat back")
	}
	r.stop()
	return proof, nil
}

func (r *Replica) obtainRelease(ctx context.Context, next topology.Seat) (datadir.Proof, error) {
	s := r.session.Load()
	if s.heir.Load() != nil || r.cfg.Nodes.Snapshot().IsHeir(r.cfg.Self) {
		if err := mayAbandon(ctx, s, next); err != nil {
			return datadir.Unproven, err
		}
		return prove(ctx, s)
	}
	v := s.view.Load()
	if v.isGuest && (inventoryOf(s).reach() == 0 || next != topology.NoSeat) {
		return prove(ctx, s)
	}
	req := releaseRequest{Seat: r.cfg.Self.Seat(), Founding: v.History.Founding}
	seated := r.cfg.Nodes.Snapshot().Replicas(r.cfg.Self.Shard)
	servesApart := s.servesWithout(seated[:])
	if servesApart {
		req.ServesSince = v.History.LostAt
	}
	var (
		consented [raft.Size]raft.NodeID
		named     [][raft.Size]raft.NodeID
		failures  error
	)
	r.leavingSince = cmp.Or(r.leavingSince, time.Now())
	for seat, node := range seated {
		voters, err := r.askRelease(ctx, node, req)
		if err != nil && seat == r.self && time.Since(r.leavingSince) > relayReleaseAfter {
			if relayed, failure := r.askReleaseThrough(ctx, seated[(seat+1)%raft.Size], node, req); failure == nil {
				voters, err = relayed, nil
			}
		}
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %s", node.Name, fault.From(err).Message))
			continue
		}
		consented[seat], named = raft.NodeID(node.ID()), append(named, voters)
	}
	hasConsent := slices.Equal(slices.Compact(named), [][raft.Size]raft.NodeID{consented})
	wasVoter := cmp.Or(v.LastRoster.Nodes, r.founders())[r.self] == v.Node
	if hasConsent && wasVoter && slices.Contains(consented[:], 0) {
		return datadir.Unproven, r.mayLeavePair()
	}
	switch r.pairSince = (time.Time{}); {
	case !hasConsent:
		return datadir.Unproven, cmp.Or(failures, errors.New("the shard's voters are changing"))
	case servesApart: // it may save more at any moment
		return datadir.Unproven, nil
	default:
		return prove(ctx, s)
	}
}

// servesWithout reports whether the replica serves in a roster that has none of some nodes.
func (s *session) servesWithout(nodes []*topology.Node) bool {
	voters := s.view.Load().voters
	return s.isCurrent() && !slices.ContainsFunc(nodes, func(n *topology.Node) bool { return slices.Contains(voters[:], raft.NodeID(n.ID())) })
}

// mayLeavePair lets a retired voter go on a pair's word, once no other spare has come for the seat that is out.
func (r *Replica) mayLeavePair() error {
	t := r.cfg.Nodes.Snapshot()
	r.pairSince = cmp.Or(r.pairSince, time.Now())
	if t.Learner(r.cfg.Self.Shard) != nil || time.Since(r.pairSince) < cmp.Or(t.HealAfter, heal.DefaultAfter)+otherSparesTime {
		return errPair
	}
	return nil
}
