package replica

import (
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/scrub"
	"kestrelgrid.example/sluice/internal/storage/store/repair"
)

func TestAComparisonLeavesNoKeyOnTheDisk(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inShard(t, options{}, func(s *shard) {
		// The first step ends inside the last of these days.
		for n := scrub.StepSlices; n > 1; n-- {
			s.sealDay(newMeterDay(daysAgo(10+n), 1, 1), A, B, C)
		}
		s.sealDay(newMeterDay(daysAgo(11), 3*scrub.SlicePieces, 1), A, B, C)
		saves := 0
		for range 5 * scrub.MinRest / scrub.Step {
			time.Sleep(scrub.Step)
			if slice := datadir.ReadNote[struct{ Slice *repair.Slice }](s.live(A).dir, "compare").Slice; slice != nil {
				if saves++; len(slice.After)+len(slice.Through) > 0 {
					s.t.Fatalf("the file names %v", slice)
				}
			}
		}
		if saves == 0 {
			s.t.Error("no pass was saved half done")
		}
	})
}

func TestAReplicaThatHasYetToGiveUpDamageDoesNotDiffer(t *testing.T) {
	long.Only(t)
	inShard(t, options{}, func(s *shard) {
		want, _ := s.loseEverywhere()
		release := s.impose(true, func(r route) bool { return r.method == wire.Supply })
		s.mustOverride()
		seed := s.awaitSeed()
		follower, late := raft.Peers(seed)[0], raft.Peers(seed)[1]
		heal := s.impose(false, func(r route) bool {
			return r.from == s.machines[late].node && (r.method == wire.Supply || r.method == wire.Snapshot)
		})
		release()
		s.awaitWhole(want, seed, follower)
		time.Sleep(10 * scrub.MinRest)
		if s.status(late).DamagedFiles == 0 {
			s.t.Fatal("it has mended its store, so this tests nothing")
		}
		for i := range s.machines {
			if differences := s.status(i).Differences; len(differences) > 0 {
				s.t.Errorf("%s differs %q", letter(i), differences)
			}
		}
		heal()
		s.awaitWhole(want, late)
	})
}

// Its tallies count the chunks that it cannot read, so it would vouch for those.
func TestADamagedReplicaComparesNothing(t *testing.T) {
	long.Only(t)
	inShard(t, options{}, func(s *shard) {
		s.fill("x", 30)
		s.flush(A, B, C)
		letMend := s.impose(false, func(r route) bool { return r.method == wire.Supply || r.method == wire.Snapshot })
		s.damage(A, s.files(A, "store/*.samples")[0], 0, 16)
		s.await("damaged", func() bool { return s.status(A).DamagedFiles > 0 })
		var hasCompared atomic.Bool
		s.impose(false, func(r route) bool {
			if r.from == s.machines[A].node && r.method == scrub.TallyCall {
				hasCompared.Store(true)
			}
			return false
		})
		if time.Sleep(10 * scrub.MinRest); hasCompared.Load() {
			s.t.Error("it has compared a damaged store")
		}
		letMend()
		s.await("compared", hasCompared.Load)
	})
}
