package export

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/format/result"
)

func TestAReaderCannotCompleteAnothersJob(t *testing.T) {
	const silenced = "a job that has only failed shows a success"
	knownbug.Expect(t, silenced, func(t *testing.T) {
		registry := prometheus.NewRegistry()
		jobs := newJobMetrics(registry)
		jobs.add(result.Job{Name: "night", Outcome: "partial"}, "owner")
		jobs.add(result.Job{Name: "night", Outcome: "complete"}, "other")
		families, err := registry.Gather()
		if err != nil {
			t.Fatal(err)
		}
		for _, family := range families {
			for _, metric := range family.GetMetric() {
				if metric.GetGauge().GetValue() > 0 {
					t.Error(silenced)
				}
			}
		}
	})
}
