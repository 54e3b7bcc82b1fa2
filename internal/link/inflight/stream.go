package inflight

import (
	"cmp"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
)

// A Stream is one receiver's place in a Limiter.
type Stream struct {
	limiter *Limiter
	machine *machine
	send    func(g flow.Grant, probe bool)

	// These belong to the limiter's lock.
	held          flow.Grant
	flying        int
	leasedUntil   time.Time
	needed        bool // a merge waits for it
	begun, closed bool
}

// NewStream returns a stream from a node on host, whose grants leave through send, which must not wait.
// If probe is set, a probe should go with the grant, and its answer to Observe. The caller closes the stream.
func (l *Limiter) NewStream(host string, send func(g flow.Grant, probe bool)) *Stream {
	l.mu.Lock()
	defer l.mu.Unlock()
	m := cmp.Or(l.machines[host], &machine{name: host})
	l.machines[host] = m
	m.streams++
	return &Stream{limiter: l, machine: m, send: send}
}

// Grant puts credit in line. A grant of no bytes only changes the frame size, which the sender may be waiting for.
func (s *Stream) Grant(g flow.Grant) {
	l := s.limiter
	l.update(func(time.Time) {
		g.Frame = min(g.Frame, l.largestFrame())
		switch {
		case s.closed:
			return
		case s.held.Bytes > 0:
		case g.Bytes > 0:
			l.line = append(l.line, s)
		default:
			s.send(g, false)
		}
		s.held = flow.Grant{Bytes: s.held.Bytes + g.Bytes, Frame: g.Frame}
		s.advance()
	})
}

// Need says that a merge waits for the stream's next frame. Unless that is on its way, the stream goes first, and
// passes the bound: the grants in flight may all be with senders that wait for this merge.
func (s *Stream) Need() {
	s.limiter.update(func(time.Time) {
		s.needed = true
		s.advance()
	})
}

func (s *Stream) isStarved() bool { return s.needed && s.flying == 0 && s.held.Bytes > 0 }

// advance moves a starved stream ahead of all that are not.
func (s *Stream) advance() {
	if !s.isStarved() {
		return
	}
	line := s.limiter.line
	at := slices.Index(line, s)
	if to := slices.IndexFunc(line[:at], func(other *Stream) bool { return !other.isStarved() }); to >= 0 {
		copy(line[to+1:], line[to:at])
		line[to] = s
	}
}

// Holds reports whether any of the stream's credit waits. Later credit must not overtake that.
func (s *Stream) Holds() bool {
	s.limiter.mu.Lock()
	defer s.limiter.mu.Unlock()
	return s.held.Bytes > 0
}

// Arrived counts a frame of the given buffer size.
func (s *Stream) Arrived(bytes int) {
	s.limiter.update(func(time.Time) {
		if s.flying-bytes < s.held.Frame { // the sender waits until it has credit for a whole frame
			bytes = s.flying
		}
		s.count(-bytes)
		s.needed = false
	})
}

func (s *Stream) count(bytes int) {
	s.flying += bytes
	s.machine.flying += bytes
	s.limiter.flying += bytes
}

// Close drops the credit that is held, and that in flight. Nothing is sent once it has returned.
func (s *Stream) Close() {
	l := s.limiter
	l.update(func(time.Time) {
		if s.closed {
			return
		}
		if s.machine.streams--; s.machine.streams == 0 {
			delete(l.machines, s.machine.name)
		}
		if s.held.Bytes > 0 {
			l.line = slices.DeleteFunc(l.line, func(other *Stream) bool { return other == s })
		}
		s.count(-s.flying)
		s.held.Bytes, s.closed = 0, true
	})
}
