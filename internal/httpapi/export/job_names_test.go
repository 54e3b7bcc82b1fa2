package export

import (
	"fmt"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"kestrelgrid.example/sluice/internal/format/result"
)

func TestOneTokensJobsDoNotPushOutAnothers(t *testing.T) {
	m := newJobMetrics(prometheus.NewRegistry())
	m.add(result.Job{Name: "nightly", Outcome: "complete"}, "planning")
	for i := range 2 * maxJobNames {
		m.add(result.Job{Name: fmt.Sprint(i), Outcome: "complete"}, "other")
	}
	if isShown := m.lastSuccess.DeleteLabelValues; !isShown("nightly") || isShown("0") || len(m.names) != maxJobNames {
		t.Errorf("the names are %v", m.names)
	}
}
