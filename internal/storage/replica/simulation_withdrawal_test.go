package replica

import (
	"context"
	"errors"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/withdrawal"
	"kestrelgrid.example/sluice/internal/write"
)

// These are the simulation's moves of a client that gets no answer.

// withdrawOrRelease withdraws an attempt, or lets one arrive that was withdrawn many moves ago.
func (s *schedule) withdrawOrRelease() {
	switch held := s.withdrawnAttempts(); {
	case len(held) > 0 && s.random.IntN(3) > 0:
		s.release(pick(s.random, held...))
	case s.random.IntN(3) == 0:
		s.withdraw()
		s.endEpoch()
	default:
		s.withdraw()
	}
}

func (s *schedule) newAttempt() withdrawal.Attempt {
	return withdrawal.Attempt{Epoch: pick(s.random, 0, s.writers[0].Epoch(), s.writers[1].Epoch()), Hash: uint64(s.newValue())}
}

// anyChange picks a write, a replacement or a deletion of one point, and the server that gets it.
func (s *schedule) anyChange() (p point, kind wire.Kind, value float64, send func(context.Context) error) {
	p, kind, value = s.somePoints()[0], pick(s.random, wire.Samples, wire.Replace, wire.Delete), s.newValue()
	w := pick(s.random, s.writers...)
	return p, kind, value, func(ctx context.Context) (err error) {
		switch kind {
		case wire.Samples:
			_, err = w.Write(ctx, []write.Series{p.with(value)})
		case wire.Replace:
			_, err = w.Replace(ctx, []write.Series{p.with(value)})
		default:
			err = w.Delete(ctx, deletion(p.series, p.time, p.time))
		}
		return err
	}
}

// withdraw sends an attempt and its withdrawal at about the same time. The attempt's answer is lost.
func (s *schedule) withdraw() {
	attempt, server := s.newAttempt(), pick(s.random, s.writers...)
	p, kind, value, send := s.anyChange()
	held, patience := s.pause(), s.pause()
	o := s.begin(p, kind, value)
	s.note("attempt", attempt, kind, p, value)
	s.clients.Go(func() {
		var copies sync.WaitGroup
		copies.Go(func() {
			time.Sleep(held)
			_ = send(write.WithAttempt(s.t.Context(), attempt)) // nobody waits for it
		})
		time.Sleep(patience)
		err := server.Withdraw(s.t.Context(), attempt)
		if err == nil {
			s.note("withdrawn", attempt)
			s.endWithdrawn(o, attempt)
		}
		if copies.Wait(); err != nil {
			s.history.end(o, unknown)
		}
	})
}

// release sends a withdrawn attempt, of which the history hears nothing. So it must have no effect.
func (s *schedule) release(attempt withdrawal.Attempt) {
	p, kind, value, send := s.anyChange()
	s.note("release", attempt, kind, p, value)
	s.clients.Go(func() {
		switch err := send(write.WithAttempt(s.t.Context(), attempt)); {
		case err == nil:
			s.t.Errorf("broken promise: %v was withdrawn, and has been saved", attempt)
		case errors.Is(err, write.ErrWithdrawn):
			s.note("refused as withdrawn", attempt)
		case attempt.IsBefore(max(s.writers[0].Epoch(), s.writers[1].Epoch())):
			s.note("refused for its epoch", attempt)
		}
	})
}

// endEpoch withdraws more attempts than a shard lists.
func (s *schedule) endEpoch() {
	server := pick(s.random, s.writers...)
	s.note("end the epoch", server.Epoch())
	for range 300 {
		attempt := withdrawal.Attempt{Epoch: server.Epoch(), Hash: uint64(s.newValue())}
		s.clients.Go(func() { _ = server.Withdraw(s.t.Context(), attempt) }) // none of them is ever sent
	}
}
