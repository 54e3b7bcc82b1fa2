package replica

import (
	"context"
	"errors"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/override"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/salvage"
	"kestrelgrid.example/sluice/internal/storage/store"
)

// This file has a replica's answers to package override, and the seed's part in an override of damage.

// rollCallTimeout is how long a survey waits for a peer that may be given up.
const rollCallTimeout = 1500 * time.Millisecond

// checkSeat fails unless the replica is the one of a seat. To an override, any other node is as good as absent.
func (s *session) checkSeat(seat topology.Seat, mayBeGuest bool) error {
	switch {
	case seat != s.cfg.Self.Seat():
		return fault.New(fault.Unavailable, "its disk is for another seat, in shard %d", s.cfg.Self.Shard)
	case s.view.Load().isGuest && !mayBeGuest:
		return fault.New(fault.Unavailable, "another node has its seat")
	default:
		return nil
	}
}

func (r *Replica) answerSurvey(_ *topology.Node, seat topology.Seat) (override.Survey, error) {
	s := r.session.Load()
	if err := s.checkSeat(seat, true); err != nil {
		return override.Survey{}, err
	}
	ctx, cancel := context.WithTimeout(s.ctx, rollCallTimeout)
	defer cancel()
	var survey override.Survey
	var calls sync.WaitGroup
	for _, peer := range raft.Peers(r.self) {
		calls.Go(func() {
			_, err := s.identify(ctx, peer)
			survey.Running[peer] = wire.IsRunning(err)
		})
	}
	calls.Wait()
	v := s.view.Load()
	survey.IsGuest, survey.Nodes, survey.Last = v.isGuest, v.occupants, v.Last
	survey.Waiting, survey.IsHalted, survey.History = s.waiting(), s.isHalted(), v.History.ID
	survey.HasRecovered, survey.MayStandIn = v.Role != raft.Recovering, v.Vouches != raft.None && v.Roster.Term > 0
	survey.IsUnmendable = s.mender.Unmendable() != "" && !errors.Is(s.mender.Failure(), store.ErrFull)
	survey.NeedsRefill = s.store.Load().Applied() < v.needed
	survey.IsBusy = s.ctx.Err() != nil || v.Frozen || v.obstacle == raft.MapAway
	if v.blocked {
		survey.Obstacle = v.obstacle
	}
	if v.salvages && survey.NeedsRefill {
		survey.Obstacle = raft.TwoLost
	}
	if survey.HasRecovered && v.Roster.Term > 0 {
		survey.Report = &placer.Report{History: v.History, Roster: v.Roster}
	}
	return survey, nil
}

func (r *Replica) answerFreeze(from *topology.Node, req override.Freeze) (raft.Disk, error) {
	s := r.session.Load()
	if err := s.checkSeat(req.Seat, req.IsNamed); err != nil {
		return raft.Disk{}, err
	}
	ctx, cancel := context.WithTimeout(s.ctx, freezeTimeout/2)
	defer cancel()
	if from.Role != topology.Storage { // a peer asks only for a reseed that loses nothing
		r.cfg.Log.Warn("an operator overrides the shard; saved writes may be lost", "through", from.Name, "wait", s.waiting())
	}
	return ask(ctx, s.loop, func() func() raft.Disk {
		s.stopBorrowing()
		disk := s.node.Freeze(req.History)
		s.liaison.noteFreeze()
		return func() raft.Disk { return disk }
	})
}

// salvage returns once a seed's store has given up what no replica can read, if it is to, or the session ends.
// Until then nothing else may change that store.
func (s *session) salvage() {
	isDecided := func() bool {
		v := s.view.Load()
		return !v.salvages || v.salvaging > 0 && v.reseed.History.ID == v.History.ID
	}
	for s.await(s.ctx, isDecided) == nil {
		v := s.view.Load()
		if !v.salvages || s.ctx.Err() != nil {
			return
		}
		err := s.trySalvage(v)
		if s.salvageFailure.Store(&err); err == nil {
			_, _ = ask(s.ctx, s.loop, func() func() bool { s.node.Salvaged(); return func() bool { return true } })
			continue
		}
		s.cfg.Log.Info("giving up the damaged samples will be tried again", "error", err)
		timing.Sleep(s.ctx, maxPause)
	}
}

func (s *session) trySalvage(v *view) error {
	if s.store.Load().Applied() < v.needed { // it would give up all that the peers have in between
		return errors.New("its store is older than its log; run the override again")
	}
	cfg := salvage.Config{
		Store: s.store.Load(), Read: s.readEntries, Through: v.salvaging, At: v.History.LostAt,
		Ledger: s.cfg.Ledger, Log: s.cfg.Log, PageBytes: s.cfg.limits.batchBytes,
	}
	if !v.reseed.After.IsAdopted() {
		cfg.Committed = v.reseed.Through
	}
	for _, peer := range raft.Peers(s.self) {
		if peer != v.excluded {
			cfg.Peers = append(cfg.Peers, s.mendSource(peer))
		}
	}
	return salvage.Run(s.ctx, cfg)
}

func (s *session) readEntries(ctx context.Context, first, last uint64) ([]raft.Entry, error) {
	return ask(ctx, s.loop, func() func() []raft.Entry {
		var entries []raft.Entry
		if first > s.node.Base() {
			entries = s.entries.Read(first, last)
		}
		return func() []raft.Entry { return entries }
	})
}

// salvagingPeer returns the seed that answers, and that the replica has yet to follow into a salvage's history, or raft.None.
func (s *session) salvagingPeer(v *view) int {
	r := v.reseed
	for _, peer := range raft.Peers(s.self) {
		status, reachable := s.node.Peer(peer)
		isSeed := reachable && status.Node == r.Seed && !status.Lost && status.Role == raft.Recovering && status.Last == r.Roster.Position()
		if r.Salvages && r.History.ID == v.History.ID && isSeed && v.Commit.Index < r.Roster.Index {
			return peer
		}
	}
	return raft.None
}

// explainSalvage says what a seed is doing about its damage.
func (s *session) explainSalvage() string {
	const doing = "giving up the samples that no replica can read, after an override"
	if failure := s.salvageFailure.Load(); failure != nil && *failure != nil {
		return doing + "; the last attempt has failed: " + (*failure).Error()
	}
	return doing
}
