package treesim

import (
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/stream"
)

func unconfirmed() stream.Query {
	req := everything()
	req.AllowPartial, req.AllowUnconfirmed, req.ShardWait = true, true, stream.UnconfirmedShardWait
	return req
}

func (c *cluster) requireUnconfirmed(got *reading, shards ...int) {
	c.t.Helper()
	if slices.Sort(got.unconfirmed); !slices.Equal(got.unconfirmed, shards) || len(got.gaps) > 0 {
		c.t.Errorf("the shards %v are unconfirmed and %v missing, want only %v unconfirmed", got.unconfirmed, got.gaps, shards)
	}
}

func TestAShardThatLosesItsQuorumMidwayGoesOnUnconfirmed(t *testing.T) {
	long.Only(t)
	steps := unconfirmed()
	steps.Start, steps.End, steps.Step, steps.Agg = 0, time.Hour.Milliseconds(), time.Minute.Milliseconds(), "sum"
	for name, req := range map[string]stream.Query{"samples": unconfirmed(), "steps": steps} {
		scenario(t, name, plain(4000, 4, 4, 2, 1), func(_ *testing.T, c *cluster) {
			c.requireUnconfirmed(c.mustRead(req, nil))
			time.AfterFunc(30*time.Millisecond, func() { c.afflict(kill, []string{"storage-1-a", "storage-1-b", "leaf-1"}) })
			c.requireUnconfirmed(c.mustRead(req, nil), 1)
		})
	}
}

// The replicas do not acknowledge each other, so no two are a quorum.
func TestTheSurvivorThatHasAppliedTheMostIsRead(t *testing.T) {
	for best := range 3 {
		s := plain(400, 1, 1)
		s.data.applied = func(replica int) uint64 { return map[bool]uint64{true: 9, false: 8}[replica == best] }
		s.data.knows = func(_ int, standing *stream.Standing) { standing.IsBehind, standing.Voters = true, [3]uint64{1, 2, 3} }
		s.data.confirmed = stream.Floors{1: {0: {Term: 1, Index: 10}}}
		scenario(t, string(rune('a'+best)), s, func(t *testing.T, c *cluster) {
			replicas := c.topology.Replicas(0)
			var read []string
			c.requireUnconfirmed(c.mustRead(unconfirmed(), func(frames int) {
				if frames == 4 {
					read = c.busy(replicas[0].Role)
				}
			}), 0)
			if !slices.Equal(read, []string{replicas[best].Name}) {
				t.Errorf("it has read %v", read)
			}
		})
	}
}

func TestOnlyTheFirstUnconfirmedQueryWaitsForTheQuorum(t *testing.T) {
	scenario(t, "killed", plain(40, 2, 1), func(t *testing.T, c *cluster) {
		back := c.afflict(kill, []string{"storage-1-a", "storage-1-b"})
		if first, second := c.timeOf(unconfirmed()), c.timeOf(unconfirmed()); first < stream.UnconfirmedShardWait || second > 100*time.Millisecond {
			t.Errorf("the first query took %v, and the second %v", first, second)
		}
		partial := unconfirmed()
		partial.AllowUnconfirmed = false
		if got := c.mustRead(partial, nil); len(got.gaps) != 1 || got.unconfirmed != nil {
			t.Errorf("without consent, the shards %v are missing and %v unconfirmed", got.gaps, got.unconfirmed)
		}
		back()
		c.requireUnconfirmed(c.mustRead(unconfirmed(), nil))

		c.afflict(kill, []string{"storage-1-a", "storage-1-b", "storage-1-c"})
		if got := c.mustRead(unconfirmed(), nil); len(got.gaps) != 1 || got.unconfirmed != nil {
			t.Errorf("without a survivor, the shards %v are missing and %v unconfirmed", got.gaps, got.unconfirmed)
		}
	})
}

func TestAfterABlackoutAllShardsShareOneWait(t *testing.T) {
	scenario(t, "two sites are dead", inSites(0, 3), func(t *testing.T, c *cluster) {
		c.afflict(cutOff, append(c.namesIn("b"), c.namesIn("c")...))
		time.Sleep(time.Second)
		req := unconfirmed()
		req.Through = keyOf(0, "")
		if took := c.timeOf(req); took > req.ShardWait+1500*time.Millisecond {
			t.Errorf("%d shards took %v", siteShards, took)
		}
	})
}
