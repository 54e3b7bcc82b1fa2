package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// In these tests A and B are a pair, and B is lost. The shard goes on with A and C, and saves y. On three machines that takes an
// override, and B's disk then counts as bad until B is ready again. A's disk goes back to a copy from before.

// waysToLoseB returns what may have happened to B.
func waysToLoseB() map[string]func(*shard) {
	return map[string]func(*shard){
		"B is cut off":             func(s *shard) { s.isolate(B) },
		"B is stopped":             func(s *shard) { s.crash(B) },
		"B is stopped and emptied": func(s *shard) { s.wipe(B) },
	}
}

// goOnWithoutB returns A's disk from before.
func (s *shard) goOnWithoutB(loseB func(*shard)) *vfs.MemFS {
	s.save(x.with(1))
	s.crash(C)
	s.awaitFence(C)
	time.Sleep(10 * time.Second) // the placers become a pair too
	before := s.backup(A)
	loseB(s)
	if s.start(C); s.hasThreeMachines {
		s.overrideOnceBlocked(C)
	}
	s.awaitReady(A, C)
	s.save(y.with(2))
	return before
}

// startWithoutReaching puts A on an earlier disk, and runs it beside B. The two reach none of some nodes.
func (s *shard) startWithoutReaching(diskOfA *vfs.MemFS, absent ...*topology.Node) {
	s.restore(A, diskOfA)
	s.healAll()
	s.impose(false, func(r route) bool { return slices.Contains(absent, r.from) != slices.Contains(absent, r.to) })
	if s.start(A); s.machines[B].replica == nil {
		s.start(B)
	}
}

// allButAAndB returns the nodes that know of y.
func (s *shard) allButAAndB() []*topology.Node {
	return append(slices.Clone(s.topology.Tier(1)), s.machines[C].node)
}

// servesWithout reports whether a reader of A and B misses a sample at some time within a minute.
func (s *shard) servesWithout(p point) bool {
	for range 6000 {
		time.Sleep(10 * time.Millisecond)
		if a, b := s.read(A, 0), s.read(B, 0); a != nil && b != nil && mayUnite(A, B, a.standing, b.standing) && a.values[p]+b.values[p] == 0 {
			return true
		}
	}
	return false
}

const servesEndedHistory = "A and B serve an ended history"

func (s *shard) requireNoAnswerWithoutY() {
	s.t.Helper()
	if s.servesWithout(y) {
		s.t.Fatal(servesEndedHistory)
	}
}

func eachWayToLoseB(t *testing.T, o options, test func(s *shard, diskOfA *vfs.MemFS)) {
	long.Only(t)
	for name, loseB := range waysToLoseB() {
		t.Run(name, func(t *testing.T) {
			for o.seed = range 2 {
				inShard(t, o, func(s *shard) { test(s, s.goOnWithoutB(loseB)) })
			}
		})
	}
}

// These are two bad disks, and stopping B before the override does not help. A and B cannot tell their state from a power cut
// beside a dead C, so they go on.
func TestAGivenUpReplicaVouchesForNoOldDisk(t *testing.T) {
	long.Only(t)
	for name, loseB := range waysToLoseB() {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(name, ", seed ", seed), func(t *testing.T) {
				knownbug.Expect(t, servesEndedHistory, func(t *testing.T) {
					inShard(t, options{seed: seed, hasThreeMachines: true, writersRecord: true}, func(s *shard) {
						s.startWithoutReaching(s.goOnWithoutB(loseB), s.allButAAndB()...)
						s.requireNoAnswerWithoutY()
					})
				})
			})
		}
	}
}

// Whatever A and B have done alone, they must not answer without y once they reach the others, and y must not be lost.
func TestAGivenUpDiskAndAnOldOneAnswerOnlyUntilTheyAreReached(t *testing.T) {
	eachWayToLoseB(t, options{hasThreeMachines: true, writersRecord: true}, func(s *shard, diskOfA *vfs.MemFS) {
		s.startWithoutReaching(diskOfA, s.allButAAndB()...)
		s.servesWithout(y) // which waits until they go on alone, if they do
		s.healAll()
		time.Sleep(time.Minute)
		s.requireNoAnswerWithoutY()
		if !s.areReady([]int{A, B, C}) { // A and B have restarted, and so have gone on with a map of their own
			s.keepMap = s.machines[C].node.Name
			s.overrideVerdicts()
		}
		s.expect(values{x: 1, y: 2}, A, B, C)
		s.save(z.with(3))
	})
}

// This is the manual's advice.
func TestAnOldDiskDoesNoHarmOnceTheGivenUpNodeIsReadyAgain(t *testing.T) {
	eachWayToLoseB(t, options{hasThreeMachines: true}, func(s *shard, diskOfA *vfs.MemFS) {
		if s.healAll(); s.machines[B].replica == nil {
			s.start(B)
		}
		s.await("whole again", func() bool { return s.areReady([]int{A, B, C}) && !s.machines[B].lacksMap() })
		s.startWithoutReaching(diskOfA, s.allButAAndB()...)
		s.requireNoAnswerWithoutY()
		s.healAll()
		s.expect(values{x: 1, y: 2}, A, B, C)
	})
}

func TestAnOldDiskBesideAReplacedOneDoesNoHarmWithAFourthMachine(t *testing.T) {
	eachWayToLoseB(t, options{}, func(s *shard, diskOfA *vfs.MemFS) {
		s.startWithoutReaching(diskOfA, s.allButAAndB()...)
		s.requireNoAnswerWithoutY()
	})
}

func TestAGivenUpReplicaVouchesInVainBesideTheThird(t *testing.T) {
	eachWayToLoseB(t, options{hasThreeMachines: true}, func(s *shard, diskOfA *vfs.MemFS) {
		s.setDistance(s.machines[C].node, 100*time.Millisecond)
		s.startWithoutReaching(diskOfA, s.topology.Tier(1)...)
		s.hideTheOverrideFromB()
		s.requireNoAnswerWithoutY()
	})
}

func TestAGivenUpReplicaVouchesInVainBesideARoot(t *testing.T) {
	eachWayToLoseB(t, options{hasThreeMachines: true, writersRecord: true}, func(s *shard, diskOfA *vfs.MemFS) {
		s.restartWriters()
		s.setDistance(s.topology.Tier(1)[0], 100*time.Millisecond)
		s.startWithoutReaching(diskOfA, s.machines[C].node)
		s.hideTheOverrideFromB()
		s.requireNoAnswerWithoutY()
	})
}

// hideTheOverrideFromB leaves it to A to find out, which would otherwise be a race with the answers that B gets.
func (s *shard) hideTheOverrideFromB() {
	s.cutMap()
	s.cut(s.machines[B].node, s.machines[C].node)
}

// C takes part in an override, but has yet to copy y from A, so its disk counts as bad. When A's goes bad too, y is on no disk.
// Both must then say that they wait for an operator, and answer nothing until one has given y up.
func TestAnOverridesOnlyFullCopyIsNotLostInSilence(t *testing.T) {
	long.Only(t)
	isOfMap := func(r route) bool { return strings.HasPrefix(strings.TrimPrefix(r.method, "reply to "), "map.") }
	for name, c := range map[string]struct{ isEmptied, hearsOfRecord bool }{
		"an empty disk": {true, true}, "an old disk": {false, true},
		"an empty disk while C is frozen": {true, false}, "an old disk while C is frozen": {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			inShard(t, options{hasThreeMachines: true, writersRecord: true}, func(s *shard) {
				s.save(x.with(1))
				s.crash(C)
				s.awaitFence(C)
				time.Sleep(10 * time.Second) // the placers become a pair too
				before := s.backup(A)
				s.save(y.with(2))
				s.crash(B)
				pair := []*topology.Node{s.machines[A].node, s.machines[C].node}
				heal := s.impose(false, func(r route) bool {
					return slices.Contains(pair, r.from) && slices.Contains(pair, r.to) && (!c.hearsOfRecord || !isOfMap(r))
				})
				s.start(C)
				time.Sleep(time.Minute)
				s.mustOverride()
				if time.Sleep(5 * time.Second); c.isEmptied {
					s.wipe(A)
				} else {
					s.restore(A, before)
				}
				heal()
				s.start(A)
				time.Sleep(time.Minute)
				for _, i := range []int{A, C} {
					if s.read(i, 0) != nil || !s.status(i).Blocked {
						s.t.Fatalf("a replica answers, or does not say that it is blocked:\n%s", s.describe())
					}
				}
				s.mustOverride()
				s.awaitReady(A, C)
				s.save(z.with(3))
			})
		})
	}
}
