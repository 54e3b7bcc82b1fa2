package priority_test

import (
	"errors"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/dev/sink"
	"kestrelgrid.example/sluice/internal/launch/cluster"
)

// These tests hold the promise that writes and small queries come before exports on full cores. A whole cluster shares
// one core, and a [probe] times requests there.

// mostSlowdown is how much longer requests may take beside an export. mutants_test.go shows that they take longer without the yields, or without low workers.
const mostSlowdown = 1.75

// A oneCore is a cluster on one core, with a store for in-cluster exports.
type oneCore struct {
	*e2e.Cluster
	t     *testing.T
	core  int
	store string
}

// freeCores has the cores on which no cluster of these tests runs, in random order.
var freeCores = sync.OnceValue(func() chan int {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed) // it cannot fail for the caller itself
	free := make(chan int, allowed.Count())
	for _, core := range rand.Perm(1024) {
		if allowed.IsSet(core) {
			free <- core
		}
	}
	return free
})

func upOnOneCore(t *testing.T, flags ...string) *oneCore {
	core := <-freeCores()
	t.Cleanup(func() { freeCores() <- core })
	store := httptest.NewServer(sink.New())
	t.Cleanup(store.Close)
	c := &oneCore{Cluster: e2e.New(t), t: t, core: core, store: store.URL}
	up := c.pinned(e2e.Program(t), "up", "--dir", c.Dir, "--shards", "1", "--leaves", "1", "--mids", "0",
		"--synthetic-series", "100000", "--export-to", store.URL+"/"+sink.Bucket+"/")
	up.Args = append(up.Args, flags...)
	e2e.Finish(t, up).Succeeded()
	c.URL, c.HTTP = c.State().URL, http.DefaultClient
	return c
}

// pinned returns a command for the cluster's core. It has a session of its own, or its weight would depend on other tests.
func (c *oneCore) pinned(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(c.t.Context(), e2e.Tool(c.t, "taskset"), append([]string{"-c", strconv.Itoa(c.core)}, args...)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	return cmd
}

func (c *oneCore) start(cmd *exec.Cmd) {
	if err := cmd.Start(); err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { _ = cmd.Wait() }) // the test's context has killed it
}

func (c *oneCore) export(server string, args ...string) *exec.Cmd {
	cmd := e2e.Command(c.t, append([]string{"export", "--server", server}, args...)...)
	cmd.Env = append(cmd.Environ(), "AWS_ENDPOINT_URL="+c.store, "AWS_ENDPOINT_URL_S3="+c.store,
		"AWS_ACCESS_KEY_ID=made", "AWS_SECRET_ACCESS_KEY=up", "AWS_EC2_METADATA_DISABLED=true")
	return cmd
}

var inCluster = []string{"--in-cluster", "--out", "s3://" + sink.Bucket + "/night", "--overwrite"}

// An endlessExport would take hours.
type endlessExport struct{ args, clusterFlags []string }

const night = "an export in the cluster"

func endlessExports() map[string]endlessExport {
	year := func(args ...string) []string { return append(args, "--start", "2026-01-01", "--end", "2026-12-31") }
	all := year("--match", `{source="synthetic"}`)
	return map[string]endlessExport{
		night:                        {args: slices.Concat(all, inCluster)},
		"an export through the root": {args: slices.Concat(all, []string{"--format", "none", "--parallel", "4"})},
		"an aggregate":               {args: year("--query", `count({source="synthetic"} > 0)`, "--step", "1h", "--format", "none")},
		// Each worker keeps a share of 3.5%, and this is four times the workers that a whole machine gets.
		"many workers": {args: slices.Concat(all, inCluster, []string{"--parallel", "8"}), clusterFlags: []string{"--workers", "8"}},
	}
}

// requireFirst holds a workload to mostSlowdown beside an export, on a cluster of its own.
func requireFirst(t *testing.T, w workload, export endlessExport) {
	t.Parallel()
	c := upOnOneCore(t, export.clusterFlags...)
	// The fallback ranks a worker only within its own session, and each node has its own.
	if log := c.Log("worker-0"); !strings.Contains(log, "as a session at nice") {
		e2e.Lacks(t, "the kernel cannot lower a session here:\n%s", log)
	}
	if got := c.measure(w, export.args); max(got.median, got.mean) > mostSlowdown {
		t.Errorf("a slowdown of %.2f: that is over %v", max(got.median, got.mean), mostSlowdown)
	}
}

var workloads = map[string]workload{
	"large writes":       {Samples: 10000},
	"small writes":       {Samples: 2000},
	"a crowd of writers": {Samples: 2000, IsCrowd: true},
	"large queries":      {Series: 5000},
	"small queries":      {Series: 100},
	"a crowd of viewers": {Series: 100, IsCrowd: true},
}

// tooSlow has the cases that the system has failed in some runs or in all.
var tooSlow = []string{
	"large writes beside an export through the root",
	"small writes beside an export through the root",
	"small queries beside an export through the root",
	"large queries beside an export through the root",
	"small queries beside an aggregate",
	"large queries beside an aggregate",
	"small writes beside many workers",
	"a crowd of writers beside many workers",
	"a crowd of viewers beside many workers",
	"small queries beside many workers",
	"large queries beside many workers",
}

// runCases runs each of some workloads beside each kind of export, if that case is in tooSlow or is not, as asked.
func runCases(t *testing.T, isTooSlow bool, names ...string) {
	for _, name := range names {
		for kind, export := range endlessExports() {
			if title := name + " beside " + kind; slices.Contains(tooSlow, title) == isTooSlow {
				t.Run(title, func(t *testing.T) { requireFirst(t, workloads[name], export) })
			}
		}
	}
}

func TestWritesComeFirstFromAnExportsStart(t *testing.T) {
	t.Parallel()
	runCases(t, false, "large writes", "small writes")
}

func TestSmallQueriesComeBeforeAnExport(t *testing.T) {
	t.Parallel()
	runCases(t, false, "large queries", "small queries")
}

func TestACrowdComesFirst(t *testing.T) {
	t.Parallel()
	runCases(t, false, "a crowd of writers", "a crowd of viewers")
}

// The cases share one mark, since those near the limit would sometimes pass. Small queries beside an export through the
// root never have.
func TestSmallRequestsComeFirstBesideAnyExport(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "that is over", func(t *testing.T) { runCases(t, true, slices.Sorted(maps.Keys(workloads))...) })
}

// The worker has been started anew from another session, and programs that know nothing of Sluice fill its core.
func TestAStarvedWorkerGetsOnAndIsCancelledWithinASecond(t *testing.T) {
	c := upOnOneCore(t, "--workers", "1")
	c.Kill("worker-0")
	e2e.Finish(t, c.pinned(e2e.Program(t), "start", "--dir", c.Dir, "worker-0")).Succeeded()
	c.start(c.pinned("/bin/sh", "-c", "while :; do :; done"))

	job := []string{"--match", `{plan="p07"}`, "--day", "2026-01-05"}
	want := strings.TrimSpace(e2e.Run(t, append([]string{"reference", "--synthetic-series", "100000"}, job...)...).Succeeded().Stdout)
	got := e2e.Finish(t, c.export(c.URL, append(job, inCluster...)...)).Succeeded()
	if got.LastLine() != want || c.Metric("root-0", "sluice_export_tasks_total")+c.Metric("leaf-0", "sluice_export_tasks_total") > 0 {
		t.Errorf("the worker should have done all tasks of %s, but the export says:\n%s", want, got.Stderr)
	}

	export := c.export(c.URL, endlessExports()[night].args...)
	c.start(export)
	e2e.Eventually(t, func() error {
		if c.Metric("worker-0", cluster.StreamsMetric) == 0 {
			return errors.New("the worker has no task")
		}
		return nil
	})
	time.Sleep(time.Second)
	if err := export.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	if err := c.IdleWithin(time.Second); err != nil {
		t.Error(err)
	}
}
