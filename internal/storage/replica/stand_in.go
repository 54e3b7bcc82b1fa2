package replica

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
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// A pair commits nothing without both, not even the addition of the third replica. So if one of them is gone when the
// third is back, the other reseeds the shard with that one. Nothing is lost, and the absent one keeps its disk.
// The same goes if one is gone before the third's removal or addition is known to be committed.
const (
	// standInAfter is how long a pair must be unable to commit. The learner may catch up meanwhile.
	// Where all disks are slow, no other pair would do better, so it waits for so many of its own syncs too.
	standInAfter, standInSyncs = 2 * time.Second, 4
	// pairGreetEvery is how often a pair's follower looks whether that is so.
	// Once it waits only for the learner to catch up, it asks that one every urgentGreetEvery.
	pairGreetEvery, urgentGreetEvery = time.Second, 100 * time.Millisecond
	// copyTimeout is how long the learner gets to fetch the end of the seed's log.
	copyTimeout, copyPollEvery = 4 * time.Second, 10 * time.Millisecond
)

// A standIn watches a pair, and makes that reseed. It belongs to the loop.
type standIn struct {
	loop     *loop
	node     *raft.Node
	self     int
	contacts *[raft.Size]contact
	peers    *peerSet
	liaison  *liaison
	random   func() uint64

	job            backgroundJob
	greeted, urged time.Time
	// stuck is since when the pair has been unable to get past commit, or zero.
	stuck  time.Time
	commit uint64
}

// step takes the time of this replica's last sync, and leadership.Actions.StandIn.
func (s *standIn) step(syncTime time.Duration, isUrgent bool) {
	status := s.node.Status()
	learner := s.node.Excluded()
	if learner == raft.None || learner == s.self || status.Role == raft.Recovering || status.Version < raft.NamesNodes {
		s.stuck = time.Time{}
		return
	}
	partner := raft.Third(s.self, learner)
	if _, isBack := s.node.Peer(learner); isBack && s.loop.due(s.greeted.Add(pairGreetEvery)) {
		s.greeted = s.loop.now
		s.node.Greet(learner)
		s.node.Greet(partner)
		s.loop.due(s.greeted.Add(pairGreetEvery))
	}
	if isUrgent && s.loop.due(s.urged.Add(urgentGreetEvery)) {
		s.urged = s.loop.now
		s.node.Greet(learner)
		s.loop.due(s.urged.Add(urgentGreetEvery))
	}
	// A partner that answers every call too late commits nothing, though its own calls arrive.
	isSilent := s.contacts[partner].isAway() || s.contacts[partner].unanswered && s.node.Leader() == s.self
	isStuck := isUrgent || s.node.Leader() == raft.None || isSilent || status.Commit.Index < status.Last.Index
	switch {
	case !isStuck:
		s.stuck = time.Time{}
		return
	case s.stuck.IsZero() || s.commit != status.Commit.Index:
		s.stuck, s.commit = s.loop.now, status.Commit.Index
	}
	if s.node.StandIn() != raft.None && (isUrgent || s.loop.due(s.stuck.Add(standInAfter+standInSyncs*syncTime))) {
		s.loop.start(&s.job, "a reseed", func() error { return s.reseed(s.loop.ctx, learner) })
	}
}

// reseed runs beside the loop. If it fails, the liaison learns the outcome, or thaws the replica.
func (s *standIn) reseed(ctx context.Context, learner int) error {
	l := s.liaison
	noted, err := l.placers.Do(ctx, placer.Request{Shard: l.shard, Detours: true})
	if err != nil {
		return err
	}
	record, err := ask(ctx, s.loop, func() func() *clustermap.Record {
		record := s.freeze(noted.Row)
		return func() *clustermap.Record { return record }
	})
	if err != nil || record == nil {
		return err
	}
	defer s.loop.tell(func() { l.thawAt = time.Time{} })
	if err := s.awaitCopy(ctx, learner); err != nil {
		return err
	}
	if record.Reseed, err = s.freezeLearner(ctx, learner, record.Reseed); err != nil {
		return err
	}
	recorded, err := l.placers.Do(ctx, placer.Request{Shard: l.shard, Detours: true, Record: record})
	if err == nil && recorded.Row.IsCurrent(record.Reseed.History.ID) {
		// This ends the session, and with it any request of the liaison's, which may be waiting at the absent one.
		s.loop.tell(func() {
			l.reseed = recorded.Row.Reseed
			l.stopBorrowing()
			s.node.Placed(raft.Question{}, recorded.Row.Row)
		})
	}
	return err
}

// freeze returns nil if the pair has got on meanwhile.
func (s *standIn) freeze(row clustermap.Row) *clustermap.Record {
	parent := s.node.Status().History.ID
	if s.stuck.IsZero() || !row.IsCurrent(parent) {
		return nil
	}
	reseed, ok := s.node.FreezeAsSeed(logid.NewHistoryID(s.random()))
	if !ok {
		return nil
	}
	s.liaison.noteFreeze()
	s.loop.logger.Warn("the pair cannot commit, so the replica that is back takes the absent one's place")
	return &clustermap.Record{Revision: row.Revision, Reseed: reseed, Parent: parent}
}

func (s *standIn) awaitCopy(ctx context.Context, learner int) error {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	for {
		isCopied, err := ask(ctx, s.loop, func() func() bool {
			s.node.Greet(learner)
			s.contacts[learner].endPause()
			return func() bool { return s.node.IsCopied(learner) }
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
func (s *standIn) freezeLearner(ctx context.Context, learner int, reseed raft.Reseed) (raft.Reseed, error) {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	isNeeded, err := ask(ctx, s.loop, func() func() bool { return s.node.NeedsFrozenLearner })
	if err != nil || !isNeeded {
		return reseed, err
	}
	node := s.peers.node(learner)
	if node == nil {
		return raft.Reseed{}, errors.New("the map has yet to say where the learner is")
	}
	req := override.Freeze{Seat: topology.Seat{Shard: s.peers.shard, Replica: learner}, History: reseed.History.ID}
	disk, err := wire.CallJSON[raft.Disk](ctx, s.peers.network, node, override.FreezeCall, req)
	if err != nil {
		return raft.Reseed{}, err
	}
	completed, err := ask(ctx, s.loop, func() func() raft.Reseed {
		completed, _ := s.node.WithLearner(reseed, disk)
		return func() raft.Reseed { return completed }
	})
	if err == nil && completed == (raft.Reseed{}) {
		err = errors.New("the learner may have committed more than this replica has")
	}
	return completed, err
}
