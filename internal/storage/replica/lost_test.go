package replica

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/write"
)

func TestTheLastGoodCopyMendsTheOthersThoughItHasMissedADeletion(t *testing.T) {
	inShard(t, options{limits: tinyLimits}, func(s *shard) {
		want, day := values{}, newMeterDay(daysAgo(10), 20, 5)
		day.addTo(want)
		s.sealDay(day, A, B, C)
		time.Sleep(time.Hour)
		s.leaveBehind(C, want)
		deleted := point{"meter0000", day[0].Times[2]}
		s.must(s.writers[0].Delete(s.t.Context(), deletion(deleted.series, deleted.time, deleted.time)))
		delete(want, deleted)
		time.Sleep(time.Hour)
		for _, i := range []int{A, B} {
			bySize := func(a, b string) int { return len(s.contents(i, a)) - len(s.contents(i, b)) }
			s.damage(i, slices.MaxFunc(s.files(i, "store/*.samples"), bySize), 10, 1)
		}
		s.await("lost by both", func() bool {
			return strings.Contains(s.status(A).Unmendable, deleted.series) && s.status(B).Unmendable != ""
		})
		s.start(C)
		s.awaitWhole(want, A, B, C)
	})
}

func TestAWriteThatRepeatsLostSamplesFailsAlone(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		want, day := s.loseEverywhere()
		single := []write.Series{point{"meter0000", day[0].Times[3]}.with(1)}
		for _, repeat := range [][]write.Series{day, single} {
			if _, err := s.writers[0].Write(s.t.Context(), repeat); err == nil || !strings.Contains(err.Error(), "damaged") {
				s.t.Errorf("the repeat gets %v", err)
			}
		}
		s.save(day[1:]...)
		later := point{"meter0000", daysAgo(9)}
		s.save(later.with(1), y.with(2))
		maps.Copy(want, values{later: 1, y: 2})

		// The runbook's way out.
		s.must(s.writers[0].Delete(s.t.Context(), deletion("meter0000", daysAgo(10), daysAgo(9)-1)))
		s.save(day...)
		day.addTo(want)
		s.awaitWhole(want, A, B, C)
	})
}

func TestAWriteThatIsFirstToMeetLostSamplesFailsAlone(t *testing.T) {
	knownbug.Expect(t, "another series cannot be written", func(t *testing.T) {
		inShard(t, options{}, func(s *shard) {
			s.repeatLostSamples()
			time.Sleep(10 * time.Minute)
			if _, err := s.writers[0].Write(s.t.Context(), []write.Series{y.with(1)}); err != nil {
				s.t.Errorf("another series cannot be written: %v", err)
			}
		})
	})
}

// repeatLostSamples damages the first meter's chunk on all replicas, and sends it again before they know.
func (s *shard) repeatLostSamples() meterDay {
	day := newMeterDay(daysAgo(10), 20, 50)
	paths := s.sealDay(day, A, B, C)
	s.await("just checked", func() bool { return time.Since(*s.status(s.leading()).Checked) < 2*time.Second })
	for i, path := range paths {
		s.damage(i, path, 10, 1)
	}
	if _, err := s.writers[0].Write(s.t.Context(), day[:1]); err == nil {
		s.t.Fatal("a write was compared with samples that no replica can read")
	}
	return day
}
