package replica

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/floor"
	sealed "kestrelgrid.example/sluice/internal/format/envelope"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// inShardWithFile runs a test whose first writer has its floors in a file.
func inShardWithFile(t *testing.T, o options, test func(s *shard, file string)) {
	t.Helper()
	inShard(t, o, func(s *shard) {
		file := filepath.Join(s.t.TempDir(), "floors")
		s.restartWriterWith(file)
		test(s, file)
	})
}

// leapFar takes the shard to a term that one cold start from an earlier disk does not reach.
func (s *shard) leapFar() {
	for range 12 {
		s.crash(A, B, C)
		s.start(A, B, C)
		s.awaitReady(A, B, C)
	}
}

func TestAllDisksGoBackAfterAStopUnderLoad(t *testing.T) {
	for _, c := range []struct {
		name                          string
		leaps, serverFirst, readFirst bool
	}{
		{"a write", false, false, false}, {"a read", false, false, true}, {"the server starts first", false, true, true},
		{"a write from a high term", true, false, false}, {"a read from a high term", true, false, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			inShardWithFile(t, options{}, func(s *shard, file string) {
				s.save(x.with(1))
				copies := []*vfs.MemFS{s.backup(A), s.backup(B), s.backup(C)}
				if c.leaps {
					s.leapFar()
				}
				s.save(y.with(2))
				s.stop(A)
				s.writeUntilRecorded(file)
				for i, disk := range copies {
					s.restore(i, disk)
				}
				s.restartWriterWith("")
				_, err := os.Stat(file)
				s.must(err)

				if c.serverFirst {
					s.restartWriterWith(file)
				}
				s.start(A, B, C)
				if s.awaitReady(A, B, C); !c.serverFirst {
					s.restartWriterWith(file)
				}
				for i := 0; c.readFirst && i < raft.Size; i++ {
					if standing, err := s.standingFor(i, s.confirmed()); err != nil || standing.IsBehind {
						s.t.Errorf("a scan of %s gets %+v, %v", letter(i), standing, err)
					}
				}
				s.save(y.with(3))
				time.Sleep(noticeTime)
				s.awaitReady(A, B, C)
				s.requireNoFile(file)
			})
		})
	}
}

func (s *shard) writeUntilRecorded(file string) {
	s.t.Helper()
	for range 100 {
		s.must(s.writers[0].Probe(s.t.Context()))
		if _, err := os.Stat(file); err == nil {
			return
		}
	}
	s.t.Fatal("the server records nothing")
}

func (s *shard) requireNoFile(file string) {
	s.t.Helper()
	if text, err := os.ReadFile(file); !errors.Is(err, os.ErrNotExist) {
		s.t.Errorf("the server keeps %s (%v)", text, err)
	}
}

func TestAServerForgetsAShardWhoseSplitWasUndone(t *testing.T) {
	inShardWithFile(t, options{}, func(s *shard, file string) {
		s.restartWriterWith("")
		s.must(sealed.WriteFile(file, 1, map[string]stream.Floors{"floors": {2: {1: {Entry: stream.Entry{Term: 2000, Index: 90}}}}}))
		if s.restartWriterWith(file); s.confirmed() == nil {
			s.t.Fatal("the server has not read its file")
		}
		time.Sleep(noticeTime)
		if s.requireNoFile(file); s.confirmed() != nil {
			s.t.Errorf("the server still requires %v", s.confirmed())
		}
	})
}

func TestAServerThatHasNotHeardOfASplitKeepsTheNewShardsFloor(t *testing.T) {
	inFamily(t, func(f *family) {
		before, file := f.layouts[0].Snapshot(), filepath.Join(f.t.TempDir(), "floors")
		f.arm()()
		f.pass(time.Minute)
		f.must(sealed.WriteFile(file, 1, map[string]stream.Floors{"floors": {2: {1: {Entry: stream.Entry(f.raftStatus(f.heirs[0]).Commit)}}}}))
		keeper := floor.Open(floor.Config{
			Topology: topology.Hold(before), Network: f.process(f.topology.Tier(1)[0]), Log: slog.New(slog.DiscardHandler), File: file,
		})
		defer keeper.Close()
		f.pass(time.Minute)
		_, err := os.Stat(file)
		f.must(err)
	})
}

func TestTwoDisksGoBackBeyondWhatTheThirdHas(t *testing.T) {
	for name, isServerLate := range map[string]bool{"the server starts first": false, "the server starts last": true} {
		t.Run(name, func(t *testing.T) {
			inShardWithFile(t, options{preferred: new(A)}, func(s *shard, file string) {
				a, b := s.backup(A), s.backup(B)
				s.save(x.with(1))
				time.Sleep(time.Second)
				s.crash(C)
				s.writeUntilRecorded(file)
				s.restore(A, a)
				s.restore(B, b)
				if s.restartWriterWith(file); isServerLate {
					s.impose(false, func(r route) bool { return r.method == wire.LastSaved })
				} else {
					s.impose(false, func(r route) bool { return r.method == wire.HoldsSaved })
				}
				s.start(A, B, C)
				s.requireOneOverride()
			})
		})
	}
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
	inShardWithFile(t, options{}, func(s *shard, _ string) {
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

func TestABusyServerRecordsWhatASlowReplicaLacks(t *testing.T) {
	inShardWithFile(t, options{preferred: new(A)}, func(s *shard, file string) {
		s.isolate(C)
		for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(100 * time.Millisecond) {
			s.must(s.writers[1].Probe(s.t.Context()))
			// These are the receipts of a leader whose third replica still answers.
			s.writers[0].Floors().Raise(A, s.topology.Placement().Residue(0), wire.Receipt{Position: wire.Position(s.raftStatus(A).Commit)})
		}
		_, err := os.Stat(file)
		s.must(err)
	})
}

func TestALossRightAfterTheThirdReplicasCrashIsNoticed(t *testing.T) {
	inShardWithFile(t, options{}, func(s *shard, file string) {
		s.crash(C)
		s.loseWhatCMisses(0)
		s.restartWriterWith(file)
		s.impose(false, func(r route) bool { return r.method == wire.LastSaved })
		s.requireLossToBeNoticed()
	})
}

func TestALossRightAfterTheThirdReplicaFallsSilentIsNoticed(t *testing.T) {
	knownbug.Expect(t, unnoticedLoss, func(t *testing.T) {
		inShardWithFile(t, options{preferred: new(A)}, func(s *shard, file string) {
			s.isolate(C)
			s.loseWhatCMisses(0)
			s.healAll()
			s.restartWriterWith(file)
			s.requireLossToBeNoticed()
		})
	})
}
