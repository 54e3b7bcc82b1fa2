package prometheus_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// A receiver is a cluster with TLS, for the senders' settings in the manual.
type receiver struct {
	*e2e.Cluster
	t           *testing.T
	credentials string
}

func newReceiver(t *testing.T) receiver {
	t.Helper()
	c := e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0", "--secure")
	return receiver{c, t, c.State().Credentials}
}

// manual returns the first block of code under a heading, aimed at the cluster.
func (r receiver) manual(heading string) string {
	r.t.Helper()
	return r.aim(blockUnder(r.t, heading))
}

// aim puts the cluster in the place of the manual's example.
func (r receiver) aim(settings string) string {
	return strings.NewReplacer("https://sluice.example:9400", r.URL, "/etc/sluice-client", r.credentials).Replace(settings)
}

func blockUnder(t *testing.T, heading string) string {
	t.Helper()
	_, section, _ := strings.Cut(e2e.RepositoryFile(t, "docs/senders.md"), "## "+heading+"\n")
	_, block, _ := strings.Cut(strings.Split(section, "```")[1], "\n")
	return strings.TrimSpace(block)
}

func (r receiver) token(role string) string {
	r.t.Helper()
	text, err := os.ReadFile(filepath.Join(r.credentials, role+".token"))
	check(r.t, err)
	return "SLUICE_TOKEN=" + strings.TrimSpace(string(text))
}

// await waits until an export of match has the text.
func (r receiver) await(match, text string) {
	r.t.Helper()
	e2e.Eventually(r.t, func() error {
		cmd := e2e.Command(r.t, "export", "--server", r.URL, "--ca-file", filepath.Join(r.credentials, "ca.pem"),
			"--match", match, "--start", "0", "--end", "4000000000", "--format", "ndjson")
		cmd.Env = append(os.Environ(), r.token("read"))
		if out := e2e.Finish(r.t, cmd); !strings.Contains(out.Stdout, text) {
			return fmt.Errorf("%s has no %s: %.500s%s", match, text, out.Stdout, out.Stderr)
		}
		return nil
	})
}

// background runs a command line in a new folder until the test ends.
func background(t *testing.T, line string, environment ...string) {
	t.Helper()
	e2e.Tool(t, strings.Fields(line)[0])
	var log strings.Builder
	cmd := exec.CommandContext(t.Context(), "sh", "-c", "exec "+line)
	cmd.Dir, cmd.Env, cmd.Stderr = t.TempDir(), append(os.Environ(), environment...), &log
	check(t, cmd.Start())
	t.Cleanup(func() {
		if _ = cmd.Wait(); t.Failed() { // the test's context has killed it
			t.Logf("%s logged:\n%s", line, log.String()[max(0, log.Len()-3000):])
		}
	})
}

// call waits until a server that is starting has answered a GET, or a POST if there is a body.
func call(t *testing.T, url, body string) (answer []byte) {
	t.Helper()
	e2e.Eventually(t, func() error {
		request, err := http.NewRequest(http.MethodGet, url, strings.NewReader(body))
		check(t, err)
		if body != "" {
			request.Method = http.MethodPost
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if answer, err = io.ReadAll(response.Body); response.StatusCode/100 != 2 {
			return fmt.Errorf("%s: %s", response.Status, answer)
		}
		return err
	})
	return answer
}

func TestSendersAPairOfPrometheusServersWithExemplars(t *testing.T) {
	t.Parallel()
	r := newReceiver(t)
	var scrapes atomic.Int64
	target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/openmetrics-text; version=1.0.0")
		fmt.Fprintf(w, "# TYPE trips counter\ntrips_total %d # {trace=\"t%[1]d\"} 1\n# EOF\n", scrapes.Add(1))
	}))
	t.Cleanup(target.Close)

	for _, replica := range []string{"a", "b"} {
		config := strings.NewReplacer(
			"replica: a", "replica: "+replica,
			"/api/v1/write\n", "/api/v1/write\n    send_exemplars: true\n    queue_config: {batch_send_deadline: 100ms}\n",
		).Replace(r.manual("Prometheus"))
		config += fmt.Sprintf("\nscrape_configs:\n- {job_name: grid, scrape_interval: 200ms, static_configs: [{targets: [%q]}]}\n",
			target.Listener.Addr())
		server := startPrometheus(t, config, "--enable-feature=exemplar-storage")
		r.await(`trips_total{_replica="`+replica+`"}`, `"values"`)

		var metrics string
		e2e.Eventually(t, func() error {
			metrics = string(call(t, server+"/metrics", ""))
			if sent := valueOf(metrics, "prometheus_remote_storage_exemplars_total"); len(sent) < 2 {
				return fmt.Errorf("%q exemplars were sent", sent)
			}
			return nil
		})
		for _, kind := range []string{"samples", "exemplars"} {
			if failed := valueOf(metrics, "prometheus_remote_storage_"+kind+"_failed_total"); failed != "0" {
				t.Errorf("Prometheus counts, and so logs, %s failed %s", failed, kind)
			}
		}
		// A remote read that fails is a warning.
		if a := ask(t, server+"/api/v1/query", url.Values{"query": {"trips_total"}}); a.Status != "success" || len(a.Warnings) > 0 {
			t.Errorf("reading back: %+v", a)
		}
	}
	if refused := r.Metric("root-0", "sluice_refused_writes_total"); refused > 0 {
		t.Errorf("%v writes were refused", refused)
	}
}

func valueOf(metrics, name string) string {
	for line := range strings.Lines(metrics) {
		if strings.HasPrefix(line, name+"{") {
			return strings.TrimSpace(line[strings.LastIndexByte(line, ' '):])
		}
	}
	return ""
}

func TestSendersVmagentAndVmctl(t *testing.T) {
	t.Parallel()
	r := newReceiver(t)
	agent, victoria := e2e.FreeAddress(t), e2e.FreeAddress(t)
	background(t, r.manual("vmagent")+" -httpListenAddr="+agent)
	background(t, "victoria-metrics -retentionPeriod=100y -storageDataPath=data -httpListenAddr="+victoria)
	const values = `"values":[230.5,229.25]`
	line := func(name string) string {
		return fmt.Sprintf(`{"metric":{"__name__":%q},%s,"timestamps":[1767225600000,1767225660000]}`, name, values)
	}
	call(t, "http://"+agent+"/api/v1/import", line("relayed"))
	r.await("relayed", values)

	addToSource := func(name string) {
		call(t, "http://"+victoria+"/api/v1/import", line(name))
		e2e.Eventually(t, func() error {
			call(t, "http://"+victoria+"/internal/force_flush", "")
			// As the check asks, since the source keeps what a selector has found for up to 10 s.
			held := call(t, "http://"+victoria+`/api/v1/export?start=2026-01-01T00:00:00Z&match[]={__name__!=""}`, "")
			if !strings.Contains(string(held), name) {
				return fmt.Errorf("%s does not show its samples yet", victoria)
			}
			return nil
		})
	}
	addToSource("moved")
	e2e.Tool(t, "vmctl")
	command := strings.NewReplacer("victoria.example:8428", victoria, "localhost:8429", agent).Replace(r.manual("vmctl"))
	vmctl := exec.CommandContext(t.Context(), e2e.Tool(t, "script"), "-qec", command, "/dev/null") // 1.79 needs a terminal
	if out, err := vmctl.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	r.await("moved", values)

	// The check may pass only once Sluice has all that the source has.
	e2e.Tool(t, "curl")
	checkCopy := func() e2e.Outcome {
		script := strings.ReplaceAll(r.manual("Checking the copy"), "victoria.example:8428", victoria)
		return e2e.Shell(t, t.TempDir(), script, r.token("write"), "no_proxy=*")
	}
	addToSource("missed")
	checkCopy().Succeeded()
	r.await("missed", values)

	call(t, "http://"+agent+"/api/v1/import", strings.Replace(line("rival"), "230.5", "231", 1))
	r.await("rival", "231,")
	addToSource("rival")
	if out := checkCopy(); out.Status == 0 || !strings.Contains(out.Stderr, "rival") {
		t.Errorf("with another value in Sluice, the check exits with %d: %s", out.Status, out.Stderr)
	}
}

// Prometheus 3 takes any count for a promise about all three kinds. Version 2 reads none of them.
func TestIgnoredExemplarsAreNotCountedAsLost(t *testing.T) {
	t.Parallel()
	cluster, _ := up(t)
	message, err := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{
		Labels:    []prompb.Label{{Name: "__name__", Value: "trips_total"}},
		Samples:   []prompb.Sample{{Value: 1, Timestamp: 1}},
		Exemplars: []prompb.Exemplar{{Value: 1, Timestamp: 1}},
	}}}).Marshal()
	check(t, err)
	response, err := http.Post(cluster.URL+"/api/v1/write", "application/x-protobuf", bytes.NewReader(snappy.Encode(nil, message)))
	check(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusNoContent || strings.Contains(fmt.Sprint(response.Header), "-Written") {
		t.Errorf("got %s with %v", response.Status, response.Header)
	}
}
