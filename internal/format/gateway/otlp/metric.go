package otlp

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/prometheus/otlptranslator"
	metricspb "go.opentelemetry.io/proto/otlp/metrics/v1"

	"kestrelgrid.example/sluice/internal/format/protofield"
)

// The fields of a Metric, and of the message that holds its points.
const (
	metricName = 1<<3 | protofield.Bytes
	metricUnit = 3<<3 | protofield.Bytes

	gauge                = 5<<3 | protofield.Bytes
	sum                  = 7<<3 | protofield.Bytes
	histogram            = 9<<3 | protofield.Bytes
	exponentialHistogram = 10<<3 | protofield.Bytes
	summary              = 11<<3 | protofield.Bytes

	dataTemporality = 2<<3 | protofield.Varint
	dataIsMonotonic = 3<<3 | protofield.Varint
)

var (
	errDelta = errors.New("only cumulative sums and histograms are stored; " +
		"set the exporter's temporality to cumulative, or use the collector's deltatocumulative processor")
	errExponential = errors.New("exponential histograms are not stored; use explicit buckets")
	errTwoKinds    = fmt.Errorf("%w: a metric has its data in two fields", protofield.ErrMalformed)
)

// A metric is what the points of one Metric message share.
type metric struct {
	// name is Prometheus's for sentName.
	sentName, name []byte
	// kind is the field that holds data.
	kind protofield.Tag
	data []byte
	// refusal is set if none of the points can be kept.
	refusal error
}

func (m *metric) String() string { return fmt.Sprintf("metric %.100q", m.sentName) }

// read fails only if the message is malformed.
func (m *metric) read(message []byte, names *namer) error {
	*m = metric{}
	var unit []byte
	fields := protofield.Scan(message)
	for fields.Next() {
		switch fields.Tag {
		case metricName:
			m.sentName = fields.Bytes
		case metricUnit:
			unit = fields.Bytes
		case gauge, sum, histogram, exponentialHistogram, summary:
			if m.kind != 0 {
				return errTwoKinds
			}
			m.kind, m.data = fields.Tag, fields.Bytes
		}
	}
	isCumulative, isMonotonic := false, false
	data := protofield.Scan(m.data)
	for data.Next() {
		switch data.Tag {
		case dataTemporality:
			isCumulative = data.Number == uint64(metricspb.AggregationTemporality_AGGREGATION_TEMPORALITY_CUMULATIVE)
		case dataIsMonotonic:
			isMonotonic = data.Number != 0
		}
	}
	switch {
	case m.kind == exponentialHistogram:
		m.refusal = errExponential
	case (m.kind == sum || m.kind == histogram) && !isCumulative:
		m.refusal = errDelta
	default:
		m.name, m.refusal = names.metric(m.sentName, unit, typeOf(m.kind, isMonotonic))
	}
	return cmp.Or(fields.Err(), data.Err())
}

func typeOf(kind protofield.Tag, isMonotonic bool) otlptranslator.MetricType {
	switch {
	case kind == gauge:
		return otlptranslator.MetricTypeGauge
	case kind == sum && isMonotonic:
		return otlptranslator.MetricTypeMonotonicCounter
	case kind == sum:
		return otlptranslator.MetricTypeNonMonotonicCounter
	case kind == histogram:
		return otlptranslator.MetricTypeHistogram
	default:
		return otlptranslator.MetricTypeSummary
	}
}
