package replica

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/storage/heal"
)

// sever loses all messages between two machines.
func (s *shard) sever(one, other int) (lift func()) {
	a, b := s.machines[one].node, s.machines[other].node
	return s.impose(false, func(r route) bool { return r.from.Is(a) && r.to.Is(b) || r.from.Is(b) && r.to.Is(a) })
}

func TestALearnerThatIsCutOffFromAPeerIsReplaced(t *testing.T) {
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
	t.Parallel()
	inFamily(t, func(f *family) {
		letCut := f.arm()
		leader, _, _ := f.leader()
		defer f.sever(leader, f.heirs[0])()
		letCut()
		f.expectHalves()
	})
}
