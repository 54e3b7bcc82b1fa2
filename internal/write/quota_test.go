package write

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/token"
	"kestrelgrid.example/sluice/internal/model/topology"
)

type limitedSource struct {
	sliceSource
	quota *token.SeriesQuota
}

func (s limitedSource) Quota() *token.SeriesQuota { return s.quota }

// limitedTo returns the Write of a token that may begin so many series.
func (f *fakeCluster) limitedTo(newSeries int64) func(...Series) (Result, error) {
	tokens := token.NewRegistry()
	tokens.Unite(token.Set{{Name: "flood", Hash: "1", Limits: token.Limits{MaxNewSeries: newSeries}}})
	return func(samples ...Series) (Result, error) {
		return f.Save(f.t.Context(), wire.Samples, limitedSource{samples, tokens.Account("1").Series()}, 0)
	}
}

func (f *fakeCluster) countHeld(first, count int, t int64) (held int) {
	for i := range count {
		if _, ok := f.held(keyOf(first+i), t); ok {
			held++
		}
	}
	return held
}

func TestALimitRefusesOnlyItsSendersNewSeries(t *testing.T) {
	withCluster(t, 3, func(f *fakeCluster) {
		f.mustSave(scrape(0, 2000, 1, 1)...)
		f.limitCalls(20_000)
		var flood []Series
		for i := range 2000 {
			flood = append(flood, one(keyOf(i), 2, 1), one(keyOf(10_000+i), 2, 1))
		}
		var others sync.WaitGroup
		for i := range 20 {
			others.Go(func() { f.mustSave(scrape(20_000+100*i, 100, 2, 1)...) })
		}
		result, err := f.limitedTo(700)(flood...)
		others.Wait()
		if err != nil || result.Saved != 2700 || result.Refused != 1300 || !strings.Contains(fmt.Sprint(result.Refusals), `feeder="0`) {
			t.Errorf("%v: %v", result, err)
		}
		held := []int{f.countHeld(0, 2000, 2), f.countHeld(10_000, 2000, 2), f.countHeld(20_000, 2000, 2)}
		if !slices.Equal(held, []int{2000, 700, 2000}) {
			t.Errorf("of its known series, its new ones and the others', %v are saved", held)
		}
	})
}

func TestABackfillCountsEachNewSeriesOnce(t *testing.T) {
	withCluster(t, 1, func(f *fakeCluster) {
		const hours = 24 * 5
		history := make([]Series, 3)
		for i := range history {
			history[i].Key = keyOf(i)
			for minute := range int64(hours * 60) {
				history[i].Append(minute*60_000, 1/float64(minute+1))
			}
		}
		if result, err := f.limitedTo(2)(history...); err != nil || result.Saved != 2*hours*60 || len(f.shards[0].values) != 2 {
			t.Errorf("%d series are saved: %v: %v", len(f.shards[0].values), result, err)
		}
	})
}

func TestRetriesDuringAnOutageDoNotUseUpALimit(t *testing.T) {
	withCluster(t, 1, func(f *fakeCluster) {
		write := f.limitedTo(10)
		for range 3 {
			var asksForKeys sync.Once
			f.change(0, func(*fakeShard) {
				f.intercept = func(_ context.Context, _ *topology.Node, answer func() []byte) (reply []byte, err error) {
					err = fault.New(fault.ShardUnavailable, "the disks are full")
					asksForKeys.Do(func() { reply, err = answer(), nil })
					return reply, err
				}
			})
			if result, err := write(scrape(0, 10, 1, 1)...); err == nil {
				t.Fatalf("during the outage: %v", result)
			}
			time.Sleep(time.Second)
		}
		f.change(0, func(*fakeShard) { f.intercept = nil })
		if result, err := write(scrape(0, 10, 1, 1)...); err != nil || result.Saved != 10 {
			t.Errorf("%v: %v", result, err)
		}
	})
}

// The leader tells each of the calls that the series are new. The slower answers arrive after the first call has saved them.
func TestCallsSideBySideCountEachNewSeriesOnce(t *testing.T) {
	for _, lag := range []time.Duration{0, 10 * commitTime} {
		withCluster(t, 1, func(f *fakeCluster) {
			const meters, requests = 1000, 16
			f.limitCalls(20_000)
			var calls, running, mostRunning atomic.Int64
			f.intercept = func(_ context.Context, _ *topology.Node, answer func() []byte) ([]byte, error) {
				mostRunning.Store(max(mostRunning.Load(), running.Add(1)))
				defer running.Add(-1)
				reply := answer()
				time.Sleep(commitTime + time.Duration(calls.Add(1)%3)*lag)
				return reply, nil
			}
			write := f.limitedTo(meters)
			var senders sync.WaitGroup
			for at := range int64(requests) {
				senders.Go(func() {
					if result, err := write(scrape(0, meters, at, 1)...); err != nil || result.Saved != meters {
						t.Errorf("with a lag of %v, %d of %d samples are saved: %v", lag, result.Saved, meters, err)
					}
				})
			}
			if senders.Wait(); mostRunning.Load() < 2 {
				t.Error("the calls ran one at a time")
			}
			if result, err := write(scrape(meters, 1, 0, 1)...); err != nil || result.Refused != 1 {
				t.Errorf("a series beyond the limit gets %v, %v", result, err)
			}
			synctest.Wait()
			if left := len(f.currentTable().queue(wire.Samples, 0).shard.charges.byKey); left > 0 {
				t.Errorf("the server still remembers %d series", left)
			}
		})
	}
}

// A leader that has lost its followers asks for keys, and then never answers. It may have saved the series.
func TestRetriesOfAnUnansweredWriteCountEachNewSeriesOnce(t *testing.T) {
	withCluster(t, 1, func(f *fakeCluster) {
		write := f.limitedTo(10)
		var asksForKeys sync.Once
		f.change(0, func(*fakeShard) {
			f.intercept = func(_ context.Context, _ *topology.Node, answer func() []byte) (reply []byte, err error) {
				err = fault.New(fault.Unavailable, "no answer")
				asksForKeys.Do(func() { reply, err = answer(), nil })
				return reply, err
			}
		})
		if result, err := write(scrape(0, 10, 1, 1)...); err == nil {
			t.Fatalf("during the outage: %v", result)
		}
		time.Sleep(time.Minute)
		f.change(0, func(*fakeShard) { f.intercept = nil })
		f.mustSave(scrape(100, 1, 1, 1)...)
		if result, err := write(scrape(0, 11, 1, 1)...); err != nil || result.Saved != 10 || result.Refused != 1 {
			t.Errorf("%v: %v", result, err)
		}
	})
}
