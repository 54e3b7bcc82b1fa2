package prometheus_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// One series has the other's labels and one more, so their order depends on where the external label sorts.
func TestSendersPrometheusReadsBackATotalBesideItsPhaseOnce(t *testing.T) {
	t.Parallel()
	r := newReceiver(t)
	meter := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		fmt.Fprint(w, "grid_kw{meter=\"m1\"} 10\ngrid_kw{meter=\"m1\",phase=\"a\"} 1\n")
	}))
	t.Cleanup(meter.Close)
	config := strings.Replace(r.manual("Prometheus"), "/api/v1/write\n", "/api/v1/write\n    queue_config: {batch_send_deadline: 100ms}\n", 1)
	server := startPrometheus(t, config+fmt.Sprintf(
		"\nscrape_configs:\n- {job_name: grid, scrape_interval: 200ms, static_configs: [{targets: [%q]}]}\n", meter.Listener.Addr()))
	r.awaitValue("sum(grid_kw)", 11)
	// A scrape that fails on a busy machine leaves no gap in last_over_time.
	answer := string(call(t, server+"/api/v1/query?query=sum(last_over_time(grid_kw[1h]))", ""))
	if !strings.Contains(answer, `"11"`) {
		t.Errorf("Prometheus answers %s", answer)
	}
}
