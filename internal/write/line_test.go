package write

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const lineMeters = 500

// narrowLinks has the shards learn lineMeters series, and then gives shard s a link of (s+1) × 20 kB/s.
func (f *fakeCluster) narrowLinks() {
	f.limitCalls(1 << 20)
	f.mustSave(scrape(0, lineMeters, 0, 1)...)
	for shard := range f.shards {
		f.change(shard, func(s *fakeShard) { s.reading[s.leader] = true })
	}
	links := [2]chan struct{}{make(chan struct{}, 1), make(chan struct{}, 1)}
	f.intercept = func(_ context.Context, to *topology.Node, answer func() []byte) ([]byte, error) {
		links[to.Shard] <- struct{}{}
		defer func() { <-links[to.Shard] }()
		var bytes int
		f.change(to.Shard, func(s *fakeShard) { s.bytes = 0 })
		reply := answer()
		f.change(to.Shard, func(s *fakeShard) { bytes = s.bytes })
		time.Sleep(time.Duration(bytes) * time.Second / time.Duration(20_000*(to.Shard+1)))
		return reply, nil
	}
}

// burst sends so many minutes of all meters at nearly the same time.
func (f *fakeCluster) burst(minutes int64, answered func(minute int64, err error)) (wait func()) {
	var senders sync.WaitGroup
	for minute := int64(1); minute <= minutes; minute++ {
		senders.Go(func() {
			_, err := f.Write(f.t.Context(), scrape(0, lineMeters, minute, 1))
			answered(minute, err)
		})
		time.Sleep(time.Millisecond)
	}
	return senders.Wait
}

func TestARequestThatAFullLinkCannotCarryInTimeSendsNothing(t *testing.T) {
	withCluster(t, 2, func(f *fakeCluster) {
		f.narrowLinks()
		var refused atomic.Int64
		began := time.Now()
		f.burst(150, func(minute int64, err error) { // 60 s of the slower link
			if err == nil {
				return
			}
			refused.Add(1)
			if _, isSent := f.held(f.keyIn(1), minute); isSent || time.Since(began) < lineTime {
				t.Errorf("refused after %v, and sent to the faster shard: %v; %v", time.Since(began), isSent, err)
			}
		})()
		if took := time.Since(began); refused.Load() == 0 || took > 30*time.Second {
			t.Errorf("%d requests were refused, and the last was answered after %v", refused.Load(), took)
		}
	})
}

func TestRequestsForOneShardDoNotKeepOutOneForBoth(t *testing.T) {
	withCluster(t, 2, func(f *fakeCluster) {
		f.narrowLinks()
		var isDone atomic.Bool
		var senders sync.WaitGroup
		for sender := range 64 {
			var samples []Series
			for _, s := range scrape(0, lineMeters, 0, 1) {
				if s.Key.Shard(2) == sender%2 {
					samples = append(samples, s)
				}
			}
			senders.Go(func() {
				for !isDone.Load() {
					f.mustSave(samples...)
				}
			})
		}
		time.Sleep(20 * time.Second)
		f.mustSave(scrape(0, lineMeters, 1, 1)...)
		isDone.Store(true)
		senders.Wait()
	})
}

func TestTheLineOfAShardWithoutALeaderFailsWithItsQueueAndHoldsUpNoOtherShard(t *testing.T) {
	withCluster(t, 2, func(f *fakeCluster) {
		f.limitCalls(1 << 20)
		f.change(0, func(s *fakeShard) { s.leader = wire.NoLeader })
		began := time.Now()
		wait := f.burst(250, func(_ int64, err error) {
			if took := time.Since(began); !fault.Is(err, fault.ShardUnavailable) || took > patience+2*shedEvery {
				t.Errorf("after %v: %v", took, err)
			}
		})
		if f.mustSave(one(f.keyIn(1), 0, 1)); time.Since(began) > time.Second {
			t.Errorf("a write to the sound shard was saved after %v", time.Since(began))
		}
		wait()
	})
}
