package replica

import (
	"reflect"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/quorum"
)

type phase int

const (
	// A recovering replica only helps its peers to recover.
	recovering phase = iota
	// A readOnly replica has caught up, and is still fenced.
	readOnly
	voting
)

// A standing is a replica's state at one moment. It is never changed, and is
// published only once it is on disk. So a handler can load it without a lock,
// before and after its work.
type standing struct {
	quorum.State
	disk  *disk
	phase phase
	// session is new whenever peers must stop relying on what the replica told them.
	session uint64
	// whole says that the disk has all the replica's votes, unless it proves Lost.
	whole bool
}

func (s *standing) memory() quorum.Memory {
	switch {
	case s.Lost:
		return quorum.Nothing
	case s.whole:
		return quorum.All
	default:
		return quorum.Some
	}
}

func (s *standing) voting() bool   { return s.phase == voting && s.disk.damage() == nil }
func (s *standing) readable() bool { return s.phase != recovering && s.disk.damage() == nil }

func (s *standing) voter() quorum.Voter {
	return quorum.Voter{Present: true, View: s.View}
}

// update applies change to a copy of the standing, saves it and publishes it.
func (r *Replica) update(change func(*standing) error) (*standing, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	old := r.standing.Load()
	next := *old
	if err := change(&next); err != nil {
		return nil, err
	}
	if !reflect.DeepEqual(next.State, old.State) {
		if err := next.disk.save(next.State); err != nil {
			return nil, err
		}
	}
	r.standing.Store(&next)
	return &next, nil
}

// learn takes in what a peer knows. A replica that finds itself fenced or superseded stops voting.
func (r *Replica) learn(peer quorum.State) (*standing, error) {
	if s := r.standing.Load(); s.View.Includes(peer.View) && s.Joined.Includes(peer.Joined) && s.Learn(r.self, peer).Lost == s.Lost {
		return s, s.disk.damage()
	}
	return r.update(func(s *standing) error {
		before := s.State
		s.State = before.Learn(r.self, peer)
		if s.Lost != before.Lost {
			r.cfg.Log.Warn("the disk is older than the peers remember this replica")
			s.session, s.phase = r.cfg.random(), recovering
		}
		if s.View[r.self] != before.View[r.self] && s.phase == voting {
			r.cfg.Log.Warn("the peers have stopped counting this replica's votes")
			s.phase = recovering
		}
		return nil
	})
}

// notReady is the answer of a replica that is asked for what it may not give.
func (r *Replica) notReady() error {
	return fault.New(fault.Unavailable, "not caught up: %s", r.waiting())
}
