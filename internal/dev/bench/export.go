package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/launch/cluster"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// An Export times `sluice export`.
type Export struct {
	Format string
	// Parallel is the command's --parallel. Zero leaves it out.
	Parallel int
	// Discard sends the output to the null device, and not to files.
	Discard bool
	// InCluster, if set, is the s3:// URL below which the servers write the files.
	InCluster string
	// Cold drops the storage nodes' files from the page cache before each run.
	Cold bool

	query []string // the flags that say what to export, if that is not the main export
	env   []string
}

// Run runs the export once.
func (e Export) Run(ctx context.Context, r *Rig) (Figures, error) {
	if e.Cold {
		if err := r.evictDisks(ctx); err != nil {
			return nil, err
		}
	}
	before, err := r.sumMetrics(ctx)
	if err != nil {
		return nil, err
	}
	meter := r.startMeter(ctx)
	run, err := e.execute(ctx, r)
	used := meter.stop()
	if err != nil {
		return nil, fmt.Errorf("%w (nodes killed at their caps: %d)", err, used.oomKills)
	}
	if err := r.checkExport(ctx, run.trailer); err != nil {
		return nil, err
	}
	after, err := r.sumMetrics(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w (nodes killed at their caps: %d)", err, used.oomKills)
	}

	var f Figures
	samples := float64(run.trailer.Samples)
	f.add("series", float64(run.trailer.Series))
	f.add("samples", samples)
	f.add("wire_bytes_per_sample", run.Stats.WireBytes/samples)
	if run.fileBytes > 0 {
		f.add("file_bytes_per_sample", float64(run.fileBytes)/samples)
	}
	f.addCPU(used, run.cpu.Seconds(), run.trailer.Samples)
	f.add("cores_busy", (used.totalCPU()+run.cpu.Seconds())/run.wall.Seconds())
	f.addMemory(used)
	f.add("switches", after[switchesMetric]-before[switchesMetric])
	// Two replicas must read each sample. The rest is fetches, and work that a switch threw away.
	f.add("extra_reads_percent", 100*((after[readsMetric]-before[readsMetric])/(2*samples)-1))
	f.add("first_series_ms", run.Stats.FirstSeriesSeconds*1e3)
	f.add("million_samples_per_second", samples/1e6/run.wall.Seconds())
	f.add("wall_seconds", run.wall.Seconds())
	return f, nil
}

// An exportRun is what one `sluice export` did.
type exportRun struct {
	began     time.Time
	wall, cpu time.Duration
	fileBytes int64
	trailer   result.Trailer
	Stats     struct {
		FirstSeriesSeconds float64 `json:"first_series_seconds"`
		WireBytes          float64 `json:"wire_bytes"`
	} `json:"stats"`
}

func (e Export) execute(ctx context.Context, r *Rig) (run exportRun, err error) {
	args := append([]string{"export", "--stats", "--format", e.Format}, e.query...)
	if e.query == nil {
		args = append(args, "--start", moment(r.data.start), "--end", moment(r.data.end))
		for _, match := range r.Match {
			args = append(args, "--match", match)
		}
	}
	for _, server := range r.access.Servers {
		args = append(args, "--server", server)
	}
	if e.Parallel > 0 {
		args = append(args, "--parallel", strconv.Itoa(e.Parallel))
	}
	outDir, err := os.MkdirTemp(r.scratch, "out-")
	if err != nil {
		return run, err
	}
	defer os.RemoveAll(outDir)
	switch {
	case e.InCluster != "":
		args = append(args, "--in-cluster", "--out", e.InCluster+"/"+filepath.Base(outDir))
	case e.Format == "none":
	case e.Discard:
		args = append(args, "--out", "-")
	default:
		args = append(args, "--out", filepath.Join(outDir, "export"))
	}

	cmd := exec.CommandContext(ctx, r.Program, args...)
	cmd.Env = append(slices.Concat(os.Environ(), e.env), "SLUICE_TOKEN="+r.access.Token, "SLUICE_CA_FILE="+r.access.CAFile)
	if run, err = runExport(cmd); err != nil {
		return run, err
	}
	return run, eachFile(outDir, func(_ string, size int64) error {
		run.fileBytes += size
		return nil
	})
}

// checkExport compares the main export's trailer with the reference, which it computes on first use.
func (r *Rig) checkExport(ctx context.Context, got result.Trailer) error {
	if r.expected == nil {
		r.Log.Info("computing the reference")
		want, err := r.data.totals(ctx, r.Match)
		if err != nil {
			return err
		}
		if want.Series == 0 {
			return errors.New("the export is empty; give --synthetic-series or --stored-series, and a --match that picks some")
		}
		r.expected = &want
	}
	return checkTrailer(got, *r.expected)
}

// runExport runs a `sluice export --stats`.
func runExport(cmd *exec.Cmd) (run exportRun, err error) {
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	run.began = time.Now()
	if err := cmd.Run(); err != nil {
		return run, fmt.Errorf("sluice export: %w\n%s", err, &stderr)
	}
	run.wall, run.cpu = time.Since(run.began), cmd.ProcessState.UserTime()+cmd.ProcessState.SystemTime()

	lines := bytes.Split(bytes.TrimSpace(stderr.Bytes()), []byte("\n"))
	if len(lines) < 2 || json.Unmarshal(lines[len(lines)-2], &run) != nil {
		return run, fmt.Errorf("sluice export gave no figures; it needs --stats:\n%s", &stderr)
	}
	run.trailer, err = result.ParseEnding(lines[len(lines)-1])
	return run, err
}

func checkTrailer(got result.Trailer, want series.Totals) error {
	if got.Partial() {
		return fmt.Errorf("%w: the export lacks %d shards", errWrongAnswer, len(got.Missing))
	}
	return check("the export", got.Totals, want)
}

func (r *Rig) evictDisks(ctx context.Context) error {
	return r.eachNode(ctx, r.state.WithRole(topology.Storage), func(_ context.Context, n cluster.Node) error {
		return Evict(n.DataDir)
	})
}

// Evict drops the files below a folder from the page cache.
func Evict(dir string) error {
	return eachFile(dir, func(path string, _ int64) error { return evict(path) })
}

// eachFile visits the regular files below dir, and skips those that vanish meanwhile.
func eachFile(dir string, visit func(path string, size int64) error) error {
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var info fs.FileInfo
			if info, err = entry.Info(); err == nil {
				err = visit(path, info.Size())
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}
