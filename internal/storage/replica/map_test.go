package replica

import (
	"maps"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

func TestAShardGoesOnWhileTheMapIsDown(t *testing.T) {
	inStory(t, options{}, func(s *story) {
		s.cutMap()
		for i := range raft.Size {
			s.crash(i)
			s.start(i)
			s.write("after a restart of "+letter(i), 2, A, B, C)

			s.isolate(i)
			s.awaitFence(i)
			peers := raft.Peers(i)
			s.write("without "+letter(i), 2, peers[:]...)
			s.healAll()
			s.cutMap()
			s.settle(A, B, C)
		}
	})
}

func TestAColdStartWaitsForTheMap(t *testing.T) {
	inStory(t, options{}, func(s *story) {
		heal := s.cutMap()
		s.crash(A, B, C)
		s.start(A, B, C)
		if time.Sleep(time.Minute); !s.status(A).Blocked || s.read(A, 0) != nil {
			s.t.Errorf("A does not wait: %+v", s.status(A))
		}
		heal()
		s.finish(raft.None)
	})
}

// Its replica recovers without the map, and the next empty disk would leave that no quorum.
func TestAPlacerIsEmptyUntilItHasTheMapAgain(t *testing.T) {
	inStory(t, options{}, func(s *story) {
		s.awaitPlacers()
		heal := s.cutMap()
		s.wipe(A)
		s.start(A)
		s.awaitReady(A)
		s.crash(B)
		s.start(B)
		if time.Sleep(time.Minute); !s.machines[A].lacksMap() || s.machines[B].lacksMap() {
			s.t.Error("A should lack the map, and B should not")
		}
		heal()
		s.await("given the map", func() bool { return !s.machines[A].lacksMap() })
	})
}

// Its disk may be an old copy, and readiness is leave to give the next placer one.
func TestAPlacerLacksTheMapUntilItHasAcceptedOne(t *testing.T) {
	inStory(t, options{}, func(s *story) {
		s.awaitPlacers()
		lift := s.impose(true, func(r route) bool { return r.method == "map.accept" && r.to == s.machines[B].node })
		s.restore(B, s.first[B])
		s.start(B)
		if s.awaitReady(B); !s.machines[B].lacksMap() {
			s.t.Error("B passes for a placer with the current map")
		}
		lift()
		s.await("given the map", func() bool { return !s.machines[B].lacksMap() })
	})
}

func TestAReplacedMachineThatBootsDoesNotKeepTheMap(t *testing.T) {
	inStory(t, options{}, func(s *story) {
		s.awaitPlacers()
		twin := s.startTwin(A, s.backup(A))
		if _, err := twin.placer.Change(s.t.Context(), func(m *clustermap.Map) { m.Drained = []string{"x"} }); err == nil {
			s.t.Error("its disk has counted for a round")
		}
		s.standIn() // which needs the map
	})
}

// replaceMaps cuts the power, and gives every copy of the map the place of that on another disk, or of none.
func (s *story) replaceMaps(disks [raft.Size]*vfs.MemFS) {
	s.crash(A, B, C)
	s.restartRoots()
	for i, disk := range disks {
		s.replaceFolder(i, placer.Dir, disk)
	}
}

func TestAnOverrideRebuildsALostMap(t *testing.T) {
	inStory(t, options{}, func(s *story) {
		s.replaceMaps([raft.Size]*vfs.MemFS{})
		s.start(A, B, C)
		if time.Sleep(time.Minute); !s.status(A).Blocked {
			s.t.Errorf("A does not wait: %+v", s.status(A))
		}
		s.override()
		if s.finish(raft.None); s.live(A).LastLoss() > 0 {
			s.t.Error("the shard tells of a loss")
		}
		s.standIn() // which needs the map
	})
}

// A and C have a history that the map does not know, and B one that it takes for current.
func TestAMapFromBeforeAReseedCostsNoWrite(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for name, copies := range map[string]func(*story) [raft.Size]*vfs.MemFS{
		"put back": func(s *story) [raft.Size]*vfs.MemFS { return s.first },
		"lost":     func(*story) (none [raft.Size]*vfs.MemFS) { return none },
	} {
		t.Run(name, func(t *testing.T) {
			forEach(t, map[string]func(*story){
				"a replica has stood in": (*story).standIn,
				"an override":            func(s *story) { s.giveUpB(s.crashB); s.write("new", 3, A, C) },
			}, func(s *story, reseed func(*story)) {
				reseed(s)
				s.replaceMaps(copies(s))
				s.start(A, B, C)
				if time.Sleep(time.Minute); s.read(B, 0) != nil {
					s.t.Error("the disk from before answers")
				}
				if reply, _ := s.roots[0].Do(s.t.Context(), placer.Request{}); reply.Row.Revision > 20 { // a lost map gives 0
					s.t.Errorf("the replicas that wait have changed the map %d times", reply.Row.Revision)
				}
				s.override()
				s.finish(B)
			})
		})
	}
}

// returnAfter has an override, which all disks and roots then forget. goOn starts the shard again from copies.
// When the forgotten disk returns, each side may hold the last saved write, and the shard's must stay.
func returnAfter(t *testing.T, goOn func(*story)) {
	for seed, restarted := range [][]int{nil, {A, C}} {
		inStory(t, options{seed: uint64(seed)}, func(s *story) {
			s.goOnWithout(C)
			s.writeInVain(A, B)
			forgotten := s.backup(B)
			s.crash(A, B)
			s.restartRoots()
			goOn(s)
			s.write("new", 3, A, C)
			s.restore(B, forgotten)
			s.crash(restarted...)
			s.start(A, B, C)
			time.Sleep(time.Minute)
			for i := range raft.Size {
				if shown := s.read(i, 0); shown != nil && !maps.Equal(shown.values, s.want) {
					s.t.Fatalf("%s %s", letter(i), showsTheForgotten)
				} else if s.has(i, datadir.OverriddenDir) {
					s.t.Fatalf("%s has set its disk aside", letter(i))
				}
			}
		})
	}
}

const showsTheForgotten = "shows the forgotten writes in place of the shard's"

func TestADiskThatReturnsWithAnOverrideCostsALaterOneNoWrite(t *testing.T) {
	long.Only(t)
	returnAfter(t, func(s *story) {
		s.wipe(A, B)
		s.startAndOverride(A, C)
	})
}

func TestADiskThatReturnsWithAnOverrideCostsARestoredShardNoWrite(t *testing.T) {
	long.Only(t)
	returnAfter(t, func(s *story) {
		s.restore(A, s.first[A])
		s.restore(B, s.first[B])
		s.start(A, B, C)
	})
}
