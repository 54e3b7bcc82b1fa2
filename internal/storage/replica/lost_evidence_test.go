package replica

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/write"
)

func TestAStoreWithLostWritesIsKeptWithoutItsLog(t *testing.T) {
	long.Only(t)
	t.Parallel()
	forEach(t, map[string]int{"at once": 0, "after a cold start": 1, "after many": manyRestarts}, func(s *story, restarts int) {
		s.restartAll(restarts)
		s.writeInVain(A, B, C)
		applied := s.status(C).Applied
		s.restore(C, s.goBack())
		s.replaceFolder(C, datadir.LogDir, nil)
		s.finish(C)
		s.expectKeptStore(C, applied)
	})
}

func TestAStoreWithLostWritesIsKeptWithoutItsLogAfterManyRestarts(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inStory(t, options{limits: tinyLimits}, func(s *story) {
		s.restore(C, s.goBackAndRestart())
		s.replaceFolder(C, datadir.LogDir, nil)
		s.finish(C)
	})
}

func TestAnOverrideKeepsBothSidesOfARollbackBesideALongerStoreWithoutItsLog(t *testing.T) {
	long.Only(t)
	t.Parallel()
	forEach(t, map[string]func(*story, values){
		"two logs go on": func(s *story, _ values) { s.startAndOverride(A, B, C); s.finish(C) },
		"one log is set aside": func(s *story, longer values) {
			s.wipe(B)
			s.startAndOverride(A, B, C)
			s.want = longer
			s.finish(A)
		},
		"an absent log is set aside": func(s *story, longer values) {
			s.wipe(B)
			s.startAndOverride(B, C)
			s.want = longer
			s.finish(A)
		},
	}, func(s *story, then func(*story, values)) {
		first := maps.Clone(s.want)
		s.write("longer", 150, A, B, C)
		longer := s.want
		s.want = first
		later := s.goBack()
		s.crash(A, B, C)
		s.restore(C, later)
		s.replaceFolder(C, datadir.LogDir, nil)
		then(s, longer)
	})
}

func TestADamagedLogIsKeptOnlyIfARollbackHasLostItsWrites(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for _, file := range []string{"log/*.log", "log/state"} {
		for _, goesBack := range []bool{false, true} {
			inStory(t, options{}, func(s *story) {
				written := s.fill("only in the logs", 20)
				s.crash(A, B, C)
				if goesBack {
					s.restore(C, s.goBack())
				} else {
					maps.Copy(s.want, written)
				}
				path := s.files(C, file)[0]
				if data := s.contents(C, path); file == "log/state" {
					s.damage(C, path, 0, len(data))
				} else {
					s.damage(C, path, 0, bytes.Index(data, []byte("only in the logs")))
					s.must(s.machines[C].disk.Remove(s.files(C, "log/state")[0]))
				}
				s.finish(raft.None)
				time.Sleep(10 * time.Minute)
				if isKept := s.has(C, datadir.DamagedDir); isKept != goesBack {
					s.t.Errorf("with a bad %s and a rollback %t, the log is kept: %t", file, goesBack, isKept)
				}
			})
		}
	}
}

func TestASoundStoreIsNotKeptWithoutItsLog(t *testing.T) {
	long.Only(t)
	t.Parallel()
	forEach(t, map[string]bool{"its own": false, "a refilled one": true}, func(s *story, isRefilled bool) {
		s.restartAll(2)
		if s.write("before", 50, A, B, C); isRefilled {
			s.wipe(C)
			s.start(C)
			s.settle(A, B, C)
		}
		s.crash(C)
		s.write("since", 200, A, B)
		s.replaceFolder(C, datadir.LogDir, nil)
		s.finish(raft.None)
	})
}

// cutPowerAfter saves writes that will be lost, and cuts the power before any log's state has their commit.
func (s *story) cutPowerAfter(writes int64) {
	for i := range writes {
		s.save(point{"lost", i}.with(1))
		for s.raftStatus(C).Last != s.raftStatus(A).Last || s.raftStatus(C).Last != s.raftStatus(B).Last {
			time.Sleep(100 * time.Microsecond)
		}
	}
	s.crash(A, B, C)
}

func TestADiskWithLostWritesHaltsItsShardAfterAPowerCut(t *testing.T) {
	t.Parallel()
	inStory(t, options{}, func(s *story) {
		s.cutPowerAfter(2)
		s.restore(C, s.goBack())
		s.start(C)
		s.await("halted", func() bool { return s.status(A).Halted && s.status(B).Halted && s.status(C).Halted })
	})
}

func TestTheEndOfALogIsKeptIfARollbackMayHaveLostIt(t *testing.T) {
	long.Only(t)
	t.Parallel()
	forEach(t, map[string]func(*story){
		"at once":           func(*story) {},
		"after an override": func(s *story) { s.goOnWithout(C) },
		"after a stand-in": func(s *story) {
			s.crash(B)
			s.awaitFence(B)
			s.write("as a pair", 3, A, C)
			s.crash(C)
			s.start(B)
			s.write("stood in", 3, A, B)
		},
	}, func(s *story, meanwhile func(*story)) {
		s.cutPowerAfter(1)
		later := s.goBack()
		meanwhile(s)
		s.restore(C, later)
		s.finish(raft.None)
		const kept = "/data/overridden/log/"
		names, _ := s.machines[C].disk.List(kept) // it may be missing
		if !slices.ContainsFunc(names, func(name string) bool { return bytes.Contains(s.contents(C, kept+name), []byte("lost")) }) {
			s.t.Error("the last copy of the write is gone")
		}
	})
}

func TestTheEndOfALogIsNotKeptIfItWasNeverSaved(t *testing.T) {
	long.Only(t)
	t.Parallel()
	forEach(t, map[string]bool{"an election": false, "a stand-in": true}, func(s *story, standsIn bool) {
		leader, second, third := s.leader()
		if standsIn {
			s.crash(third)
			s.awaitFence(third)
			s.write("as a pair", 1, leader, second)
		}
		node := s.machines[leader].node
		heal := s.impose(false, func(r route) bool { return r.from == node && r.to.Role == topology.Storage })
		s.dying.Go(func() { _, _ = s.writers[0].Write(s.t.Context(), []write.Series{y.with(2)}) }) // it is repeated below
		s.awaitEvery(100*time.Microsecond, "appended", func() bool { return s.raftStatus(leader).Last != s.raftStatus(leader).Commit })
		s.crash(leader)
		withTail := s.backup(leader)
		s.start(third)
		time.Sleep(time.Minute)
		s.save(y.with(2))
		s.want[y] = 2
		s.write("since", 50, second, third)
		heal()
		if s.finish(raft.None); !standsIn {
			s.restartAll(1)
			s.restore(leader, withTail)
			s.finish(raft.None)
		}
		if s.has(leader, datadir.OverriddenDir) {
			s.t.Error("it is kept for nothing")
		}
	})
}
