package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/dev/sink"
	"kestrelgrid.example/sluice/internal/launch/cluster"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const (
	nightMatch = `{plan="p07"}`
	nightZone  = "Europe/Oslo"
	// nightRecord, in the cluster's folder, exists once the cluster has had its first night.
	// It holds the first minute that nobody has sent.
	nightRecord = "benchmark-night.txt"

	scrubbedMetric     = "sluice_replica_checked_timestamp_seconds"
	excerptsDueMetric  = "sluice_excerpts_due"
	excerptBytesMetric = "sluice_excerpt_bytes"
	// learningTime is how long a replica may take to hear of the first night.
	learningTime = 10 * time.Second
)

// NightParts are what a Night can time after the first night.
func NightParts() []string { return []string{"later", "warm", "stepped", "short", "beside"} }

// Night times the nightly job on full nodes: a scattered 2% of a local day that has just ended, from cold disks.
// That day cuts two of UTC, and the second of those is not merged yet.
type Night struct {
	Traffic
	Fill  Fill
	Parts []string
	// Tasks is the exports' --parallel. ThroughRoot has the client fetch them, in place of --in-cluster.
	Tasks       int
	ThroughRoot bool
	// Span is how long writes and small queries are timed, alone and then beside nights.
	Span time.Duration
	// AfterScrub waits for the scrub that follows each start, whose reads would count as the night's.
	AfterScrub bool

	sinkEnv             []string
	loading             Figures
	raw, stepped, short *nightJob
	next                int64 // as in nightRecord
	firstEnded          time.Time
}

// A nightJob is an export, and the trailer that it must have.
type nightJob struct {
	args []string
	want func() (series.Totals, error)
}

func (n *Night) source(r *Rig) Remote {
	return Remote{Traffic: n.Traffic, Generator: r.Spec.Synthetic, Data: r.Data}
}

// Prepare loads a new cluster, unless the folder has one. Without --export-to, it also starts a sink.
func (n *Night) Prepare(ctx context.Context, r *Rig) error {
	if len(r.Spec.ExportTo) == 0 && !n.ThroughRoot {
		var err error
		if n.sinkEnv, err = r.startSink(ctx); err != nil {
			return err
		}
	}
	t, err := cluster.Create(ctx, r.Dir, r.Spec)
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	if err == nil {
		n.loading, err = n.Fill.Run(ctx, n.source(r), t, t.Nodes, r.Log)
	}
	return err
}

// startSink gives the cluster a store that drops what it gets, and returns the environment of that store's clients.
func (r *Rig) startSink(ctx context.Context) (environment []string, _ error) {
	port := "0"
	if t, err := topology.Load(filepath.Join(r.Dir, cluster.TopologyFile)); err == nil && len(t.ExportTo) > 0 {
		earlier, _ := url.Parse(t.ExportTo[0]) // Load has checked it
		port = earlier.Port()
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:"+port)
	if err != nil {
		return nil, fmt.Errorf("starting a sink, for want of --export-to: %w", err)
	}
	server, endpoint := &http.Server{Handler: sink.New()}, "http://"+listener.Addr().String()
	go func() { _ = server.Serve(listener) }() // an export notices a failure
	r.closers = append(r.closers, server.Close)
	r.Spec.ExportTo = []string{endpoint + "/" + sink.Bucket + "/"}
	return []string{
		"AWS_ENDPOINT_URL=" + endpoint, "AWS_ENDPOINT_URL_S3=" + endpoint,
		"AWS_ACCESS_KEY_ID=made", "AWS_SECRET_ACCESS_KEY=up", "AWS_EC2_METADATA_DISABLED=true",
	}, nil
}

// Run times the first night, unless the cluster has had it, and then each of the parts.
func (n *Night) Run(ctx context.Context, r *Rig) (f Figures, err error) {
	if n.raw == nil {
		if err := n.planJobs(ctx, n.source(r).dataset()); err != nil {
			return nil, err
		}
	}
	parts, record := n.Parts, filepath.Join(r.Dir, nightRecord)
	text, err := os.ReadFile(record)
	if n.next, _ = strconv.ParseInt(string(text), 10, 64); errors.Is(err, fs.ErrNotExist) {
		parts, n.next = append([]string{"first"}, parts...), n.Fill.Until
	} else if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.WriteFile(record, strconv.AppendInt(nil, n.next, 10), 0o644)) }()

	f, n.loading = n.loading, nil
	for _, part := range parts {
		if err := n.settle(ctx, r); err != nil {
			return nil, err
		}
		r.Log.Info("timing", "part", part)
		own, err := n.timePart(ctx, r, part)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", part, err)
		}
		if part == "first" {
			n.firstEnded = time.Now()
		}
		f.addAll(part+"_", own)
	}
	return f, nil
}

func (n *Night) planJobs(ctx context.Context, data *dataset) error {
	zone, err := time.LoadLocation(nightZone)
	if err != nil {
		return err
	}
	day := time.UnixMilli(data.start).UTC()
	start := time.Date(day.Year(), day.Month(), day.Day(), 0, 0, 0, 0, zone)
	end, date := start.AddDate(0, 0, 1), day.Format(time.DateOnly)
	if time.Now().In(zone).Format(time.DateOnly) == date {
		date = "today" // `sluice export` takes only a date that has ended
	}
	var (
		local = data.during(int64(start.Sub(day)/time.Minute), int64(end.Sub(day)/time.Minute))
		last  = data.during(n.Fill.Until-wholeMinutes, n.Fill.Until)
		args  = []string{"--match", nightMatch, "--day", date, "--tz", nightZone}
	)
	job := func(totals func(context.Context, []string) (series.Totals, error), args ...string) *nightJob {
		return &nightJob{args, sync.OnceValues(func() (series.Totals, error) { return totals(ctx, args[1:2]) })}
	}
	n.raw, n.stepped = job(local.totals, args...), job(local.steppedTotals, append(args, "--step", "1m")...)
	n.short = job(last.totals, "--match", last.all()[0], "--start", moment(last.start), "--end", moment(last.end))
	return nil
}

// settle waits until the storage nodes have done what a start or a night has set off.
func (n *Night) settle(ctx context.Context, r *Rig) error {
	ctx, cancel := context.WithTimeout(ctx, mergePatience)
	defer cancel()
	return r.eachNode(ctx, r.state.WithRole(topology.Storage), func(ctx context.Context, node cluster.Node) error {
		for {
			metrics, err := node.Metrics(ctx, r.probe)
			excerpts, learns := metrics[excerptBytesMetric]
			busy := metrics[excerptsDueMetric] > 0 || n.AfterScrub && metrics[scrubbedMetric] == 0 ||
				learns && excerpts == 0 && time.Since(n.firstEnded) < learningTime
			if err != nil || node.Shard == nil || !busy {
				return err
			}
			timing.Sleep(ctx, 200*time.Millisecond)
		}
	})
}

func (n *Night) timePart(ctx context.Context, r *Rig, part string) (Figures, error) {
	job := n.raw
	switch part {
	case "beside":
		return n.timeBeside(ctx, r)
	case "stepped":
		job = n.stepped
	case "short":
		job = n.short
	}
	run, err := n.timeCold(ctx, r, job)
	if part == "warm" && err == nil {
		run, err = n.time(ctx, r, job)
	}
	return run.figures(), err
}

func (n *Night) timeCold(ctx context.Context, r *Rig, job *nightJob) (watchedRun, error) {
	if err := r.evictDisks(ctx); err != nil {
		return watchedRun{}, err
	}
	return n.time(ctx, r, job)
}

func (n *Night) time(ctx context.Context, r *Rig, job *nightJob) (watchedRun, error) {
	export := Export{Format: "parquet", InCluster: "s3://" + sink.Bucket}
	if n.ThroughRoot {
		export = Export{Format: "none"}
	}
	export.Parallel, export.query, export.env = n.Tasks, job.args, n.sinkEnv
	want, err := job.want()
	if err != nil {
		return watchedRun{}, fmt.Errorf("the reference: %w", err)
	}
	watch := Watch{Dir: r.Dir}
	before, _ := watch.read() // zero where there is no /proc
	run, err := export.execute(ctx, r)
	after, _ := watch.read()
	return watchedRun{run, after.since(before)}, cmp.Or(err, checkTrailer(run.trailer, want))
}
