package treesim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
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
	long.Only(t)
	// A simulated freeze stops no timers, so a busy root without patience can only pause for less than a second.
	for _, p := range []struct{ idle, pause, shardWait time.Duration }{
		{pause: time.Second, shardWait: stream.DefaultShardWait},
		{pause: 6 * time.Second, shardWait: stream.DefaultShardWait},
		{pause: 950 * time.Millisecond},
		{idle: time.Second, pause: time.Second},
		{idle: time.Second, pause: 6 * time.Second},
	} {
		for _, tiers := range [][]int{{1}, {1, 1}, {2, 1, 1}} {
			scenario(t, fmt.Sprint(tiers, p.idle, p.pause), heavy(2, tiers...), func(_ *testing.T, c *cluster) {
				c.readWithoutASpare(p.shardWait, func() {
					time.Sleep(p.idle)
					c.pauseRoot(p.pause)
				})
			})
		}
	}
}

// A replica hangs up on a root that pauses in the midst of a frame.
func TestAReplicaThatHangsUpIsDialledAgain(t *testing.T) {
	scenario(t, "", heavy(1, 1), func(_ *testing.T, c *cluster) {
		c.readWithoutASpare(0, func() {
			for _, replica := range c.topology.Replicas(0) {
				c.process("root-0").network.Move(replica, replica.Address) // which breaks its links
			}
		})
	})
}

func TestWorkThatOutlastsTheTimeBetweenPausesIsLostOnlyOnce(t *testing.T) {
	const every, work = 62 * time.Second, 70 * time.Second
	s := plain(20, 3, 3, 1)
	s.warmUp = work
	scenario(t, "", s, func(t *testing.T, c *cluster) {
		ctx, cancel := context.WithTimeout(t.Context(), every+work+10*time.Second)
		defer cancel()
		for _, at := range []time.Duration{every, 2 * every} {
			time.AfterFunc(at, func() { c.pauseRoot(900 * time.Millisecond) })
		}
		got, err := c.read(ctx, everything(), nil)
		if err == nil {
			err = got.check(c.data.expect(everything()), true)
		}
		if err != nil {
			t.Error(err)
		}
	})
}

func TestEarlierPausesDoNotKeepANewQueryPastItsFrozenRoot(t *testing.T) {
	scenario(t, "", heavy(1, 1, 1), func(_ *testing.T, c *cluster) {
		for range 8 {
			result, thaw := c.openUnread(), freeze(c, "root-0")
			time.Sleep(900 * time.Millisecond)
			c.requireIdle("root-0")
			thaw()
			result.Close()
			time.Sleep(time.Second)
		}
	})
}

func TestRepeatedWorkIsFreedPastItsFrozenRoot(t *testing.T) {
	knownbug.Expect(t, "leaf-0 still has 1 streams", func(t *testing.T) {
		s := plain(20, 3, 3, 1)
		s.warmUp = time.Minute
		scenario(t, "", s, func(t *testing.T, c *cluster) {
			ctx, cancel := context.WithCancel(t.Context())
			go func() { _, _ = c.read(ctx, everything(), nil) }() // it is cancelled
			time.Sleep(5 * time.Second)
			c.pauseRoot(900 * time.Millisecond)
			time.Sleep(5 * time.Second)
			defer freeze(c, "root-0")()
			cancel()
			time.Sleep(900 * time.Millisecond)
			c.requireIdle("root-0")
		})
	})
}

func (c *cluster) pauseRoot(pause time.Duration) {
	defer freeze(c, "root-0")()
	time.Sleep(pause)
}

// readWithoutASpare kills a replica, and requires the whole answer although disturb runs after several of its frames.
func (c *cluster) readWithoutASpare(shardWait time.Duration, disturb func()) {
	c.kill(c.topology.Replicas(0)[2].Name)
	got, frames := &reading{gaps: map[int]series.Cursor{}}, 0
	req := everything()
	req.ShardWait = shardWait
	err := c.readFrom(c.t.Context(), c.process("root-0").node, req, got, func() {
		if frames++; frames%3 == 0 && frames < 30 {
			disturb()
		}
	})
	if err == nil {
		err = got.check(c.data.expect(everything()), true)
	}
	if err != nil || frames < 3 {
		c.t.Errorf("after %d frames: %v", frames, err)
	}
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
