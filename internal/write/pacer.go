package write

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A busy server sends each shard one call a period. The period is shardPeriod for each shard, so that
	// such calls cost a cluster about 5,400 syncs a second. It stops growing at 800 shards.
	shardPeriod = 560 * time.Microsecond
	maxPeriod   = 450 * time.Millisecond
	// A server is busy while it makes over one call a shard in busyPeriods periods.
	busyPeriods = 4
	// A leader waits a lingerShare-th of the period for the calls of other servers.
	lingerShare = 6
	// slotShards have one slot, so that a server wakes once for them all.
	slotShards = 16
)

// A pacer says when a queue that is not full may send.
//
// Unpaced, calls shrink until they use all the CPU and syncs that the cluster has. Pacing each server
// alone is not enough either, since a leader would still sync once for every server. So each shard
// has a slot in the period, by the wall clock, and all busy servers send to it then:
//
//	root-0   ──0─1─2─3─────0─1─2─3──▶
//	root-1   ──0─1─2─3─────0─1─2─3──▶
//	shard 2  ───────▮───────────▮───▶   one round of syncs for both
//
// Clocks that disagree cost only more rounds.
type pacer struct {
	shards atomic.Int64

	mu sync.Mutex
	// These count the calls of the window that began at windowStart, and of the one before.
	windowStart     time.Time
	calls, previous int
}

func newPacer(shards int) *pacer {
	p := new(pacer)
	p.shards.Store(int64(shards))
	return p
}

func (p *pacer) period() time.Duration {
	return min(time.Duration(p.shards.Load())*shardPeriod, maxPeriod)
}

// next counts a call to a shard. It returns how long the call should wait here, and then at the leader.
func (p *pacer) next(shard int) (delay, linger time.Duration) {
	now := time.Now()
	if !p.count(now) {
		return 0, 0
	}
	period := p.period()
	slot := period * time.Duration(shard-shard%slotShards) / time.Duration(p.shards.Load())
	sinceSlot := (time.Duration(now.UnixNano()) - slot) % period
	return period - sinceSlot, period / lingerShare
}

func (p *pacer) count(now time.Time) (busy bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	window := busyPeriods * p.period()
	if age := now.Sub(p.windowStart); age >= window {
		p.previous = p.calls
		if age >= 2*window {
			p.previous = 0
		}
		p.windowStart, p.calls = now, 0
	}
	p.calls++
	return max(p.calls, p.previous) > max(int(p.shards.Load()), 2*busyPeriods)
}
