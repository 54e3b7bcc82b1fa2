package replica

import (
	"math"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/quorum"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/write"
)

// Each test here is a schedule that breaks an obvious design.

var (
	x, y, z = point{"x", 1000}, point{"y", 1000}, point{"z", 1000}
	nothing = quorum.Vote{}
)

// catch loses or holds the calls of one method to a replica.
func (s *shard) catch(hold bool, method string, replica int) (lift func()) {
	return s.impose(hold, func(r route) bool { return r.method == method && r.to == s.machines[replica].node })
}

// requireBlocked gives a replica minutes, and requires that it still waits, and says for what.
func (s *shard) requireBlocked(replica int, reason string) {
	s.t.Helper()
	time.Sleep(3 * time.Minute)
	if status := s.status(replica); status.Voting || !status.Blocked || !strings.Contains(status.Waiting, reason) {
		s.t.Fatalf("%c is %+v; want it to wait, saying %q", 'A'+replica, status, reason)
	}
}

func (s *shard) overrideA() bool {
	s.t.Helper()
	operator := s.process(s.topology.Tier(1)[0])
	reply, err := wire.CallJSON[wire.OverrideReply](s.t.Context(), operator, s.machines[A].node, wire.Override, struct{}{})
	s.must(err)
	return reply.Taken
}

func TestDigestsBindSamplesToKeys(t *testing.T) {
	inShard(t, options{repair: time.Second}, func(s *shard) {
		s.plant(x.with(1), B, C)
		s.plant(y.with(1), A)
		s.crash(C) // so that only A and B, whose sums agree, are compared
		time.Sleep(20 * time.Second)
		s.expect(x, vote(1), vote(1), nothing)
		s.expect(y, vote(1), vote(1), nothing)
	})
}

func TestRepairTellsStaleMarkersFromOtherNaNs(t *testing.T) {
	inShard(t, options{repair: time.Second}, func(s *shard) {
		stale := math.Float64frombits(series.StaleNaN)
		s.plant(x.with(stale), A, B)
		s.plant(x.with(math.NaN()), C)
		time.Sleep(10 * time.Second)
		s.expect(x, vote(stale), vote(stale), vote(stale))
	})
}

func TestAcknowledgementOfAWipedDiskDoesNotCount(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		release := s.catch(true, wire.Write, B)
		s.catch(false, wire.Write, C)
		done := make(chan error)
		go func() {
			_, err := s.writers[0].Write(s.t.Context(), []write.Series{x.with(1)})
			done <- err
		}()
		time.Sleep(10 * time.Millisecond)
		s.expect(x, vote(1), nothing, nothing)
		s.wipe(A)
		s.start(A)
		s.awaitVoting(A)
		s.expect(x, nothing, nothing, nothing)
		release()
		s.must(<-done)
		s.expect(x, vote(1), vote(1), nothing)
	})
}

func TestACopyIsNotAVote(t *testing.T) {
	inShard(t, options{repair: time.Second}, func(s *shard) {
		s.plant(x.with(2), A, B)
		s.plant(x.with(1), C)
		s.wipe(A)
		release := s.catch(true, wire.Read, B) // A hears from C first
		s.start(A)
		time.Sleep(time.Second)
		if _, err := s.machines[A].replica.correct(s.t.Context(), nil, wire.AppendView(nil, quorum.View{math.MaxUint64, math.MaxUint64, math.MaxUint64})); !fault.Is(err, fault.Unavailable) {
			t.Errorf("a recovering replica answered a correction with %v", err)
		}
		release()
		time.Sleep(time.Minute)
		s.expect(x, quorum.Contested(), vote(2), vote(1))

		for _, value := range []float64{1, 2} {
			if _, err := s.writers[0].Write(s.t.Context(), []write.Series{x.with(value)}); err == nil || !strings.Contains(err.Error(), `{__name__="x"} at 1000`) {
				t.Errorf("writing %v to a contested sample: %v", value, err)
			}
		}
		if err := s.writers[0].Settle(s.t.Context(), x.key(), x.time, 3); !fault.Is(err, fault.BadRequest) {
			t.Errorf("settling on a third value: %v", err)
		}
		s.must(s.writers[0].Settle(s.t.Context(), x.key(), x.time, 2))
		s.expect(x, vote(2), vote(2), vote(2))
		if err := s.writers[0].Settle(s.t.Context(), x.key(), x.time, 3); !fault.Is(err, fault.BadRequest) {
			t.Errorf("settling a saved sample anew: %v", err)
		}
		s.expect(x, vote(2), vote(2), vote(2))
	})
}

func TestACurrentDiskKeepsItsVote(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.plant(x.with(2), A, B)
		s.plant(x.with(1), C)
		s.crash(A, B, C)
		s.start(C, A, B)
		s.awaitVoting(A, B, C)
		s.expect(x, vote(2), vote(2), vote(1))
	})
}

// Racing writers split A and B while C is away. Only a C that knows that it never
// voted may break the tie.
func TestOnlyAReplicaWithAllItsVotesBreaksATie(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		split := func(p point, leave func(int)) {
			leave(C)
			s.plant(p.with(2), A)
			s.plant(p.with(1), B)
			s.start(C)
			s.awaitVoting(C)
		}
		split(x, s.stop)
		s.expect(x, vote(2), vote(1), vote(1))
		split(y, func(i int) { s.crash(i) })
		s.expect(y, vote(2), vote(1), quorum.Contested())

		s.stop(C)
		clean := s.backup(C)
		s.start(C)
		s.awaitVoting(C)
		s.plant(z.with(2), C) // which saves 2, once A has it
		split(z, func(i int) { s.restore(i, clean) })
		s.expect(z, vote(2), vote(1), quorum.Contested())
	})
}

func TestAnOldDiskLosesItsVote(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.plant(x.with(1), A)
		old := s.backup(A)
		s.wipe(A)
		s.start(A)
		s.awaitVoting(A)
		s.plant(x.with(2), A, B) // saved
		s.plant(x.with(1), C)
		s.restore(A, old)
		s.start(A)
		s.awaitVoting(A)
		s.expect(x, quorum.Contested(), vote(2), vote(1))
	})
}

func TestTwoBlankDisksNeedTheOverride(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.plant(x.with(1), A, B)
		s.plant(y.with(1), A, C)
		if s.overrideA() {
			t.Error("a replica that was not waiting took an override")
		}
		s.wipe(A, B)
		s.start(A, B)
		s.requireBlocked(A, "storage-0-a and storage-0-b have empty or old disks")
		s.crash(B) // a restart must not make it forget that its disk was blank
		s.start(B)
		s.requireBlocked(B, "empty or old disks")
		if !s.overrideA() {
			t.Fatal("the override was not taken")
		}
		s.awaitVoting(A, B, C)
		s.expect(y, vote(1), vote(1), vote(1))

		s.wipe(B)
		s.crash(A, C)
		s.start(A, B)
		s.requireBlocked(A, "waits for storage-0-c") // an override holds once
	})
}

func TestAnOverrideDoesNotGiveUpAPeerThatWasThere(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(x.with(1))
		s.wipe(A, B)
		s.start(A, B)
		s.requireBlocked(A, "empty or old disks")
		heal := s.isolate(C)
		s.overrideA()
		s.requireBlocked(A, "waits for storage-0-c")
		heal()
		s.awaitVoting(A, B)
		s.expect(x, vote(1), vote(1), vote(1))
	})
}

func TestWriterCorrectsTheThirdBeforeItRefuses(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.plant(x.with(1), A, B)
		result, err := s.writers[0].Write(s.t.Context(), []write.Series{x.with(2), y.with(2)})
		if err != nil || result.Saved != 1 || result.Refused != 1 || !strings.Contains(result.String(), `{__name__="x"} at 1000 with value 2: another value is already saved`) {
			t.Fatalf("got %v, %v", result, err)
		}
		s.expect(x, vote(1), vote(1), vote(1))
	})
}

func TestThreeValuesEndInTheLowest(t *testing.T) {
	inShard(t, options{repair: time.Minute}, func(s *shard) {
		for i, value := range []float64{3, 1, 2} {
			s.plant(x.with(value), i)
			s.plant(y.with(value), i)
		}
		if result, err := s.writers[0].Write(s.t.Context(), []write.Series{x.with(3)}); err != nil || result.Refused != 1 {
			t.Fatalf("got %v, %v", result, err)
		}
		s.expect(x, vote(1), vote(1), vote(1))
		time.Sleep(10 * time.Minute)
		s.expect(y, vote(1), vote(1), vote(1))
	})
}

// A tie is broken for 1. Before that reaches B and C, A is wiped and copies their votes.
func TestALateCorrectionIsVoid(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		for i, value := range []float64{1, 2, 3} {
			s.plant(x.with(value), i)
		}
		release := s.impose(true, func(r route) bool { return r.method == wire.Correct })
		if _, err := s.writers[0].Write(s.t.Context(), []write.Series{x.with(1)}); err == nil {
			t.Fatal("a value that one replica holds was saved")
		}
		s.wipe(A)
		s.start(A)
		s.awaitVoting(A)
		release()
		time.Sleep(time.Second)
		s.expect(x, quorum.Contested(), vote(2), vote(3))
	})
}

// If A and B broke their tie alone, 1 would be saved. A backup of B would bring its 2
// back unnoticed, and a reader of B and C would show it.
func TestFencersDoNotBreakATieAlone(t *testing.T) {
	inShard(t, options{repair: time.Second}, func(s *shard) {
		heal := s.isolate(C)
		s.awaitFence()
		s.plant(x.with(1), A)
		s.plant(x.with(2), B)
		if _, err := s.writers[0].Write(s.t.Context(), []write.Series{x.with(1)}); !fault.Is(err, fault.ShardUnavailable) {
			t.Fatalf("a write to a split sample: %v", err)
		}
		time.Sleep(time.Minute)
		s.expect(x, vote(1), vote(2), nothing)
		heal()
		time.Sleep(time.Minute)
		s.expect(x, vote(1), vote(1), vote(1))
	})
}

func TestARestartWaitsForAPeerThatIsNotFenced(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		old := s.backup(A)
		s.plant(x.with(1), A, C)
		s.crash(C)
		s.restore(A, old)
		s.start(A)
		s.requireBlocked(A, "waits for storage-0-c (connection refused)")
		s.start(C)
		s.awaitVoting(A, B, C)
		s.expect(x, vote(1), nothing, vote(1))
	})
}

func TestOverrideFencesTheAbsentPeer(t *testing.T) {
	inShard(t, options{repair: time.Second}, func(s *shard) {
		s.plant(x.with(1), A, C)
		s.crash(C)
		s.wipe(A)
		s.start(A)
		s.requireBlocked(A, "waits for storage-0-c")
		s.overrideA()
		s.awaitFence()
		s.save(y.with(1))
		s.start(C) // it was not gone after all, and brings back what was given up
		time.Sleep(time.Minute)
		s.expect(x, vote(1), vote(1), vote(1))
		s.expect(y, vote(1), vote(1), vote(1))
	})
}

func TestEitherFencerRecoversFromTheOther(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.plant(x.with(1), A, C)
		s.plant(y.with(1), B, C)
		s.crash(C)
		began := time.Now()
		s.awaitFence()
		if took := time.Since(began); took < 20*time.Second || took > 36*time.Second {
			t.Errorf("fenced after %v of simulated time", took)
		}
		for _, wiped := range []int{A, B} {
			s.wipe(wiped)
			s.start(wiped)
			s.awaitVoting(wiped)
		}
		s.crash(B)
		s.wipe(A)
		s.start(A, B)
		s.awaitVoting(A, B)
		s.save(z.with(1))
		s.start(C)
		s.awaitVoting(C)
		for _, p := range []point{x, y, z} {
			s.expect(p, vote(1), vote(1), vote(1))
		}
	})
}

// x is saved on B and C, and A shows it while its own fsync is still pending. If A
// vouched for that and lost power, a wiped B would recover from it without x.
func TestAFencerVouchesOnlyForWhatIsOnItsDisk(t *testing.T) {
	inShard(t, options{storeBytes: 1 << 20}, func(s *shard) {
		s.save(y.with(1))
		s.machines[A].stall()
		s.save(x.with(1))
		s.crash(C)
		time.Sleep(time.Minute)
		s.crash(A)
		s.wipe(B)
		s.start(A, B)
		time.Sleep(time.Minute)
		if s.status(A).Ready && s.status(B).Ready {
			s.expect(x, vote(1), vote(1), nothing)
		}
		s.start(C)
		s.awaitVoting(A, B, C)
		s.expect(x, vote(1), vote(1), vote(1))
	})
}

func TestFencersThatDisagreeDoNotCover(t *testing.T) {
	inShard(t, options{repair: time.Second}, func(s *shard) {
		s.plant(x.with(2), A, C) // saved
		s.plant(x.with(1), B)
		s.crash(C)
		time.Sleep(time.Minute)
		s.expect(x, vote(2), vote(1), nothing)
		if status := s.status(B); status.Fenced != "storage-0-c" || !strings.Contains(status.Waiting, "differs from its partner on 1 samples") {
			t.Errorf("B is %+v", status)
		}
		s.wipe(A)
		s.start(A)
		s.requireBlocked(A, "waits for storage-0-c")
	})
}

func TestVotesOfAnUnwittinglyFencedReplicaDoNotCount(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		c := s.machines[C].node
		heal := s.impose(false, func(r route) bool { return strings.HasSuffix(r.method, wire.Hello) && (r.from == c || r.to == c) })
		s.awaitFence()
		lift := s.catch(false, wire.Write, B)
		if _, err := s.writers[0].Write(s.t.Context(), []write.Series{x.with(1)}); !fault.Is(err, fault.ShardUnavailable) {
			t.Fatalf("a write to A and a fenced C: %v", err)
		}
		s.expect(x, vote(1), nothing, vote(1))
		heal()
		s.await("rejoined", func() bool { return s.status(C).Incarnation == 2 && s.status(C).Voting })
		s.save(x.with(1))
		lift()
	})
}

// If C could rejoin through A alone, x would be saved on A and C. B, which still
// believes in the fence, would then let a wiped A recover without it.
func TestAFenceIsLiftedOnlyWithBothFencers(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.crash(C)
		s.awaitFence()
		s.save(y.with(1))
		heal := s.isolate(B)
		s.start(C)
		s.requireBlocked(C, "answers reads, and votes once storage-0-b is back")
		s.expect(y, vote(1), vote(1), vote(1))
		if _, err := s.writers[0].Write(s.t.Context(), []write.Series{x.with(1)}); err == nil {
			t.Fatal("a write was saved behind B's back")
		}
		heal()
		s.awaitVoting(A, B, C)
	})
}
