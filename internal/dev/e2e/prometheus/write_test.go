package prometheus_test

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/model/series"
)

// holds returns the raw samples that a Prometheus has. Its remote read is the one
// way out that keeps staleness markers.
func holds(t *testing.T, server string, start, end int64) (samples []sample) {
	t.Helper()
	all := []*prompb.LabelMatcher{{Type: prompb.LabelMatcher_NEQ, Name: "job"}}
	request, err := (&prompb.ReadRequest{Queries: []*prompb.Query{{StartTimestampMs: start, EndTimestampMs: end, Matchers: all}}}).Marshal()
	check(t, err)
	response, err := http.Post(server+"/api/v1/read", "application/x-protobuf", bytes.NewReader(snappy.Encode(nil, request)))
	check(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	check(t, err)
	message, err := snappy.Decode(nil, body)
	check(t, err)
	var result prompb.ReadResponse
	check(t, result.Unmarshal(message))

	order := func(s *prompb.TimeSeries) (key series.Key) {
		for _, l := range s.Labels {
			key = series.AppendField(series.AppendField(key, l.Name), l.Value)
		}
		return key
	}
	list := result.Results[0].Timeseries
	slices.SortFunc(list, func(a, b *prompb.TimeSeries) int { return bytes.Compare(order(a), order(b)) })
	for _, s := range list {
		for _, point := range s.Samples {
			samples = append(samples, sampleOf(order(s).Map(), point.Timestamp, math.Float64bits(point.Value)))
		}
	}
	return samples
}

func TestTheExportEqualsWhatPrometheusScraped(t *testing.T) {
	t.Parallel()
	for version, setting := range map[string]string{"1.0": "", "2.0": "protobuf_message: io.prometheus.write.v2.Request"} {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			if !isVersion3(t) && setting != "" {
				t.Skip("this Prometheus cannot send 2.0")
			}
			var scrapes atomic.Int64
			target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				n := scrapes.Add(1)
				w.Header().Set("Content-Type", "text/plain; version=0.0.4")
				fmt.Fprintf(w, "special{Zone=\"Tromsø \\\"☃\\\"\\n\"} %s\n", []string{"NaN", "+Inf", "-Inf", "0", "5e-324", "1.7976931348623157e308"}[n%6])
				for i := range int64(300) {
					if (n+i)%7 != 0 { // an absence makes a staleness marker
						fmt.Fprintf(w, "volts{feeder=\"f%d\"} %v\n", i, rand.NormFloat64())
					}
				}
			}))
			defer target.Close()

			cluster, c := up(t)
			start := time.Now().UnixMilli()
			prometheus := startPrometheus(t, fmt.Sprintf(`
global: {scrape_interval: 200ms}
scrape_configs:
- {job_name: grid, static_configs: [{targets: [%q]}]}
- {job_name: sluice, static_configs: [{targets: [%q]}]}
remote_write:
- url: %s/api/v1/write
  queue_config: {batch_send_deadline: 100ms}
  %s
`, target.Listener.Addr(), cluster.URL[len("http://"):], cluster.URL, setting))

			await := func(n int64) {
				n += scrapes.Load()
				e2e.Eventually(t, func() error {
					if scrapes.Load() < n {
						return fmt.Errorf("only %d scrapes", scrapes.Load())
					}
					return nil
				})
			}
			await(5)
			cluster.Kill("root-0") // Prometheus must send again what it had under way
			await(2)
			cluster.Start("root-0")
			cluster.AwaitReady("root-0")
			await(5)
			end := time.Now().UnixMilli()

			var want []sample
			e2e.Eventually(t, func() error {
				want = holds(t, prometheus, start, end)
				return differ(export(t, c, `{job!=""}`, start, end, 0, ""), want)
			})
			for _, bits := range []uint64{series.StaleNaN, series.PlainNaN, math.Float64bits(math.Inf(-1)), 1} {
				if !slices.ContainsFunc(want, func(s sample) bool { return s.bits == bits }) {
					t.Errorf("no value %x was compared", bits)
				}
			}
			t.Logf("%d samples are equal", len(want))
		})
	}
}
