package replica

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/write"
)

const twoSoundReplicasWait = "two sound replicas take no write"

func (s *shard) requireWritable() {
	time.Sleep(time.Minute)
	if _, err := s.writers[0].Write(s.t.Context(), []write.Series{y.with(2)}); err != nil {
		s.t.Fatalf("%s: %v", twoSoundReplicasWait, err)
	}
}

func TestAFencedReplicaThatReturnsStandsInForOneThatDies(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(x.with(1))
		s.crash(C)
		s.awaitFence(C)
		s.crash(B)
		s.start(C)
		s.requireWritable()
	})
}

func TestAFencedReplicaThatReturnsStandsInForOneWithNoRoomToCatchUp(t *testing.T) {
	inShard(t, options{limits: tinyLimits}, func(s *shard) {
		s.crash(C)
		s.awaitFence(C)
		s.fill("x", 40)
		s.flush(A, B)
		s.wipe(B)
		s.start(B)
		s.machines[B].fill(true)
		s.start(C)
		s.requireWritable()
	})
}

func TestAFencedReplicaRestartsAfterTheThirdHasDiedInTheLift(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(x.with(1))
		leader, third, fenced := s.leader()
		away := s.machines[fenced].node
		heal := s.impose(false, func(r route) bool { return r.from == away || r.to == away })
		s.awaitFence(fenced)
		time.Sleep(time.Second)
		session, dying := s.live(leader).session.Load(), s.machines[third].node
		before := session.view.Load().Last.Index
		s.impose(false, func(r route) bool {
			return (r.from == dying || r.to == dying) && session.view.Load().Last.Index > before
		})
		heal()
		time.Sleep(time.Minute)
		s.stop(fenced)
		s.start(fenced)
		if time.Sleep(time.Minute); s.read(fenced, 0) == nil {
			s.t.Error("the fenced replica answers no read")
		}
		s.requireWritable()
	})
}

func TestAReplicaRestartsOnItsOwnDiskBesideADeadOne(t *testing.T) {
	knownbug.Expect(t, twoSoundReplicasWait, func(t *testing.T) {
		inShard(t, options{}, func(s *shard) {
			s.save(x.with(1))
			s.crash(C, A) // before C is fenced
			s.start(A)
			s.requireWritable()
		})
	})
}
