package replica

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/write"
)

// replayIntoALoss sends a value for a time in the first meter's sealed chunk. The replicas then
// crash, and have lost that chunk when they apply the write again. It returns once A's override has ended that.
func (s *shard) replayIntoALoss(offset int64) (sent point) {
	day := newMeterDay(daysAgo(10), 20, 50)
	paths := s.sealDay(day, A, B, C)
	sent = point{"meter0000", day[0].Times[3] + offset}
	result, err := s.writers[0].Write(s.t.Context(), []write.Series{sent.with(666)})
	if s.must(err); (len(result.Refusals) > 0) != (offset == 0) {
		s.t.Fatalf("the write gets %+v", result)
	}
	time.Sleep(time.Second)
	s.crash(A, B, C)
	for i, path := range paths {
		s.damage(i, path, 10, 1)
	}
	s.start(A, B, C)
	s.await("overridden", func() bool {
		reply, err := s.live(A).override(s.topology.Tier(1)[0], wire.OverrideRequest{})
		return err == nil && reply.Taken
	})
	time.Sleep(10 * time.Minute)
	s.awaitReady(A, B, C)
	return sent
}

func TestAnOverrideOfDamageSavesNoValueThatWasRefused(t *testing.T) {
	knownbug.Expect(t, "shows the refused value", func(t *testing.T) {
		inShard(t, options{}, func(s *shard) {
			refused := s.replayIntoALoss(0)
			for i := range s.machines {
				if _, found := s.read(i, 0).values[refused]; found {
					s.t.Errorf("%s shows the refused value", letter(i))
				}
			}
		})
	})
}

// In the log, this write looks like the refused one.
func TestAnOverrideOfDamageKeepsAConfirmedSampleBetweenLostOnes(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		confirmed := s.replayIntoALoss(1)
		for i := range s.machines {
			if _, found := s.read(i, 0).values[confirmed]; !found {
				s.t.Errorf("%s has lost the confirmed sample", letter(i))
			}
		}
	})
}
