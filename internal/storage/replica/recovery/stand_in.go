package recovery

import (
	"context"
	"errors"
	"time"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/logid"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/override"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica/eventloop"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// A pair commits nothing without both, not even the addition of the third replica. So if one of them is gone when the
// third is back, the other reseeds the shard with that one. Nothing is lost, and the absent one keeps its disk.
// The same goes if one is gone before the third's removal or addition is known to be committed.
const (
	// StandInAfter is how long a pair must be unable to commit. The learner may catch up meanwhile.
	// Where all disks are slow, no other pair would do better, so it waits for so many of its own syncs too.
	StandInAfter, standInSyncs = 2 * time.Second, 4
	// With sites, a silent partner gets only siteStandInAfter. Its whole site is then likely to be dark, and a learner
	// that has just started takes seconds to find that out and second the complaint.
	siteStandInAfter = 500 * time.Millisecond
	// pairGreetEvery is how often a pair's follower looks whether that is so.
	// Once it waits only for the learner to catch up, it asks that one every urgentGreetEvery.
	pairGreetEvery, urgentGreetEvery = time.Second, 100 * time.Millisecond
	// copyTimeout is how long the learner gets to fetch the end of the seed's log.
	copyTimeout, copyPollEvery = 4 * time.Second, 10 * time.Millisecond
)

// A StandIn watches a pair, and makes that reseed. It belongs to the loop.
type StandIn struct {
	Config
	Map     *MapSync
	Network wire.Network
	Random  func() uint64
	// HasSites reports whether the cluster has sites.
	HasSites func() bool
	// IsUnanswered reports whether the last call to a peer has failed, whatever the peer has sent since.
	IsUnanswered func(seat int) bool
	// Called returns when the latest call to a peer began, and whether it is still in flight.
	Called func(seat int) (time.Time, bool)
	// Hurry ends the pause before the next call to a peer.
	Hurry func(seat int)

	job            eventloop.Job
	greeted, urged time.Time
	// stuck is since when the pair has been unable to get past commit, or zero.
	stuck  time.Time
	commit uint64
}

// Step takes the time of this replica's last sync, and leadership.Actions.StandIn.
func (s *StandIn) Step(syncTime time.Duration, isUrgent bool) {
	status := s.Node.Status()
	learner := s.Node.Excluded()
	if learner == raft.None || learner == s.Seat || status.Role == raft.Recovering || status.Version < raft.NamesNodes {
		s.stuck = time.Time{}
		return
	}
	partner := raft.Third(s.Seat, learner)
	if _, isBack := s.Node.Peer(learner); isBack && s.Loop.Due(s.greeted.Add(pairGreetEvery)) {
		s.greeted = s.Loop.Now
		s.Node.Greet(learner)
		s.Node.Greet(partner)
		s.Loop.Due(s.greeted.Add(pairGreetEvery))
	}
	if isUrgent {
		s.urge(learner)
	}
	// A partner that answers every call too late commits nothing, though its own calls arrive. So those do not end a
	// wait that has begun, also if it leads.
	isSilent := s.IsAway(partner) || s.IsUnanswered(partner) && (s.Node.Leader() == s.Seat || !s.stuck.IsZero())
	isStuck := isUrgent || s.Node.Leader() == raft.None || isSilent || status.Commit.Index < status.Last.Index
	switch {
	case !isStuck:
		s.stuck = time.Time{}
		return
	case s.stuck.IsZero() || s.commit != status.Commit.Index:
		s.stuck, s.commit = s.Loop.Now, status.Commit.Index
	}
	patience := StandInAfter
	if called, isCalling := s.Called(partner); s.HasSites() && (isSilent || isCalling && s.Loop.Due(called.Add(siteStandInAfter))) {
		patience = siteStandInAfter
		s.urge(learner)
	}
	switch isDue := s.Loop.Due(s.stuck.Add(patience + standInSyncs*syncTime)); {
	case s.Node.StandIn() != raft.None && (isUrgent || isDue):
		s.Loop.Start(&s.job, "a reseed", func() error { return s.reseed(s.Loop.Ctx, learner) })
	case isDue && s.IsAway(learner):
		s.urge(learner)
	}
}

// urge asks a learner again and again how far it has come, also if the last call has failed. After a cut, the learner's
// own calls may get through first, and it then has nothing more to say.
func (s *StandIn) urge(learner int) {
	if s.Loop.Due(s.urged.Add(urgentGreetEvery)) {
		s.urged = s.Loop.Now
		s.Node.Greet(learner)
		s.Loop.Due(s.urged.Add(urgentGreetEvery))
	}
}

// reseed runs beside the loop. If it fails, the MapSync learns the outcome, or thaws the replica.
func (s *StandIn) reseed(ctx context.Context, learner int) error {
	req := placer.Request{Shard: s.Shard, Detours: true, Absent: s.Occupant(raft.Third(s.Seat, learner))}
	noted, err := s.AskMap(ctx, req)
	if err != nil {
		return err
	}
	record, err := eventloop.Ask(ctx, s.Loop, func() func() *clustermap.Record {
		record := s.freeze(noted.Row)
		return func() *clustermap.Record { return record }
	})
	if err != nil || record == nil {
		return err
	}
	defer s.Loop.Tell(func() { s.Map.thawAt = time.Time{} })
	if err := s.awaitCopy(ctx, learner); err != nil {
		return err
	}
	if record.Reseed, err = s.freezeLearner(ctx, learner, record.Reseed); err != nil {
		return err
	}
	req.Record = record
	recorded, err := s.AskMap(ctx, req)
	if err == nil && recorded.Row.IsCurrent(record.Reseed.History.ID) {
		// This ends the session, and with it any request of the MapSync's, which may be waiting at the absent one.
		s.Loop.Tell(func() {
			s.Map.Reseed = recorded.Row.Reseed
			s.StopCopying()
			s.Node.Placed(raft.Question{}, recorded.Row.Row)
		})
	}
	return err
}

// freeze returns nil if the pair has got on meanwhile.
func (s *StandIn) freeze(row clustermap.Row) *clustermap.Record {
	parent := s.Node.Status().History.ID
	if s.stuck.IsZero() || !row.IsCurrent(parent) {
		return nil
	}
	reseed, ok := s.Node.FreezeAsSeed(logid.NewHistoryID(s.Random()))
	if !ok {
		return nil
	}
	s.Map.NoteFreeze()
	s.Loop.Logger.Warn("the pair cannot commit, so the replica that is back takes the absent one's place")
	return &clustermap.Record{Revision: row.Revision, Reseed: reseed, Parent: parent}
}

func (s *StandIn) awaitCopy(ctx context.Context, learner int) error {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	for {
		isCopied, err := eventloop.Ask(ctx, s.Loop, func() func() bool {
			s.Node.Greet(learner)
			s.Hurry(learner)
			return func() bool { return s.Node.IsCopied(learner) }
		})
		if isCopied {
			return nil
		}
		if err != nil || !timing.Sleep(ctx, copyPollEvery) {
			return errors.New("the learner has not fetched the end of the log")
		}
	}
}

// freezeLearner has the learner take part in a reseed, if it may be a voter, and returns what is then to be recorded.
func (s *StandIn) freezeLearner(ctx context.Context, learner int, reseed raft.Reseed) (raft.Reseed, error) {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	isNeeded, err := eventloop.Ask(ctx, s.Loop, func() func() bool { return s.Node.NeedsFrozenLearner })
	if err != nil || !isNeeded {
		return reseed, err
	}
	node := s.Occupant(learner)
	if node == nil {
		return raft.Reseed{}, errors.New("the map has yet to say where the learner is")
	}
	req := override.Freeze{Seat: topology.Seat{Shard: s.Shard, Replica: learner}, History: reseed.History.ID}
	disk, err := wire.CallJSON[raft.Disk](ctx, s.Network, node, override.FreezeCall, req)
	if err != nil {
		return raft.Reseed{}, err
	}
	completed, err := eventloop.Ask(ctx, s.Loop, func() func() raft.Reseed {
		completed, _ := s.Node.WithLearner(reseed, disk)
		return func() raft.Reseed { return completed }
	})
	if err == nil && completed == (raft.Reseed{}) {
		err = errors.New("the learner may have committed more than this replica has")
	}
	return completed, err
}
