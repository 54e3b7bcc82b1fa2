package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"os"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// Writes times remote write of new series, up to the last acknowledgement, and reads them back.
type Writes struct {
	Series  int64
	Writers int
	// LiveMinutes, unless it is zero, is how many minutes to send one after the
	// other, encoded beforehand. Otherwise a day goes a series at a time, encoded on the way.
	LiveMinutes int64
	// Export reads the first of those minutes back, again and again, while the others are written.
	Export bool
}

// Run writes once. Each run has series of its own.
func (w Writes) Run(ctx context.Context, r *Rig) (Figures, error) {
	cfg := r.topology.Synthetic
	cfg.Series = w.Series
	data := newDataset(cfg, "load-"+rand.Text()[:4], r.Data.Day, cmp.Or(w.LiveMinutes, r.Data.Minutes))
	data.joined = r.Data.HugeDevice
	clients, err := r.writeClients(w.Writers)
	if err != nil {
		return nil, err
	}
	defer closeAll(clients)

	var f Figures
	timed := load{data: data, start: data.start, end: data.end, minutes: dayMinutes, writers: w.Writers}
	send := func(ctx context.Context) error { return timed.send(ctx, clients) }
	if w.LiveMinutes > 0 {
		timed.start, timed.minutes = data.start+minute, 1
		if send, err = timed.prepare(ctx, clients); err != nil {
			return nil, err
		}
		if err := w.firstMinute(ctx, &f, data, clients); err != nil {
			return nil, err
		}
	}

	meter, began := r.startMeter(ctx), time.Now()
	stopExports := func() error { return nil }
	if w.Export {
		saved := *data
		saved.end = timed.start - 1
		stopExports = r.keepReading(ctx, &saved)
	}
	clientBefore, _ := processCPU(os.Getpid()) // zero where there is no /proc, like the nodes'
	err = send(ctx)
	clientAfter, _ := processCPU(os.Getpid())
	wall, used := time.Since(began), meter.stop()
	if err := errors.Join(err, stopExports()); err != nil {
		return nil, err
	}

	if err := r.readBack(ctx, data); err != nil {
		return nil, err
	}
	timedPart := *data
	timedPart.start = timed.start
	totals, err := timedPart.totals(ctx, data.all())
	if err != nil {
		return nil, err
	}
	f.add("samples", float64(totals.Samples))
	f.addCPU(used, clientAfter-clientBefore, totals.Samples)
	f.addMemory(used)
	f.add("million_samples_per_second", float64(totals.Samples)/1e6/wall.Seconds())
	f.add("wall_seconds", wall.Seconds())
	return f, nil
}

// firstMinute is timed apart, since it is when every series is new.
func (w Writes) firstMinute(ctx context.Context, f *Figures, data *dataset, clients []*fetch.Client) error {
	send, err := load{data: data, start: data.start, end: data.start + minute - 1, minutes: 1, writers: w.Writers}.prepare(ctx, clients)
	if err != nil {
		return err
	}
	began := time.Now()
	err = send(ctx)
	f.add("first_minute_million_series_per_second", float64(w.Series)/1e6/time.Since(began).Seconds())
	return err
}

// readBack checks that the cluster holds exactly the dataset.
func (r *Rig) readBack(ctx context.Context, data *dataset) error {
	got, err := r.export(ctx, fetch.Query{Match: data.all(), Start: data.start, End: data.end}, nil)
	if err != nil {
		return err
	}
	want, err := data.totals(ctx, data.all())
	if err != nil {
		return err
	}
	return check("the export of what was written", got.Totals, want)
}

// keepReading repeats readBack. Its result waits for the round under way, and gives the first failure.
func (r *Rig) keepReading(ctx context.Context, data *dataset) (stop func() error) {
	wanted, enough := context.WithCancel(ctx)
	var err error
	var reader sync.WaitGroup
	reader.Go(func() {
		for err == nil && wanted.Err() == nil {
			err = r.readBack(ctx, data)
		}
	})
	return func() error {
		enough()
		reader.Wait()
		return err
	}
}
