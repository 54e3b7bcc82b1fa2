package replica

import (
	"maps"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/write"
)

// Each lets C fetch what only its peers have, and returns the operation that comes before its store has that.
var borrowings = map[string]func(s *shard, written values) (last func(errorfs.Op) bool){
	"a refill": func(s *shard, written values) func(errorfs.Op) bool {
		s.leaveCBehind(written)
		return func(op errorfs.Op) bool {
			return op.Kind == errorfs.OpRemoveAll && strings.HasSuffix(op.Path, "/"+datadir.StoreDir)
		}
	},
	"a mend": func(s *shard, written values) func(errorfs.Op) bool {
		s.flush(A, B, C)
		node := s.machines[C].node
		s.impose(false, func(r route) bool { return strings.HasSuffix(r.method, wire.Raft) && r.to == node })
		_, err := s.writers[0].Replace(s.t.Context(), []write.Series{x.with(-1)})
		s.must(err)
		written[x] = -1
		s.damage(C, s.files(C, "store/*.samples")[0], 10, 1)
		return func(op errorfs.Op) bool {
			return (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && strings.HasSuffix(op.Path, ".samples")
		}
	},
}

// C's disk is slow to take what it has fetched. Meanwhile its peers lose theirs, and an operator overrides.
func TestAnOverrideWaitsForWhatAStoreIsAboutToGet(t *testing.T) {
	for name, begin := range borrowings {
		for seed := range uint64(8) {
			t.Run(name, func(t *testing.T) {
				inShard(t, options{seed: seed, limits: tinyLimits, preferred: new(A)}, func(s *shard) {
					written := values{x: 1}
					s.save(x.with(1))
					s.await("led by A", func() bool { return s.leading() == A })
					s.expect(written, A, B, C)
					isLast, resumed := begin(s, written), make(chan struct{})
					var isHeld atomic.Bool
					s.machines[C].intercept(func(op errorfs.Op) error {
						if isLast(op) && !isHeld.Swap(true) {
							<-resumed
						}
						return nil
					})
					s.start(C)
					s.await("held up", func() bool { s.read(C, 0); return isHeld.Load() })
					time.AfterFunc(time.Minute, func() { close(resumed) })
					s.wipe(A, B)
					s.healAll()
					s.start(A)
					time.Sleep(noticeTime)
					if seed%4 > 0 { // C then takes it too, before or after it hears of it from A
						go func() { _, _ = s.live(C).override(s.topology.Tier(1)[0], wire.OverrideRequest{}) }()
					}
					_, err := s.live(A).override(s.topology.Tier(1)[0], wire.OverrideRequest{})
					s.must(err)
					time.Sleep(2 * time.Minute)
					s.start(B)
					s.awaitReady(A, B, C)
					maps.Copy(written, s.fill("fresh", 60))
					s.expect(written, A, B, C)
				})
			})
		}
	}
}
