package replica

import (
	"encoding/json"
	"errors"
	"maps"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/storage/replica/wal"
)

// override waits until a replica is blocked, and overrides that.
func (s *shard) override(replica int) {
	s.t.Helper()
	time.Sleep(2 * maxPause) // so that it has asked every peer that runs
	s.await("blocked", func() bool { return s.status(replica).Blocked })
	if reply, err := s.live(replica).override(s.topology.Tier(1)[0], struct{}{}); err != nil || !reply.Taken {
		s.t.Fatalf("%s answers the override with %+v, %v", letter(replica), reply, err)
	}
}

// loseWrites leaves 20 saved writes only in the store of one replica, whose log is gone. The next has a blank disk,
// and the third has only x. All three are down.
func (s *shard) loseWrites() (ahead, blank, behind int) {
	s.save(x.with(1))
	ahead, blank, behind = s.leader()
	s.expect(values{x: 1}, behind)
	s.crash(behind)
	s.awaitFence(behind)
	s.fill("lost", 20)
	s.flush(ahead, blank)
	s.crash(ahead)
	s.must(s.machines[ahead].disk.RemoveAll("/data/log"))
	s.wipe(blank)
	return ahead, blank, behind
}

func TestAStoreThatIsAheadOfAnOverrideIsSetAside(t *testing.T) {
	for name, overrideIt := range map[string]func(s *shard, ahead, blank int){
		"it takes the override": func(s *shard, ahead, _ int) { s.override(ahead) },
		"its peer does":         func(s *shard, _, blank int) { s.override(blank) },
		"it is away until the log has passed it": func(s *shard, ahead, blank int) {
			s.override(blank)
			s.awaitReady(blank)
			s.crash(ahead)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(5) {
				inShard(t, options{seed: seed}, func(s *shard) {
					ahead, blank, _ := s.loseWrites()
					s.start(A, B, C)
					overrideIt(s, ahead, blank)
					if name == "it takes the override" { // the same consent covers its blank disk
						s.awaitReady(ahead)
					}
					s.awaitReady(blank)
					written := s.fill("fresh", 40)
					written[x] = 1
					s.start(ahead)
					s.expect(written, A, B, C)
					if !s.has(ahead, overriddenDir+"/"+storeDir) {
						s.t.Error("the only store with the lost writes is gone")
					}
				})
			}
		})
	}
}

func TestADiskFromBeforeAnOverrideIsSetAsideAndRefilled(t *testing.T) {
	for _, later := range []int{1, 40} { // the new log is shorter than the old one, or longer
		inShard(t, options{}, func(s *shard) {
			leader, second, third := s.leader()
			heal := s.cut(s.machines[leader].node, s.machines[third].node)
			s.cut(s.machines[second].node, s.machines[third].node)
			s.fill("lost", 20)
			s.end(leader, 100)
			before := s.backup(leader)
			s.wipe(leader, second)
			heal()
			s.healAll()
			s.start(leader, second)
			s.override(second)
			s.awaitReady(A, B, C)
			written := s.fill("fresh", later)

			for _, kept := range []string{"/log", "/log.2"} {
				s.restore(leader, before)
				if kept == "/log.2" { // what an earlier time left
					s.must(s.machines[leader].disk.MkdirAll("/data/"+overriddenDir+"/log", 0o750))
				}
				s.start(leader)
				s.awaitReady(leader)
				maps.Copy(written, s.fill("fresh", 1))
				s.expect(written, A, B, C)
				if time.Sleep(10 * time.Minute); !s.has(leader, overriddenDir+kept+"/state") {
					s.t.Errorf("the old disk is not kept as %s", kept)
				}
			}
		})
	}
}

func TestAnOverrideGivesUpNoPeerThatHasJustReturned(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(x.with(1))
		s.expect(values{x: 1}, C)
		s.wipe(A, B)
		s.isolate(C)
		s.start(A, B)
		s.await("blocked", func() bool { return strings.Contains(s.status(A).Waiting, "waits for storage-0-c (") })
		s.healAll()
		if reply, err := s.live(A).override(s.topology.Tier(1)[0], struct{}{}); err != nil || reply.Taken {
			s.t.Errorf("the override gives %+v, %v", reply, err)
		}
		s.override(A)
		s.expect(values{x: 1}, A, B, C)
	})
}

func TestAStoreAloneFromBeforeAnOverrideIsSetAside(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		ahead, blank, _ := s.loseWrites()
		before := s.backup(ahead)
		s.start(A, B, C)
		s.override(blank)
		s.awaitReady(A, B, C)
		written := s.fill("fresh", 40)
		written[x] = 1
		s.crash(ahead)
		s.replaceFolder(ahead, storeDir, before)
		s.start(ahead)
		s.expect(written, A, B, C)
		if !s.has(ahead, storeDir+"/"+eraFile(1)) {
			s.t.Error("broken promise: the new store does not name its era, and would be set aside too")
		}
	})
}

// Its peers may learn only later that an override has given up what that store holds.
func TestAReplicaThatHasLostItsLogLendsNoCopyOfItsStore(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		ahead, blank, behind := s.loseWrites()
		s.start(A, B, C)
		s.await("blocked", func() bool { return s.status(blank).Blocked })
		request, err := json.Marshal(snapshotRequest{ID: 1, Bytes: 100})
		s.must(err)
		for source, lends := range map[int]bool{ahead: false, behind: true} {
			_, err := s.live(source).session.Load().answerSnapshot(s.t.Context(), blank, request)
			if lends != (err == nil) {
				s.t.Errorf("%s answers %v, and should lend: %t", letter(source), err, lends)
			}
		}
	})
}

// The log learns of the override, and names the store's era, in several writes. A crash may part them.
func TestAStoreFromBeforeAnOverrideIsSetAsideBesideALogThatNamesNoEra(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		ahead, blank, _ := s.loseWrites()
		before := s.backup(ahead)
		s.start(A, B, C)
		s.override(blank)
		s.awaitReady(A, B, C)
		written := s.fill("fresh", 40)
		written[x] = 1
		s.expect(written, A, B, C)
		s.crash(ahead)

		m := s.machines[ahead]
		log, _, err := wal.Open(logOptions(m.disk, s.topology, m.node))
		s.must(err)
		s.must(errors.Join(log.SetStoreEra(0), log.Close()))
		s.replaceFolder(ahead, storeDir, before)
		s.start(ahead)
		s.expect(written, A, B, C)
	})
}
