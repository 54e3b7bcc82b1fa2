package replica

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/confirmed"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/write"
)

// These tests are about what a query server knows from before its restart.

// leapFar takes the shard to a term that one cold start from an earlier disk does not reach.
func (s *shard) leapFar() {
	for range 12 {
		s.crash(A, B, C)
		s.start(A, B, C)
		s.awaitReady(A, B, C)
	}
}

// requireRecorded makes a change through the first writer, cuts its power at the moment of the answer, and compares its floors.
func (s *shard) requireRecorded(change string, do func() error) {
	s.t.Helper()
	before := s.confirmed().Of(0)
	s.must(do())
	want := s.confirmed().Of(0)
	if s.restartWriters(); !before.Less(want) || s.confirmed().Of(0) != want {
		s.t.Errorf("%s has moved the floor from %v to %v, and a power cut leaves %v", change, before, want, s.confirmed().Of(0))
	}
}

func TestEveryKindOfChangeIsRecordedBeforeItIsConfirmed(t *testing.T) {
	inShard(t, options{writersRecord: true, bucket: new(bucket)}, func(s *shard) {
		ctx, day := s.t.Context(), s.publish(map[point]float64{{"old", daysAgo(5)}: 1}).Days[0]
		errorOf := func(_ any, err error) error { return err }
		s.requireRecorded("a write", func() error { return errorOf(s.writers[0].Write(ctx, []write.Series{x.with(1)})) })
		s.requireRecorded("a repeated write", func() error { return errorOf(s.writers[0].Write(ctx, []write.Series{x.with(1)})) })
		s.requireRecorded("a replacement", func() error { return errorOf(s.writers[0].Replace(ctx, []write.Series{x.with(2)})) })
		s.requireRecorded("a deletion", func() error { return s.writers[0].Delete(ctx, deletion("x", 0, series.MaxTime)) })
		s.requireRecorded("an attachment", func() error { return errorOf(s.attachDay(day)) })
		s.requireRecorded("a withdrawal", func() error { return s.writers[0].Withdraw(ctx, nthAttempt(1)) })
	})
}

// loseWhatCMisses leaves all replicas down, on disks that lack a confirmed write. Only those of A and B have gone back.
// The writers lose their power at the moment of the answer.
func (s *shard) loseWhatCMisses() {
	a, b := s.backup(A), s.backup(B)
	s.save(x.with(1))
	s.restartWriters()
	s.crash(C)
	s.restore(A, a)
	s.restore(B, b)
}

func TestALossOnTwoDisksIsNoticedAfterTheServersRestart(t *testing.T) {
	long.Only(t)
	for third, loseThird := range map[string]func(*shard){
		"has long been dead":     func(s *shard) { s.crash(C); time.Sleep(noticeTime) },
		"has just crashed":       func(s *shard) { s.crash(C) },
		"has just fallen silent": func(s *shard) { s.isolate(C) },
	} {
		for when, unheard := range map[string]string{"at the start": wire.HoldsSaved, "later": wire.LastSaved} {
			t.Run("the third "+third+", and the server is heard "+when, func(t *testing.T) {
				inShard(t, options{writersRecord: true, preferred: new(A)}, func(s *shard) {
					loseThird(s)
					s.loseWhatCMisses()
					s.healAll()
					s.impose(false, func(r route) bool { return r.method == unheard })
					s.start(A, B, C)
					s.requireOneOverride()
				})
			})
		}
	}
}

func TestALossOnTwoDisksOfAnEarlierPairIsNoticed(t *testing.T) {
	long.Only(t)
	inShard(t, options{writersRecord: true, preferred: new(A), hasThreeMachines: true}, func(s *shard) {
		s.crash(C)
		s.awaitFence(C)
		time.Sleep(time.Minute)
		a, b := s.backup(A), s.backup(B)
		s.start(C)
		s.awaitReady(C)
		time.Sleep(time.Minute)
		s.crash(C)
		s.awaitFence(C)
		s.save(x.with(1))
		time.Sleep(time.Minute)
		s.restore(A, a)
		s.restore(B, b)
		s.restartWriters()
		s.start(A, B)
		time.Sleep(time.Minute)
		for i, writer := range s.writers {
			if _, err := writer.Write(s.t.Context(), []write.Series{x.with(2)}); err == nil {
				s.t.Errorf("writer %d saves another value for a confirmed sample", i)
			}
		}
	})
}

// goBackToCopies puts all three disks back to before a confirmed write, and leaves the replicas down.
func (s *shard) goBackToCopies(leaps bool) {
	s.save(x.with(1))
	copies := []*vfs.MemFS{s.backup(A), s.backup(B), s.backup(C)}
	if leaps {
		s.leapFar()
	}
	s.save(y.with(2))
	for i, disk := range copies {
		s.restore(i, disk)
	}
}

func TestCopiesOfAllDisksNeedAnOverrideOrServersWithoutRecords(t *testing.T) {
	long.Only(t)
	for name, leaps := range map[string]bool{"from the same term": false, "from a much earlier term": true} {
		t.Run(name+", the servers keep their records", func(t *testing.T) {
			inShard(t, options{writersRecord: true}, func(s *shard) {
				s.goBackToCopies(leaps)
				s.restartWriters()
				s.start(A, B, C)
				s.requireOneOverride()
				s.restartWriters()
				s.save(y.with(3))
			})
		})
		t.Run(name+", their records are deleted", func(t *testing.T) {
			inShard(t, options{writersRecord: true}, func(s *shard) {
				s.goBackToCopies(leaps)
				s.wipeWriters()
				s.start(A, B, C)
				s.save(y.with(3))
				time.Sleep(time.Minute)
				s.awaitReady(A, B, C)
			})
		})
	}
}

// The shard's log may be in the very term of the floor, and yet shorter.
func TestARestartedServerChecksItsFloorBeforeItsFirstWrite(t *testing.T) {
	inShard(t, options{writersRecord: true}, func(s *shard) {
		s.save(x.with(1))
		floor := s.confirmed().Of(0)
		s.recordFloor(series.Residue{Modulus: 1}, stream.Entry{Term: floor.Term, Index: floor.Index + 100})
		s.restartWriters()
		if _, err := s.writers[0].Write(s.t.Context(), []write.Series{y.with(2)}); err == nil || !strings.Contains(err.Error(), "has confirmed") {
			s.t.Errorf("a write gets %v", err)
		}
	})
}

// recordFloor has the first writer record a floor, as if it had confirmed that entry.
func (s *shard) recordFloor(residue series.Residue, floor stream.Entry) {
	s.writers[0].Floors().Raise(residue, wire.Position(floor))
	s.must(s.writers[0].Floors().Record(s.t.Context()))
}

func TestAServerForgetsAShardWhoseSplitWasUndone(t *testing.T) {
	inShard(t, options{writersRecord: true}, func(s *shard) {
		s.recordFloor(series.Residue{Remainder: 1, Modulus: 2}, stream.Entry{Term: 2000, Index: 90})
		if s.restartWriters(); s.confirmed() == nil {
			s.t.Fatal("the server has not read its record")
		}
		time.Sleep(noticeTime)
		if s.restartWriters(); s.confirmed() != nil {
			s.t.Errorf("the server still requires %v", s.confirmed())
		}
	})
}

func TestAServerThatHasNotHeardOfASplitKeepsTheNewShardsFloor(t *testing.T) {
	inFamily(t, func(f *family) {
		before := f.layouts[0].Snapshot()
		f.arm()()
		f.pass(time.Minute)
		cfg := confirmed.Config{
			Topology: topology.Hold(before), Network: f.process(f.topology.Tier(1)[0]), Log: slog.New(slog.DiscardHandler),
			Files: &confirmed.Files{FS: vfs.NewMem(), Prefix: recordPrefix},
		}
		keeper, floor := confirmed.Open(cfg), f.raftStatus(f.heirs[0]).Commit
		keeper.Raise(series.Residue{Remainder: 1, Modulus: 2}, wire.Position(floor))
		f.must(keeper.Record(f.t.Context()))
		keeper.Close()

		keeper = confirmed.Open(cfg)
		defer keeper.Close()
		f.pass(time.Minute)
		if got := keeper.For(before.Placement(), before.AllShards()).Of(1); got != stream.Entry(floor) {
			f.t.Errorf("the new shard's floor is %v, want %v", got, floor)
		}
	})
}

func (s *shard) requireOneOverride() {
	s.t.Helper()
	time.Sleep(time.Minute)
	for i := range raft.Size {
		if _, err := s.standingFor(i, nil); err == nil || !s.status(i).Blocked {
			s.t.Fatalf("%s is not blocked, and another server's scan gets %v", letter(i), err)
		}
	}
	s.healAll()
	s.mustOverride()
	time.Sleep(noticeTime)
	s.awaitReady(A, B, C)
	s.save(y.with(3))
}

func TestALostWriteOfAHigherTermStopsTheShard(t *testing.T) {
	long.Only(t)
	inShard(t, options{writersRecord: true}, func(s *shard) {
		s.goBackUnnoticed(func() { s.leapFar(); s.save(y.with(2)) })
		if floor, commit := s.confirmed().Of(0), s.raftStatus(A).Commit; floor.Term <= commit.Term || floor.Index <= commit.Index {
			s.t.Fatalf("the floor %v is not beyond %v", floor, commit)
		}
		s.requireOneOverride()
	})
}

func TestADeposedLeaderTakesNoLaterWriteForLost(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(x.with(1))
		time.Sleep(time.Minute)
		former := s.leading()
		session := s.live(former).session.Load()
		v := session.view.Load()
		s.isolate(former)
		s.save(y.with(2))
		s.healAll()
		if session.judgeLack(v, s.confirmed().Of(0)); session.lostEntry.stops(v) {
			s.t.Error("it stops")
		}
	})
}

// loseXWhileItsWriterIsAway starts the shard on disks that lack x. Two have gone back, and the only server that knows is cut off.
func (s *shard) loseXWhileItsWriterIsAway() (reconnect func()) {
	s.crash(C)
	s.loseWhatCMisses()
	away := s.topology.Tier(1)[0]
	reconnect = s.impose(false, func(r route) bool { return r.from.Is(away) || r.to.Is(away) })
	s.start(A, B, C)
	return reconnect
}

func TestTwoOldDisksAnswerNothingWhileTheServerThatKnowsIsAway(t *testing.T) {
	const lacksWrite = "A and B answer without a confirmed write"
	knownbug.Expect(t, lacksWrite, func(t *testing.T) {
		inShard(t, options{writersRecord: true}, func(s *shard) {
			if s.loseXWhileItsWriterIsAway(); s.servesWithout(x) {
				s.t.Error(lacksWrite)
			}
		})
	})
}

func TestALossStopsTheShardOnceTheServerThatKnowsOfItReturns(t *testing.T) {
	inShard(t, options{writersRecord: true}, func(s *shard) {
		reconnect := s.loseXWhileItsWriterIsAway()
		s.awaitReady(A, B, C)
		_, err := s.writers[1].Write(s.t.Context(), []write.Series{y.with(3)})
		s.must(err)
		reconnect()
		s.requireOneOverride()
	})
}

func TestARootThatStartsFirstPassesOnWhatALeafHasConfirmed(t *testing.T) {
	requireNoReadWithoutALeafsWrite(t, 0, func(*shard) {})
}

func TestALateRootReadsNothingWithoutALeafsWrite(t *testing.T) {
	long.Only(t)
	requireNoReadWithoutALeafsWrite(t, time.Second, func(*shard) {})
}

func TestARootThatCannotReachALeafDoesNotHideItsWrite(t *testing.T) {
	long.Only(t)
	requireNoReadWithoutALeafsWrite(t, 0, func(s *shard) {
		s.impose(false, func(r route) bool { return r.method == wire.Confirmed })
	})
}

// requireNoReadWithoutALeafsWrite puts two disks back to before a write that the third replica has missed. The leaf that
// confirmed it runs all along, and the only root starts rootDelay after the replicas.
func requireNoReadWithoutALeafsWrite(t *testing.T, rootDelay time.Duration, disturb func(*shard)) {
	inShard(t, options{writersRecord: true, writersAreLeaves: true}, func(s *shard) {
		disturb(s)
		s.crash(C)
		a, b := s.backup(A), s.backup(B)
		s.save(x.with(1))
		time.Sleep(2 * time.Second) // the leaf audits its new floor, and then rests for 30 s
		s.restore(A, a)
		s.restore(B, b)
		// Questions that share an inquiry wait for a mutex, which would stop the simulated clock.
		startInTurn := func() {
			for i := range raft.Size {
				s.start(i)
				time.Sleep(500 * time.Millisecond)
			}
		}
		if rootDelay > 0 {
			startInTurn()
			time.Sleep(rootDelay)
		}
		node := s.topology.Tier(2)[0]
		network := s.newEndpoint(node)
		s.plug(node, network)
		root := confirmed.Open(confirmed.Config{Topology: topology.Hold(s.topology), Network: network, Log: slog.New(slog.DiscardHandler)})
		defer root.Close()
		if rootDelay == 0 {
			startInTurn()
		}
		for second := range 60 {
			time.Sleep(time.Second)
			floors := root.For(s.topology.Placement(), s.topology.AllShards())
			for i := range raft.Size {
				if standing, err := s.standingFor(i, floors); err == nil && !standing.IsBehind {
					s.t.Fatalf("after %d s, %s serves the root without the confirmed write", second+1, letter(i))
				}
			}
		}
		if !s.status(A).Blocked {
			s.t.Error("the shard does not wait for an operator")
		}
	})
}

// The shard goes on from copies while the server that has confirmed a later write is away, and then a later disk returns.
func TestTheRunbookForHaltedReplicasBringsTheShardBack(t *testing.T) {
	long.Only(t)
	inShard(t, options{writersRecord: true}, func(s *shard) {
		s.save(x.with(1))
		time.Sleep(time.Second)
		copies := s.backUpAll()
		s.save(y.with(2))
		time.Sleep(time.Second)
		s.flush(C)
		later, floor := s.backup(C), s.confirmed().Of(0)
		for i, disk := range copies {
			s.restore(i, disk)
		}
		s.wipeWriters()
		s.start(A, B, C)
		other := point{"other", 1}
		s.save(other.with(3))
		s.restore(C, later)
		s.start(C)
		s.await("halted", func() bool { return s.status(A).Halted && s.status(B).Halted && s.status(C).Halted })
		s.wipeWriters()
		s.recordFloor(series.Residue{Modulus: 1}, floor) // as the server that was away has it

		s.crash(A, B, C)
		s.wipe(C)
		s.start(A, B, C)
		s.overrideOnceBlocked(A)
		s.save(y.with(2))
		s.expect(values{x: 1, y: 2, other: 3}, A, B, C)
	})
}
