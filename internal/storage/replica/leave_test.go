package replica

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// The lift of that fence would need the replica that has stopped.
func TestAStopFencesNoPeerThatTheOtherReplicaReaches(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for name, between := range map[string]func(s *shard, heal func()){
		"the cut stands": func(*shard, func()) {},
		"it has healed":  func(_ *shard, heal func()) { heal() },
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(10) {
				inShard(t, options{seed: seed, syncTime: 5 * time.Millisecond}, func(s *shard) {
					s.save(x.with(1))
					leader, stopped, slow := s.leader()
					s.machines[slow].faults.slowSync.Store(int64(20 * time.Millisecond))
					heal := s.cut(s.machines[stopped].node, s.machines[slow].node)
					time.Sleep(noticeTime + time.Duration(seed)*time.Second)
					between(s, heal)
					s.stop(stopped)
					if s.status(leader).Fenced == s.machines[slow].node.Name {
						s.t.Error("the replica that stays is fenced")
					}
					s.save(y.with(2))
					s.expect(values{x: 1, y: 2}, leader, slow)
				})
			}
		})
	}
}

func TestALeaderThatStopsFencesNoPeerThatTheOtherFollowerReaches(t *testing.T) {
	long.Only(t)
	inShard(t, options{syncTime: 5 * time.Millisecond}, func(s *shard) {
		s.save(x.with(1))
		leader, second, third := s.leader()
		s.cut(s.machines[leader].node, s.machines[third].node)
		s.stop(leader)
		s.save(y.with(2))
		s.expect(values{x: 1, y: 2}, second, third)
	})
}

func TestAStopWaitsForTheLiftOfAFence(t *testing.T) {
	long.Only(t)
	for seed := range uint64(10) {
		inShard(t, options{seed: seed, syncTime: 5 * time.Millisecond}, func(s *shard) {
			s.save(x.with(1))
			leader, stopped, fenced := s.leader()
			heal := s.fenceBehindACut(leader, fenced)
			s.machines[fenced].faults.slowSync.Store(int64(20 * time.Millisecond))
			s.await("calling it", func() bool { return s.live(leader).session.Load().view.Load().away[fenced] != nil })
			heal()
			s.stop(stopped)
			s.save(y.with(2))
			s.requireNoReseed(leader)
		})
	}
}

// Such a device still takes writes into the page cache.
func TestAnIdleReplicaNoticesThatItsSyncsHang(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(x.with(1))
		s.flush(A, B, C)
		_, restarted, hung := s.leader()
		var syncs stall
		syncs.begin()
		defer syncs.end()
		s.machines[hung].intercept(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
				syncs.pass()
			}
			return nil
		})
		time.Sleep(3 * greetEvery)
		if status := s.status(hung); status.Ready || s.status(raft.Third(restarted, hung)).Fenced == "" {
			s.t.Errorf("it says %+v, in\n%s", status, s.describe())
		}
		s.crash(restarted)
		s.start(restarted)
		s.save(y.with(2))
	})
}

func TestAReplicaThatHasLeftHasFlushedAndStillAnswersScans(t *testing.T) {
	inShard(t, options{limits: roomyLimits}, func(s *shard) {
		s.crash(C)
		s.save(x.with(1))
		saved := s.status(A).Applied
		s.expect(values{x: 1}, A)
		s.live(A).Leave()
		if durable := s.live(A).session.Load().store.Load().Durable(); durable < max(saved, 1) || s.read(A, 0) == nil {
			s.t.Errorf("its store is durable through entry %d of %d, and it shows %v", durable, saved, s.read(A, 0))
		}
	})
}
