package treesim

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/stream"
)

func allAlike(int, *stream.Standing) {}

// A staleness is what each replica says while the shard has gone on without one. Another lags, and only the third has every write.
type staleness func(replica, stale, lagging int, s *stream.Standing)

var stalenesses = map[string]staleness{
	"it has missed being voted out": func(replica, stale, _ int, s *stream.Standing) {
		if replica != stale {
			s.Voters[stale] = 0
		}
	},
	"it is of an earlier history": func(replica, stale, _ int, s *stream.Standing) {
		if replica == stale {
			s.History++
		}
	},
	"it is a learner": func(_, stale, _ int, s *stream.Standing) { s.Voters[stale] = 0 },
	"it is a learner, and a peer is at version 4": func(replica, stale, lagging int, s *stream.Standing) {
		if s.Voters[stale] = 0; replica == lagging {
			*s = stream.Standing{Applied: s.Applied}
		}
	},
	"it is at version 4, and was voted out": func(replica, stale, _ int, s *stream.Standing) {
		if s.Voters[stale] = 0; replica == stale {
			*s = stream.Standing{Applied: s.Applied}
		}
	},
}

// withStale takes the later half of the series from two replicas, and returns the third.
func (d *dataset) withStale(stale, lagging int, says staleness) (whole int) {
	for _, replica := range []int{stale, lagging} {
		d.replicas[0][replica] = d.saved[:len(d.saved)/2]
	}
	d.applied = func(replica int) uint64 { return uint64(len(d.replicas[0][replica])) }
	d.caughtUp[lagging] = func() []stored { return d.saved }
	d.knows = func(replica int, s *stream.Standing) { says(replica, stale, lagging, s) }
	return 0 + 1 + 2 - stale - lagging
}

// requireNoQuorum runs a read that may have only a right beginning.
func (c *cluster) requireNoQuorum(each func(frames int)) {
	c.t.Helper()
	got, err := c.read(c.t.Context(), everything(), each)
	if wrong := got.check(c.data.expect(everything()), err == nil); wrong != nil {
		c.t.Fatalf("wrong answer: %v", wrong)
	}
	if !fault.Is(err, fault.ShardUnavailable) {
		c.t.Errorf("the read ends with %v", err)
	}
}

func requireStaleIsLeftOut(t *testing.T, name string, says staleness) {
	for stale := range 3 {
		s := plain(20, 1, 1)
		whole := s.data.withStale(stale, (stale+1)%3, says)
		scenario(t, fmt.Sprint(name, "/", stale), s, func(t *testing.T, c *cluster) {
			impatient := everything()
			impatient.ShardWait = 0
			for range 20 { // for every choice of replicas
				time.Sleep(time.Minute)
				c.mustRead(impatient, nil)
			}
			impatient.Through = s.data.saved[0].key
			for range 20 {
				c.mustRead(impatient, nil)
			}
			if len(c.process("root-0").engine.Suspects()) != 1 {
				t.Error("the stale replica is asked again and again")
			}
			defer cutOff(c, c.topology.Replicas(0)[whole].Name)()
			began := time.Now()
			if c.requireNoQuorum(nil); time.Since(began) < stream.DefaultShardWait || time.Since(began) > 2*stream.DefaultShardWait {
				t.Errorf("the read gave up after %v", time.Since(began))
			}
		})
	}
}

func TestAStaleReplicaIsNotBelieved(t *testing.T) {
	long.Only(t)
	for name, says := range stalenesses {
		requireStaleIsLeftOut(t, name, says)
	}
}

// The successor is out of the leaf's reach, and has saved writes with the third replica. It has only greeted the one that lags.
func TestAReplacedProcessIsNotBelievedBesideAPeerThatMissedItsSuccessor(t *testing.T) {
	long.Only(t)
	requireStaleIsLeftOut(t, "replaced", func(replica, stale, _ int, s *stream.Standing) {
		if replica != stale {
			s.Incarnations[stale] += 1000
		}
	})
	requireStaleIsLeftOut(t, "at version 4", func(replica, stale, _ int, s *stream.Standing) {
		if *s = (stream.Standing{Applied: s.Applied, Incarnations: s.Incarnations}); replica != stale {
			s.Incarnations[stale] += 1000
		}
	})
}

func TestNodesThatHoldAnotherShardAreNotBelieved(t *testing.T) {
	s := plain(20, 1, 1)
	s.data.replicas[0] = [3][]stored{}
	s.data.knows = func(_ int, s *stream.Standing) { s.Shard++ }
	scenario(t, "", s, func(_ *testing.T, c *cluster) { c.requireNoQuorum(nil) })
}

func TestTwoReplicasThatLackAConfirmedWriteAreNoQuorum(t *testing.T) {
	for name, s := range map[string]setup{"from the root": plain(20, 1, 1), "through mids and leaves": plain(20, 1, 1, 1, 1)} {
		s.data.confirmed = stream.Floors{1: {0: {Term: 1, Index: 9}}}
		scenario(t, name, s, func(_ *testing.T, c *cluster) { c.requireNoQuorum(nil) })
	}
}

func longRead() setup {
	s, r := plain(0, 1, 1), rand.New(rand.NewPCG(1, 1))
	s.rate = 10e6
	for i := range 2000 {
		s.data.add(heavySeries(r, i, 1, 8<<10), nil)
	}
	return s
}

func TestAStaleReplicaTakesOverNoStream(t *testing.T) {
	long.Only(t)
	for name, says := range stalenesses {
		s := longRead()
		whole := s.data.withStale(0, 1, says)
		scenario(t, name, s, func(_ *testing.T, c *cluster) {
			c.requireNoQuorum(func(frames int) {
				if frames == 3 {
					c.t.Cleanup(cutOff(c, c.topology.Replicas(0)[whole].Name))
				}
			})
		})
	}
}

// The stream that goes on has opened while the third replica was out.
func TestAVoterThatHasReturnedTakesOverWithoutAWait(t *testing.T) {
	for dies := range 2 {
		s := longRead()
		s.data.knows = allAlike
		scenario(t, fmt.Sprint(dies), s, func(_ *testing.T, c *cluster) {
			replicas, req := c.topology.Replicas(0), everything()
			req.ShardWait = 0
			comeBack := kill(c, replicas[2].Name)
			c.mustRead(req, func(frames int) {
				if frames == 3 {
					comeBack()
					c.kill(replicas[dies].Name)
				}
			})
		})
	}
}

func TestAReadWaitsForAReplicaToBecomeAVoter(t *testing.T) {
	s, isBack := plain(20, 1, 1), new(atomic.Bool)
	s.data.knows = func(_ int, s *stream.Standing) {
		if !isBack.Load() {
			s.Voters[2] = 0
		}
	}
	scenario(t, "", s, func(t *testing.T, c *cluster) {
		defer cutOff(c, c.topology.Replicas(0)[0].Name)()
		time.AfterFunc(5*time.Second, func() { isBack.Store(true) })
		if took := c.timed(everything()); took < 5*time.Second {
			t.Errorf("the read took only %v", took)
		}
	})
}

// One voter has lost a sample that the other has. The stale replica lacks it too, and is as far in a log of its own.
func TestAStaleThirdDecidesNothing(t *testing.T) {
	for name, says := range stalenesses {
		s := plain(20, 1, 1)
		s.data.withStale(0, 1, says)
		s.data.applied = nil
		clear(s.data.caughtUp[:])
		scenario(t, name, s, func(t *testing.T, c *cluster) {
			got, err := c.read(t.Context(), everything(), nil)
			if wrong := got.check(c.data.expect(everything()), err == nil); wrong != nil || !isUndecided(err) {
				t.Errorf("the read ends with %v; wrong answer: %v", err, wrong)
			}
		})
	}
}

func TestReplicasOfBothVersionsAreReadTogether(t *testing.T) {
	s := plain(20, 1, 1)
	s.data.knows = func(replica int, s *stream.Standing) {
		if replica == 0 {
			*s = stream.Standing{Applied: s.Applied}
		}
	}
	scenario(t, "", s, func(_ *testing.T, c *cluster) {
		c.kill(c.topology.Replicas(0)[2].Name)
		c.mustRead(everything(), nil)
	})
}

func TestVotersThatAreKnownCostNoRecord(t *testing.T) {
	s := plain(20, 4, 1)
	s.data.knows = allAlike
	scenario(t, "", s, func(t *testing.T, c *cluster) {
		c.mustRead(everything(), nil)
		first := c.editRecords.Load()
		for range 10 {
			c.mustRead(everything(), nil)
		}
		if now := c.editRecords.Load(); first == 0 || now != first {
			t.Errorf("the first read took %d records, and the next ten %d", first, now-first)
		}
	})
}
