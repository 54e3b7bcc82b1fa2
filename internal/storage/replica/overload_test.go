package replica

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/write"
)

// Senders that are behind repeat samples, and each repeat costs every replica a comparison.
func TestAnOverloadedShardConfirmsMostOfWhatItCan(t *testing.T) {
	knownbug.Expect(t, "under overload it confirms", func(t *testing.T) {
		inShard(t, options{}, func(s *shard) {
			day := newMeterDay(daysAgo(10), 500, 50)
			s.sealDay(day, A, B, C)
			for _, m := range s.machines {
				m.intercept(func(op errorfs.Op) error {
					if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".samples") {
						time.Sleep(100 * time.Millisecond)
					}
					return nil
				})
			}
			bearable, overloaded := s.repeatAtRate(day, 300), s.repeatAtRate(day, 1200)
			if overloaded < bearable*9/10 {
				s.t.Errorf("a shard can confirm %d writes a minute, and under overload it confirms %d", bearable, overloaded)
			}
		})
	})
}

// repeatAtRate sends a day's series again for two minutes, and returns how many writes of the second are confirmed.
func (s *shard) repeatAtRate(day meterDay, perMinute int) int64 {
	var senders sync.WaitGroup
	var confirmed atomic.Int64
	for i := range 2 * perMinute {
		senders.Go(func() {
			if _, err := s.writers[i%2].Write(s.t.Context(), []write.Series{day[i*37%len(day)]}); err == nil && i >= perMinute {
				confirmed.Add(1)
			}
		})
		time.Sleep(time.Minute / time.Duration(perMinute))
	}
	senders.Wait()
	return confirmed.Load()
}
