package replica

import (
	"fmt"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
)

// Without the fence, the replica that has stopped would wait for the absent one, or for an operator.
func TestAStopFencesAnAbsentPeerBesideASlowOne(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for name, lose := range map[string]func(s *shard, replica int){
		"killed":  func(s *shard, replica int) { s.crash(replica) },
		"cut off": func(s *shard, replica int) { s.isolate(replica) },
	} {
		for _, sync := range []time.Duration{400 * time.Millisecond, 1200 * time.Millisecond} {
			t.Run(fmt.Sprint(name, " beside syncs of ", sync), func(t *testing.T) {
				// With the later seeds, the slow one was last heard as it recovered, or misses a call during an election.
				for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 11, 29, 32, 71, 83} {
					inShard(t, options{seed: seed}, func(s *shard) {
						s.save(x.with(1))
						leader, second, third := s.leader()
						roles := [][]int{{leader, second, third}, {second, leader, third}, {second, third, leader}}[seed%3]
						stopped, slow, absent := roles[0], roles[1], roles[2]
						s.machines[slow].faults.slowSync.Store(int64(sync))
						lose(s, absent)
						s.stop(stopped)
						s.machines[slow].repair()
						s.start(stopped)
						s.awaitReady(stopped)
						s.save(y.with(2))
						s.expect(values{x: 1, y: 2}, stopped, slow)
					})
				}
			})
		}
	}
}
