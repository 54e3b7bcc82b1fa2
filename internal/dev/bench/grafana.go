package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// Grafana times what dashboards ask, on Sluice and on each VictoriaMetrics that is on PATH, one system after the other.
type Grafana struct {
	// Cases and Peers name those to time.
	Cases, Peers []string
	// Users is how many ask at once. They never pause.
	Users    int
	Duration time.Duration
	// Rate, unless it is zero, is the samples a second that are written meanwhile. All questions are then about the newest minutes.
	Rate float64
	// Cold times one user's first view after a restart, from an empty page cache.
	Cold bool

	systems []*system
	// written has, for each system, the minute at which its live writes go on.
	written map[*system]int64
}

// GrafanaPeers returns the names that Grafana.Peers may have.
func GrafanaPeers() []string { return []string{victoriaMetrics().name, victoriaCluster().name} }

// leadMinutes are written live before the first question, so that the newest samples lie as live writes leave them.
const leadMinutes = 6

// Run times each case once on each system. The first run starts and loads the peers.
func (g *Grafana) Run(ctx context.Context, r *Rig) (f Figures, _ error) {
	if err := g.prepare(ctx, r); err != nil {
		return nil, err
	}
	logRatios := make([]float64, len(g.systems))
	for _, name := range g.Cases {
		var ours float64
		seed := r.random.Uint64()
		for i, s := range g.systems {
			speed, figures, err := g.time(ctx, r, s, grafanaCaseNamed(name), seed)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", name, err)
			}
			f.addAll(name+"_"+s.name+"_", figures)
			if !s.isPeer {
				ours = speed
				continue
			}
			f.add(name+"_speed_over_"+s.name+"_ratio", ours/speed)
			logRatios[i] += math.Log(ours / speed)
		}
	}
	for i, s := range g.systems[1:] {
		f.add("geometric_mean_over_"+s.name+"_ratio", math.Exp(logRatios[1+i]/float64(len(g.Cases))))
	}
	return f, nil
}

func (g *Grafana) prepare(ctx context.Context, r *Rig) (err error) {
	if g.systems != nil {
		return nil
	}
	if r.data.source != storedSource || r.Data.Minutes <= viewMinutes || r.Data.HugeDevice > 0 {
		return fmt.Errorf("give --stored-series, over %d --minutes, and no --huge-device", viewMinutes)
	}
	peers := slices.DeleteFunc([]peer{victoriaMetrics(), victoriaCluster()}, func(p peer) bool { return !slices.Contains(g.Peers, p.name) })
	if g.systems, err = r.systems(ctx, peers...); err != nil || g.Rate == 0 {
		return err
	}
	g.written = make(map[*system]int64)
	for _, s := range g.systems {
		senders, err := g.newSenders(r, s)
		if err != nil {
			return err
		}
		g.written[s] = r.Data.Minutes + leadMinutes
		_, err = senders.send(ctx, r.Data.Minutes, g.written[s], 0)
		senders.close()
		if err := errors.Join(err, s.settle(ctx)); err != nil {
			return err
		}
	}
	return nil
}

func (g *Grafana) newSenders(r *Rig, s *system) (*senders, error) {
	return newSenders(Traffic{Senders: loadWriters}, r.data, s.writes, r.Log)
}

// time measures one case on one system, and then checks all its answers. Each system gets the same questions for a seed.
func (g *Grafana) time(ctx context.Context, r *Rig, s *system, c grafanaCase, seed uint64) (speed float64, f Figures, err error) {
	defer s.transport.CloseIdleConnections()
	if g.Cold {
		if err := s.restartCold(ctx); err != nil {
			return 0, nil, err
		}
	}
	data, stopWriting := r.data, func() (*sending, error) { return nil, nil }
	if g.Rate > 0 {
		senders, err := g.newSenders(r, s)
		if err != nil {
			return 0, nil, err
		}
		defer senders.close()
		defer func() { _, g.written[s] = senders.progress() }()
		data, stopWriting = data.during(0, r.Data.Minutes+leadMinutes), senders.keepSending(ctx, g.written[s], g.Rate)
	}
	users := audience{grafanaCase: c, data: data, isLive: g.Rate > 0, examiner: newExaminer(s)}
	if g.Cold {
		speed, f, err = users.timeFirstView(ctx, seed)
	} else {
		speed, f, err = users.timeCrowd(ctx, seed, g.Users, g.Duration)
	}
	writes, writeErr := stopWriting()
	if err := errors.Join(err, writeErr); err != nil {
		return 0, nil, err
	}
	if writes != nil && len(writes.requests) > 0 {
		f.add("write_p99_ms", milliseconds(quantile(timesOf(writes.requests, sentRequest.wait), 0.99)))
	}
	differing, err := users.examiner.check(ctx, data)
	if differing > 0 {
		f.add("differing_percent", 100*differing)
	}
	return speed, f, err
}

// An audience is the users of one case on one system.
type audience struct {
	grafanaCase
	data     *dataset
	isLive   bool
	examiner *examiner
}

// userConnections is how many requests a browser has under way at once.
const userConnections = 6

func (a audience) timeFirstView(ctx context.Context, seed uint64) (speed float64, f Figures, _ error) {
	began := time.Now()
	_, err := a.watch(ctx, seed, 1, 0)
	took := time.Since(began)
	f.add("first_view_ms", milliseconds(took))
	return 1 / took.Seconds(), f, err
}

func (a audience) timeCrowd(ctx context.Context, seed uint64, users int, duration time.Duration) (speed float64, f Figures, _ error) {
	if _, err := a.watch(ctx, ^seed, users, duration/4); err != nil { // other questions, which open the connections and warm the caches
		return 0, nil, err
	}
	system := a.examiner.system
	cpu, began := system.cpuSeconds(), time.Now()
	waits, err := a.watch(ctx, seed, users, duration)
	if err != nil {
		return 0, nil, err
	}
	speed = float64(len(waits)) / time.Since(began).Seconds()
	f.add("queries_per_second", speed)
	f.add("p99_ms", milliseconds(quantile(waits, 0.99)))
	f.add("cpu_ms_per_query", (system.cpuSeconds()-cpu)*1e3/float64(len(waits)))
	return speed, f, nil
}

// watch has each user load one view after another, at least one, and returns how long each question took.
func (a audience) watch(ctx context.Context, seed uint64, users int, duration time.Duration) ([]time.Duration, error) {
	group, ctx := errgroup.WithContext(ctx)
	waits, deadline := make([][]time.Duration, users*userConnections), time.Now().Add(duration)
	for user := range users {
		var mu sync.Mutex
		viewer := newViewer(a.data, a.isLive, rand.New(rand.NewPCG(seed, uint64(user))))
		pending := a.view(viewer)
		next := func() (q question, ok bool) {
			mu.Lock()
			defer mu.Unlock()
			if len(pending) == 0 && time.Now().Before(deadline) {
				pending = a.view(viewer)
			}
			if ok = len(pending) > 0; ok {
				q, pending = pending[0], pending[1:]
			}
			return q, ok
		}
		for connection := range min(len(pending), userConnections) {
			waits := &waits[user*userConnections+connection]
			group.Go(func() error {
				var buffer bytes.Buffer
				for q, ok := next(); ok; q, ok = next() {
					took, err := a.examiner.ask(ctx, q, &buffer)
					if err != nil {
						return err
					}
					*waits = append(*waits, took)
				}
				return nil
			})
		}
	}
	err := group.Wait()
	return slices.Concat(waits...), err
}
