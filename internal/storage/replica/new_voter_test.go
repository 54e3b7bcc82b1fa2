package replica

import (
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// addUnrecovered gives G the seat of C, which is dead. G's calls to the follower are lost until letThrough. From the
// addition on, so are its calls to the leader, until letFetch.
func (c *cluster) addUnrecovered() (leader, follower int, letFetch, letThrough func()) {
	c.crash(G)
	c.kill(C)
	c.await("a pair", func() bool { return c.status(A).Fenced != "" && c.status(B).Fenced != "" })
	leader = slices.IndexFunc(c.machines, func(m *machine) bool { return m.node.Name == c.status(A).Leader })
	follower = A + B - leader
	letThrough = c.impose(false, func(r route) bool {
		return r.method == wire.Raft && r.from == c.machines[G].node && r.to == c.machines[follower].node
	})
	letFetch = c.impose(false, func(r route) bool {
		isAdded := c.machines[leader].replica.session.Load().view.Load().LastRoster.Full
		return isAdded && r.method == wire.Raft && r.from == c.machines[G].node
	})
	c.start(G)
	c.awaitMoves("added", func() bool {
		roster := c.live(leader).session.Load().view.Load().Roster
		return roster.Out() == raft.None && roster.Nodes[C] == raft.NodeID(c.machines[G].node.ID())
	})
	return leader, follower, letFetch, letThrough
}

func (c *cluster) mapHasThreeVoters() bool {
	reply, err := c.roots[0].Do(c.t.Context(), placer.Request{})
	return err == nil && reply.Row.Mark.Out() == raft.None
}

func TestAShardSurvivesADeathOnceTheMapListsItsNewVoter(t *testing.T) {
	long.Only(t)
	inCluster(t, func(c *cluster) {
		leader, follower, letFetch, letThrough := c.addUnrecovered()
		if c.pass(5 * time.Second); c.mapHasThreeVoters() {
			c.t.Error("the map lists a voter that cannot vote")
		}
		letFetch()
		letThrough()
		c.awaitEvery(time.Millisecond, "listed", c.mapHasThreeVoters)
		c.kill(leader)
		c.expect(c.want, follower, G)
	})
}

func TestAShardSurvivesADeathBeforeItsNewVoterHasRecovered(t *testing.T) {
	long.Only(t)
	for _, dies := range []string{"the leader", "the follower"} {
		t.Run(dies, func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				dead, survivor, letFetch, letThrough := c.addUnrecovered()
				if dies == "the follower" {
					dead, survivor = survivor, dead
				}
				if c.pass(time.Second); c.status(G).Voting {
					c.t.Fatal("the new voter has recovered before the death")
				}
				c.kill(dead)
				letFetch()
				letThrough()
				if c.pass(time.Minute); c.status(G).Blocked {
					c.t.Fatal("the new voter waits for the dead one")
				}
				c.expect(c.want, survivor, G)
				c.requireWritable()
			})
		})
	}
}
