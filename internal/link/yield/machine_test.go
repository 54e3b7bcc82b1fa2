package yield

import (
	"math/rand/v2"
	"testing"
	"time"
)

const megabyte = 1 << 20

// A world is a cluster as one queue, and some servers that each send a large result through it.
type world struct {
	now      time.Time
	random   *rand.Rand
	machines []Machine
	next     []time.Time // when each may take its next frame

	// capacity is in bytes a second. writes use a share of it.
	capacity, writes float64
	// fixed is a delay that no result causes. noise is how far each observation may be off, as a share.
	fixed time.Duration
	noise float64
	// stalls makes the tree deliver nothing for two periods of every three.
	stalls bool
}

func newWorld(servers int, writes float64) *world {
	return &world{
		now: time.Unix(1_800_000_001, 0), random: rand.New(rand.NewPCG(1, 2)),
		machines: make([]Machine, servers), next: make([]time.Time, servers),
		capacity: 1500 * megabyte, writes: writes, noise: 0.3,
	}
}

// delay is that of a queue whose service takes 5 ms, beside which the slack is small.
func (w *world) delay(rate float64) time.Duration {
	idle := max(0.02, 1-w.writes-rate/w.capacity)
	return w.fixed + time.Duration(float64(5*time.Millisecond)/idle)
}

// run returns the results' rate together, as a share of the capacity, and the mean delay as a multiple of that without them.
func (w *world) run(d time.Duration) (share, slowdown float64) {
	const frame = 64 << 10
	// However they are held, results get no more than the whole cluster, in turns.
	frameTime := time.Duration(float64(len(w.machines)) * frame / w.capacity * 1e9)
	periods := float64(d / period)
	for n := range d / period {
		end, bytes := w.now.Add(untilReview(w.now)), 0
		for i := range w.machines {
			if w.writes > 0 {
				w.machines[i].Served(w.now, w.now)
			}
			for at := latest(w.now, w.next[i]); at.Before(end) && (!w.stalls || n%3 == 0); at = w.next[i] {
				w.next[i] = latest(w.machines[i].Take(at, frame), at.Add(frameTime))
				bytes += frame
			}
		}
		rate := float64(bytes) / period.Seconds()
		w.now = end
		for i := range w.machines {
			delay := float64(w.delay(rate)) * (1 + w.noise*(2*w.random.Float64()-1))
			w.machines[i].Review(w.now, time.Duration(delay))
		}
		share += rate / w.capacity / periods
		slowdown += float64(w.delay(rate)) / float64(w.delay(0)) / periods
	}
	return share, slowdown
}

func (w *world) require(t *testing.T, d time.Duration, leastShare, mostSlowdown float64) {
	t.Helper()
	share, slowdown := w.run(d)
	if t.Logf("share %.3f, slowdown %.2f", share, slowdown); share < leastShare || slowdown > mostSlowdown {
		t.Errorf("results take %.3f of the cluster, and others %.2f times as long; want %v at least, and %v at most",
			share, slowdown, leastShare, mostSlowdown)
	}
}

const anySlowdown = 1000

func TestAloneAResultIsNeverHeld(t *testing.T) {
	newWorld(1, 0).require(t, 10*time.Second, 0.98, anySlowdown)
}

func TestResultsTakeWhatWritesLeave(t *testing.T) {
	for _, servers := range []int{1, 8, 64} {
		w := newWorld(servers, 2./3)
		w.run(10 * time.Second)
		w.require(t, time.Minute, 0.07, 1.8)
	}
}

func TestResultsSpeedUpWhenWritesEnd(t *testing.T) {
	w := newWorld(1, 2./3)
	w.run(10 * time.Second)
	w.writes = 0
	w.run(quietTime + pausePeriods*period)
	w.require(t, 5*time.Second, 0.99, anySlowdown)
}

func TestResultsSlowDownWhenWritesBegin(t *testing.T) {
	w := newWorld(8, 0)
	w.run(10 * time.Second)
	w.writes = 2. / 3
	w.run(5 * time.Second)
	w.require(t, 20*time.Second, 0.08, 1.6)
}

func TestTheBaselineFollowsTheWrites(t *testing.T) {
	w := newWorld(1, 0.1)
	w.run(20 * time.Second)
	w.writes = 0.8
	w.run(15 * time.Second)
	w.require(t, 20*time.Second, 0.03, 1.6)
	w.writes = 0.1
	w.run(15 * time.Second)
	w.require(t, 20*time.Second, 0.12, 1.6)
}

// Most of the cluster is sick, or far away, and no pause changes that.
func TestADelayThatResultsDoNotCauseDoesNotHoldThem(t *testing.T) {
	for _, from := range []time.Duration{0, 10 * time.Second} {
		w := newWorld(1, 2./3)
		w.run(from)
		w.fixed = 200 * time.Millisecond
		w.run(15 * time.Second)
		w.require(t, 30*time.Second, 0.2, 1.6)
	}
}

func TestAResultEndsHoweverMuchItHurts(t *testing.T) {
	w := newWorld(1, 2./3)
	w.capacity = 4 * leastRate
	w.run(10 * time.Second)
	w.require(t, time.Minute, 0.9*leastRate/w.capacity, anySlowdown)
}

// A wide tree stalls often, and then achieves a fraction of its rate. That must not drag the rate down.
func TestAResultThatStallsRecoversFromTheLeastRate(t *testing.T) {
	w := newWorld(1, 0.1)
	w.stalls = true
	w.run(2 * time.Second)
	w.machines[0].rate = leastRate
	w.run(10 * time.Second)
	w.require(t, 20*time.Second, 0.08, 1.6)
}

func TestTheRateOutlastsAGapBetweenResults(t *testing.T) {
	w := newWorld(1, 0.5)
	w.run(10 * time.Second)
	m := &w.machines[0]
	before := m.rate
	for range 20 {
		w.now = w.now.Add(period)
		m.Served(w.now, w.now)
		m.Review(w.now, time.Second)
	}
	if m.rate < before*deepestCut {
		t.Errorf("the rate fell from %.0f to %.0f while there was no result", before, m.rate)
	}
}

// A slow client must not let the rate rise to one that a fast client would then use.
func TestARateThatIsNotUsedDoesNotRise(t *testing.T) {
	var m Machine
	now := time.Unix(1_800_000_000, 0)
	for range 1000 {
		m.Served(now, now)
		m.Take(now, 100<<10)
		now = now.Add(period)
		m.Review(now, time.Millisecond)
	}
	if rate := m.Rate(now); rate != firstRate {
		t.Errorf("the rate is %v", rate)
	}
}
