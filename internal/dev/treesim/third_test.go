package treesim

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// shift changes the time of a series' last sample on one replica, as bad memory might.
func (d *dataset) shift(replica, series int) {
	held := &d.replicas[0][replica][series]
	held.Times = slices.Clone(held.Times)
	held.Times[held.Len()-1]++
}

func TestASampleThatOnlyAnOddReplicaHoldsIsNeverExported(t *testing.T) {
	s := plain(20, 1, 1)
	for replica := range 3 { // any pair then has such a sample, and such a series
		s.data.shift(replica, 7+replica)
		s.data.replicas[0][replica] = append(s.data.replicas[0][replica], stored{keyOf(100+replica, ""), 0, s.data.saved[0].Samples})
	}
	scenario(t, "", s, func(_ *testing.T, c *cluster) {
		listing := everything()
		listing.Content = stream.Keys
		for range 20 { // for every choice of replicas
			c.mustRead(everything(), nil)
			c.mustRead(listing, nil)
		}
	})
}

// These have the schedules' trees, data and queries, and no faults but samples that nobody wrote.
func TestRandomOddSamplesAreLeftOut(t *testing.T) {
	long.Only(t)
	for seed := range uint64(*schedules / 3) {
		r := rand.New(rand.NewPCG(seed, 4))
		s := randomSetup(r, seed)
		req, share := randomRequest(r, s.data), 1+r.IntN(30)
		for shard := range s.data.replicas {
			for i := range s.data.replicas[shard][0] {
				if held := &s.data.replicas[shard][r.IntN(3)][i]; r.IntN(share) == 0 {
					held.Times, held.Values = append([]int64{-1}, held.Times...), append([]float64{999}, held.Values...)
				}
			}
		}
		scenario(t, fmt.Sprint("seed=", seed), s, func(_ *testing.T, c *cluster) { c.mustRead(req, nil) })
	}
}

func TestAnOddSampleIsLeftOutBesideWritesAndALateFollower(t *testing.T) {
	for late := range 3 {
		s := plain(20, 1, 1)
		s.data.shift(0, 7)
		s.data.applied = lateBy(100*time.Millisecond, late)
		scenario(t, fmt.Sprint(late), s, func(_ *testing.T, c *cluster) {
			for range 20 {
				c.mustRead(everything(), nil)
			}
		})
	}
}

// One replica has lost the sample, and another has not applied it. So only a read of these two may lack it.
// The read of the first beside the one that has it cannot tell which is right.
func TestAReplicaThatIsBehindOutvotesNoSample(t *testing.T) {
	long.Only(t)
	s := plain(20, 1, 1)
	for _, lacker := range []int{1, 2} {
		held := &s.data.replicas[0][lacker][7]
		held.Samples = held.Slice(1, held.Len())
	}
	s.data.applied = func(replica int) uint64 { return []uint64{9, 9, 8}[replica] }
	scenario(t, "", s, func(t *testing.T, c *cluster) {
		const reads = 200
		lacking := 0
		for range reads {
			got, err := c.read(t.Context(), everything(), nil)
			if err != nil && !isUndecided(err) && !strings.Contains(err.Error(), "that storage-0-c lacks") { // it never catches up
				t.Fatal(err)
			}
			if got.check(c.data.expect(everything()), err == nil) != nil {
				lacking++
			}
		}
		if lacking >= reads/2 {
			t.Errorf("%d of %d reads lack the saved sample, though two in three read its replica", lacking, reads)
		}
	})
}

func isUndecided(err error) bool {
	return fault.Is(err, fault.Internal) && strings.Contains(err.Error(), "no third replica can say which is right")
}

func TestReplicasThatDifferAreReadWithoutTheThird(t *testing.T) {
	for name, afflict := range map[string]mishap{"killed": kill, "cut off": cutOff, "slow": slowBy(1000), "hung": hangDisk} {
		s := plain(0, 8, 1)
		r := rand.New(rand.NewPCG(1, 1))
		for i := range 400 {
			s.data.add(stored{keyOf(i, ""), i % 8, noise(r, 16)}, func(sample int) int { return sample % 3 })
		}
		scenario(t, name, s, func(t *testing.T, c *cluster) {
			for shard := range 8 {
				defer afflict(c, c.topology.Replicas(shard)[2].Name)()
			}
			began := time.Now()
			if c.mustRead(everything(), nil); time.Since(began) > 10*time.Second {
				t.Errorf("the query took %v", time.Since(began))
			}
			t.Log(name, time.Since(began))
		})
	}
}

// Two replicas cannot tell a sample too many on one from a sample that the other has lost.
func TestAnOddSampleIsLeftOutWhileAReplicaIsDown(t *testing.T) {
	listing := everything()
	listing.Content = stream.Keys
	for name, afflict := range map[string]mishap{"killed": kill, "cut off": cutOff, "hung": hangDisk} {
		for _, isWritten := range []bool{false, true} {
			s := plain(20, 1, 1)
			s.data.shift(0, 7)
			s.data.replicas[0][1] = append(s.data.replicas[0][1], stored{keyOf(100, ""), 0, s.data.saved[0].Samples})
			if isWritten {
				s.data.applied = lateBy(100*time.Millisecond, 1)
			}
			scenario(t, fmt.Sprint(name, "/written=", isWritten), s, func(t *testing.T, c *cluster) {
				defer afflict(c, c.topology.Replicas(0)[2].Name)()
				for _, req := range slices.Repeat([]stream.Query{everything(), listing}, 4) {
					got, err := c.read(t.Context(), req, nil)
					if wrong := got.check(c.data.expect(req), false); wrong != nil || !isUndecided(err) {
						t.Fatalf("the read ends with %v; wrong answer: %v", err, wrong)
					}
				}
			})
		}
	}
}

func TestAReadThatNeedsTheThirdReplicaWaitsForIt(t *testing.T) {
	for name, afflict := range map[string]mishap{"killed": kill, "frozen": freeze, "hung": hangDisk} {
		s := plain(20, 1, 1)
		s.data.shift(0, 7)
		scenario(t, name, s, func(_ *testing.T, c *cluster) {
			for range 6 {
				time.AfterFunc(stream.DefaultShardWait/2, afflict(c, c.topology.Replicas(0)[2].Name))
				c.mustRead(everything(), nil)
				time.Sleep(time.Minute)
			}
		})
	}
}

// The first replica has a sample that the second lacks, and the third is down. Either of the two may be the one that is ahead.
func TestAReplicaThatLagsFailsNoRead(t *testing.T) {
	for name, late := range map[string]int{"it has missed the write": 1, "it has missed the deletion": 0} {
		s := plain(20, 1, 1)
		held := &s.data.replicas[0][1][7]
		held.Samples = held.Slice(1, held.Len())
		var lags atomic.Bool
		s.data.applied = func(replica int) uint64 {
			if replica == late && lags.Load() {
				return 8
			}
			return 9
		}
		s.data.caughtUp[late] = func() []stored {
			if lags.Load() {
				return s.data.replicas[0][late]
			}
			return s.data.replicas[0][1-late]
		}
		scenario(t, name, s, func(t *testing.T, c *cluster) {
			c.kill(c.topology.Replicas(0)[2].Name)
			for lag := time.Millisecond; lag < stream.DefaultShardWait; lag *= 6 {
				lags.Store(true)
				time.AfterFunc(lag, func() { lags.Store(false) })
				if took := c.timed(everything()); took > lag+time.Second {
					t.Errorf("beside a lag of %v, the read took %v", lag, took)
				}
			}
		})
	}
}

func TestAnOddSampleIsLeftOutBesideADeadReplicaAndOneThatIsBehind(t *testing.T) {
	for name, applied := range map[string][3]uint64{"the sound one": {9, 8, 9}, "the odd one": {8, 9, 9}} {
		s := plain(20, 1, 1)
		s.data.shift(0, 7)
		s.data.applied = func(replica int) uint64 { return applied[replica] }
		scenario(t, name, s, func(_ *testing.T, c *cluster) {
			c.kill(c.topology.Replicas(0)[2].Name)
			c.requireNoQuorum(nil)
		})
	}
}

// lateBy is a log that gains an entry every millisecond, which one replica applies that much later.
func lateBy(lag time.Duration, late int) func(replica int) uint64 {
	return func(replica int) uint64 {
		if replica == late {
			return uint64(time.Now().Add(-lag).UnixMilli())
		}
		return uint64(time.Now().UnixMilli())
	}
}

// A third replica that is as fast as the others must not use up the patience for it.
func TestOddSamplesAreLeftOutAllThroughALongReadOfReplicasThatDiffer(t *testing.T) {
	s, r := plain(0, 1, 1), rand.New(rand.NewPCG(1, 1))
	s.rate = 10e6
	for i := range 3000 {
		s.data.add(heavySeries(r, i, 1, 8<<10), nil)
		s.data.shift(i%3, i)
	}
	scenario(t, "", s, func(_ *testing.T, c *cluster) { c.mustRead(everything(), nil) })
}

// timed returns how long a read takes, which must be right.
func (c *cluster) timed(req stream.Query) time.Duration {
	c.t.Helper()
	began := time.Now()
	c.mustRead(req, nil)
	return time.Since(began)
}

// A new stream for each difference would take a round trip each, and use up the patience.
func TestScatteredOddSamplesAreLeftOutOverALongLink(t *testing.T) {
	long.Only(t)
	s, r := plain(0, 1, 1), rand.New(rand.NewPCG(1, 1))
	s.latency, s.rate = 15*time.Millisecond, 100e6
	for i := range 100_000 {
		s.data.add(stored{keyOf(i, ""), 0, noise(r, 2)}, nil)
	}
	scenario(t, "", s, func(t *testing.T, c *cluster) {
		listing := everything()
		listing.Content = stream.Keys
		usual := c.timed(listing)
		for replica, held := range s.data.replicas[0] { // any pair then differs in every 250th series
			for i := 125 + 250*replica; i < len(held); i += 500 {
				odd := stored{keyOf(i, fmt.Sprint("odd", replica)), 0, held[i].Samples}
				s.data.replicas[0][replica] = append(s.data.replicas[0][replica], odd)
			}
			slices.SortFunc(s.data.replicas[0][replica], func(a, b stored) int { return bytes.Compare(a.key, b.key) })
		}
		for range 3 {
			took := c.timed(listing)
			if t.Log(usual, took); took > 2*usual+time.Second {
				t.Errorf("the listing took %v, and %v while all agreed", took, usual)
			}
		}
	})
}

func TestAThirdThatIsNeverLateByATickHasALimitToo(t *testing.T) {
	long.Only(t)
	t.Parallel()
	longest := func(lacks func(sample int) (replica int)) (took time.Duration) {
		s, r := plain(0, 1, 1), rand.New(rand.NewPCG(1, 1))
		s.rate = 100e6
		for i := range 4000 {
			s.data.add(stored{keyOf(i, ""), 0, noise(r, 512)}, lacks)
		}
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, s)
			defer slowBy(30)(c, c.topology.Replicas(0)[2].Name)()
			for range 4 {
				took = max(took, c.timed(everything()))
			}
		})
		return took
	}
	usual, took := longest(nil), longest(func(sample int) int { return sample % 3 })
	if t.Log(usual, took); took > 2*usual+time.Second {
		t.Errorf("a query took %v, and %v where the replicas agree", took, usual)
	}
}

func TestAnOddSampleIsLeftOutSoonAfterAReplicaReturns(t *testing.T) {
	long.Only(t)
	for name, afflict := range map[string]mishap{"frozen": freeze, "cut off": cutOff, "vanished": vanish} {
		for _, away := range []time.Duration{3 * time.Second, 23 * time.Second, 5 * time.Minute} {
			s := plain(20, 1, 1)
			s.data.shift(0, 7)
			scenario(t, fmt.Sprint(name, "/", away), s, func(_ *testing.T, c *cluster) {
				back, until := afflict(c, c.topology.Replicas(0)[2].Name), time.Now().Add(away)
				sound := everything()
				sound.Through = keyOf(6, "")
				for range 10 {
					c.mustRead(sound, nil)
				}
				time.Sleep(time.Until(until))
				back()
				time.Sleep(2 * time.Second)
				for range 20 {
					c.mustRead(everything(), nil)
				}
			})
		}
	}
}
