package treesim

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// overload has every storage node stall again and again for up to 600 ms, as on machines whose cores are all busy.
func (c *cluster) overload() {
	ctx, stop := context.WithCancel(context.Background())
	c.t.Cleanup(stop)
	for i, node := range c.topology.Nodes {
		r := rand.New(rand.NewPCG(uint64(i), 5))
		go func() {
			for node.Role == topology.Storage && timing.Sleep(ctx, time.Duration(r.Int64N(int64(4*time.Second)))) {
				thaw := freeze(c, node.Name)
				time.Sleep(time.Duration(r.Int64N(int64(600 * time.Millisecond))))
				thaw()
			}
		}()
	}
}

func TestNodesThatAreOftenLateAreNotTakenForLost(t *testing.T) {
	long.Only(t)
	s := fleet(1)
	s.task = true
	scenario(t, "stalls", s, func(t *testing.T, c *cluster) {
		c.overload()
		time.Sleep(2 * time.Second)
		root, began := c.process("root-0").engine, time.Now()
		c.export(nil) // which teaches the server
		taught := root.Stats()
		for range 5 {
			c.export(nil)
		}
		switches := root.Stats().Switches - taught.Switches
		t.Logf("%v; %d switches in the first export, and %d in five more; %d suspects", time.Since(began), taught.Switches, switches, len(root.Suspects()))
		if switches > 10 || len(root.Suspects()) > 2 {
			t.Errorf("%d inputs have moved, and the suspects are %v", switches, root.Suspects())
		}
		usual := time.Since(began) / 6
		lost := c.export(func() { c.afflict(cutOff, c.doomed(topology.Storage)) })
		if t.Logf("with a machine lost: %v", lost); lost > usual+3*time.Second {
			t.Errorf("an export that loses a machine took %v, and others %v", lost, usual)
		}
	})
}

func TestANodeThatAnswersIsNoLongerAvoidedUnlessItKeepsFallingSilent(t *testing.T) {
	s := fleet(1)
	s.task = true
	scenario(t, "frozen twice", s, func(t *testing.T, c *cluster) {
		c.export(nil)
		for _, staysSuspect := range []bool{false, true} {
			thaw := c.afflict(freeze, c.doomed(topology.Storage))
			c.export(nil)
			time.Sleep(4 * time.Second)
			thaw()
			if time.Sleep(2 * time.Second); len(c.suspects()) > 0 != staysSuspect {
				t.Errorf("should any stay a suspect: %t; the suspects are %v", staysSuspect, c.suspects())
			}
		}
		if time.Sleep(time.Minute); len(c.suspects()) > 0 {
			t.Errorf("%v are avoided although they answer", c.suspects())
		}
	})
}
