// Package bucket_test exports to a real object store, from the client and from the cluster.
package bucket_test

import (
	"bytes"
	"crypto/rand"
	"encoding/pem"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/s3test"
)

// TestMain has every process trust the certificate of the tests' gateways.
func TestMain(m *testing.M) {
	sample := httptest.NewTLSServer(nil)
	sample.Close()
	bundle, err := os.CreateTemp("", "sluice-ca-")
	if err == nil {
		defer os.Remove(bundle.Name())
		err = errors.Join(pem.Encode(bundle, &pem.Block{Type: "CERTIFICATE", Bytes: sample.Certificate().Raw}),
			bundle.Close(), os.Setenv("AWS_CA_BUNDLE", bundle.Name()))
	}
	if err != nil {
		log.Panic(err)
	}
	defer func() {
		if shared.store != nil {
			_ = shared.store.Close() // only temporary files could be left
		}
	}()
	e2e.Main(m)
}

// shared is the store of all tests that leave it running.
var shared struct {
	once  sync.Once
	store *s3test.Server
	err   error
}

const midnight = 1798934400000 // 2027-01-03

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A rig is a cluster, and a real store behind a gateway with TLS.
type rig struct {
	*e2e.Cluster
	t        *testing.T
	store    *s3test.Server
	endpoint string
	// folder is the bucket and the prefix below which the servers may write.
	folder string
	// environment is a client's. It names the cluster too.
	environment []string
	hook        atomic.Pointer[hook]
	// proxy passes a request on to the store.
	proxy http.Handler
}

// A hook stands before the store, and calls pass to let a request through.
type hook func(w http.ResponseWriter, r *http.Request, pass func())

func newRig(t *testing.T, flags ...string) *rig {
	t.Parallel()
	program := e2e.Tool(t, s3test.Program())
	shared.once.Do(func() { shared.store, shared.err = s3test.Start(program) })
	must(t, shared.err)
	return rigOn(t, shared.store, flags...)
}

func rigOn(t *testing.T, store *s3test.Server, flags ...string) *rig {
	r := &rig{t: t, store: store, folder: "lake/" + strings.ToLower(rand.Text()) + "/"}
	target, err := url.Parse(r.store.URL)
	must(t, err)
	proxy := &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(target)
		request.Out.Host = request.In.Host // which is signed
	}}
	r.proxy, proxy.ErrorLog = proxy, log.New(io.Discard, "", 0)
	gateway := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if h := r.hook.Load(); h != nil {
			(*h)(w, request, func() { proxy.ServeHTTP(w, request) })
		} else {
			proxy.ServeHTTP(w, request)
		}
	}))
	gateway.Config.ErrorLog = proxy.ErrorLog
	gateway.StartTLS()
	t.Cleanup(func() { gateway.CloseClientConnections(); gateway.Close() })
	r.endpoint = gateway.URL

	shape := []string{"--shards", "2", "--leaves", "2", "--mids", "0", "--export-to", r.endpoint + "/" + r.folder}
	r.Cluster = e2e.Up(t, append(shape, flags...)...)
	r.environment = append(s3test.Environment(r.endpoint), "AWS_CA_BUNDLE="+os.Getenv("AWS_CA_BUNDLE"), "SLUICE_SERVER="+r.URL)
	if slices.Contains(flags, "--secure") {
		r.environment = append(r.environment, "SLUICE_CA_FILE="+filepath.Join(r.Dir, "credentials/ca.pem"), r.token("read"))
	}
	return r
}

func (r *rig) token(role string) string {
	token, err := os.ReadFile(filepath.Join(r.Dir, "credentials", role+".token"))
	must(r.t, err)
	return "SLUICE_TOKEN=" + string(token)
}

func (r *rig) url(name string) string { return "s3://" + r.folder + name }

func (r *rig) intercept(h hook) { r.hook.Store(&h) }

func (r *rig) stopIntercepting() { r.hook.Store(nil) }

// isPart is false for the parts with which a client probes the store.
func isPart(r *http.Request) bool {
	return r.URL.Query().Has("partNumber") && r.URL.Query().Get("partNumber") != strconv.Itoa(s3.MaxParts)
}

func (r *rig) command(args ...string) *exec.Cmd {
	cmd := e2e.Command(r.t, args...)
	cmd.Env = slices.Concat(os.Environ(), r.environment)
	return cmd
}

func (r *rig) run(args ...string) e2e.Outcome {
	r.t.Helper()
	return e2e.Finish(r.t, r.command(args...))
}

// night returns the command that exports a day of all series.
func (r *rig) night(date, out string, more ...string) []string {
	return slices.Concat([]string{"export", "--match", "*", "--day", date, "--out", r.url(out)}, more)
}

// reference returns the trailer that one process computes for the generated series of 2027-01-03.
func (r *rig) reference(series string, more ...string) string {
	r.t.Helper()
	flags := []string{"reference", "--synthetic-series", series, "--match", `{source="synthetic"}`, "--day", "2027-01-03"}
	return strings.TrimSpace(r.run(append(flags, more...)...).Succeeded().Stdout)
}

// requireHolds reads every sample of an export back.
func (r *rig) requireHolds(out, trailer string) {
	r.t.Helper()
	if got := r.run("verify", r.url(out)).Succeeded().Stdout; strings.TrimSpace(got) != trailer {
		r.t.Fatalf("%s holds %s, want %s", out, got, trailer)
	}
}

// exports runs an export, and checks both what it says and what it has written.
func (r *rig) exports(trailer string, args ...string) e2e.Outcome {
	r.t.Helper()
	out := r.run(args...).Succeeded()
	if out.LastLine() != trailer {
		r.t.Fatalf("%q ends with %s, want %s", args, out.LastLine(), trailer)
	}
	r.requireHolds(strings.TrimPrefix(args[slices.Index(args, "--out")+1], r.url("")), trailer)
	return out
}

// A background command is one that the test can send signals to.
type background struct {
	*exec.Cmd
	stderr bytes.Buffer
	ended  chan struct{}
}

func (r *rig) start(args ...string) *background {
	b := &background{Cmd: r.command(args...), ended: make(chan struct{})}
	b.Stderr = &b.stderr
	must(r.t, b.Start())
	go func() {
		defer close(b.ended)
		_ = b.Wait() // the status tells
	}()
	return b
}

// finish returns the exit status, and standard error.
func (b *background) finish() (int, string) {
	<-b.ended
	return b.ProcessState.ExitCode(), b.stderr.String()
}

// A trap holds up one request to the store.
type trap struct {
	sprung, released chan struct{}
	release          func()
}

// trap holds the n-th request, from 0, of those that picks selects. Once it is released,
// it reaches the store, even if its sender is dead by then.
func (r *rig) trap(n int, picks func(*http.Request) bool) *trap {
	t := &trap{sprung: make(chan struct{}), released: make(chan struct{})}
	let := make(chan struct{})
	t.release = sync.OnceFunc(func() { close(let) })
	r.t.Cleanup(t.release)
	var seen atomic.Int64
	r.intercept(func(_ http.ResponseWriter, request *http.Request, pass func()) {
		if picks(request) && seen.Add(1) == int64(n+1) {
			defer close(t.released)
			body, _ := io.ReadAll(request.Body) // if it is cut, the store refuses it
			*request = *request.WithContext(r.t.Context())
			request.Body = io.NopCloser(bytes.NewReader(body))
			close(t.sprung)
			<-let
		}
		pass()
	})
	return t
}

// catches reports whether the trap has sprung before the command has ended.
func (t *trap) catches(b *background) bool {
	select {
	case <-t.sprung:
		return true
	case <-b.ended:
		return false
	}
}
