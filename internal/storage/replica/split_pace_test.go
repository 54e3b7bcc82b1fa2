package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/storage/replica/heir"
	"kestrelgrid.example/sluice/internal/write"
)

func TestASenderKeepsUpWithARowOfSplits(t *testing.T) {
	long.Only(t)
	knownbug.Expect(t, "the sender has stayed behind", sendDuringSplits)
}

// Each request touches all shards, and so meets every split. Its wait counts from when it was due.
func sendDuringSplits(t *testing.T) {
	const from, to, every = 4, 8, 700 * time.Millisecond
	o := options{healAfter: time.Hour, growth: growth{from, to}, syncTime: 300 * time.Millisecond}
	o.limits = limits{64 << 10, 1000, 1 << 20, 1 << 20, 1 << 20, 1 << 10}
	inShard(t, o, func(s *shard) {
		send := func(turn int64) {
			var batch []write.Series
			for i := range 8 * to {
				batch = append(batch, point{fmt.Sprint("s", i), daysAgo(0) + turn}.with(1))
			}
			s.save(batch...)
		}
		send(0)
		letCut := s.impose(false, func(r route) bool { return r.method == heir.HoldCall })
		s.pass(5 * time.Second)
		s.must(s.grow(to))
		s.pass(30 * time.Second)
		letCut()
		// caughtUp is the number of shards when the sender was last on time.
		caughtUp, longest := from, time.Duration(0)
		for turn, due := int64(1), time.Now(); caughtUp < to; turn++ {
			send(turn)
			longest, due = max(longest, time.Since(due)), due.Add(every)
			switch shards := s.shards(); {
			case turn > 1000:
				s.t.Fatalf("the growth stays at %d shards", shards)
			case time.Until(due) < 0:
			case shards > caughtUp+2:
				s.t.Fatalf("the sender has stayed behind for %d splits, by up to %v", shards-caughtUp, longest)
			default:
				caughtUp = shards
				time.Sleep(time.Until(due))
			}
		}
		s.t.Logf("the longest wait is %v", longest)
	})
}

func TestASplitOnSlowDisksHoldsNoWriteForLong(t *testing.T) {
	knownbug.Expect(t, "broken promise: not saved", func(t *testing.T) {
		inFamily(t, func(f *family) {
			letCut := f.arm()
			for _, m := range f.machines {
				m.intercept(func(op errorfs.Op) error {
					if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
						time.Sleep(200 * time.Millisecond)
					}
					return nil
				})
			}
			letCut()
			for range 50 {
				if took := f.saveMore(); took > 3*time.Second {
					f.t.Fatalf("broken promise: not saved for %v", took)
				}
			}
		})
	})
}
