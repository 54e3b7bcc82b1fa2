package prometheus_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

const (
	// A scrape that fails on a busy machine leaves no gap in last_over_time.
	// A function also notices that it has a series twice, where a plain sum counts it twice.
	sumOfMeter = "sum(last_over_time(grid_kw[1h]))"
	sumOfSite  = `sum(last_over_time(site_kw{site="s"}[1h]))`
	// Without a metric's name, nothing shows where the query's own matchers end.
	sumOfNameless = `sum(last_over_time({site="s"}[1h]))`
)

// requireSum checks Prometheus's answer, which has a warning if the remote read has failed.
func requireSum(t *testing.T, server, query, warning string) {
	t.Helper()
	answer := e2e.Post(t, server+"/api/v1/query?query="+url.QueryEscape(query), nil, nil).Text
	if !strings.Contains(answer, `"11"`) || !strings.Contains(answer, warning) || warning == "" && strings.Contains(answer, "warnings") {
		t.Errorf("Prometheus answers %s with %s", query, answer)
	}
}

func TestSendersPrometheusReadsBackATotalBesideItsPhaseOnce(t *testing.T) {
	t.Parallel()
	server := scrapeATotalBesideItsPhase(t, strings.NewReplacer())
	for _, query := range []string{sumOfMeter, sumOfSite, sumOfNameless} {
		requireSum(t, server, query, "")
	}
}

func TestPrometheusReadsASeriesBackOnceWhateverItsExternalLabel(t *testing.T) {
	t.Parallel()
	const unlisted, refusal = "?external_labels=_replica", "out of order"
	for _, c := range []struct {
		config   *strings.Replacer
		warnings map[string]string
	}{
		{strings.NewReplacer("_replica", "replica"), map[string]string{sumOfMeter: refusal}},
		{strings.NewReplacer(unlisted, "", "_replica", "replica"), map[string]string{sumOfMeter: refusal, sumOfSite: ""}},
		{strings.NewReplacer(unlisted, ""), map[string]string{sumOfMeter: "", sumOfSite: ""}},
	} {
		server := scrapeATotalBesideItsPhase(t, c.config)
		for query, warning := range c.warnings {
			requireSum(t, server, query, warning)
		}
	}
}

// scrapeATotalBesideItsPhase starts a Prometheus with the manual's settings as changed, and returns its URL. In each pair
// of its series, one has the other's labels and one more, so their order depends on the labels that sort after that.
func scrapeATotalBesideItsPhase(t *testing.T, changes *strings.Replacer) string {
	r := newReceiver(t)
	meter := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		fmt.Fprint(w, `grid_kw{meter="m1"} 10
grid_kw{meter="m1",phase="a"} 1
site_kw{site="s"} 10
site_kw{phase="a",site="s"} 1
`)
	}))
	t.Cleanup(meter.Close)
	config := strings.Replace(r.manual("Prometheus"), "/api/v1/write\n", "/api/v1/write\n    queue_config: {batch_send_deadline: 100ms}\n", 1)
	config = changes.Replace(config)
	server := startPrometheus(t, config+fmt.Sprintf(
		"\nscrape_configs:\n- {job_name: grid, scrape_interval: 200ms, static_configs: [{targets: [%q]}]}\n", meter.Listener.Addr()))
	r.awaitValue("sum(grid_kw) + sum(site_kw)", 22)
	return server
}
