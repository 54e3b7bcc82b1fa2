package replica

import (
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/storage/heal"
)

// sever loses all messages between two machines.
func (s *shard) sever(one, other int) (lift func()) {
	a, b := s.machines[one].node, s.machines[other].node
	return s.impose(false, func(r route) bool { return r.from.Is(a) && r.to.Is(b) || r.from.Is(b) && r.to.Is(a) })
}

func TestALearnerThatIsCutOffFromAPeerIsReplaced(t *testing.T) {
	long.Only(t)
	for name, begin := range map[string]func(*cluster){
		"healing": func(c *cluster) { c.kill(C) },
		"a drain": func(c *cluster) { c.must(c.give(heal.Drain, C)) },
	} {
		for _, peer := range []int{A, B} {
			t.Run(name+" beside "+letter(peer), func(t *testing.T) {
				inCluster(t, func(c *cluster) {
					defer c.sever(peer, G)()
					begin(c)
					c.awaitMoves("a learner", func() bool { return c.seatOf(G).Shard == 0 })
					c.machines[H].isGone = false
					c.start(H)
					c.awaitHealedWithout(C, G)
				})
			})
		}
	}
}

func TestNoVoterMakesWayForALearnerThatIsCutOff(t *testing.T) {
	long.Only(t)
	inCluster(t, func(c *cluster) {
		mend := c.sever(B, G)
		c.must(c.give(heal.Drain, C))
		if c.pass(time.Minute); c.seatOf(G).Shard != 0 || !c.areReady([]int{A, B, C}) {
			c.t.Errorf("the shard has not stayed whole beside its learner:\n%s", c.describe())
		}
		mend()
		c.awaitHolders(A, B, G)
	})
}

func TestASpareThatIsCutOffFromTheSchedulerTakesASeat(t *testing.T) {
	inCluster(t, func(c *cluster) {
		defer c.sever(A, G)()
		c.must(c.give(heal.Drain, F))
		c.awaitMoves("whole", func() bool { return c.holders(1)[C] == G && c.isWhole(1) })
	})
}

func TestALeaderThatIsCutOffFromAnHeirStopsNoGrowth(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFamily(t, func(f *family) {
		letCut := f.arm()
		leader, _, _ := f.leader()
		defer f.sever(leader, f.heirs[0])()
		letCut()
		f.expectHalves()
	})
}

func TestASpareThatOnlyARootReachesIsReplaced(t *testing.T) {
	long.Only(t)
	for name, begin := range map[string]func(*cluster){
		"healing": func(c *cluster) { c.kill(C) },
		"a drain": func(c *cluster) { c.must(c.give(heal.Drain, C)) },
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				for _, spare := range []int{G, H} {
					defer c.sever(A, spare)()
					defer c.sever(B, spare)()
				}
				begin(c)
				for _, next := range []int{H, I} {
					c.pass(20 * time.Second)
					c.machines[next].isGone = false
					c.start(next)
				}
				c.awaitHealedWithout(C, G, H)
			})
		})
	}
}

func TestASpareOnAFullDiskTakesNoSeat(t *testing.T) {
	long.Only(t)
	inCluster(t, func(c *cluster) {
		c.machines[G].fill(true)
		c.kill(C)
		if c.pass(time.Minute); c.seatOf(G).Shard == 0 {
			c.t.Fatal("it has ended its run for a seat that it cannot note")
		}
		c.machines[G].repair()
		c.awaitHealedWithout(C)
	})
}

func TestAnHeirThatOnlyARootReachesIsReplaced(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFamily(t, func(f *family) {
		letCut := f.arm()
		cutOff := f.heirs[0]
		for _, voter := range []int{A, B, C} {
			defer f.sever(voter, cutOff)()
		}
		letCut()
		f.pass(3 * time.Minute)
		f.awaitMoves("split", func() bool { return f.areWhole(2) && !slices.Contains(f.holders(1), cutOff) })
	})
}

func TestADrainedNodeLeavesWithoutALinkToItsSuccessor(t *testing.T) {
	long.Only(t)
	inCluster(t, func(c *cluster) {
		defer c.sever(C, G)()
		c.replace(C)
		c.awaitHolders(A, B, G)
	})
}

func TestADrainedNodeLeavesWithoutALinkToAFormerPeer(t *testing.T) {
	long.Only(t)
	const symptom = "the drained node keeps its disk"
	knownbug.Expect(t, symptom, func(t *testing.T) {
		inCluster(t, func(c *cluster) {
			letThrough := c.retireC()
			defer c.sever(C, B)()
			letThrough()
			if c.pass(5 * time.Minute); c.seatOf(C).Shard == 0 {
				c.t.Error(symptom)
			}
		})
	})
}
