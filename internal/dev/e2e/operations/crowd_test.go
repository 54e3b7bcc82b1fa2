package operations

import (
	"bufio"
	"bytes"
	"flag"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/model/topology"
)

var fullCrowd = flag.Bool("full-crowd", false, "send 10,000 clients at once, to a 2 GiB root too")

func TestCrowd(t *testing.T) {
	t.Parallel()
	for _, size := range []crowdSize{
		{memory: 64 << 20, clients: 1000, served: 10},
		{memory: 64 << 20, clients: 10_000, served: 10},
		{memory: 2 << 30, clients: 10_000, served: 1000},
	} {
		if *fullCrowd == (size.clients > 1000) {
			t.Run(fmt.Sprintf("%d clients on %d MiB", size.clients, size.memory>>20), size.run)
		}
	}
}

type crowdSize struct{ memory, clients, served int }

// A crowd is clients that arrive at once. Those that are served stall until all have an answer.
type crowd struct {
	url, trailer string
	write        []byte
	client       *http.Client
	answered     sync.WaitGroup
	readOn       chan struct{}
}

func (size crowdSize) run(t *testing.T) {
	const count = "200" // more than the sockets' buffers take, and than a small query may have
	c := e2e.Up(t, "--shards", "2", "--leaves", "2", "--mids", "1", "--synthetic-series", count, "--memory", fmt.Sprint(size.memory))
	crowd := &crowd{
		url: c.URL, trailer: reference(t, count), write: writeBody(t, "crowd", 20_000), readOn: make(chan struct{}),
		client: &http.Client{Transport: &http.Transport{DisableKeepAlives: true, DisableCompression: true}, Timeout: 2 * e2e.Patience},
	}
	peaks := c.WatchMemory()

	began, outcomes := time.Now(), make(chan string, size.clients)
	crowd.answered.Add(size.clients)
	for i := range size.clients {
		go func() { outcomes <- crowd.visit(i) }()
	}
	c.AwaitReady("root-0")
	c.Metric("root-0", "sluice_streams_open")
	if out := c.Sluice("status", "--retry-for", "1m").Succeeded(); !strings.Contains(out.Stdout, "root 1/1") {
		t.Errorf("status in the crowd:\n%s", out.Stdout)
	}
	probed := time.Since(began)
	crowd.answered.Wait()
	answered := time.Since(began)
	small := strings.Replace(exportURL, end, start, 1)
	if status, answer, err := send(c.HTTP, http.MethodGet, c.URL+small, "", nil); !strings.Contains(answer, `"status":"complete"`) {
		t.Errorf("a small query beside the stalled readers got %d %.200s %v", status, answer, err)
	}
	if status, answer, err := send(c.HTTP, http.MethodPost, c.URL+writeproto.Path, "", writeBody(t, "small", 1)); status != http.StatusNoContent {
		t.Errorf("a write beside the stalled readers got %d %.200s %v", status, answer, err)
	}
	if limit := c.Metric("root-0", "go_gc_gomemlimit_bytes"); c.Node("root-0").Cgroup != "" {
		if usage, _ := c.Usage("root-0"); int64(limit)+usage.Kernel+usage.Socket > int64(size.memory) {
			t.Errorf("a heap at its limit of %.0f bytes would pass the cap, beside %+v", limit, usage)
		}
	}
	close(crowd.readOn)

	tally := map[string]int{}
	for range size.clients {
		tally[<-outcomes]++
	}
	held := peaks()[topology.Root]
	t.Logf("%v; probes done after %v, all answered after %v; the root's peak was %d MiB: %+v", tally, probed, answered, held.Held()>>20, held)
	if good := tally["served"] + tally["refused"] + tally["saved"] + tally["send again"]; good != size.clients || tally["served"] < size.served {
		t.Errorf("want every client served or refused, and %d served", size.served)
	}
	if held.Held() > int64(size.memory) {
		t.Error("the root passed its cap")
	}
	c.RequireAlive()
	c.AwaitIdle()
}

// visit makes client i's request, and returns what came of it.
func (c *crowd) visit(i int) string {
	request, _ := http.NewRequest(http.MethodGet, c.url+exportURL, nil)
	accepted, refused := http.StatusOK, http.StatusTooManyRequests
	switch i % 10 {
	case 8:
		request.Header.Set("Padding", strings.Repeat("x", 100<<10))
	case 9:
		request, _ = http.NewRequest(http.MethodPost, c.url+writeproto.Path, bytes.NewReader(c.write))
		writeproto.SetHeaders(request.Header)
		accepted, refused = http.StatusNoContent, http.StatusServiceUnavailable
	}
	response, err := c.client.Do(request)
	c.answered.Done()
	if err != nil {
		return fmt.Sprintf("kind %d: %s", i%10, err.Error()[strings.LastIndex(err.Error(), ": ")+2:])
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		<-c.readOn
	}
	var last []byte
	lines := bufio.NewScanner(response.Body)
	lines.Buffer(nil, 1<<20)
	for lines.Scan() {
		last = append(last[:0], lines.Bytes()...)
	}
	switch status := response.StatusCode; {
	case status == accepted && string(last) == c.trailer && lines.Err() == nil:
		return "served"
	case status == accepted && i%10 == 9:
		return "saved"
	case status == refused && i%10 == 9:
		return "send again"
	case status == refused && bytes.Contains(last, []byte(`"memory_budget"`)) && response.Header.Get("Retry-After") != "":
		return "refused"
	default:
		return fmt.Sprintf("status %d: %.90s", status, last)
	}
}
