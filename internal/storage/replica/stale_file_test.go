package replica

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/storage/heal"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// restartSparesWith gives all machines but the founders another retention in their files.
func (f *family) restartSparesWith(retention time.Duration) {
	for _, i := range f.all()[raft.Size:] {
		f.stop(i)
		f.machines[i].retention = retention
		f.start(i)
		f.pass(5 * time.Second)
	}
	f.pass(3 * greetEvery)
}

func TestSparesWithAStaleRetentionExpireNothingUntilTheirFilesChange(t *testing.T) {
	t.Parallel()
	inFamily(t, func(f *family) {
		for _, name := range seriesNames {
			p := point{name, daysAgo(20)}
			f.save(p.with(1))
			f.saved[p] = 1
		}
		f.restartSparesWith(7 * day)
		f.must(f.give(heal.Drain, A, B))
		f.awaitMoves("drained", func() bool { return f.holders(0)[A] != A && f.holders(0)[B] != B && f.isWhole(0) })
		f.arm()()
		f.expectHalves()
		f.restartSparesWith(7 * day)
		f.expectHalves()

		f.restartSparesWith(8 * day)
		for shard := range 2 {
			if cutoff := f.status(f.holders(shard)[A]).Cutoff; cutoff != daysAgo(8) {
				f.t.Errorf("after the files have changed, shard %d has the cutoff %v", shard, time.UnixMilli(cutoff))
			}
		}
	})
}
