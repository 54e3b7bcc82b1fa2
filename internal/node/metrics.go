package node

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/httpapi/status"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// registerMetrics adds the metrics that every node has. They are computed when
// they are scraped, so they cost an idle node nothing.
func (n *node) registerMetrics() {
	n.metrics.MustRegister(collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))

	n.gauge("streams_open", "Streams that this node serves.", func() int64 { return int64(n.role.streams()) })
	n.gauge("memory_reserved_bytes", "Memory that requests hold on the ledger.", n.ledger.Reserved)
	n.gauge("memory_cached_bytes", "Idle memory of the ledger that caches use until a request needs it.", n.ledger.Lent)
	n.gauge("memory_ledger_bytes", "Memory that the ledger can hand out.",
		func() int64 { return divide(n.Self).ledger })
	n.gauge("memory_budget_bytes", "The memory that this process stays within.", func() int64 { return n.Self.Memory })
	n.gauge("connections_open", "Connection slots in use.", func() int64 { return int64(n.gate.Open()) })
	n.gauge("connection_slots", "Client connections that fit without drawing on the ledger.",
		func() int64 { return int64(n.gate.Slots()) })
	n.gauge("yielding", "1 while bulk work yields, since the node has lately seen or heard of writes or small queries.",
		func() int64 { return int64(min(1, n.network.Foreground().Left())) })
	n.gauge("moved_shards", "Shards of which this node knows that a seat has changed hands.",
		func() int64 { return int64(len(n.topology.Snapshot().Layout().Seats)) })

	identity := prometheus.Labels{"node": n.Self.Name, "role": string(n.Self.Role)}
	if n.Self.IsSpare() { // alerts count the ready storage nodes of each shard
		identity["role"] = "spare"
	} else if n.Self.Role == topology.Storage {
		identity["shard"] = strconv.Itoa(n.Self.Shard)
		n.gauge("replica_shares_rack", "1 if this replica should move, since a peer is in its rack.",
			func() int64 { return int64(min(1, len(n.topology.Snapshot().MoveOf(n.Self)))) })
	}
	promauto.With(n.metrics).NewGaugeFunc(
		prometheus.GaugeOpts{Name: "sluice_ready", Help: "1 if /-/ready answers 200, else 0.", ConstLabels: identity},
		func() float64 {
			if n.state().State == status.Ready {
				return 1
			}
			return 0
		})

	promauto.With(n.metrics).NewGauge(prometheus.GaugeOpts{
		Name: "sluice_build_info", Help: "Always 1. Its label names the build.",
		ConstLabels: prometheus.Labels{"version": n.Version},
	}).Set(1)

	n.refusedWrites = newRefusalLog(n.Log, n.metrics)
	n.refusals = promauto.With(n.metrics).NewCounterVec(
		prometheus.CounterOpts{Name: "sluice_connection_refusals_total",
			Help: "Requests turned away before their route, by error code."},
		[]string{"code"})
	n.refusals.WithLabelValues(string(fault.MemoryBudget))
	n.refusals.WithLabelValues(string(fault.Unauthorized))
}

func (n *node) gauge(name, help string, value func() int64) {
	promauto.With(n.metrics).NewGaugeFunc(prometheus.GaugeOpts{Namespace: "sluice", Name: name, Help: help},
		func() float64 { return float64(value()) })
}

func (n *node) counter(name, help string, value func() int64) {
	promauto.With(n.metrics).NewCounterFunc(prometheus.CounterOpts{Namespace: "sluice", Name: name, Help: help},
		func() float64 { return float64(value()) })
}
