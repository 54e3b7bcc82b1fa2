package cluster

import (
	"context"
	"fmt"
	"net/http"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// Metrics returns the node's gauges and counters by name, each summed over its labels.
func (n Node) Metrics(ctx context.Context, client *http.Client) (map[string]float64, error) {
	body, err := n.get(ctx, client, "/metrics")
	if err != nil {
		return nil, fmt.Errorf("metrics of %s: %w", n.Name, err)
	}
	defer body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(body)
	if err != nil {
		return nil, fmt.Errorf("metrics of %s: %w", n.Name, err)
	}
	totals := make(map[string]float64, len(families))
	for name, family := range families {
		for _, m := range family.GetMetric() {
			totals[name] += m.GetGauge().GetValue() + m.GetCounter().GetValue() + m.GetUntyped().GetValue()
		}
	}
	return totals, nil
}

// The gauges that every node serves, and that are zero when it is idle.
const (
	StreamsMetric  = "sluice_streams_open"
	ReservedMetric = "sluice_memory_reserved_bytes"
)

// A BusyError is what a node holds: its streams, or its memory if it has no stream.
type BusyError struct {
	Node, Metric string
	Value        float64
}

func (e BusyError) Error() string { return fmt.Sprintf("%s has %s = %.0f", e.Node, e.Metric, e.Value) }

// Idle returns nil if the node holds nothing for any request, and a BusyError if it does.
func (n Node) Idle(ctx context.Context, client *http.Client) error {
	metrics, err := n.Metrics(ctx, client)
	if err != nil {
		return err
	}
	for _, name := range []string{StreamsMetric, ReservedMetric} {
		if value, ok := metrics[name]; !ok {
			return fmt.Errorf("%s has no metric %s", n.Name, name)
		} else if value != 0 {
			return BusyError{n.Name, name, value}
		}
	}
	return nil
}
