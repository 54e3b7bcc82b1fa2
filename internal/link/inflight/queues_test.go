package inflight

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// These tests show the queues that limiters leave on links of a size. Run them with -v for the figures.

const (
	megabit = 1e6 / 8
	gigabit = 1e9 / 8
	// settle is how long a bound gets to find itself.
	settle = 3 * time.Second
	near   = 200 * time.Microsecond
)

// An aim is how full a link is at least, and how long its queue is at most, at the 99th percentile.
type aim struct {
	full  float64
	queue time.Duration
}

var links = []struct {
	name                string
	rate                float64
	roundTrip           time.Duration
	alone, besideWrites aim
}{
	{"100 Mbit/s", 100 * megabit, near, aim{0.95, 80 * ms}, aim{0.6, 20 * ms}}, // one frame takes 10 ms
	{"1 Gbit/s", gigabit, near, aim{0.95, 30 * ms}, aim{0.75, 3 * ms}},
	{"10 Gbit/s", 10 * gigabit, near, aim{0.95, 15 * ms}, aim{0.75, ms}},
	{"1 Gbit/s and 40 ms", gigabit, 40 * ms, aim{0.95, 20 * ms}, aim{0.75, 20 * ms}},
	// Grants leave in bursts, with one probe each, so the bound takes more than ten seconds to find this link.
	{"1 Gbit/s and 150 ms", gigabit, 150 * ms, aim{0.3, 100 * ms}, aim{0.5, 160 * ms}},
}

// task starts a merge of 200 inputs on the first host, from all the others.
func (w *world) task(l *Limiter, hosts []*host) *merge {
	return w.open(l, w.paths(200, hosts[0], hosts[1:]))
}

// require runs the world on, and checks how full its merges keep a queue's link, and how long that queue gets.
func (w *world) require(t *testing.T, q *queue, want aim) (rates []float64) {
	t.Helper()
	delays := w.watch(q.backlog)
	rates = w.run(4 * time.Second)
	full := sum(rates) / q.rate
	mean, worst := delays()
	t.Logf("the link is %.2f full, its queue %v on average and %v at the 99th percentile, and the first bound %d KiB",
		full, mean.Round(ms/10), worst.Round(ms/10), w.merges[0].limiter.Bound()>>10)
	if full < want.full {
		t.Errorf("the link is only %.2f full", full)
	}
	if worst > want.queue {
		t.Errorf("the queue grows to %v", worst)
	}
	return rates
}

func requireFair(t *testing.T, rates []float64, mostRatio float64) {
	t.Helper()
	if t.Logf("bytes a second: %.3g", rates); slices.Max(rates) > mostRatio*slices.Min(rates) {
		t.Errorf("the shares are unfair: %.3g", rates)
	}
}

func TestATaskFillsAnyLink(t *testing.T) {
	for _, link := range links {
		simulate(t, link.name, func(t *testing.T, w *world) {
			hosts := newHosts(9, link.rate, link.roundTrip)
			w.task(NewLimiter(), hosts)
			w.run(settle)
			w.require(t, &hosts[0].in, link.alone)
		})
	}
}

// A bound that took jitter for its own queue would sink further with each task.
func TestJitterDoesNotLowerTheBound(t *testing.T) {
	for _, hasWrites := range []bool{false, true} {
		simulate(t, fmt.Sprint("beside writes: ", hasWrites), func(t *testing.T, w *world) {
			w.hasWrites = hasWrites
			hosts, limiter := newHosts(101, gigabit, 2*ms), NewLimiter()
			for _, h := range hosts[1:] {
				h.jitter = 30 * ms
			}
			for range 3 {
				m := w.task(limiter, hosts)
				w.run(time.Second)
				w.require(t, &hosts[0].in, aim{0.95, 40 * ms})
				m.close()
			}
		})
	}
}

// shared is the aim for a link that several limiters fill. Each has a smaller bound, and so a higher target.
var shared = aim{0.95, 50 * ms}

// The second begins when the first has the whole link.
func TestTwoOnAMachineShareItsLink(t *testing.T) {
	for name, test := range map[string]struct {
		ownLimiter, newLinks bool
		mostRatio            float64
	}{
		"jobs":    {false, false, 1.3},
		"workers": {true, false, 1.5},
		// As in LEDBAT, a latecomer takes the queue that its handshakes have met for a part of the path.
		"workers, one with new links": {true, true, 5},
	} {
		simulate(t, name, func(t *testing.T, w *world) {
			hosts, limiter := newHosts(9, gigabit, near), NewLimiter()
			w.task(limiter, hosts)
			w.run(settle)
			if test.ownLimiter {
				limiter = NewLimiter()
			}
			for _, in := range w.task(limiter, hosts).inputs {
				if test.newLinks {
					in.shortest += hosts[0].in.backlog()
				}
			}
			w.run(2 * settle)
			requireFair(t, w.require(t, &hosts[0].in, shared), test.mostRatio)
		})
	}
}

func TestEightWorkersShareASendersLink(t *testing.T) {
	simulate(t, "2 Gbit/s", func(t *testing.T, w *world) {
		hosts := newHosts(9, 2*gigabit, near)
		for _, worker := range hosts[1:] {
			w.task(NewLimiter(), []*host{worker, hosts[0]})
		}
		w.run(settle)
		requireFair(t, w.require(t, &hosts[0].out, shared), 1.1)
	})
}

// The dead machines' streams stay open, with credit in flight and more in line.
func TestDeadMachinesDoNotKeepTheBoundSpent(t *testing.T) {
	simulate(t, "half of 8", func(t *testing.T, w *world) {
		hosts := newHosts(9, gigabit, near)
		w.task(NewLimiter(), hosts)
		w.run(settle)
		for _, h := range hosts[5:] {
			h.dead = true
		}
		w.merges[0].advance()
		w.require(t, &hosts[0].in, aim{0.9, 60 * ms})
		// A bound that had grown to make up for them would now be far too large.
		for _, in := range w.merges[0].inputs {
			if in.host.dead {
				in.stream.Close()
			}
		}
		w.require(t, &hosts[0].in, aim{0.95, 60 * ms})
	})
}

// The merge on the slow machine cannot be helped. But it must leave the bound to the one beside it.
func TestASlowMachineDoesNotKeepTheBoundSpent(t *testing.T) {
	simulate(t, "100 Mbit/s among 8 of 10 Gbit/s", func(t *testing.T, w *world) {
		hosts, limiter := newHosts(10, 10*gigabit, near), NewLimiter()
		slow := hosts[9]
		slow.out.rate = 100 * megabit
		w.task(limiter, hosts[:9])
		w.task(limiter, []*host{hosts[0], slow})
		w.run(settle)
		delays := w.watch(slow.out.backlog)
		w.require(t, &hosts[0].in, aim{0.9, 15 * ms})
		_, worst := delays()
		t.Logf("the slow machine's own queue is %v at the 99th percentile", worst.Round(ms))
	})
}

// A probe does not wait for the disk, so that time is not taken for a queue.
func TestTheBoundGrowsForColdDisks(t *testing.T) {
	for disk, want := range map[time.Duration]aim{20 * ms: {0.95, 30 * ms}, 80 * ms: {0.65, 100 * ms}, 300 * ms: {0.6, 100 * ms}} {
		simulate(t, disk.String(), func(t *testing.T, w *world) {
			hosts := newHosts(9, gigabit, near)
			for _, h := range hosts {
				h.disk = disk
			}
			w.task(NewLimiter(), hosts)
			w.run(settle)
			w.require(t, &hosts[0].in, want)
		})
	}
}
