package replica

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/write"
)

// These tests compare a write with samples which are then lost everywhere. Replicas that crash apply its entry again,
// which in an earlier release's log holds the write, and not its outcome.

func replayOverLostSamples(t *testing.T, o options, send func(s *shard, doomed write.Series)) {
	for name, crashing := range map[string][]int{"none": nil, "all": {A, B, C}, "A": {A}, "B": {B}, "C": {C}} {
		t.Run(name+" crashed", func(t *testing.T) {
			inShard(t, o, func(s *shard) {
				want, day := values{y: 1}, newMeterDay(daysAgo(10), 20, 50)
				day[1:].addTo(want)
				paths := s.sealDay(day, A, B, C)
				send(s, day[0])
				s.save(y.with(1))
				s.crash(crashing...)
				for i, path := range paths {
					s.damage(i, path, 10, 1)
				}
				s.start(crashing...)
				s.awaitUnmendable()
				s.mustOverride()
				s.awaitWhole(want, A, B, C)
				s.crash(A, B, C)
				s.start(A, B, C)
				s.awaitWhole(want, A, B, C)
			})
		})
	}
}

func rivalOf(doomed write.Series) []write.Series {
	return []write.Series{point{"meter0000", doomed.Times[3]}.with(666)}
}

func (s *shard) sendRefused(doomed write.Series) {
	s.t.Helper()
	if result, err := s.writers[0].Write(s.t.Context(), rivalOf(doomed)); err != nil || len(result.Refusals) != 1 {
		s.t.Fatalf("the write gets %+v, %v", result, err)
	}
}

// logUncompared puts a write into the log as release fd531f7c does, for each store to compare.
func (s *shard) logUncompared(w write.Series) error {
	leader, _, _ := s.leader()
	session := s.live(leader).session.Load()
	items := new(batch.Encoder).Append(nil, series.NewHasher(session.store.Identity.Cluster).ID(w.Key), w.Key, w.Samples)
	command, _, err := session.store.Load().Prepare(items, false)
	if err != nil {
		return err
	}
	return session.proposeOwn(s.t.Context(), 0, command)
}

func TestAnOverrideOfDamageSavesNoValueThatWasRefused(t *testing.T) {
	long.Only(t)
	replayOverLostSamples(t, options{}, (*shard).sendRefused)
}

func TestAnOverrideOfDamageSavesNoValueThatAnEarlierReleaseRefused(t *testing.T) {
	long.Only(t)
	replayOverLostSamples(t, options{knows: version4}, func(s *shard, doomed write.Series) {
		s.must(s.logUncompared(rivalOf(doomed)[0]))
		for i, m := range s.machines {
			s.crash(i) // and so seals nothing
			m.knows = 0
			s.start(i)
			s.awaitReady(A, B, C)
		}
		s.await("upgraded", func() bool { return s.status(A).Version > version4 })
	})
}

func TestAnOverrideOfDamageSavesNoFirstCopyThatTheNextLeaderHasForgotten(t *testing.T) {
	long.Only(t)
	replayOverLostSamples(t, options{}, func(s *shard, doomed write.Series) {
		_, err := s.writers[1].Write(s.t.Context(), []write.Series{y.with(1)}) // so that it knows the leader
		s.must(err)
		var replies atomic.Int32 // the first only defers the sample
		heal := s.impose(false, func(r route) bool { return r.method == "reply to "+wire.Write && replies.Add(1) > 1 })
		ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
		defer cancel()
		before := s.status(A).Applied
		if _, err := s.writers[1].Write(ctx, rivalOf(doomed)); err == nil || s.status(A).Applied == before {
			s.t.Fatalf("the first copy is answered, or is not in the log: %v", err)
		}
		heal()
		s.crash(A, B, C)
		s.start(A, B, C)
		s.awaitReady(A, B, C)
		s.sendRefused(doomed)
	})
}

func TestReplicasEndAlikeIfOneAppliesARepeatAfterAnOverrideOfDamage(t *testing.T) {
	long.Only(t)
	replayOverLostSamples(t, options{}, func(s *shard, doomed write.Series) { s.save(doomed) })
}
