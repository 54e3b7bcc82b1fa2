package memory_test

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/operator"
	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/promtest"
	"kestrelgrid.example/sluice/internal/httpapi/body"
	"kestrelgrid.example/sluice/internal/link/transport"
)

// connectionBytes is the heap that a connection's slot covers, and noiseBytes is for links, pools and the measuring itself.
const connectionBytes, noiseBytes = 40 << 10, 3 << 20

// A stage is a point at which a request can be held up for long.
type stage struct {
	name string
	// crowd is the number of clients. Twins all ask the same, so that only one of them is admitted. Others have ranges of their own.
	crowd    int
	areTwins bool
	// query is what each client asks, if its route takes one. Lists get generated.
	query string
	// withholdsBody has the clients send only half of their request.
	withholdsBody bool
	// paused are the nodes that are frozen meanwhile.
	paused []string
	// held are some routes that must still hold memory when they are measured, or the stage would show nothing.
	held []string
}

func stages() []stage {
	longQuery := "kw" + strings.Repeat(` or kw{device="ied-00000001"}`, 199)
	return []stage{
		{name: "sending the request", crowd: 40, query: longQuery, withholdsBody: true, held: []string{"POST /api/v1/query", "POST /api/v1/export"}},
		{name: "waiting for shards", crowd: 100, areTwins: true, query: longQuery, paused: []string{"storage-0-a", "storage-0-b", "storage-0-c"},
			held: []string{"GET /api/v1/query", "POST /api/v1/query_range", "POST /api/v1/export", "GET /api/v1/series"}},
		// This answer is a little shorter than what the root holds back, and longer than what a socket takes.
		{name: "reading a short answer", crowd: 40, query: `{device="ied-00000001"}`, held: []string{"GET /api/v1/query_range"}},
		{name: "reading a long answer", crowd: 40, query: generated, held: []string{"GET /api/v1/query_range", "GET /api/v1/export", "GET /api/v1/series"}},
	}
}

// TestAStalledCrowdHoldsOnlyWhatIsReserved takes the routes from the server itself, so a new one cannot be left out.
func TestAStalledCrowdHoldsOnlyWhatIsReserved(t *testing.T) {
	for _, s := range stages() {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			c := e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0", "--workers", "0", "--memory", "512MiB", "--synthetic-series", "3000")
			routes, credentials := routesOf(t, c), operatorHeader(t, c)
			for _, name := range s.paused {
				c.Pause(name)
				defer c.Resume(name)
			}
			held := make(map[string]bool)
			for _, route := range routes {
				before := measure(t, c, credentials)
				leave := gather(t, c, s.crowd, s.request(route, credentials))
				during := before
				for try, isSettled := 0, false; try < 10 && !isSettled; try++ { // the crowd may still be on its way
					time.Sleep(time.Duration(1+try*try) * 20 * time.Millisecond)
					last := during
					during = measure(t, c, credentials)
					isSettled = during.heap-last.heap < noiseBytes/2 && !s.isUnaccounted(before, during) &&
						(during.reserved > 0 || !slices.Contains(s.held, route))
				}
				if held[route] = during.reserved > 0; s.isUnaccounted(before, during) {
					t.Errorf("%s: the heap has grown by %d bytes, and %d are reserved", route, during.heap-before.heap, during.reserved)
				}
				leave()
				c.AwaitIdle("root-0")
			}
			for _, route := range s.held {
				if !held[route] {
					t.Errorf("the crowd at %s held no memory", route)
				}
			}
			if c.RequireAlive(); c.Metric("root-0", "sluice_memory_shed_total") > 0 {
				t.Error("the root came close to its cap")
			}
		})
	}
}

// request returns what each client of the crowd sends. Only a request that never ends is an operator's, so none changes the cluster.
func (s stage) request(route string, credentials http.Header) func(host string, client int) string {
	method, path, hasMethod := strings.Cut(strings.NewReplacer("{name}", "device", "{file}", "query.js", "{$}", "").Replace(route), " ")
	if !hasMethod {
		method, path = http.MethodGet, method
	}
	return func(host string, client int) string {
		if s.areTwins {
			client = 0
		}
		form := url.Values{"start": {fmt.Sprint(dayStart + client)}, "end": {fmt.Sprint(dayEnd)}}
		if takesSelectors.MatchString(path) {
			form.Set("match[]", generated)
		} else {
			form.Set("query", s.query)
			form.Set("step", "120")
		}
		if path == "/api/v1/query" {
			form = url.Values{"query": {s.query}, "time": form["start"]}
		}
		var text strings.Builder
		content := form.Encode()
		if method == http.MethodGet {
			fmt.Fprintf(&text, "GET %s?%s HTTP/1.1\r\nHost: %s\r\n\r\n", path, content, host)
			return text.String()
		}
		fmt.Fprintf(&text, "%s %s HTTP/1.1\r\nHost: %s\r\nContent-Type: application/x-www-form-urlencoded\r\n", method, path, host)
		length := len(content)
		if s.withholdsBody {
			content = `{"a":"` + strings.Repeat("a", 60<<10) // which keeps a decoder of JSON reading too
			length = 2 * len(content)
			_ = credentials.Write(&text)
		}
		fmt.Fprintf(&text, "Content-Length: %d\r\n\r\n%s", length, content)
		return text.String()
	}
}

var takesSelectors = regexp.MustCompile(`/(series|labels|values|count|tsdb|backup/\w+)$`)

// gather has a crowd send its requests, and read nothing.
func gather(t *testing.T, c *e2e.Cluster, size int, request func(host string, client int) string) (leave func()) {
	host := strings.TrimPrefix(c.URL, "http://")
	// A buffer must be limited before the handshake, and loopback's large packets would make the server's as large.
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		return cmp.Or(raw.Control(func(fd uintptr) {
			err = cmp.Or(syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 8<<10),
				syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1448))
		}), err)
	}}
	var sockets []net.Conn
	for client := range size {
		socket, err := dialer.DialContext(t.Context(), "tcp", host)
		if err != nil {
			t.Fatal(err)
		}
		sockets = append(sockets, socket)
		go func() { _, _ = io.WriteString(socket, request(host, client)) }() // the server may refuse it, or leave it unread
	}
	return func() {
		for _, socket := range sockets {
			_ = socket.Close()
		}
	}
}

// A usage is the root's heap without garbage, and what its ledger accounts for.
type usage struct{ heap, reserved, cached int64 }

func (s stage) isUnaccounted(before, during usage) bool {
	each := int64(connectionBytes)
	if s.withholdsBody { // a slot covers a small body too, whether that lies in the socket or has been read
		each += body.SmallBytes
	}
	return during.heap-before.heap > during.reserved+during.cached+int64(s.crowd)*each+noiseBytes
}

func measure(t *testing.T, c *e2e.Cluster, credentials http.Header) usage {
	for range 2 { // the second collection empties the pools
		promtest.Do(t, http.MethodGet, c.URL+"/debug/pprof/heap?gc=1", nil, operator.Header, credentials.Get(operator.Header)).Expect(t, http.StatusOK, "")
	}
	metrics, err := c.Node("root-0").Metrics(t.Context(), c.HTTP)
	if err != nil {
		t.Fatal(err)
	}
	return usage{
		heap:     int64(metrics["go_memstats_heap_alloc_bytes"]),
		reserved: int64(metrics["sluice_memory_reserved_bytes"]), cached: int64(metrics["sluice_memory_cached_bytes"]),
	}
}

// routesOf runs the root once with a log that lists its routes. It leaves out the links between nodes, which are no requests.
func routesOf(t *testing.T, c *e2e.Cluster) (routes []string) {
	c.Stop("root-0")
	defer c.AwaitReady("root-0")
	defer c.Start("root-0")
	root := e2e.Command(t, "query", "--topology", c.TopologyFile(), "--name", "root-0", "--state-dir", t.TempDir(), "--log-level", "debug")
	log, err := root.StderrPipe()
	if err := cmp.Or(err, root.Start()); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = root.Process.Kill(), root.Wait() }()
	listed := regexp.MustCompile(`routes"?[=:]"([^"]+)"`)
	for lines := bufio.NewScanner(log); routes == nil && lines.Scan(); {
		if found := listed.FindStringSubmatch(lines.Text()); found != nil {
			routes = strings.Split(strings.Replace(found[1], transport.Path+",", "", 1), ",")
		}
	}
	if len(routes) < 50 {
		t.Fatalf("the root has only the routes %q", routes)
	}
	return routes
}

func operatorHeader(t *testing.T, c *e2e.Cluster) http.Header {
	token, err := os.ReadFile(filepath.Join(c.Dir, operator.FileName))
	if err != nil {
		t.Fatal(err)
	}
	return http.Header{operator.Header: {strings.TrimSpace(string(token))}}
}
