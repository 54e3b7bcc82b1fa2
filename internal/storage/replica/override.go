package replica

import (
	"context"
	"errors"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/override"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica/eventloop"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/recovery"
	"kestrelgrid.example/sluice/internal/storage/store"
)

// This file has a replica's answers to package override.

// rollCallTimeout is how long a survey waits for a peer that may be given up.
const rollCallTimeout = 1500 * time.Millisecond

// checkSeat fails unless the replica is the one of a seat. To an override, any other node is as good as absent.
func (s *session) checkSeat(seat topology.Seat, mayBeGuest bool) error {
	switch {
	case seat != s.cfg.Self.Seat():
		return fault.New(fault.Unavailable, "its disk is for another seat, in shard %d", s.cfg.Self.Shard)
	case s.heir.Load() != nil:
		return errIsHeir
	case s.view.Load().isOfOtherLine():
		return placer.ErrOtherLine
	case s.view.Load().isGuest && !mayBeGuest:
		return fault.New(fault.Unavailable, "another node has its seat")
	default:
		return nil
	}
}

func (r *Replica) answerSeat(*topology.Node, struct{}) (topology.Seat, error) {
	return r.cfg.Self.Seat(), nil
}

func (r *Replica) answerSurvey(_ *topology.Node, seat topology.Seat) (override.Survey, error) {
	s := r.session.Load()
	if err := s.checkSeat(seat, true); err != nil {
		return override.Survey{}, err
	}
	ctx, cancel := context.WithTimeout(s.Ctx, rollCallTimeout)
	defer cancel()
	var survey override.Survey
	var calls sync.WaitGroup
	for _, peer := range raft.Peers(r.self) {
		calls.Go(func() {
			_, err := s.identities.identify(ctx, peer)
			survey.Running[peer] = wire.IsRunning(err)
		})
	}
	calls.Wait()
	v := s.view.Load()
	survey.IsGuest, survey.Nodes, survey.Last, survey.Founding = v.isGuest, v.occupants, v.Last, v.History.Founding
	survey.Waiting, survey.IsHalted, survey.History = s.waiting(), s.isHalted(), v.History.ID
	survey.HasRecovered, survey.MayStandIn = v.Role != raft.Recovering, v.Vouches != raft.None && !v.Roster.IsFixed()
	survey.IsUnmendable = s.mender.Unmendable() != "" && !errors.Is(s.mender.Failure(), store.ErrFull)
	survey.LacksCut, survey.LacksConfirmed = s.splitSource.LacksCut(), s.lostEntry.stops(v)
	survey.Series, survey.HasInheritance = s.splitSource.HeldSeries(), s.splitSource.HasInheritance()
	survey.Unreadable = s.applier.Unreadable()
	survey.NeedsRefill = s.store.Load().Applied() < v.needed || survey.Unreadable > 0
	survey.Needed, survey.Lendable = v.needed, s.store.Load().Applied()
	if survey.Lendable >= v.base {
		survey.Lendable = max(survey.Lendable, v.Commit.Index)
	}
	survey.IsBusy = s.Ctx.Err() != nil || v.Frozen || v.obstacle == raft.MapAway || v.mayYetWait(survey.Running)
	if v.blocked {
		survey.Obstacle = v.obstacle
	}
	if v.salvages && survey.NeedsRefill {
		survey.Obstacle = raft.TwoLost
	}
	if survey.HasRecovered && v.Roster.Term > 0 {
		survey.Report = &clustermap.Report{History: v.History, Roster: v.Roster}
	}
	return survey, nil
}

func (r *Replica) answerFreeze(from *topology.Node, req override.Freeze) (raft.Disk, error) {
	s := r.session.Load()
	if err := s.checkSeat(req.Seat, req.IsNamed); err != nil {
		return raft.Disk{}, err
	}
	if req.IfWaiting && s.waiting() == "" {
		return raft.Disk{}, fault.New(fault.Unavailable, "it no longer waits")
	}
	ctx, cancel := context.WithTimeout(s.Ctx, recovery.FreezeTimeout/2)
	defer cancel()
	if from.Role != topology.Storage { // a peer asks only for a reseed that loses nothing
		r.cfg.Log.Warn("an operator overrides the shard; saved writes may be lost", "through", from.Name, "wait", s.waiting())
	}
	return eventloop.Ask(ctx, s.Loop, func() func() raft.Disk {
		s.borrowers.stop()
		disk := s.node.Freeze(req.History)
		if lost := s.lostEntry.in(s.view.Load()); disk.Saved.Less(lost) {
			disk.Saved = lost
		}
		s.mapSync.NoteFreeze()
		return func() raft.Disk { return disk }
	})
}

// mayYetWait reports whether a lost disk is about to find out if it needs an override. running marks the peers that are.
func (v *view) mayYetWait(running [raft.Size]bool) bool {
	isBlocked := v.blocked && v.obstacle != raft.PeerAway
	for peer, err := range v.away {
		isBlocked = isBlocked || v.blocked && err != nil && !running[peer]
	}
	return v.Lost && v.isGreeting && !isBlocked && !v.isGuest && v.awaitedSeed == raft.None
}
