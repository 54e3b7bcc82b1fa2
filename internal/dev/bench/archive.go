package bench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/dev/s3test"
	"kestrelgrid.example/sluice/internal/launch/cluster"
	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// Archive backs up the stored days, lets them leave the disks, and reads them from a store that is made to seem far away.
// Then it attaches them to a new cluster.
type Archive struct {
	LeastDelay, MostDelay time.Duration
	// AttachShards is how many the new cluster has. With 0 there is none.
	AttachShards int

	store    *s3test.Distant
	archived Figures
}

// Prepare is a Config.Prepare. It puts a proxy between the nodes and the store of the AWS_ settings.
func (a *Archive) Prepare(_ context.Context, r *Rig) error {
	endpoint, err := url.Parse(os.Getenv("AWS_ENDPOINT_URL"))
	if err != nil || endpoint.Host == "" || r.Spec.Archive == "" || r.Data.StoredSeries == 0 {
		return errors.New("give --archive, --stored-series and --stored-days, and set AWS_ENDPOINT_URL")
	}
	a.store = s3test.NewDistant(endpoint)
	r.Spec.ExportTo = []string{a.store.URL + "/"}
	r.closers = append(r.closers, func() error { a.store.Close(); return nil })
	return os.Setenv("AWS_ENDPOINT_URL_S3", a.store.URL)
}

// Run times each read once. The first run archives.
func (a *Archive) Run(ctx context.Context, r *Rig) (f Figures, err error) {
	all := r.data.during(int64(1-r.Data.Days)*dayMinutes, r.Data.Minutes)
	if a.archived == nil {
		if a.archived, err = a.archive(ctx, r, all); err != nil {
			return nil, err
		}
	}
	f.addAll("", a.archived)
	a.store.Delay(a.LeastDelay, a.MostDelay)
	for _, c := range []struct {
		name, metric string
		devices      int64
	}{{"series_", "grid_active_power_kilowatts", 1}, {"meter_", "", 1}, {"substation_", "", 32}} {
		read, err := readArchived(ctx, r, all, c.metric+someDevices(r, all, c.devices))
		if err != nil {
			return nil, err
		}
		f.addAll(c.name, read)
	}
	if a.AttachShards == 0 {
		return f, nil
	}
	attached, err := a.attach(ctx, r, all)
	f.addAll("attach_", attached)
	return f, err
}

func (a *Archive) archive(ctx context.Context, r *Rig, all *dataset) (f Figures, _ error) {
	if err := r.command(ctx, "backup", "--to", r.Spec.Archive); err != nil {
		return nil, err
	}
	began, nodes := time.Now(), len(r.state.WithRole(topology.Storage))
	old := min((began.Add(-r.topology.Archive.LocalTime()).UnixMilli()-all.start)/calendar.Day, int64(r.Data.Days))
	var archivedBytes float64
	for {
		metrics, err := r.sumMetrics(ctx)
		if err == nil && int64(metrics["sluice_archive_days"]) == old*int64(nodes) {
			archivedBytes = metrics["sluice_archive_bytes"]
			break
		}
		if err != nil || !timing.Sleep(ctx, time.Second/2) {
			return nil, errors.Join(err, ctx.Err())
		}
	}
	f.add("archived_days", float64(old))
	f.add("archiving_seconds", time.Since(began).Seconds())
	disk := float64(r.diskBytes())
	f.add("disk_mb", disk/1e6)
	f.add("disk_percent_of_all_local", 100*disk/(disk+archivedBytes))
	return f, nil
}

// diskBytes returns the size of all stores, without the logs.
func (r *Rig) diskBytes() (bytes int64) {
	for _, node := range r.state.WithRole(topology.Storage) {
		files, _ := fs.Glob(os.DirFS(node.DataDir), "store/*") // the pattern is valid
		for _, name := range files {
			if info, err := os.Stat(filepath.Join(node.DataDir, name)); err == nil { // or a merge has just removed it
				bytes += info.Size()
			}
		}
	}
	return bytes
}

// command runs one of `sluice` against the cluster.
func (r *Rig) command(ctx context.Context, args ...string) error {
	if output, err := exec.CommandContext(ctx, r.Program, append(args, "--server", r.access.Servers[0])...).CombinedOutput(); err != nil {
		return fmt.Errorf("sluice %s: %w\n%s", args[0], err, output)
	}
	return nil
}

// someDevices returns the selector for so many neighbours, at random.
func someDevices(r *Rig, data *dataset, count int64) string {
	v, count := newViewer(data, false, r.random), min(count, data.fleet.Devices())
	first := r.random.Int64N(data.fleet.Devices() - count + 1)
	var devices []string
	for i := range count {
		devices = append(devices, v.label(first+i, "device"))
	}
	return `{device=~"` + strings.Join(devices, "|") + `"}`
}

func readArchived(ctx context.Context, r *Rig, all *dataset, match string) (f Figures, _ error) {
	query := fetch.Query{Match: []string{match}, Start: all.start, End: all.end}
	want, err := all.totals(ctx, query.Match)
	if err != nil {
		return nil, err
	}
	before, err := r.sumMetrics(ctx)
	if err != nil {
		return nil, err
	}
	meter, began := r.startMeter(ctx), time.Now()
	trailer, err := r.export(ctx, query, nil)
	f.add("seconds", time.Since(began).Seconds())
	used := meter.stop()
	if err := errors.Join(err, checkTrailer(trailer, want)); err != nil {
		return nil, err
	}
	after, err := r.sumMetrics(ctx)
	rise := func(name string) float64 { return after[name] - before[name] }
	f.add("series", float64(want.Series))
	f.add("requests", rise("sluice_archive_requests_total"))
	f.add("fetched_bytes_per_sample", rise("sluice_archive_read_bytes_total")/float64(want.Samples))
	f.add("spares", rise("sluice_input_races_total"))
	f.add("switches", rise(switchesMetric))
	f.add("storage_cpu_seconds", used.cpu[topology.Storage])
	f.add("peak_storage_mib", float64(used.peak[topology.Storage])/(1<<20))
	return f, err
}

func (a *Archive) attach(ctx context.Context, old *Rig, all *dataset) (f Figures, err error) {
	cfg := old.Config
	cfg.Dir, cfg.Keep, cfg.Prepare, cfg.Data.StoredSeries = "", false, nil, 0
	cfg.Spec.Shards, cfg.Accept = a.AttachShards, func(cluster.Spec) error { return nil }
	r, err := Open(ctx, cfg)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.Close()) }()
	meter, began := r.startMeter(ctx), time.Now()
	err = r.command(ctx, "restore", "--from", cfg.Spec.Archive)
	took, used := time.Since(began), meter.stop()
	if err != nil {
		return nil, err
	}
	rows := float64(old.Data.StoredSeries) * float64(old.Data.Days)
	f.add("seconds", took.Seconds())
	f.add("series_days_per_shard_second", rows/took.Seconds()/float64(a.AttachShards))
	f.add("storage_cpu_us_per_series_day", used.cpu[topology.Storage]*1e6/rows)
	f.addMemory(used)
	_, err = readArchived(ctx, r, all, someDevices(old, all, 32))
	return f, err
}
