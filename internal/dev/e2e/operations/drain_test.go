package operations

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/writeproto"
)

// Writers and readers go on while every node is stopped and started in turn.
// None of them retries, except `sluice export` by itself, and except that a writer
// whose connection fails sends to the other root, as a load balancer would.
func TestRollingRestart(t *testing.T) {
	t.Parallel()
	const count = "3000"
	c := e2e.Up(t, "--shards", "2", "--leaves", "2", "--mids", "2", "--roots", "2", "--synthetic-series", count, "--", "--drain-timeout", "1s")
	roots, want := []string{c.URL, c.Node("root-1").URL}, reference(t, count)

	var load sync.WaitGroup
	var done atomic.Bool
	var writes, exports atomic.Int64
	finish := func() { done.Store(true); load.Wait() }
	defer finish()
	for _, first := range []int{0, 1} {
		load.Go(func() {
			for !done.Load() {
				body := writeBody(t, fmt.Sprint(writes.Add(1)), 10)
				status, answer, err := send(c.HTTP, http.MethodPost, roots[first]+writeproto.Path, "", body)
				if err != nil {
					status, answer, err = send(c.HTTP, http.MethodPost, roots[1-first]+writeproto.Path, "", body)
				}
				if status != http.StatusNoContent {
					t.Errorf("a write got %d %s %v", status, answer, err)
					return
				}
				time.Sleep(2 * time.Millisecond)
			}
		})
	}
	load.Go(func() {
		for ; !done.Load(); exports.Add(1) {
			if out := c.Sluice("export", query(generated, "--format", "none", "--server", roots[1])...); out.Status != 0 || out.LastLine() != want {
				t.Errorf("an export ended with %d, want %s:\n%s", out.Status, want, out.Stderr)
				return
			}
		}
	})

	// This export lasts through all restarts, and advances a little between them.
	long := e2e.Command(t, append([]string{"export", "--server", roots[0], "--server", roots[1]}, query(generated, "--format", "ndjson", "--out", "-")...)...)
	var notes strings.Builder
	long.Stderr = &notes
	output, err := long.StdoutPipe()
	if err != nil || long.Start() != nil {
		t.Fatal("the long export did not start")
	}
	for _, node := range c.State().Nodes {
		if _, err := io.CopyN(io.Discard, output, 2<<20); err != nil {
			t.Fatalf("the long export ended before %s restarted: %v", node.Name, err)
		}
		c.Stop(node.Name)
		c.Start(node.Name)
		c.AwaitReady(node.Name)
		if !strings.Contains(c.Log(node.Name), "msg=stopped") {
			t.Errorf("%s did not drain", node.Name)
		}
	}
	_, _ = io.Copy(io.Discard, output)
	if err := long.Wait(); err != nil || lastLine(notes.String()) != want {
		t.Errorf("the long export ended with %v, want %s:\n%s", err, want, &notes)
	}
	finish()

	saved := c.Sluice("export", query("written", "--format", "none")...).Succeeded().LastLine()
	if !strings.Contains(saved, fmt.Sprintf(`"series":%d,"samples":%d,`, writes.Load(), 10*writes.Load())) {
		t.Errorf("%d writes were acknowledged, and the cluster has %s", writes.Load(), saved)
	}
	t.Logf("%d writes and %d exports", writes.Load(), exports.Load())
}

// openExport starts a plain HTTP export, which stalls until it is read.
func openExport(t *testing.T, c *e2e.Cluster) (finish func() (string, error)) {
	t.Helper()
	response, err := c.HTTP.Get(c.URL + exportURL)
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("opening an export: %v, %v", response, err)
	}
	t.Cleanup(func() { _ = response.Body.Close() })
	return func() (last string, err error) {
		lines := bufio.NewScanner(response.Body)
		lines.Buffer(nil, 1<<20)
		for lines.Scan() {
			last = lines.Text()
		}
		return last, lines.Err()
	}
}

func TestDrainingRootFinishesItsExports(t *testing.T) {
	t.Parallel()
	const count = "2000"
	c := e2e.Up(t, "--shards", "1", "--leaves", "1", "--mids", "1", "--synthetic-series", count, "--", "--drain-timeout", "5m")
	finish := openExport(t, c)
	c.Signal("root-0", syscall.SIGTERM)
	e2e.Eventually(t, func() error {
		if status, answer, err := send(c.HTTP, http.MethodGet, c.URL+"/-/ready", "", nil); status != 503 || !strings.Contains(answer, "draining") {
			return fmt.Errorf("readiness is %d %s %v", status, answer, err) //nolint:errorlint // err may be nil
		}
		return nil
	})
	if status, answer, _ := send(c.HTTP, http.MethodGet, c.URL+exportURL, "", nil); status != http.StatusServiceUnavailable {
		t.Errorf("a new export got %d %.100s", status, answer)
	}
	if status, answer, _ := send(c.HTTP, http.MethodPost, c.URL+writeproto.Path, "", writeBody(t, "late", 1)); status != http.StatusNoContent {
		t.Errorf("a write got %d %s", status, answer)
	}
	if last, err := finish(); err != nil || last != reference(t, count) {
		t.Errorf("the running export ended with %.200s, %v", last, err)
	}
}
