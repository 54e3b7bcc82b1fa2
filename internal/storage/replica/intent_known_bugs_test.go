package replica

import (
	"context"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/withdrawal"
	"kestrelgrid.example/sluice/internal/write"
)

func TestAnEditSparesAWriteThatOnlyTheLeaderHadWhenItBegan(t *testing.T) {
	knownbug.Expect(t, "the replacement has changed the write", func(t *testing.T) {
		inShard(t, options{seed: 1}, func(s *shard) {
			x := point{"x", daysAgo(0)}
			s.save(point{"x", daysAgo(1)}.with(1))
			time.Sleep(time.Second)
			endRound := s.impose(true, func(r route) bool { return r.method == wire.Raft })
			var sender sync.WaitGroup
			sender.Go(func() {
				_, err := s.writers[0].Write(s.t.Context(), []write.Series{x.with(2)})
				s.must(err)
			})
			time.Sleep(50 * time.Millisecond)
			time.AfterFunc(50*time.Millisecond, endRound)
			edit, asked := replacing(x.with(7)), time.Now()
			edit.isNamed = true
			ticket := s.offer(edit, 1, "")
			isSavedLater := time.Since(asked) < 50*time.Millisecond
			if sender.Wait(); s.deliver(edit, 1, ticket) == nil && isSavedLater {
				s.t.Error("the replacement has changed the write")
			}
		})
	})
}

func TestLiveSeriesOfUnequalLagAreDeletedWithAnOldTicket(t *testing.T) {
	knownbug.Expect(t, "the edit is refused", func(t *testing.T) {
		inShard(t, options{seed: 1}, func(s *shard) {
			now, both := time.Now().UnixMilli(), deletion("x", 0, series.MaxTime)
			both.Selectors = append(both.Selectors, deletion("y", 0, series.MaxTime).Selectors...)
			s.save(point{"x", now - 5000}.with(1), point{"y", now}.with(1))
			ticket := s.offer(deleting(both), 1, "")
			s.save(point{"x", now - 4000}.with(1))
			s.requireLate(deleting(both), ticket, false)
		})
	})
}

// A restore replaces its samples by one call after another, as it reads them from the bucket.
func TestARunningRestoreSparesAWriteThatWasConfirmedSinceItBegan(t *testing.T) {
	knownbug.Expect(t, "the restore has changed the write", func(t *testing.T) {
		inShard(t, options{seed: 1}, func(s *shard) {
			first, second := point{"x", daysAgo(0)}, point{"y", daysAgo(0)}
			restore := write.WithAttempt(s.t.Context(), withdrawal.Attempt{Epoch: withdrawal.FirstEpoch})
			restore = write.WithClientCheck(restore, func(context.Context) error { return nil })
			_, err := s.writers[1].Replace(restore, []write.Series{first.with(1)})
			s.must(err)
			s.save(second.with(8))
			if _, err = s.writers[1].Replace(restore, []write.Series{second.with(1)}); err == nil {
				s.t.Error("the restore has changed the write")
			}
		})
	})
}
