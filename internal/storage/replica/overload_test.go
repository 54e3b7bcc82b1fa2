package replica

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/write"
)

// Senders that are behind repeat samples, and each repeat costs every replica a comparison.
func TestAnOverloadedShardConfirmsMostOfWhatItCan(t *testing.T) {
	long.Only(t)
	inShard(t, options{}, func(s *shard) {
		day := s.costlyDay()
		bearable, overloaded := s.repeatAtRates(day, 150, 150), s.repeatAtRates(day, 600, 600)
		if bearable != [2]int64{150, 150} || min(overloaded[0], overloaded[1]) < 150*9/10 {
			s.t.Errorf("a shard confirms %d writes a minute for two servers, and under overload %d", bearable, overloaded)
		}
	})
}

func TestAnOverloadStarvesNoServerThatSendsLittle(t *testing.T) {
	long.Only(t)
	inShard(t, options{}, func(s *shard) {
		if confirmed := s.repeatAtRates(s.costlyDay(), 1200, 60); confirmed[0] < 210 || confirmed[1] != 60 {
			s.t.Errorf("of 1,200 and 60 writes a minute, the shard confirms %d", confirmed)
		}
	})
}

// A call of new samples costs a store next to nothing, and says little about the repeats that wait behind it.
func TestCheapWritesBetweenCostlyOnesDoNotDefeatTheShares(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for _, meters := range []int{1, 300, 1000, 3000} {
		t.Run(fmt.Sprint(meters, " meters"), func(t *testing.T) {
			inShard(t, options{}, func(s *shard) {
				day := s.costlyDay()
				ctx, stop := context.WithCancel(s.t.Context())
				var live sync.WaitGroup
				live.Go(func() {
					for timing.Sleep(ctx, time.Second) {
						_, _ = s.writers[0].Write(ctx, newMeterDay(time.Now().UnixMilli(), meters, 1))
					}
				})
				confirmed := s.repeatAtRates(day, 1200, 60)
				stop()
				live.Wait()
				if confirmed[0] < 200 || confirmed[1] != 60 {
					s.t.Errorf("of 1,200 and 60 writes a minute, the shard confirms %d", confirmed)
				}
			})
		})
	}
}

// costlyDay saves a day, and makes each read of it take 100 ms.
func (s *shard) costlyDay() meterDay {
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
	return day
}

// repeatAtRates sends a day's series again through each server, and returns how many of a minute's writes are
// confirmed within Prometheus's time-out. That is the mean of three minutes, after one to warm up.
func (s *shard) repeatAtRates(day meterDay, perMinute ...int) (confirmed [2]int64) {
	const minutes = 3
	var senders sync.WaitGroup
	var counts [2]atomic.Int64
	for server, rate := range perMinute {
		senders.Go(func() {
			for i := range (1 + minutes) * rate {
				senders.Go(func() {
					ctx, cancel := context.WithTimeout(s.t.Context(), 30*time.Second)
					defer cancel()
					if _, err := s.writers[server].Write(ctx, []write.Series{day[(2*i+server)*37%len(day)]}); err == nil && i >= rate {
						counts[server].Add(1)
					}
				})
				time.Sleep(time.Minute / time.Duration(rate))
			}
		})
	}
	senders.Wait()
	return [2]int64{counts[0].Load() / minutes, counts[1].Load() / minutes}
}

// A queue admits all that comes before it knows of an overload, which can be a minute's work.
func TestTheOnsetOfAnOverloadLeavesNoSenderWithoutAnAnswer(t *testing.T) {
	long.Only(t)
	for _, perSecond := range []int{100, 300} { // of which the shard can take 5
		t.Run(fmt.Sprint(perSecond, " a second"), func(t *testing.T) {
			inShard(t, options{}, func(s *shard) {
				day := s.costlyDay()
				var senders sync.WaitGroup
				var confirmed, unanswered, refusedLate atomic.Int64
				for i := range 40 * perSecond {
					senders.Go(func() {
						ctx, cancel := context.WithTimeout(s.t.Context(), 30*time.Second)
						defer cancel()
						began := time.Now()
						switch _, err := s.writers[0].Write(ctx, []write.Series{day[i*37%len(day)]}); {
						case err == nil:
							confirmed.Add(1)
						case ctx.Err() != nil:
							unanswered.Add(1)
						case i >= 15*perSecond && time.Since(began) > time.Second:
							refusedLate.Add(1)
						}
					})
					time.Sleep(time.Second / time.Duration(perSecond))
				}
				senders.Wait()
				if confirmed.Load() < 200 || unanswered.Load() > 0 || refusedLate.Load() > 40 {
					s.t.Errorf("%d writes are confirmed, %d have no answer after 30 s, and %d wait to be refused long after the onset",
						confirmed.Load(), unanswered.Load(), refusedLate.Load())
				}
			})
		})
	}
}

// Cheap calls have raised the first server's share to its limit, so its first costly call takes all the backlog.
func TestTheOnsetOfAnOverloadOnAWarmServerFailsNoOther(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		day := s.costlyDay()
		for i := range int64(20) {
			s.save(newMeterDay(daysAgo(0)+i, 3000, 1)...)
		}
		var senders sync.WaitGroup
		var failed atomic.Int64
		for i := range 400 {
			senders.Go(func() { _, _ = s.writers[0].Write(s.t.Context(), []write.Series{day[i*37%len(day)]}) })
		}
		for i := range int64(30) {
			time.Sleep(time.Second)
			senders.Go(func() {
				if _, err := s.writers[1].Write(s.t.Context(), []write.Series{point{"live", i}.with(1)}); err != nil {
					failed.Add(1)
				}
			})
		}
		senders.Wait()
		s.await("writable after the overload", func() bool {
			_, err := s.writers[1].Write(s.t.Context(), []write.Series{x.with(1)})
			return err == nil
		})
		if failed.Load() > 0 {
			s.t.Errorf("%d of the other server's writes fail, until the overload has passed", failed.Load())
		}
	})
}
