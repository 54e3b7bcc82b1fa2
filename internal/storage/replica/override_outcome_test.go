package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/storage/override"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/recovery"
)

// expectOverrideToFail overrides, and checks whether the command would fail, whatever it had done for other shards.
func (s *shard) expectOverrideToFail(want bool) {
	s.t.Helper()
	verdicts := s.overrideVerdicts()
	if failed := slices.ContainsFunc(verdicts, func(v override.Verdict) bool { return v.Failed }); failed != want {
		s.t.Errorf("the override has failed: %t, by %+v", failed, verdicts)
	}
}

func TestAnOverrideFailsIfItLeavesAShardWaiting(t *testing.T) {
	long.Only(t)
	cutFromRoot := func(s *story) { s.cut(s.topology.Tier(1)[0], s.machines[C].node) }
	restartApartFromC := func(s *story, apart ...int) {
		s.crash(A, B)
		for _, i := range apart {
			s.cut(s.machines[i].node, s.machines[C].node)
		}
		s.start(A, B)
	}
	for name, test := range map[string]struct {
		trouble func(*story)
		fails   bool
	}{
		"one replica is left":                  {func(s *story) { s.crash(B, C) }, true},
		"two wait for one that runs":           {func(s *story) { restartApartFromC(s, A, B) }, true},
		"one that is needed cannot be reached": {func(s *story) { cutFromRoot(s); s.loseAllDisks() }, true},
		"two serve, and one is down":           {func(s *story) { s.crash(C) }, false},
		"two serve, and one cannot be reached": {cutFromRoot, false},
		"the shard is reseeded":                {(*story).loseAllDisks, false},
	} {
		t.Run(name, func(t *testing.T) {
			inStory(t, options{}, func(s *story) {
				test.trouble(s)
				time.Sleep(noticeTime)
				s.expectOverrideToFail(test.fails)
			})
		})
	}
}

func TestAnOverrideFailsUntilAFoundingIsChosen(t *testing.T) {
	long.Only(t)
	inFoundedAgain(t, func(c *cluster, first []*vfs.MemFS, _ values) {
		c.mount(first, first, A, B, C)
		c.pass(time.Minute)
		c.expectOverrideToFail(true)
		c.keep = override.KeepFirst
		c.expectOverrideToFail(false)
	})
}

// Once the map is rebuilt, the empty disks hear of the first override, and each restarts to join its history.
// Until then their requests must not overtake the rebuilding.
func TestOneOverrideSufficesWhenAllDisksAreLostAgain(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for seed := range uint64(12) {
		inStory(t, options{seed: seed, syncTime: time.Second}, func(s *story) {
			s.setMaxDelay(30 * time.Millisecond)
			for range 2 {
				s.loseAllDisks()
				time.Sleep(5*s.syncTime + time.Duration(seed)*recovery.PollEvery/12)
				s.mustOverride()
				s.awaitReady(A, B, C)
				time.Sleep(time.Minute) // for the roots to get a copy of the map
			}
		})
	}
}

// overrideUntilItsFreeze starts an override, and holds its first freezes. finish lets it go on, and reports whether it is taken.
func (s *story) overrideUntilItsFreeze() (finish func() bool) {
	deliver := s.impose(true, func(r route) bool { return r.method == override.FreezeCall })
	freezes, isTaken := s.count(override.FreezeCall), make(chan bool)
	go func() { isTaken <- s.override() }()
	s.awaitEvery(time.Millisecond, "freezing", func() bool { return s.count(override.FreezeCall) > freezes })
	return func() bool { deliver(); return <-isTaken }
}

func TestAVoidedOverrideDoesNotWaitForItsOwnFreeze(t *testing.T) {
	inStory(t, options{}, func(s *story) {
		s.loseAllDisks()
		finish := s.overrideUntilItsFreeze()
		_, err := s.roots[1].Do(s.t.Context(), placer.Request{Voids: true})
		s.must(err)
		if began := time.Now(); !finish() || time.Since(began) >= recovery.FreezeTimeout {
			s.t.Errorf("the override ends after %v", time.Since(began))
		}
		s.awaitReady(A, B, C)
	})
}

func TestAnOverrideFreezesNoReplicaThatHasYetToHearOfTheLast(t *testing.T) {
	inStory(t, options{}, func(s *story) {
		s.loseAllDisks()
		s.mustOverride()
		s.awaitReady(A, B, C)
		time.Sleep(time.Minute) // for the roots to get a copy of the map

		historyOf := func(replica int) raft.HistoryID { return s.live(replica).session.Load().view.Load().History.ID }
		last := historyOf(A)

		s.loseAllDisks()
		finish := s.overrideUntilItsFreeze()
		for _, replica := range []int{A, B, C} {
			if historyOf(replica) != last {
				s.t.Errorf("replica %d is frozen before it has joined the last history", replica)
			}
		}
		if !finish() {
			s.t.Fatal("the override is not taken")
		}
		s.awaitReady(A, B, C)
	})
}

func TestAnOverrideOutlastsARestartAtItsFreeze(t *testing.T) {
	inStory(t, options{}, func(s *story) {
		s.loseAllDisks()
		deliver := s.impose(true, func(r route) bool { return r.method == override.FreezeCall })
		isTaken := make(chan bool)
		go func() { isTaken <- s.override() }()
		s.awaitEvery(time.Millisecond, "freezing", func() bool { return s.count(override.FreezeCall) > 0 })
		s.crash(C)
		deliver()
		time.Sleep(time.Second)
		if s.start(C); !<-isTaken {
			s.t.Fatal("the override is not taken")
		}
		s.awaitReady(A, B, C)
	})
}
