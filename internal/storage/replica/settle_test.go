package replica

import (
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/quorum"
)

func (s *shard) settle(p point, value float64) error {
	return s.writers[0].Settle(s.t.Context(), p.key(), p.time, value)
}

// contest leaves p contested on A, with 2 on B and 1 on C.
func (s *shard) contest(p point) {
	s.t.Helper()
	s.plant(p.with(2), B)
	s.plant(p.with(1), C)
	s.wipe(A)
	s.start(A)
	s.awaitVoting(A)
	s.expect(p, quorum.Contested(), vote(2), vote(1))
}

// If 2 replaced A's 1 while C is away, a backup of A would bring the 1 back
// unnoticed, and C would then break the tie for it.
func TestAnOldDiskDoesNotUndoASettlement(t *testing.T) {
	inShard(t, options{repair: time.Second}, func(s *shard) {
		s.stop(C)
		s.plant(x.with(1), A)
		s.plant(x.with(2), B)
		old := s.backup(A)
		err := s.settle(x, 2)
		s.restore(A, old)
		s.start(A, C)
		time.Sleep(time.Minute)
		if !fault.Is(err, fault.ShardUnavailable) || !strings.Contains(err.Error(), "storage-0-c") {
			t.Errorf("settling on 2 without C: %v; in the end the replicas hold %v", err, s.votes(x))
		}
		s.expect(x, vote(1), vote(1), vote(1))
	})
}

func TestAReplicaThatIsGoneIsReplacedBeforeSettling(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.plant(x.with(2), B, C) // saved
		s.plant(x.with(1), A)
		s.wipe(C)
		time.Sleep(time.Minute)
		if err := s.settle(x, 1); err == nil {
			t.Error("settled without C")
		}
		s.expect(x, vote(1), vote(2), nothing)
		s.start(C)
		s.awaitVoting(C)
		s.must(s.settle(x, 2))
		s.expect(x, vote(2), vote(2), vote(2))
	})
}

// An operator's first try gets no answer, and arrives after a second one with another value.
func TestALateSettlementIsVoid(t *testing.T) {
	for _, contestedAgain := range []bool{false, true} {
		inShard(t, options{}, func(s *shard) {
			s.contest(x)
			slow := s.topology.Tier(1)[1]
			release := s.impose(true, func(r route) bool { return r.from == slow && r.method != wire.Write })
			if err := s.writers[1].Settle(s.t.Context(), x.key(), x.time, 1); err == nil {
				t.Fatal("a settlement that reached nobody was confirmed")
			}
			s.catch(false, wire.Correct, C)
			s.must(s.settle(x, 2))
			want := vote(2)
			if contestedAgain {
				s.wipe(A)
				s.start(A)
				s.awaitVoting(A)
				want = quorum.Contested()
			}
			release()
			time.Sleep(time.Second)
			s.expect(x, want, vote(2), vote(1))
		})
	}
}

// Nothing can have been saved with the vote of a replica whose fence both peers
// covered, so it has no vote to lose. That ends when it votes again.
func TestAFencedReplicaBreaksTiesOnAnyDisk(t *testing.T) {
	for _, disk := range []string{"current", "empty", "old"} {
		inShard(t, options{}, func(s *shard) {
			s.plant(x.with(0), C)
			old := s.backup(C)
			s.wipe(C)
			s.start(C)
			s.awaitVoting(C)
			s.crash(C)
			s.awaitFence()
			s.plant(x.with(2), A)
			s.plant(x.with(1), B)
			switch disk {
			case "empty":
				s.wipe(C)
			case "old":
				s.restore(C, old)
			}
			lift := s.catch(false, wire.Read, A) // so that its first attempt fails
			s.start(C)
			time.Sleep(time.Second)
			lift()
			s.awaitVoting(C)
			s.expect(x, vote(2), vote(1), vote(1))

			s.plant(y.with(2), A, C) // saved
			s.plant(y.with(1), B)
			s.wipe(C)
			s.start(C)
			s.awaitVoting(C)
			s.expect(y, vote(2), vote(1), quorum.Contested())
		})
	}
}
