package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/launch/cluster"
)

// Cancel drops exports at random moments, and checks that the cluster lets go of them.
type Cancel struct {
	Queries int
	// Wave is how many queries run at once. Each is dropped at some time up to Within after its start.
	Wave   int
	Within time.Duration
}

const (
	idlePatience = time.Minute
	// settleTime lets connections that the measuring itself made go away.
	settleTime = time.Second
)

// Run cancels the queries.
func (c Cancel) Run(ctx context.Context, r *Rig) (Figures, error) {
	// Links between nodes are made on first use and then kept. That is no leak, so it comes first.
	warmUp := Cancel{Wave: c.Wave, Within: 2 * time.Second}
	if _, err := warmUp.wave(ctx, r, c.Wave); err != nil {
		return nil, err
	}
	// Spares and extra connections may still come later. Unlike a leak, they level off, which the middle reading shows.
	var readings []map[string]float64
	var releases []time.Duration
	for _, queries := range []int{0, c.Queries / 2, c.Queries - c.Queries/2} {
		for left := queries; left > 0; left -= c.Wave {
			release, err := c.wave(ctx, r, min(left, c.Wave))
			if err != nil {
				return nil, err
			}
			releases = append(releases, release)
		}
		reading, err := r.settledMetrics(ctx)
		if err != nil {
			return nil, err
		}
		readings = append(readings, reading)
	}
	before, halfway, after := readings[0], readings[1], readings[2]

	var f Figures
	f.add("queries", float64(c.Queries))
	for _, gauge := range []struct{ name, metric string }{
		{"goroutines", "go_goroutines"}, {"descriptors", "process_open_fds"}, {"reserved_bytes", cluster.ReservedMetric},
	} {
		f.add(gauge.name+"_before", before[gauge.metric])
		f.add(gauge.name+"_halfway", halfway[gauge.metric])
		f.add(gauge.name+"_after", after[gauge.metric])
	}
	f.add("switches", after[switchesMetric]-before[switchesMetric])
	f.addSpread("release", releases)
	return f, nil
}

// wave returns the time from its first cancellation until every node is seen to be
// idle. That is an upper bound on the time that any of its queries took to be released.
func (c Cancel) wave(ctx context.Context, r *Rig, queries int) (time.Duration, error) {
	began, lives := time.Now(), make([]time.Duration, queries)
	var group errgroup.Group
	for i := range lives {
		lives[i] = time.Duration(r.random.Int64N(int64(c.Within)))
		// Every other client has stopped reading by the time that it leaves.
		reads := i%2 == 0
		group.Go(func() error {
			ctx, cancel := context.WithDeadline(ctx, began.Add(lives[i]))
			defer cancel()
			response, err := r.client.Do(ctx, exportRequest(r.query(r.Match...), "native"))
			if err == nil {
				defer response.Body.Close()
				if reads {
					_, err = io.Copy(io.Discard, response.Body)
				} else {
					<-ctx.Done()
				}
			}
			if ctx.Err() != nil {
				return nil
			}
			if err == nil {
				err = errors.New("an export ended before it could be cancelled; give more series")
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	idleAt, err := r.awaitIdle(ctx)
	return idleAt.Sub(began.Add(slices.Min(lives))), err
}

// awaitIdle returns the time by which every node had been seen to hold nothing.
func (r *Rig) awaitIdle(ctx context.Context) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, idlePatience)
	defer cancel()
	err := r.eachNode(ctx, r.state.Nodes, func(ctx context.Context, n cluster.Node) error {
		for {
			err := n.Idle(ctx, r.probe)
			if err == nil {
				return nil
			}
			if !timing.Sleep(ctx, 10*time.Millisecond) {
				return fmt.Errorf("the cluster does not become idle: %w", err)
			}
		}
	})
	return time.Now(), err
}

func (r *Rig) settledMetrics(ctx context.Context) (map[string]float64, error) {
	r.client.Close()
	timing.Sleep(ctx, settleTime)
	return r.sumMetrics(ctx)
}
