package register

import (
	"errors"
	"sync/atomic"
)

// State is what a member keeps on its disk.
type State struct {
	Promised Ballot
	Accepted Value
	// Lost says that the disk has been empty or damaged, and that the member has accepted no value since.
	Lost bool `json:",omitzero"`
	// Witnessed is the highest ballot given to [Member.Witness], if the member has accepted no value since.
	Witnessed Ballot `json:",omitzero"`
}

// ErrOvertaken refuses a value whose round is no longer the latest, or was meant for an earlier incarnation.
var ErrOvertaken = errors.New("a later round has begun")

// A Member is one incarnation of an acceptor. Any goroutine may use it.
type Member struct {
	name        string
	incarnation uint64
	save        func(State) error

	// turn is held while the state changes. A simulated clock stands still for a mutex, but not for a channel.
	turn  chan struct{}
	state atomic.Pointer[State]
	// wanted is the highest ballot that has been asked for. One sync serves all who wait, so a slow disk builds no queue.
	wanted atomic.Pointer[Ballot]
}

// NewMember returns one that makes each state durable by save, which is nil if it has no disk.
// The incarnation is random, and not 0.
func NewMember(name string, incarnation uint64, state State, save func(State) error) *Member {
	m := &Member{name: name, incarnation: incarnation, save: save, turn: make(chan struct{}, 1)}
	m.state.Store(&state)
	m.wanted.Store(&state.Promised)
	return m
}

// Prepare promises to accept no lower ballot. With the zero Ballot it only reports. have is that of the asker's value.
func (m *Member) Prepare(ballot, have Ballot) (Promise, error) {
	if ballot.Compare(m.state.Load().Promised) > 0 {
		if err := m.promise(ballot); err != nil {
			return Promise{}, err
		}
	}
	state := m.state.Load()
	p := Promise{Incarnation: m.incarnation, Promised: state.Promised, Accepted: state.Accepted, IsSure: m.isIn(state.Accepted)}
	p.Witnessed = state.Witnessed
	switch p.Accepted.Ballot.Compare(have) {
	case -1:
		p.Accepted = p.Accepted.Outline()
	case 0:
		p.Accepted = Value{Ballot: have}
	}
	switch {
	case m.save == nil:
		p.Memory = Volatile
	case state.Lost:
		p.Memory = Lost
	}
	return p, nil
}

func (m *Member) promise(ballot Ballot) error {
	for old := m.wanted.Load(); ballot.Compare(*old) > 0 && !m.wanted.CompareAndSwap(old, &ballot); {
		old = m.wanted.Load()
	}
	m.turn <- struct{}{}
	defer func() { <-m.turn }()
	next := *m.state.Load()
	if ballot.Compare(next.Promised) <= 0 {
		return nil
	}
	next.Promised = *m.wanted.Load()
	return m.set(next)
}

// Accept takes a value that names this incarnation.
func (m *Member) Accept(v Value) error {
	m.turn <- struct{}{}
	defer func() { <-m.turn }()
	if v.Ballot.Compare(m.state.Load().Promised) < 0 || !m.isIn(v) {
		return ErrOvertaken
	}
	return m.set(State{Promised: v.Ballot, Accepted: v})
}

// Witness records that a round, which began after this incarnation did, has chosen a value whose groups lack the member.
// Whatever its disk has forgotten can then do no harm, since it counts for no group of an earlier value.
// It does nothing once the incarnation has accepted a value, which may be later than that round.
func (m *Member) Witness(chosen Ballot) error {
	m.turn <- struct{}{}
	defer func() { <-m.turn }()
	next := *m.state.Load()
	if m.isIn(next.Accepted) || chosen.Compare(next.Witnessed) <= 0 {
		return nil
	}
	if next.Witnessed = chosen; chosen.Compare(next.Promised) > 0 { // so any group that it joins is later, in whichever line
		next.Promised = chosen
	}
	return m.set(next)
}

// Forget makes the member one with an empty disk, if it still has the value of a round.
func (m *Member) Forget(round Ballot) error {
	m.turn <- struct{}{}
	defer func() { <-m.turn }()
	if state := m.state.Load(); state.Accepted.Ballot == round {
		return m.set(State{Promised: state.Promised, Lost: true})
	}
	return nil
}

// BetweenSaves runs f while the member saves nothing.
func (m *Member) BetweenSaves(f func()) {
	m.turn <- struct{}{}
	defer func() { <-m.turn }()
	f()
}

func (m *Member) isIn(v Value) bool { return v.Incarnations[m.name] == m.incarnation }

func (m *Member) set(next State) error {
	if m.save != nil {
		if err := m.save(next); err != nil {
			return err
		}
	}
	m.state.Store(&next)
	return nil
}

// Accepted returns the last value that the member has taken, which may never be chosen, and whether that makes it sure.
func (m *Member) Accepted() (_ Value, isSure bool) {
	v := m.state.Load().Accepted
	return v, m.isIn(v)
}

// Incarnation returns the one that NewMember was given.
func (m *Member) Incarnation() uint64 { return m.incarnation }
