// Package gateways_test runs the manual's settings for Telegraf and OpenTelemetry, with TLS and through failures.
package gateways_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlpmetric/otlpmetrichttp"
	"go.opentelemetry.io/otel/sdk/metric/metricdata"
	"go.opentelemetry.io/otel/sdk/resource"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/link/auth"
)

func TestMain(m *testing.M) { e2e.Main(m) }

// A rig is a cluster of one shard, with TLS.
type rig struct {
	*e2e.Cluster
	t           *testing.T
	credentials string
	client      *http.Client
}

func up(t *testing.T, flags ...string) rig {
	t.Parallel()
	c := e2e.Up(t, append([]string{"--shards", "1", "--leaves", "0", "--mids", "0", "--secure"}, flags...)...)
	r := rig{Cluster: c, t: t, credentials: c.State().Credentials}
	trust, err := auth.ClientTLS(filepath.Join(r.credentials, auth.CAFile))
	r.must(err)
	r.client = &http.Client{Transport: &http.Transport{TLSClientConfig: trust, DisableKeepAlives: true}}
	return r
}

func (r rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r rig) token(role string) string {
	text, err := os.ReadFile(filepath.Join(r.credentials, role+".token"))
	r.must(err)
	return strings.TrimSpace(string(text))
}

// ask sends a request whose token is the password of Basic authentication.
func (r rig) ask(role, method, path, body string) (status int, answer string) {
	request, err := http.NewRequestWithContext(r.t.Context(), method, r.URL+path, strings.NewReader(body))
	r.must(err)
	request.SetBasicAuth("anyone", r.token(role))
	request.Header.Set("Content-Type", "application/json")
	response, err := r.client.Do(request)
	r.must(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	r.must(err)
	return response.StatusCode, string(text)
}

// await waits until a query has one series, with the given value.
func (r rig) await(query string, want int) {
	r.t.Helper()
	e2e.Eventually(r.t, func() error {
		_, answer := r.ask("read", http.MethodGet, "/api/v1/query?query="+url.QueryEscape(query), "")
		if !strings.Contains(answer, fmt.Sprintf(`,"%d"]}]`, want)) || strings.Count(answer, `"metric"`) != 1 {
			return fmt.Errorf("%s gives %.500s, want %d", query, answer, want)
		}
		return nil
	})
}

// manual returns the manual's first block of code in a language, aimed at the cluster.
func (r rig) manual(language string) string {
	text := e2e.Snippets(r.t, "docs/gateways.md", language)[0].Text
	return strings.NewReplacer("https://sluice.example:9400", r.URL, "/etc/sluice-client", r.credentials).Replace(text)
}

// run starts a sender with a configuration. It runs until the test ends.
func (r rig) run(program, config string) {
	file := filepath.Join(r.t.TempDir(), "config")
	r.must(os.WriteFile(file, []byte(config), 0o600))
	var log strings.Builder
	cmd := exec.CommandContext(r.t.Context(), program, "--config", file)
	cmd.Env, cmd.Stderr = append(os.Environ(), "SLUICE_TOKEN="+r.token("write")), &log
	r.must(cmd.Start())
	r.t.Cleanup(func() {
		if _ = cmd.Wait(); r.t.Failed() { // the test's context has killed it
			r.t.Logf("%s logged:\n%.5000s", program, log.String())
		}
	})
}

const meters = 200

// throughFailures sends three rounds of readings: to a sound cluster, after a replica's death, and while there is no quorum.
// Each round gives every meter's series of the given name the round's number, at a time of its own.
func (r rig) throughFailures(name string, send func(round int, at time.Time) error) {
	began, sum := time.Now().Add(-time.Minute), "sum(sum_over_time("+name+"[1h]))"
	r.must(send(1, began))
	r.await(sum, meters)

	leader := "storage-0-a"
	for _, replica := range []string{"storage-0-b", "storage-0-c"} {
		if r.Metric(replica, "sluice_replica_leading") == 1 {
			leader = replica
		}
	}
	r.Kill(leader)
	r.must(send(2, began.Add(time.Second)))
	r.await(sum, 3*meters)

	second := map[string]string{"storage-0-a": "storage-0-b", "storage-0-b": "storage-0-c", "storage-0-c": "storage-0-a"}[leader]
	r.Kill(second)
	failures, sent := r.Metric("root-0", "sluice_quorum_failed_writes_total"), make(chan error, 1)
	go func() { sent <- send(3, began.Add(2*time.Second)) }()
	e2e.Eventually(r.t, func() error {
		if r.Metric("root-0", "sluice_quorum_failed_writes_total") == failures {
			return errors.New("no write has failed yet")
		}
		return nil
	})
	r.Start(leader)
	r.Start(second)
	r.must(<-sent)
	r.await(sum, 6*meters)
}

func TestTelegrafLosesNothing(t *testing.T) {
	e2e.Tool(t, "telegraf")
	for name, output := range map[string]func(rig) string{
		"the manual's output": func(r rig) string { return r.manual("toml") },
		"ignoring text":       func(r rig) string { return strings.Replace(r.manual("toml"), r.URL, r.URL+"?ignore_text=true", 1) },
		"the first API": func(r rig) string {
			return strings.NewReplacer("influxdb_v2", "influxdb", "token =", "username = 'u'\npassword =", "bucket", "database").Replace(r.manual("toml"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := up(t)
			readings, err := os.Create(filepath.Join(t.TempDir(), "readings"))
			r.must(err)
			defer readings.Close()
			r.run("telegraf", fmt.Sprintf("[agent]\nflush_interval = '200ms'\nomit_hostname = true\n[[inputs.tail]]\nfiles = [%q]\ninitial_read_offset = 'beginning'\n%s",
				readings.Name(), output(r)))
			r.throughFailures(`meter_kw{db="grid"}`, func(round int, at time.Time) (err error) {
				for i := 0; i < meters && err == nil; i++ {
					_, err = fmt.Fprintf(readings, "meter,id=m%d kw=%di,state=\"ok\" %d\n", i, round, at.UnixNano())
				}
				return err
			})
			if isRefused := strings.Contains(r.Log("root-0"), "status=400"); isRefused == (name == "ignoring text") {
				t.Errorf("text was refused: %v", isRefused)
			}
		})
	}
}

// Telegraf drops a whole batch that gets 400, so the rest of that batch must be saved by then.
func TestASecondValueInTelegrafsBatchCostsNoOtherSample(t *testing.T) {
	e2e.Tool(t, "telegraf")
	r, path := up(t), filepath.Join(t.TempDir(), "readings")
	first := time.Now().Add(-time.Minute)
	readings := fmt.Sprintf("meter,id=m0 kw=1i %d\nmeter,id=m0 kw=1000i %[1]d\n", first.UnixNano())
	for i := range meters {
		readings += fmt.Sprintf("meter,id=m%d kw=2i %d\n", i, first.Add(time.Second).UnixNano())
	}
	r.must(os.WriteFile(path, []byte(readings), 0o600))
	// Only a full batch is flushed within the hour.
	r.run("telegraf", fmt.Sprintf("[agent]\nflush_interval = '1h'\nmetric_batch_size = %d\nomit_hostname = true\n"+
		"[[inputs.tail]]\nfiles = [%q]\ninitial_read_offset = 'beginning'\n%s", meters+2, path, r.manual("toml")))
	r.await("sum(sum_over_time(meter_kw[1h]))", 1+2*meters)
}

// exportThroughFailures gives each meter a resource of its own, which only meter.id tells from the others.
func (r rig) exportThroughFailures(exporter *otlpmetrichttp.Exporter) {
	r.throughFailures(`grid_power_watts{job="scada",meter_id!="",host_name=""}`, func(round int, at time.Time) (err error) {
		for i := 0; i < meters && err == nil; i++ {
			err = export(r.t.Context(), exporter, i, metricdata.Gauge[int64]{DataPoints: []metricdata.DataPoint[int64]{{Time: at, Value: int64(round)}}})
		}
		return err
	})
	r.await(`count(target_info{host_name="gw7"})`, meters)
}

func export(ctx context.Context, exporter *otlpmetrichttp.Exporter, meter int, data metricdata.Aggregation) error {
	return exporter.Export(ctx, &metricdata.ResourceMetrics{
		Resource: resource.NewSchemaless(attribute.String("service.name", "scada"), attribute.String("service.instance.id", "s1"),
			attribute.String("host.name", "gw7"), attribute.Int("meter.id", meter)),
		ScopeMetrics: []metricdata.ScopeMetrics{{Metrics: []metricdata.Metrics{{Name: "grid.power", Unit: "W", Data: data}}}},
	})
}

var patientRetries = otlpmetrichttp.WithRetry(otlpmetrichttp.RetryConfig{
	Enabled: true, InitialInterval: 100 * time.Millisecond, MaxInterval: time.Second, MaxElapsedTime: 5 * time.Minute,
})

func TestOpenTelemetrysSDKLosesNothing(t *testing.T) {
	r := up(t)
	exporter, err := otlpmetrichttp.New(t.Context(), otlpmetrichttp.WithEndpointURL(r.URL+"/api/v1/otlp/v1/metrics"), patientRetries,
		otlpmetrichttp.WithHTTPClient(r.client), otlpmetrichttp.WithCompression(otlpmetrichttp.GzipCompression),
		otlpmetrichttp.WithHeaders(map[string]string{"Authorization": "Bearer " + r.token("write")}))
	r.must(err)
	r.exportThroughFailures(exporter)

	delta := metricdata.Sum[int64]{Temporality: metricdata.DeltaTemporality, DataPoints: []metricdata.DataPoint[int64]{{Time: time.Now()}}}
	if err := export(t.Context(), exporter, 0, delta); !strings.Contains(fmt.Sprint(err), "(1 metric data points rejected)") {
		t.Errorf("for a delta sum, the SDK reports %v", err)
	}
}

func TestOpenTelemetrysCollectorLosesNothing(t *testing.T) {
	e2e.Tool(t, "otelcol")
	for _, encoding := range []string{"proto", "json"} {
		t.Run(encoding, func(t *testing.T) {
			r, address := up(t), e2e.FreeAddress(t)
			r.run("otelcol", fmt.Sprintf(`%s
    encoding: %s
receivers: {otlp: {protocols: {http: {endpoint: %q}}}}
service: {telemetry: {metrics: {level: none}}, pipelines: {metrics: {receivers: [otlp], exporters: [otlp_http]}}}
`, r.manual("yaml"), encoding, address))
			exporter, err := otlpmetrichttp.New(t.Context(), otlpmetrichttp.WithEndpointURL("http://"+address+"/v1/metrics"), patientRetries)
			r.must(err)
			e2e.Eventually(t, func() error { return export(t.Context(), exporter, 0, metricdata.Gauge[int64]{}) })
			r.exportThroughFailures(exporter)
		})
	}
}

func TestEveryWayInNeedsTheRightToWrite(t *testing.T) {
	r := up(t)
	for _, c := range []struct {
		method, path, body string
		success            int
		refusal            string
	}{
		{http.MethodPost, "/write", "m a=1", 204, `"error":"this request needs the write token`},
		{http.MethodPost, "/api/v2/write", "m b=1", 204, `"code":"unauthorized"`},
		{http.MethodPost, "/api/v1/otlp/v1/metrics", "{}", 200, `"code":16`},
		{http.MethodHead, "/ping", "", 204, ""},
		{http.MethodGet, "/health", "", 200, `"code":"unauthorized"`},
	} {
		if status, answer := r.ask("read", c.method, c.path, c.body); status != http.StatusUnauthorized || !strings.Contains(answer, c.refusal) {
			t.Errorf("%s answers a reader with %d %s", c.path, status, answer)
		}
		if status, answer := r.ask("write", c.method, c.path, c.body); status != c.success {
			t.Errorf("%s answers a writer with %d %s", c.path, status, answer)
		}
	}
}

func TestASecondValueIsRefusedAndCounted(t *testing.T) {
	r, now := up(t), time.Now().Unix()
	status, answer := r.ask("write", http.MethodPost, "/write?precision=s", fmt.Sprintf("m a=1 %d\nm a=2,b=3 %[1]d", now))
	if status != http.StatusBadRequest || !strings.Contains(answer, "another value is already saved") {
		t.Errorf("got %d %s", status, answer)
	}
	r.await("m_a + m_b", 4)
	if got := r.Metric("root-0", "sluice_unsaved_samples_total"); got != 1 {
		t.Errorf("%v conflicts are counted", got)
	}
}
