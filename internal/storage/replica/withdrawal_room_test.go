package replica

import (
	"fmt"
	"testing"

	"kestrelgrid.example/sluice/internal/model/withdrawal"
)

func TestWithdrawalsLeaveFullDisksRoomForADeletion(t *testing.T) {
	inShard(t, options{limits: tinyLimits}, func(s *shard) {
		s.save(x.with(1), y.with(2))
		s.must(s.writers[0].Withdraw(s.t.Context(), withdrawal.Attempt{Hash: 1}))
		for _, m := range s.machines {
			m.fill(true)
		}
		taken := 0
		for ; ; taken++ {
			attempt, err := withdrawal.Parse(fmt.Sprint("attempt ", taken))
			s.must(err)
			if s.writers[0].Withdraw(s.t.Context(), attempt) != nil {
				break
			}
		}
		if taken == 0 {
			s.t.Error("a full shard takes no withdrawal at all")
		}
		s.must(s.writers[0].Delete(s.t.Context(), deletion("x", 0, 5000)))
		s.expect(values{y: 2}, A, B, C)
	})
}
