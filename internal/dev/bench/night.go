package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"kestrelgrid.example/sluice/internal/dev/sink"
	"kestrelgrid.example/sluice/internal/model/series"
)

const (
	// A winter's day in Oslo begins an hour before that of UTC. Its export starts a quarter of an hour after its end.
	osloMinutes       = 60
	nightDelayMinutes = 15
	nightSource       = "control-room-prometheus"
	nightMatch        = `{plan="p07"}`
	// nightRecord, in the cluster's folder, holds the first minute of the day that nobody has sent.
	nightRecord = "benchmark-night.txt"
)

var nightAggregate = rangeQuery{"aggregate", "sum by (region) (" + nightMatch + ")", 1}

// Night times the nightly job on full nodes: a scattered 2% of a local day that has just ended, from a cold
// disk, while the writes go on. That day cuts two of UTC, and the second of those is not merged yet.
type Night struct {
	Traffic
	// Stride is how many minutes of a series go into one request, from midnight UTC until the night. 1 is live traffic.
	Stride int64
	// QuietFor is how long the storage nodes must be quiet after the writing.
	QuietFor time.Duration
	// Tasks, unless it is zero, has the servers export in so many tasks at once, to the bucket of a sink.
	Tasks int

	wantRaw, wantAggregate *series.Totals
}

// Run writes the two days unless the cluster has them, and then times one export and one aggregate.
func (n *Night) Run(ctx context.Context, r *Rig) (f Figures, err error) {
	cfg := r.topology.Synthetic
	cfg.Series = n.Series
	data := newDataset(cfg, nightSource, r.Data.Day, dayMinutes)
	record := filepath.Join(r.Dir, nightRecord)
	text, err := os.ReadFile(record)
	next, _ := strconv.ParseInt(string(text), 10, 64)
	switch {
	case errors.Is(err, os.ErrNotExist):
		next = dayMinutes - osloMinutes + nightDelayMinutes
		err = n.write(ctx, r, data, next, &f)
	case err == nil && next >= dayMinutes:
		err = errors.New("the cluster's day is over; start with an empty --dir")
	}
	if err != nil {
		return nil, err
	}

	s, err := newSenders(n.Traffic, data, r.access, r.Log)
	if err != nil {
		return nil, err
	}
	defer s.close()
	began, stop := time.Now(), s.keepSending(ctx, next, s.realRate())
	defer func() {
		next += 1 + int64(time.Since(began)/time.Minute)
		err = errors.Join(err, stop(), os.WriteFile(record, strconv.AppendInt(nil, next, 10), 0o644))
	}()

	local := *r
	local.data, local.Match = data.during(-osloMinutes, dayMinutes-osloMinutes), []string{nightMatch}
	if err := n.timeRaw(ctx, &local, &f); err != nil {
		return nil, err
	}
	return f, n.timeAggregate(ctx, &local, &f)
}

// write sends the day before, and the day up to a minute. It returns when the merges that are due have ended.
func (n *Night) write(ctx context.Context, r *Rig, data *dataset, until int64, f *Figures) error {
	clients, err := r.writeClients(loadWriters)
	if err != nil {
		return err
	}
	defer closeAll(clients)
	r.Log.Info("writing the data", "series", data.size)
	before := r.storageUse()
	// The day before ends up as one segment however it comes, so it comes in the quickest way.
	for _, day := range []load{
		{data: data, start: data.start - dayMinutes*minute, end: data.start - 1, minutes: dayMinutes, writers: loadWriters},
		{data: data, start: data.start, end: data.start + until*minute - 1, minutes: n.Stride, writers: loadWriters},
	} {
		if err := day.send(ctx, clients); err != nil {
			return err
		}
	}
	if err := r.awaitQuiet(ctx, n.QuietFor); err != nil {
		return err
	}
	f.addStorageUse("", before, r.storageUse(), data.size*(dayMinutes+until))
	return nil
}

func (n *Night) timeRaw(ctx context.Context, r *Rig, f *Figures) error {
	r.expected = n.wantRaw
	var run exportRun
	export := Export{Format: "none"}
	if n.Tasks > 0 {
		export = Export{Format: "parquet", Parallel: n.Tasks, InCluster: "s3://" + sink.Bucket}
	}
	err := timeCold(r, "export_", f, func() (_ time.Duration, err error) {
		run, err = export.execute(ctx, r)
		return run.wall, err
	})
	if err == nil {
		err = r.checkExport(ctx, run.trailer)
	}
	n.wantRaw = r.expected
	f.add("export_mb", run.Stats.WireBytes/1e6)
	return err
}

func (n *Night) timeAggregate(ctx context.Context, r *Rig, f *Figures) error {
	var got series.Totals
	err := timeCold(r, "aggregate_", f, func() (wall time.Duration, err error) {
		got, wall, err = nightAggregate.ask(ctx, r.client, r.data, new(bytes.Buffer))
		return wall, err
	})
	if err != nil {
		return err
	}
	if n.wantAggregate == nil {
		written := r.data.during(-dayMinutes, 2*dayMinutes) // the steps also look beyond the local day
		want, err := written.queryTotals(ctx, nightAggregate.request(r.data))
		if err != nil {
			return fmt.Errorf("the reference: %w", err)
		}
		n.wantAggregate = &want
	}
	return check(nightAggregate.text, got, *n.wantAggregate)
}

// timeCold empties the page cache of the stores, and adds what a query then costs all storage nodes together.
func timeCold(r *Rig, prefix string, f *Figures, query func() (time.Duration, error)) error {
	if err := r.evictDisks(); err != nil {
		return err
	}
	before := r.storageUse()
	wall, err := query()
	var cpu, read float64
	for i, after := range r.storageUse() {
		cpu, read = cpu+after.cpu-before[i].cpu, read+after.read-before[i].read
	}
	f.add(prefix+"storage_cpu_seconds", cpu)
	f.add(prefix+"read_mb", read/1e6)
	f.add(prefix+"seconds", wall.Seconds())
	return err
}
