package replica

import (
	"maps"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/storage/heal"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// replaceTheOnlySoundCopy lets spares copy A's damage while C is dead and B is away.
func (c *cluster) replaceTheOnlySoundCopy() {
	c.crash(G)
	c.kill(C)
	c.awaitFence(C)
	c.pass(time.Minute)
	c.crash(B)
	c.damageSamples(A)
	c.machines[H].isGone = false
	c.start(G, H)
	c.awaitMoves("replaced", func() bool { return c.status(G).Voting && c.status(H).Voting })
}

func TestAReplacedReplicaMendsTheDamageThatItsSuccessorCopied(t *testing.T) {
	long.Only(t)
	inCluster(t, func(c *cluster) {
		c.replaceTheOnlySoundCopy()
		c.start(B)
		c.awaitMoves("whole", func() bool { return c.isWhole(0) })
		c.expect(c.want, A, G, H)
	})
}

func TestAReplacedReplicaMendsAShardWhoseLogHasLeftItBehind(t *testing.T) {
	long.Only(t)
	inCluster(t, func(c *cluster) {
		c.replaceTheOnlySoundCopy()
		for p := range maps.Clone(c.want) {
			p.time += 100
			c.save(p.with(1))
			c.want[p] = 1
		}
		c.flush(A, G, H)
		c.pass(time.Minute)
		c.start(B)
		c.awaitMoves("whole", func() bool { return c.isWhole(0) })
		c.expect(c.want, A, G, H)
	})
}

// The log may no longer reach B. It then takes no copy of a damaged store, and so must mend that as a learner.
func TestADrainBringsBackAReplacedReplicaToMendItsShard(t *testing.T) {
	long.Only(t)
	inCluster(t, func(c *cluster) {
		c.replaceTheOnlySoundCopy()
		lift := c.holdSupplies()
		c.start(B)
		c.pass(time.Minute)
		c.must(c.give(heal.Drain, c.holders(0)[B]))
		c.pass(10 * time.Second)
		lift()
		c.awaitMoves("whole", func() bool { return c.isWhole(0) })
		c.expect(c.want, A, B)
	})
}

func TestOnlyAGuestOfTheShardsOwnLineSuppliesAMend(t *testing.T) {
	at := func(term, index uint64) raft.Position { return raft.Position{Term: term, Index: index} }
	own := raft.Status{
		Commit: at(9000, 40),
		Leaps:  raft.NewLeaps(0, raft.Leap{Index: 1, To: 5000}, raft.Leap{Index: 30, From: 5000, To: 9000}),
	}
	for name, c := range map[string]struct {
		guest raft.Status
		want  bool
	}{
		"behind":                  {raft.Status{Commit: at(5000, 20), Stored: 20}, true},
		"empty":                   {raft.Status{}, false},
		"forked":                  {raft.Status{Commit: at(5000, 35), Stored: 35}, false},
		"a store without its log": {raft.Status{Commit: at(5000, 20), Stored: 35}, false},
		"another override":        {raft.Status{Commit: at(5000, 20), Stored: 20, History: raft.History{LostAt: 7}}, false},
		"another founding":        {raft.Status{Commit: at(5000, 20), Stored: 20, History: raft.History{Founding: 2}}, false},
	} {
		if got := maySupply(&c.guest, &own); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestMendsFromGuestsCatchMutants(t *testing.T) {
	catchMutants(t, map[string][]string{
		"only voters supply mends": {"TestAReplacedReplicaMendsAShardWhoseLogHasLeftItBehind", "guests.go", "g.noteVisit(&e.Message)", ""},
		"a forked guest supplies":  {"TestOnlyAGuestOfTheShardsOwnLineSuppliesAMend", "guest_supply.go", "== continuity.Held", "!= continuity.Unknown"},
	})
}
