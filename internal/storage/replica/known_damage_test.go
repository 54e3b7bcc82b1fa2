package replica

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

func TestKnownDamageOutlastsARestart(t *testing.T) {
	const forgotten = "has forgotten its damage"
	knownbug.Expect(t, forgotten, func(t *testing.T) {
		inShard(t, options{limits: tinyLimits}, func(s *shard) {
			paths := s.sealDay(newMeterDay(daysAgo(10), 20, 50), A, B, C)
			s.fill("later", 30) // so that no log holds the day
			s.flush(A, B, C)
			s.stop(C)
			s.awaitFence(C)
			for _, replica := range []int{A, B} {
				s.damage(replica, paths[replica], 10, 1)
			}
			time.Sleep(2 * minRest)
			s.await("damaged", func() bool { return s.status(A).DamagedFiles > 0 && s.status(B).DamagedFiles > 0 })

			s.stop(A)
			s.start(A)
			for range 500 {
				if status := s.status(A); status.Ready {
					s.t.Fatalf("only C has the day, but A %s: %+v", forgotten, status)
				}
				time.Sleep(10 * time.Millisecond)
			}
		})
	})
}
