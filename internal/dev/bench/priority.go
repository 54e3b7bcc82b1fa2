package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/transfer/export"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// queryPause is the time between two small queries beside the writes.
const queryPause = 100 * time.Millisecond

// Priority times writes at a fixed rate and small queries, first by themselves and then beside exports at full speed.
type Priority struct {
	Traffic
	// Exports run at once, each again and again. They go to the roots in turn, from the last.
	Exports int
	// Span is how long the writes last, each time.
	Span time.Duration
}

// Run measures once, with series of its own.
func (p Priority) Run(ctx context.Context, r *Rig) (Figures, error) {
	cfg := r.topology.Synthetic
	cfg.Series = p.Series
	minutes := int64(math.Ceil(p.Rate * p.Span.Seconds() / float64(p.Series)))
	data := newDataset(cfg, liveSource+rand.Text()[:4], r.Data.Day, 1+2*minutes).withChurn(p.Churn)
	s, err := newSenders(p.Traffic, data, r.access, r.Log)
	if err != nil {
		return nil, err
	}
	defer s.close()

	var f Figures
	alone, err := p.timeExports(ctx, r, func() bool { return false })
	if err != nil {
		return nil, err
	}
	f.add("export_alone_seconds", quantile(alone, 0.5).Seconds())
	if _, err := s.send(ctx, 0, 1, 0); err != nil {
		return nil, err
	}
	if err := p.timeWrites(ctx, r, s, 1, minutes, "without_", &f); err != nil {
		return nil, err
	}

	var (
		writing atomic.Bool
		exports errgroup.Group
		beside  []time.Duration
	)
	writing.Store(true)
	exports.Go(func() (err error) {
		beside, err = p.timeExports(ctx, r, writing.Load)
		return err
	})
	err = p.timeWrites(ctx, r, s, 1+minutes, minutes, "beside_", &f)
	writing.Store(false)
	if err := errors.Join(err, exports.Wait()); err != nil {
		return nil, err
	}
	f.add("export_beside_seconds", quantile(beside, 0.5).Seconds())
	f.add("exports_beside", float64(len(beside)))
	return f, r.readBack(ctx, data)
}

// timeWrites sends some minutes, with small queries beside them.
func (p Priority) timeWrites(ctx context.Context, r *Rig, s *senders, from, minutes int64, prefix string, f *Figures) error {
	var (
		queries errgroup.Group
		times   []time.Duration
	)
	queries.Go(func() (err error) {
		times, err = r.timeQueries(ctx, pace{count: math.MaxInt, pause: queryPause, limit: p.Span})
		return err
	})
	record, err := s.send(ctx, from, from+minutes, p.Rate)
	if err := errors.Join(err, queries.Wait()); err != nil {
		return err
	}
	var own Figures
	own.addSending(record)
	own.addSpread("query", times)
	f.addAll(prefix, own)
	return nil
}

// timeExports repeats each export while more holds. It leaves out one that outlasts that, unless it is the first.
func (p Priority) timeExports(ctx context.Context, r *Rig, more func() bool) (times []time.Duration, _ error) {
	var (
		exports errgroup.Group
		mu      sync.Mutex
	)
	for i := range p.Exports {
		exports.Go(func() error {
			access, roots := r.access, r.access.Servers
			access.Servers = []string{roots[len(roots)-1-i%len(roots)]}
			client, err := fetch.New(access)
			if err != nil {
				return err
			}
			defer client.Close()
			for first := true; err == nil && (first || more()); first = false {
				began := time.Now()
				trailer, runErr := export.Run(ctx, export.Job{Client: client, Query: r.query(r.Match...), Format: "none"})
				took := time.Since(began)
				if runErr != nil {
					return runErr
				}
				mu.Lock()
				if first || more() {
					times = append(times, took)
				}
				err = r.checkExport(ctx, trailer)
				mu.Unlock()
			}
			return err
		})
	}
	err := exports.Wait()
	return times, err
}
