package replica

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/storage/replica/scrub"
)

func TestKnownDamageOutlastsARestart(t *testing.T) {
	inShard(t, options{limits: tinyLimits}, func(s *shard) {
		paths := s.sealDay(newMeterDay(daysAgo(10), 20, 50), A, B, C)
		s.fill("later", 30) // so that no log holds the day
		s.flush(A, B, C)
		s.stop(C)
		s.awaitFence(C)
		for _, replica := range []int{A, B} {
			s.damage(replica, paths[replica], 10, 1)
		}
		time.Sleep(2 * scrub.MinRest)
		s.await("damaged", func() bool { return s.status(A).DamagedFiles > 0 && s.status(B).DamagedFiles > 0 })

		s.stop(A)
		s.start(A)
		for range 500 {
			if status := s.status(A); status.Ready {
				s.t.Fatalf("only C has the day, but A has forgotten its damage: %+v", status)
			}
			time.Sleep(10 * time.Millisecond)
		}

		s.start(C)
		s.awaitReady(A, B, C)
		time.Sleep(time.Second)
		s.crash(A)
		s.start(A)
		if s.awaitReady(A); s.live(A).damages.Load() > 0 {
			s.t.Error("A remembers damage that was mended")
		}
	})
}
