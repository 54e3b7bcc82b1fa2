package treesim

import (
	"context"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// withoutQuorum is one shard whose replicas answer only unconfirmed reads.
func withoutQuorum() setup {
	s := plain(400, 1, 1)
	s.data.knows = func(_ int, standing *stream.Standing) { standing.Voters = [3]uint64{1, 2, 3} }
	s.data.confirmed = stream.Floors{1: {0: {Term: 1, Index: 10}}}
	return s
}

func TestAnUnconfirmedReadTakesNoGivenUpDisk(t *testing.T) {
	knownbug.Expect(t, "it reads the disk that was given up", func(t *testing.T) {
		const givenUp = 1
		s := withoutQuorum()
		ofPresentHistory := s.data.knows
		s.data.knows = func(replica int, standing *stream.Standing) {
			if ofPresentHistory(replica, standing); replica == givenUp {
				standing.History, standing.Applied = 1, 300
			}
		}
		scenario(t, "", s, func(t *testing.T, c *cluster) {
			c.kill("storage-0-c")
			node := c.topology.Replicas(0)[givenUp]
			_, _ = c.read(t.Context(), unconfirmed(), func(frames int) { // to fail would be right too
				if frames == 4 && slices.Contains(c.busy(node.Role), node.Name) {
					t.Error("it reads the disk that was given up")
				}
			})
		})
	})
}

func TestAHungDiskHoldsUpNoUnconfirmedRead(t *testing.T) {
	knownbug.Expect(t, "no answer beside the hung disk", func(t *testing.T) {
		for _, hung := range []string{"storage-0-a", "storage-0-b"} {
			scenario(t, hung, withoutQuorum(), func(t *testing.T, c *cluster) {
				c.kill("storage-0-c")
				c.requireUnconfirmed(c.mustRead(unconfirmed(), nil), 0)
				t.Cleanup(hangDisk(c, hung))
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				defer cancel()
				if _, err := c.read(ctx, unconfirmed(), nil); err != nil {
					t.Errorf("no answer beside the hung disk: %v", err)
				}
			})
		}
	})
}

// A forecast that was confirmed before an override has later times than that.
func TestAReadOfTomorrowNamesAnOverrideOfToday(t *testing.T) {
	knownbug.Expect(t, "the result names no override", func(t *testing.T) {
		const today = 1_800_000_000_000
		s := plain(20, 1, 1)
		s.data.overridden = map[int]int64{0: today}
		scenario(t, "", s, func(t *testing.T, c *cluster) {
			req, got := everything(), new(reading)
			req.Start = today + (24 * time.Hour).Milliseconds()
			if err := c.readFrom(t.Context(), c.topology.Node("root-0"), req, got, func() {}); err != nil {
				t.Fatal(err)
			}
			if len(got.overrides.All().Shards) == 0 {
				t.Error("the result names no override")
			}
		})
	})
}

func TestARootThatIsCutOffFromTwoReplicasAnswersForOneSeries(t *testing.T) {
	knownbug.Expect(t, "the query for one series fails", func(t *testing.T) {
		scenario(t, "", wide(2, 2), func(t *testing.T, c *cluster) {
			c.mustRead(numbered(7), nil)
			cut := func(n int) {
				c.fabric.change(func() {
					for _, replica := range []string{"storage-7-b", "storage-7-c"} {
						c.fabric.cut[path{"root-0", replica}] += n
						c.fabric.cut[path{replica, "root-0"}] += n
					}
				})
			}
			cut(1)
			defer cut(-1)
			time.Sleep(time.Minute)
			if err := c.readFrom(t.Context(), c.topology.Node("root-0"), numbered(7), new(reading), func() {}); err != nil {
				t.Errorf("the query for one series fails: %v", err)
			}
		})
	})
}

func TestAFrozenLeafHoldsUpNoVerdictOfItsSpare(t *testing.T) {
	knownbug.Expect(t, "the verdict takes", func(t *testing.T) {
		for _, frozen := range []string{"leaf-0", "leaf-1"} {
			scenario(t, frozen, plain(20, 2, 2, 1), func(t *testing.T, c *cluster) {
				req := allRanges()
				req.ShardWait = time.Second
				c.mustRead(req, nil)
				c.afflict(kill, []string{"storage-0-a", "storage-0-b"})
				t.Cleanup(freeze(c, frozen))
				began := time.Now()
				if _, err := c.read(t.Context(), req, nil); err == nil {
					t.Fatal("a shard without a quorum is read")
				}
				if took := time.Since(began); took > 6*time.Second {
					t.Errorf("the verdict takes %v", took)
				}
			})
		}
	})
}

// In each shard one replica is dead, and another cannot catch up, as behind a cut link.
func TestShardsWhoseReplicasDisagreeShareOneWait(t *testing.T) {
	knownbug.Expect(t, "the shards are waited for in turn", func(t *testing.T) {
		const shards, behind = 6, 1
		s := plain(120, shards, 1)
		s.data.applied = func(replica int) uint64 { return map[bool]uint64{true: 8, false: 9}[replica == behind] }
		for shard := range shards {
			s.data.replicas[shard][behind] = s.data.replicas[shard][behind][1:]
		}
		scenario(t, "", s, func(t *testing.T, c *cluster) {
			for shard := range shards {
				c.kill(c.topology.Replicas(shard)[2].Name)
			}
			req, began := everything(), time.Now()
			req.AllowPartial, req.ShardWait = true, 3*time.Second
			if got, err := c.read(t.Context(), req, nil); err != nil || len(got.gaps) != shards {
				t.Fatalf("got the gaps %v, and %v", got.gaps, err)
			}
			if took := time.Since(began); took > 4*req.ShardWait {
				t.Errorf("the shards are waited for in turn, for %v", took)
			}
		})
	})
}
