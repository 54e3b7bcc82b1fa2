package priority_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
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
// one core. They count how long a request waits on that core's own clock, which is the CPU time of all the nodes.
// So whatever else the machine runs does not count, and whatever an export takes does.

// mostSlowdown is how much longer requests may take beside an export. Without the yields, they take 2.5 to 4.6 times as long.
const mostSlowdown = 1.75

// A oneCore is a cluster on one core, with a store for in-cluster exports.
type oneCore struct {
	*e2e.Cluster
	t     *testing.T
	core  int
	store string
}

func upOnOneCore(t *testing.T, flags ...string) *oneCore {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	t.Setenv("TMPDIR", "/dev/shm") // while writes waited for a disk, an export could rightly have the core
	store := httptest.NewServer(sink.New())
	t.Cleanup(store.Close)
	c := &oneCore{Cluster: e2e.New(t), t: t, core: -1, store: store.URL}
	for c.core < 0 || !allowed.IsSet(c.core) {
		c.core = rand.N(1024)
	}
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

func (c *oneCore) export(args ...string) *exec.Cmd {
	cmd := e2e.Command(c.t, append([]string{"export", "--server", c.URL}, args...)...)
	cmd.Env = append(cmd.Environ(), "AWS_ENDPOINT_URL="+c.store, "AWS_ENDPOINT_URL_S3="+c.store,
		"AWS_ACCESS_KEY_ID=made", "AWS_SECRET_ACCESS_KEY=up", "AWS_EC2_METADATA_DISABLED=true")
	return cmd
}

var inCluster = []string{"--in-cluster", "--out", "s3://" + sink.Bucket + "/night"}

// endlessExports would each take hours.
func endlessExports() map[string][]string {
	year := func(args ...string) []string { return append(args, "--start", "2026-01-01", "--end", "2026-12-31") }
	return map[string][]string{
		"in the cluster":   year(append([]string{"--match", `{source="synthetic"}`}, inCluster...)...),
		"through the root": year("--match", `{source="synthetic"}`, "--format", "none", "--parallel", "4"),
		"an aggregate":     year("--query", `count({source="synthetic"} > 0)`, "--step", "1h", "--format", "none"),
	}
}

// clock returns the core's own clock.
func (c *oneCore) clock() func() time.Duration {
	nodes := c.State().Nodes
	return func() (total time.Duration) {
		for _, n := range nodes {
			var used unix.Timespec
			if err := unix.ClockGettime(int32(^n.PID<<3|2), &used); err != nil { // the id that clock_getcpuclockid(3) gives
				c.t.Fatal(err)
			}
			total += time.Duration(used.Nano())
		}
		return total
	}
}

// timer returns a function that makes some requests, one at a time, and returns their median wait.
func (c *oneCore) timer(request func(number int64) *http.Request) (measure func() float64) {
	now, number := c.clock(), int64(0)
	return func() float64 {
		waits := make([]time.Duration, 101)
		for i := range waits {
			number++
			r := request(number)
			time.Sleep(5 * time.Millisecond)
			began := now()
			response, err := c.HTTP.Do(r)
			if err != nil {
				c.t.Fatal(err)
			}
			waits[i] = now() - began
			answer, _ := io.ReadAll(response.Body) // it only explains a failure
			if response.Body.Close(); response.StatusCode >= http.StatusMultipleChoices {
				c.t.Fatalf("%s: %s", response.Status, answer)
			}
		}
		slices.Sort(waits)
		c.t.Log("the median wait is", waits[len(waits)/2])
		return waits[len(waits)/2].Seconds()
	}
}

// crowdTimer is timer for many clients, which keep the core full. It returns the core's mean time for each request.
func (c *oneCore) crowdTimer(request func(number int64) *http.Request) (measure func() float64) {
	const clients, measured = 96, 2 * time.Second
	client, now := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: clients}}, c.clock()
	c.t.Cleanup(client.CloseIdleConnections)
	return func() float64 {
		var (
			sent, answered atomic.Int64
			running        sync.WaitGroup
		)
		began := now()
		for range clients {
			running.Go(func() {
				for now()-began < measured {
					response, err := client.Do(request(sent.Add(1)))
					if err != nil {
						c.t.Error(err)
						return
					}
					if response.Body.Close(); response.StatusCode < http.StatusMultipleChoices {
						answered.Add(1)
					}
				}
			})
		}
		if running.Wait(); answered.Load() == 0 {
			c.t.Fatal("no request was answered")
		}
		return (now() - began).Seconds() / float64(answered.Load())
	}
}

// requireFirst measures from the moment at which an export begins to read.
func (c *oneCore) requireFirst(measure func() float64, args []string) {
	measure() // the nodes make their links
	alone := measure()
	export := c.export(args...)
	c.start(export)
	e2e.Eventually(c.t, func() error {
		if !strings.Contains(c.Sluice("status", "--json").Stdout, `source=\"synthetic\"`) {
			return errors.New("no export has begun")
		}
		return nil
	})
	beside := measure()
	if err := export.Process.Kill(); err != nil {
		c.t.Fatal(err)
	}
	c.AwaitIdle()
	// A core runs at half its speed while its sibling thread is busy, which may have begun meanwhile.
	slowdown := beside / max(alone, measure())
	if c.t.Logf("requests take %.2f times as long", slowdown); slowdown > mostSlowdown {
		c.t.Errorf("that is over %v", mostSlowdown)
	}
}

func readings(name string, time int64, count int) e2e.Samples {
	samples := e2e.Samples{}
	for i := range count {
		samples[e2e.Point{Name: fmt.Sprint(name, i), Time: time}] = 1
	}
	return samples
}

// write sends the same samples again and again. They are saved once, and compared every time.
func (c *oneCore) write(samples int) func(int64) *http.Request {
	header, body := readings("volts", time.Now().UnixMilli(), samples).RemoteWrite()
	return func(int64) *http.Request {
		r, _ := http.NewRequest(http.MethodPost, c.URL+"/api/v1/write", bytes.NewReader(body)) // the URL is sound
		r.Header = header.Clone()
		return r
	}
}

func TestWritesComeFirstFromAnExportsStart(t *testing.T) {
	for name, args := range endlessExports() {
		t.Run(name, func(t *testing.T) {
			c := upOnOneCore(t)
			c.requireFirst(c.timer(c.write(10000)), args)
		})
	}
}

func TestACrowdOfWritersComesFirst(t *testing.T) {
	for name, args := range endlessExports() {
		t.Run(name, func(t *testing.T) {
			c := upOnOneCore(t)
			c.requireFirst(c.crowdTimer(c.write(2000)), args)
		})
	}
}

// Each worker keeps a share of 3.5%, and this is four times the workers that a whole machine gets.
func TestWritesComeFirstBesideManyExportingServers(t *testing.T) {
	c := upOnOneCore(t, "--workers", "8")
	c.requireFirst(c.timer(c.write(10000)), append(endlessExports()["in the cluster"], "--parallel", "8"))
}

func TestSmallQueriesComeBeforeAnExport(t *testing.T) {
	for _, name := range []string{"in the cluster", "an aggregate"} {
		t.Run(name, func(t *testing.T) { requireSmallQueriesFirst(t, endlessExports()[name]) })
	}
}

func TestSmallQueriesComeBeforeAnExportThroughTheRoot(t *testing.T) {
	knownbug.Expect(t, "that is over", func(t *testing.T) { requireSmallQueriesFirst(t, endlessExports()["through the root"]) })
}

func requireSmallQueriesFirst(t *testing.T, export []string) {
	c := upOnOneCore(t)
	c.Save(readings("volts", 0, 5000))
	c.requireFirst(c.timer(func(number int64) *http.Request {
		// No two have the same time, so none is answered from the root's memory.
		query := fmt.Sprintf(`%s/api/v1/query?query=count({__name__=~"volts.*"})&time=%d.%03d`, c.URL, number/1000, number%1000)
		r, _ := http.NewRequest(http.MethodGet, query, nil) // the URL is sound
		return r
	}), export)
}

// The worker has been started anew from another session, and programs that know nothing of Sluice fill its core.
func TestAStarvedWorkerGetsOnAndIsCancelledWithinASecond(t *testing.T) {
	c := upOnOneCore(t, "--workers", "1")
	c.Kill("worker-0")
	e2e.Finish(t, c.pinned(e2e.Program(t), "start", "--dir", c.Dir, "worker-0")).Succeeded()
	c.start(c.pinned("/bin/sh", "-c", "while :; do :; done"))

	job := []string{"--match", `{plan="p07"}`, "--day", "2026-01-05"}
	want := strings.TrimSpace(e2e.Run(t, append([]string{"reference", "--synthetic-series", "100000"}, job...)...).Succeeded().Stdout)
	got := e2e.Finish(t, c.export(append(job, inCluster...)...)).Succeeded()
	if got.LastLine() != want || c.Metric("root-0", "sluice_export_tasks_total")+c.Metric("leaf-0", "sluice_export_tasks_total") > 0 {
		t.Errorf("the worker should have done all tasks of %s, but the export says:\n%s", want, got.Stderr)
	}

	export := c.export(append(endlessExports()["in the cluster"], "--overwrite")...)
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
