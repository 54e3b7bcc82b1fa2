package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/write"
)

var roomyLimits = limits{64 << 10, 1000, 1 << 20, 1 << 20, 1 << 20, 4 << 10}

// manySeries returns a write of some 20 KB.
func manySeries(name string) (batch []write.Series) {
	for i := range 1000 {
		batch = append(batch, point{fmt.Sprint(name, i), 5}.with(1))
	}
	return batch
}

func TestAFullDiskKeepsNoFenceUp(t *testing.T) {
	for _, who := range []string{"follower", "leader"} {
		t.Run(who, func(t *testing.T) {
			inShard(t, options{limits: roomyLimits}, func(s *shard) {
				s.save(x.with(1))
				leader, full, away := s.leader()
				s.crash(away)
				s.awaitFence(away)
				if who == "leader" {
					full = leader
				}
				s.machines[full].fill(true)
				for i := 0; ; i++ {
					if _, err := s.writers[0].Write(s.t.Context(), manySeries(fmt.Sprint("filler", i, "_"))); err != nil {
						break
					}
				}
				s.start(away)
				s.awaitReady(away)
				s.save(y.with(2))
			})
		})
	}
}

func TestARoundThatNoFollowerHasRoomForHoldsUpNoDeletion(t *testing.T) {
	inShard(t, options{limits: roomyLimits}, func(s *shard) {
		s.save(x.with(1), y.with(2))
		leader, second, third := s.leader()
		s.machines[second].fill(true)
		s.machines[third].fill(true)
		_, err := s.writers[0].Write(s.t.Context(), manySeries("imported"))
		if err == nil || !strings.Contains(err.Error(), "is full") {
			s.t.Errorf("the write ends with %v", err)
		}
		time.Sleep(time.Minute)
		if !s.live(second).session.Load().isFull() || !s.live(third).session.Load().isFull() {
			s.t.Error("a follower does not say that its disk is full")
		}
		if _, err := s.writers[0].Write(s.t.Context(), []write.Series{z.with(3)}); err == nil {
			s.t.Error("a sample has taken room that is held back")
		}
		s.machines[leader].fill(true)
		s.must(s.writers[0].Delete(s.t.Context(), deletion("x", 0, 5000)))
		s.expect(values{y: 2}, A, B, C)

		for _, m := range s.machines {
			m.fill(false)
		}
		s.save(manySeries("imported")...)
	})
}

func TestALeaderWithNoRoomForItsRefillHoldsUpNoDeletion(t *testing.T) {
	inShard(t, options{limits: tinyLimits}, func(s *shard) {
		s.save(x.with(1))
		want := s.fill("kept", 30) // so that no log holds x
		s.flush(A, B, C)
		leader, second, third := s.leader()
		s.machines[second].fill(true)
		s.machines[third].fill(true)
		filler := point{x.series, 0}
		s.await("full on both followers", func() bool {
			filler.time++
			_, _ = s.writers[0].Write(s.t.Context(), []write.Series{filler.with(0)}) // only to make them notice
			return s.live(second).session.Load().isFull() && s.live(third).session.Load().isFull()
		})
		time.Sleep(time.Minute)
		if s.leading() != leader {
			s.t.Fatal("the lead has moved to a full disk")
		}

		// The old store gives way to a copy, which then does not fit.
		session := s.live(leader).session.Load()
		session.replaceStore(func() error { return nil })
		s.machines[leader].fill(true)
		s.await("failing to refill", func() bool { return session.applier.failure.Load() != nil })
		s.must(s.writers[0].Delete(s.t.Context(), deletion("x", 0, 5000)))
		s.expect(want, second, third)
		if s.status(leader).Applied != 0 {
			s.t.Error("the refill has found room")
		}

		for _, m := range s.machines {
			m.fill(false)
		}
		s.awaitWhole(want, A, B, C)
	})
}
