package node

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"

	"kestrelgrid.example/sluice/internal/httpapi/export"
	"kestrelgrid.example/sluice/internal/link/auth"
	"kestrelgrid.example/sluice/internal/model/token"
)

const (
	// scrapeTime, Prometheus's own default, keeps clients that never read from holding the few places of scrapes.
	scrapeTime = 10 * time.Second
	// scraperCheckTime is how long a scrape waits for the map to confirm a named token. Metrics matter most when the map is down.
	scraperCheckTime = time.Second
)

// newScrapeHandler serves the metrics to anybody, but the names of tokens only to a scrape that may read all series.
// Any other sees each token's ID in place of its name, so that its alerts still fire.
func (n *node) newScrapeHandler() http.HandlerFunc {
	options := promhttp.HandlerOpts{DisableCompression: true, MaxRequestsInFlight: 16} // a compressor takes more memory than a scrape has bytes
	named, anonymous := promhttp.HandlerFor(n.metrics, options), promhttp.HandlerFor(anonymized{n.metrics, n.guard.Tokens}, options)
	return func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(scrapeTime)) // a closed connection fails the write
		ctx, cancel := context.WithTimeout(r.Context(), scraperCheckTime)
		defer cancel()
		if account, err := n.guard.Check(r.WithContext(ctx), auth.Read); err != nil || account.IsLimited() {
			anonymous.ServeHTTP(w, r)
		} else {
			named.ServeHTTP(w, r)
		}
	}
}

// anonymized gathers metrics, and replaces the names of tokens by their IDs, also where they begin the name of a job.
type anonymized struct {
	metrics prometheus.Gatherer
	tokens  *token.Registry
}

func (a anonymized) Gather() ([]*dto.MetricFamily, error) {
	families, err := a.metrics.Gather()
	known, _ := a.tokens.Known() // afterwards, so that it has every token in those
	ids := known.IDs()
	hide := func(family *dto.MetricFamily, label *dto.LabelPair) *dto.LabelPair {
		name, rest := label.GetValue(), ""
		if family.GetName() == export.LastSuccessMetric {
			owner, _ := known.OwnerOfJob(name)
			name, rest = owner.Name, strings.TrimPrefix(name, owner.Name)
		} else if label.GetName() != tokenLabel {
			return label
		}
		if id, isNamed := ids[name]; isNamed {
			return &dto.LabelPair{Name: label.Name, Value: new(id + rest)}
		}
		return label
	}
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			labels := make([]*dto.LabelPair, len(metric.GetLabel())) // the collector keeps the original
			for i, label := range metric.GetLabel() {
				labels[i] = hide(family, label)
			}
			metric.Label = labels
		}
	}
	return families, err
}
