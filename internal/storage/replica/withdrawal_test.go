package replica

import (
	"errors"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/withdrawal"
	"kestrelgrid.example/sluice/internal/write"
)

func nthAttempt(n int) withdrawal.Attempt {
	return withdrawal.Attempt{Epoch: withdrawal.FirstEpoch, Hash: uint64(1 + n)}
}

// requireWithdrawn requires that the shard refuses an attempt's changes of every kind.
func (s *shard) requireWithdrawn(attempt withdrawal.Attempt) {
	s.t.Helper()
	for kind, change := range changes {
		err := change(write.WithAttempt(s.t.Context(), attempt), s.writers[1], "late", 0)
		if !errors.Is(err, write.ErrWithdrawn) {
			s.t.Fatalf("broken promise: %s of a withdrawn attempt got %v", kind, err)
		}
	}
}

func TestAWithdrawalOutlastsCrashesAndRefills(t *testing.T) {
	inShard(t, options{seed: 1, limits: tinyLimits}, func(s *shard) {
		s.must(s.writers[0].Withdraw(s.t.Context(), nthAttempt(0)))
		s.requireWithdrawn(nthAttempt(0))

		s.crash(A, B, C) // only the logs have it
		s.start(A, B, C)
		s.awaitReady(A, B, C)
		s.requireWithdrawn(nthAttempt(0))

		saved := map[point]float64{}
		for n := range 100 {
			p := point{"x", daysAgo(0) + int64(n)}
			s.save(p.with(1))
			saved[p] = 1
		}
		for _, i := range []int{A, B, C} {
			s.flush(A, B, C) // only the stores have it
			s.wipe(i)
			s.start(i)
			s.awaitReady(A, B, C)
		}
		if s.count(wire.Snapshot) == 0 {
			s.t.Fatal("no store was refilled")
		}
		s.requireWithdrawn(nthAttempt(0))
		s.expect(saved, A, B, C)
	})
}

// The copy reaches the leader at any moment of its withdrawal, and must not get into the log behind that.
func TestNothingOfAnAttemptIsLoggedBehindItsWithdrawal(t *testing.T) {
	inShard(t, options{seed: 1, syncTime: 5 * time.Millisecond}, func(s *shard) {
		passed, refused := 0, 0
		for n := range 200 {
			p := point{"x", daysAgo(0) + int64(n)}
			var lateErr error
			var clients sync.WaitGroup
			clients.Go(func() { s.save(point{"y", p.time}.with(1)) }) // so that the others gather behind its round
			clients.Go(func() {
				time.Sleep(time.Duration(n) * 50 * time.Microsecond)
				_, lateErr = s.writers[1].Replace(write.WithAttempt(s.t.Context(), nthAttempt(n)), []write.Series{p.with(1)})
			})
			time.Sleep(2 * time.Millisecond)
			s.must(s.writers[0].Withdraw(s.t.Context(), nthAttempt(n)))
			clients.Wait()
			leader, _, _ := s.leader()
			switch store := s.live(leader).session.Load().store.Load(); {
			case lateErr == nil && store.LastEdit() == store.Applied():
				s.t.Fatalf("broken promise: replacement %d was logged behind its withdrawal", n)
			case lateErr == nil:
				passed++
			case errors.Is(lateErr, write.ErrWithdrawn):
				refused++
			default:
				s.t.Fatal(lateErr)
			}
		}
		if passed < 2 || refused < 2 {
			s.t.Errorf("%d replacements came first, and %d were refused", passed, refused)
		}
	})
}

func TestAWithdrawnAttemptFailsNoOtherThatSharesItsCall(t *testing.T) {
	inShard(t, options{seed: 1, syncTime: 5 * time.Millisecond}, func(s *shard) {
		const count = 40
		saved := map[point]float64{}
		for n := 0; n < count; n += 2 {
			s.must(s.writers[0].Withdraw(s.t.Context(), nthAttempt(n)))
			saved[point{"x", daysAgo(0) + int64(n+1)}] = 1
		}
		before := s.count(wire.Write)
		var clients sync.WaitGroup
		for n := range count {
			clients.Go(func() {
				err := changes["writes"](write.WithAttempt(s.t.Context(), nthAttempt(n)), s.writers[1], "x", n)
				if want := []error{write.ErrWithdrawn, nil}[n%2]; !errors.Is(err, want) {
					s.t.Errorf("write %d got %v, want %v", n, err, want)
				}
			})
		}
		clients.Wait()
		if calls := s.count(wire.Write) - before; calls >= count {
			s.t.Errorf("%d writes took %d calls, so they have shared none", count, calls)
		}
		s.expect(saved, A, B, C)
	})
}
