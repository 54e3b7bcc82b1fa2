package prometheus_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

func TestSendersPrometheusReadsBackATotalBesideItsPhaseOnce(t *testing.T) {
	t.Parallel()
	if answer := string(call(t, scrapeATotalBesideItsPhase(t, "_replica"), "")); !strings.Contains(answer, `"11"`) {
		t.Errorf("Prometheus answers %s", answer)
	}
}

func TestPrometheusReadsASeriesBackOnceWhateverItsExternalLabel(t *testing.T) {
	t.Parallel()
	// A function notices that it has a series twice, where a plain sum counts it twice.
	knownbug.Expect(t, "metrics with the same labelset", func(t *testing.T) {
		if answer := e2e.Post(t, scrapeATotalBesideItsPhase(t, "replica"), nil, nil).Text; !strings.Contains(answer, `"11"`) {
			t.Errorf("Prometheus answers %s", answer)
		}
	})
}

// scrapeATotalBesideItsPhase starts a Prometheus with an external label, and returns the URL of its sum of two series.
// One has the other's labels and one more, so their order depends on where the external label sorts.
func scrapeATotalBesideItsPhase(t *testing.T, externalLabel string) string {
	r := newReceiver(t)
	meter := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		fmt.Fprint(w, "grid_kw{meter=\"m1\"} 10\ngrid_kw{meter=\"m1\",phase=\"a\"} 1\n")
	}))
	t.Cleanup(meter.Close)
	config := strings.Replace(r.manual("Prometheus"), "/api/v1/write\n", "/api/v1/write\n    queue_config: {batch_send_deadline: 100ms}\n", 1)
	config = strings.Replace(config, "_replica", externalLabel, 1)
	server := startPrometheus(t, config+fmt.Sprintf(
		"\nscrape_configs:\n- {job_name: grid, scrape_interval: 200ms, static_configs: [{targets: [%q]}]}\n", meter.Listener.Addr()))
	r.awaitValue("sum(grid_kw)", 11)
	// A scrape that fails on a busy machine leaves no gap in last_over_time.
	return server + "/api/v1/query?query=sum(last_over_time(grid_kw[1h]))"
}
