package replica

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
)

func TestNoReplicaGetsBackWhatAnOverrideOfDamageGaveUp(t *testing.T) {
	for name, replace := range map[string]func(s *shard, replica int){
		"empty disks": func(s *shard, replica int) { s.wipe(replica) },
		"own disks":   func(*shard, int) {},
	} {
		t.Run(name, func(t *testing.T) {
			inShard(t, options{}, func(s *shard) {
				want, day := s.loseEverywhere()
				for i := range s.machines {
					if reply, err := s.live(i).override(s.topology.Tier(1)[0], wire.OverrideRequest{}); err != nil || !reply.Taken {
						s.t.Fatalf("%s answers an override with %+v, %v", letter(i), reply, err)
					}
				}
				s.awaitWhole(want, A, B, C)
				estimate := point{"meter0000", day[0].Times[3]}
				s.save(estimate.with(-1))
				want[estimate] = -1
				s.crash(A, B, C)
				s.start(A, B, C)
				s.awaitWhole(want, A, B, C)
				for i := range s.machines {
					s.crash(i)
					replace(s, i)
					s.start(i)
					s.awaitReady(i)
					time.Sleep(time.Second)
					s.expect(want, i)
					if s.live(i).LastLoss() == 0 {
						s.t.Errorf("%s does not know of the loss", letter(i))
					}
				}
			})
		})
	}
}
