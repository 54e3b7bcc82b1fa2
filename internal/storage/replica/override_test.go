package replica

import (
	"context"
	"errors"
	"maps"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/wal"
	"kestrelgrid.example/sluice/internal/write"
)

// override waits until a replica is blocked, and overrides that.
func (s *shard) override(replica int) {
	s.t.Helper()
	time.Sleep(2 * maxPause) // so that it has asked every peer that runs
	s.await("blocked", func() bool { return s.status(replica).Blocked })
	if reply, err := s.live(replica).override(s.topology.Tier(1)[0], wire.OverrideRequest{}); err != nil || !reply.Taken {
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

// giveUpWrites is loseWrites, the loss of that store too, and an override. It returns a copy of that store's disk.
func (s *shard) giveUpWrites() (ahead int, before *vfs.MemFS, written values) {
	ahead, blank, _ := s.loseWrites()
	before = s.backup(ahead)
	s.wipe(ahead)
	s.start(A, B, C)
	s.override(blank)
	s.awaitReady(A, B, C)
	return ahead, before, values{x: 1}
}

func TestAnOverrideKeepsAStoreThatIsAheadOfEveryLog(t *testing.T) {
	for name, overrideIt := range map[string]func(s *shard, ahead, blank, behind int){
		"it takes the override": func(s *shard, ahead, _, _ int) { s.override(ahead) },
		"its peer does":         func(s *shard, _, blank, _ int) { s.override(blank) },
		"the third is given up": func(s *shard, _, blank, behind int) { s.crash(behind); time.Sleep(noticeTime); s.override(blank) },
		"it is away while the log goes on": func(s *shard, ahead, blank, _ int) {
			s.override(blank)
			s.awaitReady(blank)
			s.crash(ahead)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(5) {
				inShard(t, options{seed: seed}, func(s *shard) {
					ahead, blank, behind := s.loseWrites()
					s.start(A, B, C)
					overrideIt(s, ahead, blank, behind)
					s.awaitReady(blank)
					written := s.fill("fresh", 40)
					written[x] = 1
					for i := range int64(20) {
						written[point{"lost", i}] = float64(i)
					}
					s.start(A, B, C)
					s.expect(written, A, B, C)
					if s.has(ahead, datadir.OverriddenDir) {
						s.t.Error("the only store with the writes was set aside")
					}
				})
			}
		})
	}
}

func TestAStoreThatWasAwayAtAnOverrideIsSetAside(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		ahead, blank, behind := s.loseWrites()
		s.start(blank, behind)
		s.override(blank)
		s.override(behind)
		s.awaitReady(blank, behind)
		written := s.fill("fresh", 40)
		written[x] = 1
		s.start(ahead)
		s.expect(written, A, B, C)
		if !s.has(ahead, datadir.OverriddenDir+"/"+datadir.StoreDir) {
			s.t.Error("the only store with the lost writes is gone")
		}
	})
}

// The store that was given up is further than the shard's log, or the log has passed it.
func TestAStoreThatAnOverrideHasGivenUpWinsNoLaterOne(t *testing.T) {
	for seed := range uint64(6) {
		inShard(t, options{seed: seed}, func(s *shard) {
			ahead, before, written := s.giveUpWrites()
			maps.Copy(written, s.fill("fresh", []int{2, 40}[seed%2]))
			s.expect(written, A, B, C)
			blank := raft.Peers(ahead)[0]
			s.restore(ahead, before)
			s.replaceFolder(ahead, datadir.LogDir, nil)
			s.wipe(blank)
			s.start(ahead, blank)
			s.override(ahead)
			s.awaitReady(ahead) // the same consent covers its blank disk
			maps.Copy(written, s.fill("later", 40))
			s.expect(written, A, B, C)
			if !s.has(ahead, datadir.OverriddenDir+"/"+datadir.StoreDir) {
				s.t.Error("the store that was given up is gone")
			}
		})
	}
}

func TestAnOverrideKeepsAStoreThatAMendHasPutAhead(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		written := s.fill("x", 100)
		s.flush(A, B, C)
		_, survivor, _ := s.leader()
		peers, node := raft.Peers(survivor), s.machines[survivor].node
		s.impose(false, func(r route) bool { return r.method == wire.Raft && r.to == node })
		s.impose(false, func(r route) bool { return r.method == "reply to "+wire.Raft && r.to == node })
		s.damage(survivor, s.files(survivor, "store/*.samples")[0], 10, 1)
		replaced := point{"x", 50}
		_, err := s.writers[0].Replace(s.t.Context(), []write.Series{replaced.with(-1)})
		s.must(err)
		written[replaced] = -1
		s.await("mended from a peer that is ahead", func() bool {
			s.read(survivor, 0)
			mended := s.storeOf(survivor)
			return mended.Mended() > mended.Applied() && mended.Stats().DamagedFiles == 0
		})

		s.wipe(peers[:]...)
		s.healAll()
		s.start(peers[:]...)
		s.override(peers[0])
		s.awaitReady(A, B, C)
		maps.Copy(written, s.fill("fresh", 5))
		s.expect(written, A, B, C)
	})
}

func TestAnOverrideGivesUpNoPeerThatOthersHear(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(x.with(1))
		s.expect(values{x: 1}, C)
		s.wipe(A)
		s.cut(s.machines[A].node, s.machines[C].node)
		s.start(A)
		s.await("blocked", func() bool { return s.status(A).Blocked })
		root := s.topology.Tier(1)[0]
		roll, err := s.live(B).answerRollCall(root, struct{}{})
		s.must(err)
		reply, err := s.live(A).override(root, wire.OverrideRequest(roll))
		if err != nil || reply.Taken || reply.Waiting != "storage-0-c is running, and is not given up" {
			s.t.Errorf("the override gives %+v, %v", reply, err)
		}
	})
}

func TestAnOverrideGivesUpNoPeerThatRefusesALink(t *testing.T) {
	for _, refusal := range []error{fault.New(fault.Unavailable, "a certificate is refused").Because(fault.CertificateRefused), fault.New(fault.MemoryBudget, "too many links")} {
		inShard(t, options{}, func(s *shard) {
			s.isolate(C)
			s.wipe(A, B)
			s.start(A, B)
			s.await("blocked", func() bool { return strings.Contains(s.status(A).Waiting, "waits for storage-0-c (") })
			s.crash(C)
			refuser := s.newEndpoint(s.machines[C].node)
			for _, method := range []string{wire.Raft, wire.Identify} {
				refuser.Handle(method, func(context.Context, *topology.Node, []byte) ([]byte, error) { return nil, refusal })
			}
			s.plug(refuser.node, refuser)
			s.healAll()
			root := s.topology.Tier(1)[0]
			if roll, err := s.live(B).answerRollCall(root, struct{}{}); err != nil || !roll.Running[C] {
				s.t.Errorf("%v: the roll call gives %+v, %v", refusal, roll, err)
			}
			if reply, err := s.live(A).override(root, wire.OverrideRequest{}); err != nil || reply.Taken {
				s.t.Errorf("%v: the override gives %+v, %v", refusal, reply, err)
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
					s.must(s.machines[leader].disk.MkdirAll("/data/"+datadir.OverriddenDir+"/log", 0o750))
				}
				s.start(leader)
				s.awaitReady(leader)
				maps.Copy(written, s.fill("fresh", 1))
				s.expect(written, A, B, C)
				if time.Sleep(10 * time.Minute); !s.has(leader, datadir.OverriddenDir+kept+"/state") {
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
		if reply, err := s.live(A).override(s.topology.Tier(1)[0], wire.OverrideRequest{}); err != nil || reply.Taken {
			s.t.Errorf("the override gives %+v, %v", reply, err)
		}
		s.override(A)
		s.expect(values{x: 1}, A, B, C)
	})
}

func TestAStoreAloneFromBeforeAnOverrideIsSetAside(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		ahead, before, written := s.giveUpWrites()
		maps.Copy(written, s.fill("fresh", 40))
		s.crash(ahead)
		s.replaceFolder(ahead, datadir.StoreDir, before)
		s.start(ahead)
		s.expect(written, A, B, C)
		if !s.has(ahead, datadir.StoreDir+"/"+eraFile(raft.Era(s.status(ahead).Term))) {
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
		request := []byte(`{"ID": 1, "Bytes": 100}`)
		for source, lends := range map[int]bool{ahead: false, behind: true} {
			_, err := s.live(source).session.Load().lender.Answer(s.t.Context(), blank, request)
			if lends != (err == nil) {
				s.t.Errorf("%s answers %v, and should lend: %t", letter(source), err, lends)
			}
		}
	})
}

// The log learns of the override, and names the store's era, in several writes. A crash may part them.
func TestAStoreFromBeforeAnOverrideIsSetAsideBesideALogThatNamesNoEra(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		ahead, before, written := s.giveUpWrites()
		maps.Copy(written, s.fill("fresh", 40))
		s.expect(written, A, B, C)
		s.crash(ahead)

		m := s.machines[ahead]
		log, _, err := wal.Open(logOptions(m.disk, s.topology, m.node))
		s.must(err)
		s.must(errors.Join(log.SetStoreEra(0), log.Close()))
		s.replaceFolder(ahead, datadir.StoreDir, before)
		s.start(ahead)
		s.expect(written, A, B, C)
	})
}

func TestARefilledStoreOutlastsACrashAfterAnOverride(t *testing.T) {
	inShard(t, options{limits: tinyLimits}, func(s *shard) {
		refilled, _, written := s.giveUpWrites()
		maps.Copy(written, s.fill("fresh", 5))
		s.expect(written, refilled)
		s.crash(refilled)
		maps.Copy(written, s.fill("missed", 40))
		peers := raft.Peers(refilled)
		s.flush(peers[:]...)
		s.machines[refilled].intercept(func(op errorfs.Op) error { // as if the crash came first
			if strings.Contains(op.Path, datadir.StoreDir+"/"+eraPrefix) {
				return syscall.ENOSPC
			}
			return nil
		})
		s.start(refilled)
		s.expect(written, refilled)
		s.crash(refilled)
		if s.start(refilled); s.has(refilled, datadir.OverriddenDir) || s.count(wire.Snapshot) == 0 {
			s.t.Errorf("after %d calls for a snapshot, the store is set aside", s.count(wire.Snapshot))
		}
	})
}

// A power cut costs the survivor's log its last commits, which its store has. An older release does not tell of that.
func TestAnOverrideEndsThoughTheSurvivorsStoreIsAheadOfItsCommit(t *testing.T) {
	for _, knows := range []uint64{version3, version4} {
		inShard(t, options{knows: knows, limits: tinyLimits}, func(s *shard) {
			written := s.fill("x", 30)
			s.flush(A, B, C)
			maps.Copy(written, s.fill("y", 3))
			s.expect(written, A, B, C)
			m := s.machines[A]
			m.intercept(func(op errorfs.Op) error {
				if strings.HasSuffix(op.Path, "log/state") && op.Kind == errorfs.OpFileSyncData {
					s.plug(m.node, nil)
					m.faults.remains.CompareAndSwap(nil, survivors(m.disk, 0, 0))
				}
				return nil
			})
			s.must(s.storeOf(A).Flush(s.t.Context()))
			time.Sleep(time.Second)
			s.crash(A, C)
			m.intercept(nil)
			s.wipe(B)
			s.start(A, B)
			if v := s.live(A).session.Load().view.Load(); v.Stored <= v.Commit.Index {
				s.t.Fatalf("the store is not ahead of the commit: %+v", v.Status)
			}
			s.override(A)
			s.override(B)
			s.expect(written, A, B)
			if s.has(B, datadir.OverriddenDir) {
				s.t.Error("the copy was set aside")
			}
		})
	}
}

func TestAnOverrideIsRecordedBeforeItHasAnyEffect(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		ahead, blank, _ := s.loseWrites()
		s.wipe(ahead)
		recorded := false
		s.machines[blank].onOverride = func() error {
			time.Sleep(time.Second) // a slow disk
			for i := range s.machines {
				if raft.Era(s.live(i).session.Load().view.Load().Term) > 0 {
					t.Errorf("%s has begun the new era, which a crash would now leave without its time", letter(i))
				}
			}
			recorded = true
			return nil
		}
		s.start(A, B, C)
		time.Sleep(2 * maxPause)
		s.await("blocked", func() bool { return s.status(blank).Blocked })
		reply, err := s.live(blank).override(s.topology.Tier(1)[0], wire.OverrideRequest{})
		if err != nil || !reply.Taken || !recorded {
			t.Fatalf("got %+v, %v; recorded is %v", reply, err, recorded)
		}
		s.awaitReady(A, B, C)
	})
}
