package write

import "github.com/prometheus/client_golang/prometheus"

// metrics makes a Coordinator a prometheus.Collector.
type metrics struct {
	saved, refused, failures, dropped prometheus.Counter
}

func newMetrics() metrics {
	counter := func(name, help string) prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts{Namespace: "sluice", Subsystem: "quorum", Name: name, Help: help})
	}
	return metrics{
		saved:    counter("saved_samples_total", "Samples saved on two replicas."),
		refused:  counter("refused_samples_total", "Samples refused for good."),
		failures: counter("failed_writes_total", "Writes that their client must send again."),
		dropped:  counter("dropped_batches_total", "Batches that a slow third replica was left to get by repair."),
	}
}

// Describe implements prometheus.Collector.
func (m metrics) Describe(ch chan<- *prometheus.Desc) { prometheus.DescribeByCollect(m, ch) }

// Collect implements prometheus.Collector.
func (m metrics) Collect(ch chan<- prometheus.Metric) {
	for _, counter := range []prometheus.Counter{m.saved, m.refused, m.failures, m.dropped} {
		ch <- counter
	}
}
