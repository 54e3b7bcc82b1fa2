package replica

import (
	"context"
	"maps"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/write"
)

const showsRefused = "shows the refused value"

// A doomedChunk is the first meter's, which all replicas have sealed and are going to lose.
type doomedChunk struct {
	*shard
	write.Series
	paths [3]string
	// want is what the shard must hold afterwards.
	want values
}

func (s *shard) sealDoomedChunk() *doomedChunk {
	day := newMeterDay(daysAgo(10), 20, 50)
	c := &doomedChunk{shard: s, Series: day[0], paths: s.sealDay(day, A, B, C), want: values{}}
	day[1:].addTo(c.want)
	return c
}

// send writes another value at the time of the chunk's fourth sample, and a new sample just after it.
func (c *doomedChunk) send() {
	c.t.Helper()
	between := point{"meter0000", c.Times[3] + 1}
	both := between.with(0)
	both.Samples = chunk.Samples{Times: []int64{c.Times[3], between.time}, Values: []float64{666, 7}}
	result, err := c.writers[0].Write(c.t.Context(), []write.Series{both})
	if c.must(err); len(result.Refusals) != 1 {
		c.t.Fatalf("the write gets %+v", result)
	}
	c.want[between] = 7
}

// giveUp damages the chunk everywhere while some replicas are down after a crash, and has A take an override.
func (c *doomedChunk) giveUp(crashing ...int) {
	c.crash(crashing...)
	for i, path := range c.paths {
		c.damage(i, path, 10, 1)
	}
	c.start(crashing...)
	c.await("overridden", func() bool {
		reply, err := c.live(A).override(c.topology.Tier(1)[0], wire.OverrideRequest{})
		return err == nil && reply.Taken
	})
	time.Sleep(time.Minute)
}

// lose is giveUp, after which all must show what is wanted.
func (c *doomedChunk) lose(crashing ...int) {
	c.giveUp(crashing...)
	for i := range c.machines {
		if shown := c.read(i, 0); shown != nil && shown.values[point{"meter0000", c.Times[3]}] == 666 {
			c.t.Fatal(letter(i), showsRefused)
		}
	}
	c.awaitWhole(c.want, A, B, C)
}

func TestAnOverrideOfDamageSavesNoValueThatWasRefused(t *testing.T) {
	for name, crashing := range map[string][]int{"all": {A, B, C}, "the taker": {A}, "another": {B}} {
		t.Run(name+" crashed", func(t *testing.T) {
			inShard(t, options{}, func(s *shard) {
				c := s.sealDoomedChunk()
				c.send()
				c.lose(crashing...)
				s.crash(A, B, C) // they apply the write once more
				s.start(A, B, C)
				s.awaitWhole(c.want, A, B, C)
			})
		})
	}
}

func TestAnOverrideOfDamageFindsARefusalFarAheadInTheLog(t *testing.T) {
	small := limitsFor(64 << 20)
	small.batchBytes = tinyLimits.batchBytes
	inShard(t, options{limits: small}, func(s *shard) {
		c := s.sealDoomedChunk()
		c.saveUnanswered()
		maps.Copy(c.want, s.fill("later", 30))
		c.send()
		c.lose(A, B, C)
	})
}

// saveUnanswered has the leader save a first copy of the refused value, and stall before it logs the refusal.
func (c *doomedChunk) saveUnanswered() (leader int) {
	leader, _, _ = c.leader()
	session := c.live(leader).session.Load()
	session.unlogged.logging.Store(true)
	defer session.unlogged.logging.Store(false)
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
	defer cancel()
	if result, err := c.writers[1].Write(ctx, []write.Series{point{"meter0000", c.Times[3]}.with(666)}); err == nil {
		c.t.Fatalf("a conflict is reported before it is logged: %+v", result)
	}
	return leader
}

func TestAnOverrideOfDamageSavesNoFirstCopyOfAWriteThatTheNextLeaderRefused(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		c := s.sealDoomedChunk()
		leader := c.saveUnanswered()
		s.crash(leader)
		c.send()
		s.start(leader)
		s.awaitReady(A, B, C)
		c.lose(A, B, C)
	})
}

// In the log, this write looks like a refused one.
func TestAnOverrideOfDamageKeepsAConfirmedSampleBetweenLostOnes(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		c := s.sealDoomedChunk()
		confirmed := point{"meter0000", c.Times[3] + 1}
		s.save(confirmed.with(666))
		c.want[confirmed] = 666
		c.lose(A, B, C)
	})
}

func TestAnOverrideOfDamageSavesNoFirstCopyThatTheNextLeaderHasForgotten(t *testing.T) {
	knownbug.Expect(t, showsRefused, func(t *testing.T) {
		inShard(t, options{}, func(s *shard) {
			c := s.sealDoomedChunk()
			leader := c.saveUnanswered()
			s.crash(leader)
			others := raft.Peers(leader)
			s.impose(false, func(r route) bool { return r.method == wire.Write && r.from == s.topology.Tier(1)[1] })
			for _, i := range others {
				s.stop(i)
			}
			s.start(others[:]...)
			s.start(leader)
			c.send()
			c.lose(A, B, C)
		})
	})
}

func TestAnOverrideOfDamageSavesNoValueThatAnEarlierReleaseRefused(t *testing.T) {
	knownbug.Expect(t, showsRefused, func(t *testing.T) {
		inShard(t, options{knows: version3}, func(s *shard) {
			c := s.sealDoomedChunk()
			c.send()
			c.lose(A, B, C)
		})
	})
}

func TestReplicasEndAlikeIfOneAppliesARepeatAfterAnOverrideOfDamage(t *testing.T) {
	const differ = "the replicas differ"
	knownbug.Expect(t, differ, func(t *testing.T) {
		inShard(t, options{}, func(s *shard) {
			c := s.sealDoomedChunk()
			s.save(c.Series)
			time.Sleep(time.Second)
			c.giveUp(B)
			if !maps.Equal(s.read(A, 0).values, s.read(B, 0).values) {
				s.t.Error(differ)
			}
		})
	})
}

// refuseOften has a thousand writes of 2,000 samples each refused, whose places take about 4 MB.
func (s *shard) refuseOften() {
	saved, other := newMeterDay(daysAgo(5), 2, 1000), newMeterDay(daysAgo(5), 2, 1000)
	for _, meter := range other {
		clear(meter.Values)
	}
	s.save(saved...)
	for range 1000 {
		if result, err := s.writers[0].Write(s.t.Context(), other); err != nil || len(result.Refusals) == 0 {
			s.t.Fatalf("the write gets %+v, %v", result, err)
		}
	}
}

func TestTheConflictsOfAnEarlierReleaseTakeLittleMemory(t *testing.T) {
	inShard(t, options{knows: version3, limits: limitsFor(64 << 20), memory: 16 << 20}, func(s *shard) {
		s.refuseOften()
		s.crash(A, B, C)
		for _, m := range s.machines {
			m.knows = 0
		}
		s.start(A, B, C)
		s.awaitReady(A, B, C)
		time.Sleep(time.Second)
		for i := range s.machines {
			u := &s.live(i).session.Load().unlogged
			u.mu.Lock()
			if bytes := u.samples.Bytes(); bytes > 2*maxRefusedMemory {
				s.t.Errorf("%s holds %d bytes", letter(i), bytes)
			}
			u.mu.Unlock()
		}
	})
}

func TestAnOverrideOfDamageFindsARefusalBehindMoreThanItCanHold(t *testing.T) {
	inShard(t, options{limits: limitsFor(64 << 20), memory: 16 << 20}, func(s *shard) {
		c := s.sealDoomedChunk()
		c.send()
		s.refuseOften()
		newMeterDay(daysAgo(5), 2, 1000).addTo(c.want)
		c.send()
		c.lose(A, B, C)
	})
}
