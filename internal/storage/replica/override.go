package replica

import (
	"context"
	"errors"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// errOverridden ends a session whose disk is then set aside.
var errOverridden = errors.New("after an override, the shard has gone on without what this disk holds")

// errSuperseded ends a session, and with it a refill that must not be completed.
var errSuperseded = errors.New("after an override, the shard has gone on without the store that this replica copies")

// lastCallTimeout is how long an override waits for a peer that it is about to give up.
const lastCallTimeout = 1500 * time.Millisecond

// answerRollCall names the peers that this replica can call now, for an override that is about to give one up.
func (r *Replica) answerRollCall(*topology.Node, struct{}) (reply wire.RollCallReply, _ error) {
	s := r.session.Load()
	ctx, cancel := context.WithTimeout(s.ctx, lastCallTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, peer := range raft.Peers(r.self) {
		calls.Go(func() {
			_, err := s.identify(ctx, peer)
			reply.Running[peer] = wire.IsRunning(err)
		})
	}
	calls.Wait()
	return reply, nil
}

// override lets a blocked replica go on with the peers that answer. One that is not blocked
// gives up the samples that all three have lost, and otherwise ignores it.
func (r *Replica) override(from *topology.Node, req wire.OverrideRequest) (wire.OverrideReply, error) {
	s := r.session.Load()
	v, reply := s.view.Load(), wire.OverrideReply{Waiting: s.waiting()}
	if !v.blocked {
		if reply.Taken = s.giveUpDamage(from); reply.Taken {
			s.recordOverride()
		}
		return reply, nil
	}
	absent, away := raft.None, 0
	for peer, err := range v.away {
		if err != nil {
			absent, away = peer, away+1
		}
	}
	if away > 1 {
		return reply, nil
	}
	if absent != raft.None {
		switch err := s.callOnceMore(absent); {
		case wire.IsUpgrading(err): // it may have everything
			absent = raft.None
		case wire.IsRunning(err), req.Running[absent]:
			return wire.OverrideReply{Waiting: s.name(absent) + " is running, and is not given up"}, nil
		}
	}
	ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
	defer cancel()
	// The answer must not wait for the outcome, which may be to start again.
	taken := make(chan bool, 1)
	if err := s.post(ctx, func() { taken <- s.takeOverride(absent) }); err != nil {
		return wire.OverrideReply{}, err
	}
	if reply.Taken = <-taken; reply.Taken {
		r.cfg.Log.Warn("an operator overrides the wait; saved writes may be lost",
			"through", from.Name, "wait", reply.Waiting)
	}
	return reply, nil
}

// callOnceMore calls a peer that was away. It returns nil also if that is still opening its disk again.
func (s *session) callOnceMore(peer int) error {
	ctx, cancel := context.WithTimeout(s.ctx, lastCallTimeout)
	defer cancel()
	_, err := s.identifyByGreeting(ctx, peer)
	if err != nil && !wire.IsUpgrading(err) {
		_, err = s.identify(ctx, peer)
	}
	return err
}

// takeOverride gives up a peer, or none, and reports whether the replica was blocked and no longer is.
func (s *session) takeOverride(absent int) bool {
	if !s.view.Load().blocked {
		return false
	}
	s.stopBorrowing()
	taken := s.node.Override(absent)
	if taken {
		s.readiness.overridden = true
		s.recordOverride() // before this step is saved or sent, so that no crash leaves an override without its time
	}
	return taken
}

func (s *session) recordOverride() {
	if s.cfg.OnOverride == nil {
		return
	}
	if err := s.cfg.OnOverride(); err != nil {
		s.cfg.Log.Error("the override is not recorded for backups", "error", err)
	}
}

// repeatOverride carries an override over to the blank disk that has taken the place of one which it gave up.
func (s *session) repeatOverride() {
	v := s.view.Load()
	if s.pendingOverride == nil || !v.blocked && v.Role == raft.Recovering {
		return
	}
	s.takeOverride(s.pendingOverride.Absent)
	s.pendingOverride = nil
}

// checkConflict ends the session if the log or the store differs from what the shard has committed.
func (s *session) checkConflict() {
	switch s.node.Conflict() {
	case raft.NoConflict:
	case raft.Contradicted:
		s.end(errContradicted)
	case raft.Superseded:
		s.end(errSuperseded)
	case raft.Overridden:
		if status := s.node.Status(); s.readiness.overridden && status.Role == raft.Recovering {
			s.pendingOverride = &status.Override
		}
		s.end(errOverridden)
	}
}

// hasHadOverride reports whether an operator has ever given up entries of the shard, or damaged samples.
func (s *session) hasHadOverride() bool {
	return s.view.Load().Override.Term > 0 || s.countLosses() > 0
}
