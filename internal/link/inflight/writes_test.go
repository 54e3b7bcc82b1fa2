package inflight

import (
	"fmt"
	"testing"
	"time"
)

// A cluster is all machines' cores as one queue. Writes use a share of its capacity, and a server makes a call each millisecond.
type cluster struct {
	*world
	queue
	writes float64
	// service is what a call takes on idle cores, and sick the share of the calls that take a second more.
	service time.Duration
	sick    float64
	// probe is what a probe takes on idle cores. By default that is so short that the bound does not protect the writes.
	probe time.Duration
	// load is the results' share of the capacity in the last period, and bytes what they have sent since.
	load  float64
	bytes int
}

func (w *world) startCluster(share float64, service time.Duration) *cluster {
	c := &cluster{world: w, queue: queue{rate: 1500 << 20}, writes: share, service: service, probe: ms / 10}
	c.review()
	return c
}

// startWrites returns a cluster that has learnt how long its calls take.
func (w *world) startWrites(share float64, service time.Duration) *cluster {
	c := w.startCluster(share, service)
	w.call(ms, c.callTime)
	w.run(settle)
	return c
}

func (c *cluster) review() {
	const period = 20 * ms
	c.load, c.bytes = (4*c.load+float64(c.bytes)/period.Seconds()/c.rate)/5, 0
	c.after(period, c.review)
}

func (c *cluster) callTime() time.Duration {
	took := c.vary(c.delay(c.service))
	if c.random.Float64() < c.sick {
		took += time.Second
	}
	return took
}

// delay is what a service takes on cores that are so busy.
func (c *cluster) delay(service time.Duration) time.Duration {
	return time.Duration(float64(service) / max(0.02, 1-c.writes-c.load))
}

// vary returns a time that is up to 30% off.
func (c *cluster) vary(mean time.Duration) time.Duration {
	return time.Duration(float64(mean) * (0.7 + 0.6*c.random.Float64()))
}

// path is that of each stream.
func (c *cluster) path(h *host) path {
	return path{
		host: h,
		down: func(_ int, arrived func()) { c.after(0, arrived) },
		up: func(bytes int, arrived func()) {
			c.bytes += bytes
			c.after(max(c.add(bytes), c.vary(c.delay(c.probe))), arrived)
		},
	}
}

func (c *cluster) export(servers int) {
	for range servers {
		var paths []path
		for _, h := range newHosts(16, 0, near) {
			paths = append(paths, c.path(h))
		}
		c.open(NewLimiter(), paths)
	}
}

// measure returns how much of the cluster the results come to take, and how much longer calls then take.
func (c *cluster) measure(t *testing.T) (share, slowdown float64) {
	t.Helper()
	c.run(2 * settle)
	delays := c.watch(func() time.Duration { return c.delay(c.service) })
	share = sum(c.run(4*time.Second)) / c.rate
	mean, _ := delays()
	slowdown = mean.Seconds() * (1 - c.writes) / c.service.Seconds()
	t.Logf("results take %.3f of the cluster, and calls %.2f times as long", share, slowdown)
	return share, slowdown
}

// Where cores are the limit, the aim is that writes take at most 1.75 times as long.
func TestResultsTakeWhatWritesLeaveOfTheCores(t *testing.T) {
	for _, servers := range []int{1, 8, 64} {
		simulate(t, fmt.Sprint(servers, " servers"), func(t *testing.T, w *world) {
			c := w.startWrites(2./3, 10*ms)
			c.export(servers)
			if share, slowdown := c.measure(t); share < 0.08 || slowdown > 1.75 {
				t.Error("want 0.08 of it at least, and 1.75 times as long at most")
			}
		})
	}
}

func TestResultsDoNotYieldToWritesThatTheyDoNotMakeLate(t *testing.T) {
	for name, change := range map[string]func(*cluster){
		"quick calls":            func(*cluster) {},
		"one sick machine of 24": func(c *cluster) { c.export(1); c.sick = 1. / 24 },
		"calls that were slow before": func(c *cluster) {
			c.sick = 1
			c.run(3 * settle)
		},
		"calls that are on time again": func(c *cluster) {
			c.export(1)
			c.sick = 1
			c.run(settle)
			c.sick = 0
		},
	} {
		simulate(t, name, func(t *testing.T, w *world) {
			c := w.startWrites(0.01, ms/5)
			change(c)
			c.export(1)
			if share, _ := c.measure(t); share < 0.95 || w.merges[0].limiter.State().Rate > 0 {
				t.Error("the results yield")
			}
		})
	}
}

// The calls stand in the queue of the link that a task fills. It must shorten that, and not leave the link idle.
func TestWritesOnAFullLinkCostAResultLittle(t *testing.T) {
	for rate, want := range map[float64]aim{100 * megabit: {0.9, 32 * ms}, gigabit: {0.95, 12 * ms}} { // on the first, a frame takes 10 ms
		for _, gap := range []time.Duration{2 * ms, 100 * ms} {
			simulate(t, fmt.Sprint(rate/megabit, " Mbit/s, a call each ", gap), func(t *testing.T, w *world) {
				hosts := newHosts(9, rate, near)
				w.call(gap, func() time.Duration { return 5*ms + hosts[0].in.backlog() })
				w.run(settle)
				w.task(NewLimiter(), hosts)
				w.run(2 * settle)
				w.require(t, &hosts[0].in, want)
			})
		}
	}
}

// call makes a server's calls from now on, which take as long as took says.
func (w *world) call(gap time.Duration, took func() time.Duration) {
	var (
		lateness Lateness
		next     func()
	)
	next = func() {
		if lateness.Observe(Call{Took: took(), MetResult: len(w.merges) > 0}) {
			w.lateUntil = time.Now().Add(300 * ms) // as a storage node holds the news
		}
		w.after(gap, next)
	}
	next()
}
