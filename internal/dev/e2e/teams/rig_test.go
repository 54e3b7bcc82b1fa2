// Package teams_test runs named tokens, their limits and the reloading of credentials, with TLS and a real Prometheus.
package teams_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/link/auth"
	"kestrelgrid.example/sluice/internal/model/token"
)

func TestMain(m *testing.M) { e2e.Main(m) }

const (
	writePath = "/api/v1/write"
	smallRead = "/api/v1/query?query=up"
)

// A rig is a cluster with credentials.
type rig struct {
	*e2e.Cluster
	t *testing.T
	// admin is the token of the grants file.
	admin string
	// job is sent with each request.
	job string
}

func up(t *testing.T, flags ...string) *rig {
	t.Parallel()
	shape := []string{"--secure", "--shards", "1", "--leaves", "1", "--mids", "0", "--roots", "2"}
	r := &rig{Cluster: e2e.Up(t, append(shape, flags...)...), t: t}
	r.admin = r.read(auth.TokenFile(auth.Admin))
	return r
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) path(file string) string { return filepath.Join(r.Dir, "credentials", file) }

func (r *rig) read(file string) string {
	text, err := os.ReadFile(r.path(file))
	r.must(err)
	return strings.TrimSpace(string(text))
}

func (r *rig) environment(secret string) []string {
	return []string{"SLUICE_SERVER=" + r.URL, "SLUICE_TOKEN=" + secret, "SLUICE_CA_FILE=" + r.path(auth.CAFile)}
}

// as runs a command against the first root.
func (r *rig) as(secret string, args ...string) e2e.Outcome {
	r.t.Helper()
	cmd := e2e.Command(r.t, args...)
	cmd.Env = append(os.Environ(), r.environment(secret)...)
	return e2e.Finish(r.t, cmd)
}

func (r *rig) add(name, rights string, flags ...string) (secret string) {
	r.t.Helper()
	return strings.TrimSpace(r.as(r.admin, append([]string{"token", "add", name, "--can", rights}, flags...)...).Succeeded().Stdout)
}

func (r *rig) revoke(name string) e2e.Outcome { return r.as(r.admin, "token", "revoke", name) }

// open makes one request on a connection of its own, which trusts the authorities that the folder has now.
func (r *rig) open(secret, address string, samples e2e.Samples) (*http.Response, error) {
	method, header, body := http.MethodGet, http.Header{}, []byte(nil)
	if samples != nil {
		method = http.MethodPost
		if len(samples) > 0 {
			header, body = samples.RemoteWrite()
		}
	}
	request, err := http.NewRequestWithContext(r.t.Context(), method, address, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = header
	header.Set("Authorization", "Bearer "+secret)
	header.Set(token.JobHeader, r.job)
	trust, err := auth.ClientTLS(r.path(auth.CAFile))
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{TLSClientConfig: trust, DisableKeepAlives: true, DisableCompression: true}
	return e2e.WithTickets{RoundTripper: transport}.RoundTrip(request)
}

// send gives a failure as the status 0. Any goroutine may call it.
func (r *rig) send(secret, address string, samples e2e.Samples) e2e.Reply {
	response, err := r.open(secret, address, samples)
	if err != nil {
		return e2e.Reply{Text: err.Error()}
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return e2e.Reply{Text: err.Error()}
	}
	if bytes.Contains(text, []byte("the server was held up")) { // an edit, by a busy machine
		return r.send(secret, address, samples)
	}
	return e2e.Reply{Status: response.StatusCode, Text: string(text)}
}

// expect requires the status of one small query on each of some servers.
func (r *rig) expect(status int, secret string, servers ...string) {
	r.t.Helper()
	for _, name := range servers {
		if reply := r.send(secret, r.Node(name).URL+smallRead, nil); reply.Status != status {
			r.t.Fatalf("%s answers %d %s, want %d", name, reply.Status, reply.Text, status)
		}
	}
}

// await repeats a request while it gets one status, and requires that it then gets another.
func (r *rig) await(secret, address string, meanwhile, want int) {
	r.t.Helper()
	e2e.Eventually(r.t, func() error {
		reply := r.send(secret, address, nil)
		if reply.Status == meanwhile {
			return fmt.Errorf("%s still answers %d %s", address, reply.Status, reply.Text)
		}
		if reply.Status != want {
			r.t.Fatalf("%s answers %d %s, want %d", address, reply.Status, reply.Text, want)
		}
		return nil
	})
}

func (r *rig) requireIn(text string, phrases ...string) {
	r.t.Helper()
	for _, phrase := range phrases {
		if !strings.Contains(strings.Join(strings.Fields(text), " "), phrase) {
			r.t.Errorf("no %q in:\n%.5000s", phrase, text)
		}
	}
}

// load writes and queries through both roots until the test ends, and never retries. It returns a wait for some more of that.
func (r *rig) load(secret string) (awaitMore func()) {
	var (
		clients sync.WaitGroup
		rounds  atomic.Int64
	)
	r.t.Cleanup(clients.Wait)
	for _, root := range []string{r.Node("root-0").URL, r.Node("root-1").URL} {
		clients.Go(func() {
			for timing.Sleep(r.t.Context(), 2*time.Millisecond) {
				written := r.send(secret, root+writePath, e2e.Samples{{Name: "steady", Time: rounds.Add(1)}: 1})
				read := r.send(secret, root+smallRead, nil)
				if (written.Status != http.StatusNoContent || read.Status != http.StatusOK) && r.t.Context().Err() == nil {
					r.t.Errorf("another token's write got %v, and its query %v", written, read)
					return
				}
			}
		})
	}
	return func() {
		target := rounds.Load() + 20
		e2e.Eventually(r.t, func() error {
			if rounds.Load() < target && !r.t.Failed() {
				return errors.New("the load stands still")
			}
			return nil
		})
	}
}

// A prometheus scrapes the first root, has the project's alerts, and writes to that root.
type prometheus struct {
	*rig
	url string
}

func (r *rig) startPrometheus(secret string) prometheus {
	alerts := filepath.Join(r.t.TempDir(), "alerts.yml")
	r.must(os.WriteFile(alerts, []byte(e2e.RepositoryFile(r.t, "deploy/alerts.yml")), 0o600))
	p := prometheus{r, e2e.RunPrometheus(r.t.Context(), r.t, fmt.Sprintf(`
global: {scrape_interval: 500ms, evaluation_interval: 500ms}
rule_files: [%q]
scrape_configs:
  - {job_name: sluice, scheme: https, tls_config: {ca_file: %[2]q}, static_configs: [{targets: [%q]}]}
remote_write:
  - url: https://%[3]s/api/v1/write
    tls_config: {ca_file: %[2]q}
    authorization: {credentials: %[4]q}
    queue_config: {batch_send_deadline: 100ms, max_backoff: 200ms}
`, alerts, r.path(auth.CAFile), strings.TrimPrefix(r.URL, "https://"), secret))}
	p.awaitDelivery()
	return p
}

// result returns that of an instant query, from Prometheus or from a root.
func (r *rig) result(server, query string, at time.Time) string {
	form := url.Values{"query": {query}, "time": {at.Format(time.RFC3339Nano)}}
	var answer struct{ Data struct{ Result []any } }
	_ = json.Unmarshal([]byte(r.send(r.admin, server+"/api/v1/query?"+form.Encode(), nil).Text), &answer) // it stays empty
	return fmt.Sprint(answer.Data.Result)
}

// awaitDelivery waits for a new scrape, and until the cluster has that and every earlier one.
func (p prometheus) awaitDelivery() {
	p.t.Helper()
	const query = "scrape_duration_seconds[1h]"
	at := time.Now()
	before := p.result(p.url, query, at)
	e2e.Eventually(p.t, func() error {
		if p.result(p.url, query, at) == before {
			at = time.Now().Truncate(time.Millisecond)
			return errors.New("there is no new scrape")
		}
		if got, want := p.result(p.URL, query, at), p.result(p.url, query, at); got != want {
			return fmt.Errorf("the cluster has\n%s\nand Prometheus\n%s", got, want)
		}
		return nil
	})
}
