package replica

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/replica/recovery"
)

func TestOneOverrideSufficesAfterWritersWereSilent(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		for era := uint64(1); era <= 2; era++ {
			s.save(x.with(1))
			s.wipe(A, B, C)
			s.restartRoots()
			answer := s.impose(false, func(r route) bool { return r.method == wire.LastSaved })
			s.start(A, B, C)
			time.Sleep(noticeTime)
			answer()
			time.Sleep(callTimeout + recovery.PollEvery)
			s.mustOverride()
			if s.awaitReady(A, B, C); s.live(A).Era() != era {
				s.t.Fatalf("override %d has begun era %d", era, s.live(A).Era())
			}
		}
		s.save(y.with(2))
	})
}
