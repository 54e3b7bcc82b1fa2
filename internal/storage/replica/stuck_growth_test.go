package replica

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/storage/replica/heir"
)

func TestAShardThatIsDownHoldsUpNoOtherSplit(t *testing.T) {
	knownbug.Expect(t, "the sound shard is not split", func(t *testing.T) {
		inShard(t, options{healAfter: time.Hour, growth: growth{2, 4}}, func(s *shard) {
			letCut := s.impose(false, func(r route) bool { return r.method == heir.HoldCall })
			s.pass(5 * time.Second)
			s.must(s.grow(4))
			s.kill(B)
			s.kill(C)
			letCut()
			if s.pass(time.Minute); s.live(D).session.Load().store.Load().Residue().Modulus == 2 {
				s.t.Error("the sound shard is not split")
			}
		})
	})
}
