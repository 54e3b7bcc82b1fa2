package replica

import (
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/write"
)

func TestADeletedSampleDoesNotReturnWithAReplicaThatWasAway(t *testing.T) {
	inShard(t, options{limits: tinyLimits}, func(s *shard) {
		s.save(x.with(1))
		s.expect(values{x: 1}, C)
		s.flush(C)
		s.crash(C)
		s.must(s.writers[0].Delete(s.t.Context(), deletion("x", 0, 5000)))
		written := s.fill("later", 30)
		s.flush(A, B)
		s.start(C)
		s.await("readable", func() bool { return s.read(C, 0) != nil })
		if shown := s.read(C, 0).values; !maps.Equal(shown, written) || s.count(wire.Snapshot) == 0 {
			s.t.Errorf("after %d calls for a snapshot, the replica first shows %v", s.count(wire.Snapshot), shown)
		}
	})
}

func TestAReplicaThatMissedAnEditFetchesItForAReader(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(x.with(1))
		leader, second, third := s.leader()
		s.expect(values{x: 1}, third)
		s.cut(s.machines[leader].node, s.machines[third].node)
		s.must(s.writers[0].Delete(s.t.Context(), deletion("x", 0, 5000)))
		s.crash(leader)
		edit := s.read(second, 0).edit
		if stale := s.read(third, 0); stale.edit >= edit {
			s.t.Fatalf("the replica has not missed the edit: %+v", stale)
		}
		if shown := s.read(third, edit); shown == nil || shown.edit != edit || len(shown.values) > 0 {
			s.t.Errorf("asked for edit %d, the replica shows %+v", edit, shown)
		}
	})
}

func TestADeposedLeadersNewSeriesTakesNoNumber(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(x.with(1))
		leader, second, third := s.leader()
		heals := []func(){
			s.cut(s.machines[leader].node, s.machines[second].node),
			s.cut(s.machines[leader].node, s.machines[third].node),
			s.cut(s.topology.Tier(1)[0], s.machines[second].node), s.cut(s.topology.Tier(1)[0], s.machines[third].node),
		}
		if _, err := s.writers[0].Write(s.t.Context(), []write.Series{y.with(2)}); err == nil {
			s.t.Fatal("a leader saved a write alone")
		}
		time.Sleep(time.Minute)
		_, err := s.writers[1].Write(s.t.Context(), []write.Series{z.with(3)})
		s.must(err)
		for _, heal := range heals {
			heal()
		}
		s.save(point{"z", 2000}.with(4), point{"y", 2000}.with(5))
		s.expect(values{x: 1, z: 3, {"z", 2000}: 4, {"y", 2000}: 5}, A, B, C)
	})
}

func TestAWriteThatIsTriedAgainDoesNotUndoADeletion(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(point{"x", 9000}.with(9))
		leader, _, _ := s.leader()
		heal := s.impose(false, func(r route) bool { return r.to == s.topology.Tier(1)[0] })
		failed := make(chan error)
		go func() {
			_, err := s.writers[0].Write(s.t.Context(), []write.Series{x.with(1)})
			failed <- err
		}()
		s.expect(values{x: 1, {"x", 9000}: 9}, leader)
		s.must(s.writers[1].Delete(s.t.Context(), deletion("x", 0, 5000)))
		s.crash(leader)
		s.start(leader)
		heal()
		if err := <-failed; err == nil || !strings.Contains(err.Error(), "deletion") {
			s.t.Errorf("the write ended with %v", err)
		}
		s.expect(values{{"x", 9000}: 9}, A, B, C)
	})
}

// A refusal says that a sample is not saved. But its first copy was, and readers may have seen it.
func TestAWriteThatIsTriedAgainIsNotRefusedForItsOwnReplacement(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(point{"x", 9000}.with(9))
		leader, _, _ := s.leader()
		heal := s.impose(false, func(r route) bool { return r.to == s.topology.Tier(1)[0] })
		var writer sync.WaitGroup
		writer.Go(func() {
			if result, err := s.writers[0].Write(s.t.Context(), []write.Series{x.with(1)}); err == nil {
				s.t.Errorf("the write ended with %v", result)
			}
		})
		s.expect(values{x: 1, {"x", 9000}: 9}, leader)
		_, err := s.writers[1].Replace(s.t.Context(), []write.Series{x.with(2)})
		s.must(err)
		s.crash(leader)
		s.start(leader)
		heal()
		writer.Wait()
		s.expect(values{x: 2, {"x", 9000}: 9}, A, B, C)
	})
}

// No edit can have caused that refusal, so it is as true of a repeat as of a first attempt.
func TestAWriteThatIsTriedAgainIsRefusedForItsAgeBesideEdits(t *testing.T) {
	inShard(t, options{retention: kept}, func(s *shard) {
		recent, old := point{"x", daysAgo(0)}, point{"x", daysAgo(12)}
		s.save(recent.with(1))
		s.await("past the cutoff", func() bool { return s.status(s.leading()).Cutoff > old.time })
		leader, _, _ := s.leader()
		heal := s.impose(false, func(r route) bool { return r.to == s.topology.Tier(1)[0] })
		var writer sync.WaitGroup
		writer.Go(func() {
			if result, err := s.writers[0].Write(s.t.Context(), []write.Series{old.with(1)}); result.Expired != 1 {
				s.t.Errorf("the write ended with %v, %v", result, err)
			}
		})
		time.Sleep(100 * time.Millisecond)
		_, err := s.writers[1].Replace(s.t.Context(), []write.Series{recent.with(2)})
		s.must(err)
		s.crash(leader)
		s.start(leader)
		heal()
		writer.Wait()
	})
}
