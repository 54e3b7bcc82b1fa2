package replica

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/write"
)

// The deletion is not sent again, so no later edit shields the sample from it.
func TestAWithdrawnDeletionFromAServerThatWasCutOffErasesNothing(t *testing.T) {
	for name, hold := range map[string]bool{"its call arrives late": true, "it repeats its lost call": false} {
		t.Run(name, func(t *testing.T) {
			inShard(t, options{seed: 1}, func(s *shard) {
				s.save(x.with(1))
				s.must(s.writers[1].Delete(s.t.Context(), deletion("y", 0, 0))) // so that it knows the leader and the last edit
				cutOff := s.topology.Tier(1)[1]
				heal := s.impose(hold, func(r route) bool { return r.from == cutOff })
				ended := make(chan error, 1)
				go func() {
					ended <- s.writers[1].Delete(write.WithAttempt(s.t.Context(), nthAttempt(0)), deletion(x.series, 0, x.time+1))
				}()
				time.Sleep(100 * time.Millisecond)

				s.must(s.writers[0].Withdraw(s.t.Context(), nthAttempt(0)))
				later := point{x.series, x.time + 1}
				s.save(later.with(2))
				heal()
				if err := <-ended; !errors.Is(err, write.ErrWithdrawn) {
					s.t.Errorf("the withdrawn deletion ended with %v", err)
				}
				synctest.Wait()
				s.expect(values{x: 1, later: 2}, A, B, C)
			})
		})
	}
}
