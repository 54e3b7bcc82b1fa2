package priority_test

import (
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/format/task"
)

const (
	pairs = 11
	// A window beside an export has its start, in which it does not yet yield, and a second of its steady state.
	timeAlone, timeBeside = 700 * time.Millisecond, 1500 * time.Millisecond
)

// A slowdown is how many times as long a workload's requests take beside an export as alone.
type slowdown struct{ median, mean float64 }

// measure alternates windows of a workload alone and beside a new export, and returns the median of the pairs' ratios.
// A core's speed drifts by half with what its sibling thread runs, so only neighbouring windows can be compared.
func (c *oneCore) measure(w workload, export []string) slowdown {
	if w.Series > 0 {
		c.Save(readings(0, w.Series))
	}
	begin, await := c.startProbe(w)
	begin(timeAlone)
	await() // the nodes make their links
	var medians, means []float64
	for tries := 0; len(medians) < pairs; tries++ {
		if tries == 3*pairs {
			c.t.Fatalf("the export has read samples in only %d of %d windows", len(medians), tries)
		}
		atFirst := c.samplesRead()
		begin(timeAlone)
		alone := await()
		inBetween := c.samplesRead()
		stop := c.startExport(export, func() { begin(timeBeside) })
		beside := await()
		stop()
		if c.samplesRead()-inBetween > 10*(inBetween-atFirst) { // the workload's queries read a few too
			medians = append(medians, beside.Median.Seconds()/alone.Median.Seconds())
			means = append(means, beside.Mean.Seconds()/alone.Mean.Seconds())
		}
	}
	c.t.Logf("requests take %.2f times as long at the median, and %.2f at the mean; the pairs have %.2f and %.2f",
		median(medians), median(means), medians, means)
	return slowdown{median(medians), median(means)}
}

func (c *oneCore) samplesRead() (total float64) {
	for _, replica := range []string{"a", "b", "c"} {
		total += c.Metric("storage-0-"+replica, "sluice_samples_read_total")
	}
	return total
}

// startExport calls begin just before the cluster gets the export's first request that reads, and then returns.
// The function that it returns ends the export, which must still be running.
func (c *oneCore) startExport(args []string, begin func()) (stop func()) {
	root, _ := url.Parse(c.URL) // the URL is sound
	forward, begun := httputil.NewSingleHostReverseProxy(root), make(chan struct{})
	forward.ErrorLog = log.New(io.Discard, "", 0) // the export ends by being killed
	beginOnce := sync.OnceFunc(func() { begin(); close(begun) })
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/api/v1/export" || r.URL.Path == task.RunPath {
			beginOnce()
		}
		forward.ServeHTTP(w, r)
	}))
	var stderr strings.Builder
	export, ended := c.export(proxy.URL, args...), make(chan struct{})
	export.Stderr = &stderr
	if err := export.Start(); err != nil {
		c.t.Fatal(err)
	}
	go func() {
		_ = export.Wait() // it never succeeds
		close(ended)
	}()
	select {
	case <-begun:
	case <-ended:
		c.t.Fatalf("the export has ended before it began to read: %s", &stderr)
	}
	return func() {
		err := export.Process.Kill()
		if <-ended; err != nil {
			c.t.Fatalf("the export has ended by itself: %s", &stderr)
		}
		proxy.CloseClientConnections()
		proxy.Close()
		c.AwaitIdle()
	}
}
