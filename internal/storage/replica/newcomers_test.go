package replica

import (
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/storage/heal"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// cutLeaderFrom loses all messages between shard 0's leader and a spare. It returns a follower.
func (s *shard) cutLeaderFrom(spare int) (follower int, lift func()) {
	leader := slices.IndexFunc(s.machines, func(m *machine) bool { return m.node.Name == s.status(A).Leader })
	one, other := s.machines[leader].node, s.machines[spare].node
	return (leader + 1) % raft.Size, s.impose(false, func(r route) bool {
		return r.from.Is(one) && r.to.Is(other) || r.from.Is(other) && r.to.Is(one)
	})
}

func TestALeaderThatIsCutOffFromTheOnlySpareStopsNoMove(t *testing.T) {
	for name, begin := range map[string]func(*cluster, int){
		"healing": (*cluster).kill,
		"a drain": func(c *cluster, follower int) { c.must(c.give(heal.Drain, follower)) },
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				follower, lift := c.cutLeaderFrom(G)
				defer lift()
				begin(c, follower)
				c.awaitHealedWithout(follower)
			})
		})
	}
}

func TestALeaderThatIsCutOffFromAnHeirStopsNoGrowth(t *testing.T) {
	t.Parallel()
	inFamily(t, func(f *family) {
		letCut := f.arm()
		_, lift := f.cutLeaderFrom(f.heirs[0])
		defer lift()
		letCut()
		f.expectHalves()
	})
}
