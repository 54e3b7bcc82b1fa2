package check

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"kestrelgrid.example/sluice/internal/dev/check/lab"
	"kestrelgrid.example/sluice/internal/dev/check/record"
	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

const manifestName = "_manifest.json"

// An exportFolder is a folder of Parquet files, to which several runs of `sluice export` write.
type exportFolder struct {
	*checker
	out    string
	audits map[int64]*record.Audit // by the end of the range, from before the first run that asked for it

	mu        sync.Mutex
	published []wire.Totals // by the runs that exited with 0
	earlier   bool          // an export from before those must have stayed, unless one of them has replaced it
}

func (c *checker) newPlace(out string) *exportFolder {
	return &exportFolder{checker: c, out: out, audits: map[int64]*record.Audit{}}
}

// question returns a query that the manifest's range tells from the place's others.
func (p *exportFolder) question(r *rand.Rand, like wire.Query) wire.Query {
	q := like
	q.Partial, q.ShardWait = false, 0
	q.End -= r.Int64N(hour)
	if r.IntN(3) > 0 { // only a range that has ended is compared when it is resumed
		q.End = min(q.End, p.now-hour-r.Int64N(hour))
	}
	for completeLastStep(&q); p.audits[q.End] != nil; completeLastStep(&q) {
		q.End++
	}
	p.audits[q.End] = p.record.Audit("export to "+p.out, q)
	return q
}

func (p *exportFolder) flags(r *rand.Rand, q wire.Query) []string {
	flags := append(q.Flags(), "--out", p.out, "--resume", "--min-series=0")
	if longest := slices.Max(slices.Collect(maps.Keys(p.audits))) - q.Start; 4*(q.End-q.Start) <= 3*longest {
		flags = append(flags, "--overwrite") // or it could not replace that much longer export
	}
	if !filepath.IsAbs(p.out) && r.IntN(4) > 0 {
		flags = append(flags, "--in-cluster")
	}
	if n := pick(r, []int{0, 1, 3, 8}); n > 0 {
		flags = append(flags, fmt.Sprint("--parallel=", n), splitAfter(r))
	}
	return flags
}

func (p *exportFolder) note(o outcome) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if o.trailer != nil {
		p.published = append(p.published, o.trailer.Totals)
	}
}

// runAlone makes an export that nothing but the cluster's faults disturbs.
func (p *exportFolder) runAlone(ctx context.Context, r *rand.Rand, q wire.Query) {
	p.note(p.runExport(ctx, r, p.flags(r, q), discard))
}

// runKilled kills an export at any stage, and resumes it.
func (p *exportFolder) runKilled(ctx context.Context, r *rand.Rand, q wire.Query) {
	if r.IntN(3) == 0 {
		short, kill := context.WithTimeout(ctx, anyStage(r))
		defer kill()
		p.runExport(short, r, p.flags(r, q), discard)
	} else {
		p.runTerminated(ctx, r, q)
	}
	p.writeLate(ctx, r, q)
	fresh := p.record.Audit("resumed export to "+p.out, q)
	o := p.runExport(ctx, r, p.flags(r, q), discard)
	if p.note(o); o.trailer != nil && q.End < p.now {
		p.audits[q.End] = fresh // it must hold what was saved between the two runs
	}
}

// runTerminated sends an export SIGTERM, at which it saves its work.
func (p *exportFolder) runTerminated(ctx context.Context, r *rand.Rand, q wire.Query) {
	short, terminate := context.WithTimeout(ctx, anyStage(r))
	defer terminate()
	cmd := p.command(short, slices.Concat([]string{"export"}, p.flags(r, q), serverFlags(r, p.roots))...)
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(syscall.SIGTERM) }, 5*time.Second
	output, err := cmd.CombinedOutput()
	p.history.Info("terminated command", "args", cmd.Args, "error", err, "output", string(output))
}

// runRivals starts a second export while the first is at any stage. It may freeze the first until the second has ended.
func (p *exportFolder) runRivals(ctx context.Context, r *rand.Rand, first, second wire.Query, freeze bool) {
	p.note(p.superviseExport(ctx, r, p.flags(r, first), func(process *os.Process, _ io.Reader) {
		if lab.Sleep(ctx, anyStage(r)); freeze {
			_ = process.Signal(syscall.SIGSTOP) // it may have ended
			defer func() { _ = process.Signal(syscall.SIGCONT) }()
		}
		p.note(p.superviseExport(ctx, r, p.flags(r, second), func(*os.Process, io.Reader) {}))
	}))
}

func anyStage(r *rand.Rand) time.Duration {
	return time.Duration(r.ExpFloat64() * float64(500*time.Millisecond))
}

// folderExport writes Parquet on this machine, is killed, and resumes.
func (c *checker) folderExport(ctx context.Context, r *rand.Rand) {
	p := c.newPlace(filepath.Join(c.cfg.Dir, "folder"))
	p.runKilled(ctx, r, p.question(r, c.largeQuery(r)))
	files, err := takeFolder(p.out)
	p.judge(ctx, "a folder", files, err)
}

// bucketExport writes to a new place in the bucket, which may get an export first that is then to be replaced.
func (c *checker) bucketExport(ctx context.Context, r *rand.Rand) {
	folder := fmt.Sprintf("%s-%016x", c.run, r.Uint64())
	p, like := c.newPlace(c.bucket.url(folder)), c.largeQuery(r)
	stopWatching := p.watch(ctx, folder)
	if r.IntN(2) == 0 {
		p.runAlone(ctx, r, p.question(r, like))
		p.earlier, p.published = len(p.published) > 0, nil
	}
	q, fate := p.question(r, like), pick(r, []string{"killed", "raced", "frozen"})
	if fate == "killed" {
		p.runKilled(ctx, r, q)
	} else {
		p.runRivals(ctx, r, q, pick(r, []wire.Query{q, p.question(r, like)}), fate == "frozen")
	}
	stopWatching()
	files, err := c.bucket.take(ctx, folder)
	p.judge(ctx, "a bucket, with a client "+fate, files, err)
}

// judge takes the place's files once all runs have ended. Those that the manifest names must be one whole export.
func (p *exportFolder) judge(ctx context.Context, kind string, files map[string][]byte, err error) {
	if ctx.Err() != nil {
		return
	}
	text, found := files[manifestName]
	if err == nil && !found && !p.earlier && len(p.published) == 0 {
		p.tally.Count("exports to "+kind+": none published", 1)
		return
	}
	var manifest wire.Manifest
	if err == nil {
		err = json.Unmarshal(text, &manifest)
	}
	audit := p.audits[manifest.Query.End]
	if err != nil || audit == nil || len(p.published) > 0 && !slices.Contains(p.published, manifest.Trailer.Totals) {
		p.tally.Broken(record.Published, "%s has the manifest %q, but runs have published %+v: %v", p.out, text, p.published, err)
		return
	}
	for _, file := range manifest.Files {
		if err := wire.ReadParquet(files[file.Name], audit.Add); err != nil {
			p.tally.Broken(record.Published, "%s: %s, of %d bytes: %v", p.out, file.Name, len(files[file.Name]), err)
			return
		}
	}
	audit.End(manifest.Trailer)
	matched, named := parquetNames(slices.Sorted(maps.Keys(files))), manifest.Names()
	// A run that failed in its commit leaves a guard, at which a reader of the pattern fails too.
	guarded := len(p.published) == 0 && slices.ContainsFunc(matched, func(name string) bool {
		return isGuard(name) && !bytes.HasSuffix(files[name], []byte("PAR1"))
	})
	p.tally.Require(record.Published, guarded || slices.Equal(matched, named),
		"%s: *.parquet is %q, but the manifest names %q", p.out, matched, named)
	p.tally.Count("exports to "+kind+": judged", 1)
	p.tally.Count("samples read from Parquet", int(manifest.Trailer.Samples))
}

// parquetNames returns the names that *.parquet matches.
func parquetNames(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return path.Ext(name) != ".parquet" || path.Dir(name) != "." })
}

func isGuard(name string) bool { return strings.HasPrefix(name, "incomplete-") }
