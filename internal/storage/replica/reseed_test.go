package replica

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// breakThePair leaves A as the only one that runs of a pair with B. C lacks their last writes.
func (s *story) breakThePair() {
	s.crash(C)
	s.awaitFence(C)
	s.write("pair", 12, A, B)
	s.crash(B)
}

// standIn has C take the place of B, with no operator.
func (s *story) standIn() {
	s.breakThePair()
	s.start(C)
	s.write("stood in", 3, A, C)
}

func TestAReplicaThatStandsInLosesNothing(t *testing.T) {
	long.Only(t)
	forEach(t, map[string]func(*story){
		"the absent one returns":  func(*story) {},
		"after a power cut":       func(s *story) { s.crash(A, C) },
		"it has lost its log":     func(s *story) { s.replaceFolder(B, datadir.LogDir, nil) },
		"it has gone back a step": func(s *story) { s.restore(B, s.first[B]) },
		"it stands in itself":     func(s *story) { s.crash(A); s.start(B); s.write("again", 3, B, C) },
	}, func(s *story, then func(*story)) {
		s.standIn()
		then(s)
		if s.finish(raft.None); s.live(B).LastLoss() > 0 {
			s.t.Error("the shard tells of a loss")
		}
	})
}

// On a large shard a replay takes half a minute, and all replicas would need it at once.
func TestAStandInCostsNoReplay(t *testing.T) {
	inStory(t, options{}, func(s *story) {
		s.breakThePair()
		before := s.live(A).session.Load()
		opened := before.store.Load()
		s.start(C)
		s.write("stood in", 3, A, C)
		if after := s.live(A).session.Load(); after == before || after.store.Load() != opened {
			s.t.Error("the seed has not gone on with its open store in a new history")
		}
		s.finish(raft.None)
	})
}

// The power of each replica that takes part fails at each of its syncs in turn.
func TestAReseedOutlastsACrashAtAnyStep(t *testing.T) {
	long.Only(t)
	type reseed struct {
		limits                  limits
		prepare, begin, recover func(*story)
	}
	for name, r := range map[string]reseed{
		"a replica stands in": {
			prepare: func(s *story) { s.breakThePair(); s.start(C) },
			begin:   func(*story) {},
			recover: func(s *story) { s.start(A, B, C) },
		},
		"an override": {
			limits: tinyLimits, // so that C copies the store
			prepare: func(s *story) {
				s.write("more", 12, A, B, C)
				s.crash(A, B)
				s.wipe(C)
				s.start(A, C)
				time.Sleep(noticeTime)
			},
			begin:   func(s *story) { s.override() },
			recover: func(s *story) { s.start(A, C); time.Sleep(time.Minute); s.override(); s.awaitReady(A, C) },
		},
		"an override from a store alone": {
			prepare: func(s *story) {
				s.crash(A)
				s.wipe(B, C)
				s.replaceFolder(A, datadir.LogDir, nil)
				s.start(A, C)
				time.Sleep(noticeTime)
			},
			begin:   func(s *story) { s.override() },
			recover: func(s *story) { s.start(A, C); time.Sleep(time.Minute); s.override(); s.awaitReady(A, C) },
		},
	} {
		for _, victim := range []int{A, C} {
			t.Run(name+", "+letter(victim), func(t *testing.T) {
				t.Parallel()
				for sync, hasCrashed := int32(1), true; hasCrashed && !t.Failed(); sync++ {
					inStory(t, options{seed: uint64(sync), limits: r.limits}, func(s *story) {
						r.prepare(s)
						s.machines[victim].faults.doomed.Store(sync)
						r.begin(s)
						s.awaitEvery(time.Millisecond, "over", func() bool {
							return s.live(victim) == nil || s.areReady([]int{A, C}) && s.leading() != raft.None
						})
						s.machines[victim].faults.doomed.Store(0)
						hasCrashed = s.live(victim) == nil
						r.recover(s)
						s.finish(raft.None)
					})
				}
			})
		}
	}
}

func TestAReplicaSeldomCallsAPeerOfAnotherHistory(t *testing.T) {
	inStory(t, options{}, func(s *story) {
		s.standIn()
		s.crash(A, C)
		s.cutMap()
		s.start(A, B)
		time.Sleep(noticeTime)
		before := s.count(wire.Raft)
		if time.Sleep(time.Minute); s.count(wire.Raft)-before > 4*int(time.Minute/maxPause)+4 {
			s.t.Errorf("they have made %d calls in a minute", s.count(wire.Raft)-before)
		}
	})
}
