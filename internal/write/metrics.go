package write

import (
	"github.com/prometheus/client_golang/prometheus"

	"kestrelgrid.example/sluice/internal/confirmed"
)

// metrics makes a Coordinator a prometheus.Collector.
type metrics struct {
	saved, refused, failures, calls, probes, rereads prometheus.Counter
	unrecorded                                       prometheus.CounterFunc
}

func newMetrics(floors *confirmed.Keeper) metrics {
	counter := func(name, help string) prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts{Name: "sluice_quorum_" + name, Help: help})
	}
	return metrics{
		saved:    counter("saved_samples_total", "Samples saved on two replicas."),
		refused:  counter("refused_samples_total", "Samples refused for good."),
		failures: counter("failed_writes_total", "Writes that their client must send again."),
		calls:    counter("calls_total", "Batches sent to shards' leaders, repeats included."),
		probes:   counter("leader_probes_total", "Times that a replica was asked whether it leads."),
		rereads:  counter("reread_writes_total", "Writes that were decoded again, for the labels of new or refused series."),
		unrecorded: prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "sluice_quorum_unrecorded_writes_total", Help: "Writes and edits that the server could not record in its --state-dir. Another root did, or they were refused.",
		}, func() float64 { return float64(floors.Unrecorded()) }),
	}
}

// Describe implements prometheus.Collector.
func (m metrics) Describe(ch chan<- *prometheus.Desc) { prometheus.DescribeByCollect(m, ch) }

// Collect implements prometheus.Collector.
func (m metrics) Collect(ch chan<- prometheus.Metric) {
	for _, counter := range []prometheus.Metric{m.saved, m.refused, m.failures, m.calls, m.probes, m.rereads, m.unrecorded} {
		ch <- counter
	}
}
