package treesim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query"
)

func TestACancelledQueryIsFreedPastItsFrozenRoot(t *testing.T) {
	for _, victims := range [][]string{{"root-0"}, {"root-0", "mid-0"}, {"root-0", "mid-0", "leaf-0"}} {
		scenario(t, fmt.Sprint(victims), heavy(1, 1, 1, 1), func(_ *testing.T, c *cluster) {
			result := c.openUnread()
			for _, victim := range victims {
				defer freeze(c, victim)()
			}
			go result.Close()
			time.Sleep(900 * time.Millisecond)
			c.requireIdle(victims...)
		})
	}
}

func TestARootThatPausesGivesTheWholeAnswer(t *testing.T) {
	for _, tiers := range [][]int{{1}, {1, 1}, {2, 1, 1}} {
		for _, pause := range []time.Duration{time.Second, 6 * time.Second} {
			scenario(t, fmt.Sprint(tiers, pause), heavy(2, tiers...), func(t *testing.T, c *cluster) {
				c.kill(c.topology.Replicas(0)[2].Name) // so there is no spare
				got, frames := &reading{gaps: map[int]series.Cursor{}}, 0
				req := everything()
				req.ShardWait = 0
				err := c.readFrom(t.Context(), c.process("root-0").node, req, got, func() {
					if frames++; frames%3 == 0 && frames < 30 {
						time.Sleep(time.Second) // until it waits for its client, since a simulated freeze does not stop its timers
						thaw := freeze(c, "root-0")
						time.Sleep(pause)
						thaw()
					}
				})
				if err == nil {
					err = got.check(c.data.expect(everything()), true)
				}
				if err != nil || frames < 3 {
					t.Errorf("after %d frames: %v", frames, err)
				}
			})
		}
	}
}

// Otherwise work that takes longer than the time between two pauses would never finish.
func TestARootThatKeepsPausingKeepsItsStreams(t *testing.T) {
	scenario(t, "", heavy(1, 1, 1), func(t *testing.T, c *cluster) {
		survivesAPause := func() bool {
			defer c.openUnread().Close()
			thaw := freeze(c, "root-0")
			defer time.Sleep(time.Second)
			defer thaw()
			time.Sleep(time.Second)
			return c.process("leaf-0").streams() > 0
		}
		for range 5 {
			survivesAPause()
		}
		if !survivesAPause() {
			t.Error("it has lost its streams for the sixth time in a row")
		}
		if time.Sleep(2 * time.Minute); survivesAPause() {
			t.Error("its old pauses still count")
		}
	})
}

// heavy returns a cluster with more data than its windows hold.
func heavy(shards int, tiers ...int) setup {
	s, r := plain(0, shards, tiers...), rand.New(rand.NewPCG(1, 1))
	for i := range 500 {
		s.data.add(heavySeries(r, i, shards, 16<<10), nil)
	}
	return s
}

// openUnread returns a query of the first root that has filled its windows.
func (c *cluster) openUnread() *query.Result {
	result, err := c.process("root-0").engine.Open(c.t.Context(), everything(), query.Client{})
	if err != nil {
		c.t.Fatal(err)
	}
	if time.Sleep(time.Second); len(c.busy(topology.Storage)) == 0 {
		c.t.Fatal("nothing scans for a root that answers")
	}
	return result
}
