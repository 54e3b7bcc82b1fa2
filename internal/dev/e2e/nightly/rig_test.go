// Package nightly_test runs exports as unattended jobs do: again and again, on awkward disks and through proxies.
package nightly_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/result"
)

func TestMain(m *testing.M) { e2e.Main(m) }

const (
	midnight = 1798934400000 // 2027-01-03
	day      = 24 * 60 * 60 * 1000
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func up(t *testing.T, flags ...string) *e2e.Cluster {
	return e2e.Up(t, append([]string{"--shards", "1", "--leaves", "1", "--mids", "0"}, flags...)...)
}

// generated returns the flags that export a day of all generated series, and more.
func generated(more ...string) []string {
	return slices.Concat([]string{"--match", `{source="synthetic"}`, "--day", "2027-01-03"}, more)
}

func trailerOf(t *testing.T, line string) result.Trailer {
	t.Helper()
	trailer, err := result.ParseEnding([]byte(line))
	must(t, err)
	return trailer
}

// verified returns the trailer that sluice verify gives for paths.
func verified(t *testing.T, paths ...string) result.Trailer {
	t.Helper()
	return trailerOf(t, e2e.Run(t, append([]string{"verify"}, paths...)...).Succeeded().Stdout)
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// stallAfter returns the URL of a proxy that passes so many bytes of an export, and then nothing.
// The channel is closed when that happens.
func stallAfter(t *testing.T, c *e2e.Cluster, limit int64) (string, <-chan struct{}) {
	target, err := url.Parse(c.URL)
	must(t, err)
	stalled := make(chan struct{})
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.FlushInterval = -1
	proxy.ModifyResponse = func(r *http.Response) error {
		first, err := io.ReadAll(io.LimitReader(r.Body, limit))
		r.Body.Close()
		r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(first), stall{r.Request, stalled}))
		return err
	}
	var first sync.Once
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		handler := http.Handler(http.HandlerFunc(unavailable))
		switch r.URL.Path { // an export asks these first
		case result.LineagePath:
		case result.CutoffPath, result.FlagsPath, result.ShardsPath:
			handler = httputil.NewSingleHostReverseProxy(target)
		default:
			first.Do(func() { handler = proxy })
		}
		handler.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server.URL, stalled
}

func unavailable(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }

type stall struct {
	request *http.Request
	began   chan struct{}
}

func (s stall) Read([]byte) (int, error) {
	close(s.began)
	<-s.request.Context().Done()
	return 0, s.request.Context().Err()
}

// A heldCommand has begun its output, and is held up until finish reads on.
type heldCommand struct {
	*exec.Cmd
	stdout io.Reader
	stderr bytes.Buffer
}

func hold(t *testing.T, cmd *exec.Cmd) *heldCommand {
	t.Helper()
	h := &heldCommand{Cmd: cmd}
	h.Stderr = &h.stderr
	var err error
	h.stdout, err = h.StdoutPipe()
	must(t, err)
	must(t, h.Start())
	if _, err := io.CopyN(io.Discard, h.stdout, 100_000); err != nil {
		t.Fatal(err, h.Wait(), &h.stderr)
	}
	return h
}

// finish returns the exit status, and the last line of standard error.
func (h *heldCommand) finish() (status int, lastLine string) {
	_, _ = io.Copy(io.Discard, h.stdout)
	_ = h.Wait() // the status tells
	lines := strings.Split(strings.TrimSpace(h.stderr.String()), "\n")
	return h.ProcessState.ExitCode(), lines[len(lines)-1]
}
