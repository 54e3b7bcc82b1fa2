package otlp

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/prometheus/prometheus/config"
	native "github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	prometheus "github.com/prometheus/prometheus/storage/remote/otlptranslator/prometheusremotewrite"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"kestrelgrid.example/sluice/internal/format/gateway"
	"kestrelgrid.example/sluice/internal/model/series"
)

func describe(key series.Key, t int64, value float64) string {
	if math.Float64bits(value) == series.StaleNaN {
		return fmt.Sprintf("%v stale @%d", key, t)
	}
	return fmt.Sprintf("%v %v @%d", key, value, t)
}

// decodeAll returns a line of text for each sample and each refusal.
func decodeAll(t testing.TB, message []byte) (results []string) {
	d, err := NewDecoder(message)
	if err != nil {
		return []string{err.Error()}
	}
	for {
		key, samples, err := d.Next()
		if errors.Is(err, io.EOF) {
			return results
		}
		if refusal, ok := errors.AsType[*gateway.Refusal](err); ok {
			results = append(results, fmt.Sprintf("%s: %v", refusal.Reason, refusal))
			continue
		}
		if err := key.Validate(); err != nil {
			t.Fatalf("the key %q is not valid: %v", key, err)
		}
		for i, at := range samples.Times {
			results = append(results, describe(key, at, samples.Values[i]))
		}
	}
}

func TestScript(t *testing.T) {
	datadriven.RunTest(t, "testdata/requests", func(t *testing.T, d *datadriven.TestData) string {
		message, err := FromJSON([]byte(d.Input))
		if err != nil {
			return err.Error()
		}
		return strings.Join(decodeAll(t, message), "\n")
	})
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func fill(t testing.TB, random *rand.Rand, attributes pcommon.Map, keys ...string) {
	for _, key := range keys {
		if random.IntN(3) > 0 {
			continue
		}
		value := pick[any](random, "a", "Tromsø\x00\"", strings.Repeat("long", 40), true, -7, 2.5, 1e21, 1e-7, math.Inf(-1), []byte{0xFB, 0xFF},
			[]any{1, "<b>", []any{}, nil, []byte{1}}, map[string]any{"z": 0.5, "a": map[string]any{}})
		if err := attributes.PutEmpty(key).FromRaw(value); err != nil {
			t.Fatal(err)
		}
	}
}

// anyPoint is what the points of all kinds have.
type anyPoint interface {
	Attributes() pcommon.Map
	SetTimestamp(pcommon.Timestamp)
	SetFlags(pmetric.DataPointFlags)
}

func addPoint(random *rand.Rand, m pmetric.Metric) anyPoint {
	var number pmetric.NumberDataPoint
	switch m.Type() {
	case pmetric.MetricTypeHistogram:
		p := m.Histogram().DataPoints().AppendEmpty()
		p.SetCount(random.Uint64N(100))
		p.ExplicitBounds().FromRaw(pick(random, nil, []float64{-1, 0.005, 1e30}, []float64{1, math.Inf(1)}))
		if p.BucketCounts().FromRaw([]uint64{0, 2, 3, 4}[:p.ExplicitBounds().Len()+1]); random.IntN(2) == 0 {
			p.SetSum(float64(random.IntN(3)))
		}
		p.Exemplars().AppendEmpty().SetIntValue(1)
		p.Exemplars().At(0).SetTraceID(pcommon.TraceID{1})
		return p
	case pmetric.MetricTypeSummary:
		p := m.Summary().DataPoints().AppendEmpty()
		p.SetCount(random.Uint64N(3))
		p.SetSum(float64(random.IntN(3)))
		for _, rank := range []float64{0, 0.99} {
			q := p.QuantileValues().AppendEmpty()
			q.SetQuantile(rank)
			q.SetValue(7 * rank)
		}
		return p
	case pmetric.MetricTypeSum:
		number = m.Sum().DataPoints().AppendEmpty()
	default:
		number = m.Gauge().DataPoints().AppendEmpty()
	}
	if number.SetDoubleValue(pick(random, 0, 0.1, math.NaN(), math.Inf(1))); random.IntN(2) == 0 {
		number.SetIntValue(pick[int64](random, 0, -3, 1<<60))
	}
	return number
}

var (
	identifyingKeys = []string{"meter.id", "region", "device.id", "device.serial"}
	descriptiveKeys = []string{"host.name", "process.pid"}
)

func randomRequest(t testing.TB, random *rand.Rand) pmetric.Metrics {
	request := pmetric.NewMetrics()
	resource := request.ResourceMetrics().AppendEmpty()
	fill(t, random, resource.Resource().Attributes(), "service.name", "service.instance.id")
	if _, hasName := resource.Resource().Attributes().Get("service.name"); hasName {
		fill(t, random, resource.Resource().Attributes(), "service.namespace")
	}
	fill(t, random, resource.Resource().Attributes(), slices.Concat(identifyingKeys, descriptiveKeys)...)
	for range 1 + random.IntN(3) {
		scope := resource.ScopeMetrics().AppendEmpty()
		if random.IntN(2) == 0 {
			scope.Scope().SetName(pick(random, "modbus", "grid/dlms"))
			fill(t, random, scope.Scope().Attributes(), "bus.id")
		}
		m := scope.Metrics().AppendEmpty()
		m.SetName(pick(random, "grid.power", "grid_energy_total", "3phase--load", "http.duration.seconds", "strøm"))
		m.SetUnit(pick(random, "", "W", "kW", "1", "s", "By/s", "{trips}", "%"))
		switch random.IntN(4) {
		case 0:
			m.SetEmptyGauge()
		case 1:
			m.SetEmptySum().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
			m.Sum().SetIsMonotonic(random.IntN(2) == 0)
		case 2:
			m.SetEmptyHistogram().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
		default:
			m.SetEmptySummary()
		}
		before := pcommon.NewMap()
		for range 1 + random.IntN(4) {
			p := addPoint(random, m)
			p.SetTimestamp(pcommon.Timestamp(1767225600e9 + random.Int64N(600e9)))
			p.SetFlags(pmetric.DefaultDataPointFlags.WithNoRecordedValue(random.IntN(8) == 0))
			if random.IntN(2) == 0 {
				fill(t, random, p.Attributes(), "phase", "a.b", "a_b", "a-b", "Zone", "2nd", "_private", "x__y")
			} else { // the same keys as before, with other values
				for key := range before.All() {
					p.Attributes().PutStr(key, pick(random, "b", "c\x01"))
				}
			}
			before = p.Attributes()
		}
	}
	return request
}

// A recorder takes the samples that Prometheus would store.
type recorder struct {
	storage.AppenderV2
	samples []string
}

func (r *recorder) Append(
	_ storage.SeriesRef, set labels.Labels, _, t int64, value float64, _ *native.Histogram, _ *native.FloatHistogram, _ storage.AOptions,
) (storage.SeriesRef, error) {
	key, err := series.KeyFromMap(set.Map())
	r.samples = append(r.samples, describe(key, t, value))
	return 0, err
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// settingsFor has Prometheus promote what Sluice does.
func settingsFor(resource pcommon.Resource) prometheus.Settings {
	defaults := config.DefaultOTLPConfig
	defaults.PromoteResourceAttributes = identifyingKeys
	_, hasName := resource.Attributes().Get("service.name")
	if _, hasInstance := resource.Attributes().Get("service.instance.id"); !hasName || !hasInstance {
		defaults.PromoteResourceAttributes = slices.Concat(identifyingKeys, descriptiveKeys)
	}
	return prometheus.Settings{
		AddMetricSuffixes: true, PromoteScopeMetadata: true, PromoteResourceAttributes: prometheus.NewPromoteResourceAttributes(defaults),
		LabelNameUnderscoreSanitization:      defaults.LabelNameUnderscoreSanitization,
		LabelNamePreserveMultipleUnderscores: defaults.LabelNamePreserveMultipleUnderscores,
	}
}

// Prometheus drops an attribute whose name is taken, so TestScript has those cases.
func TestSeriesAreThoseThatPrometheusMakes(t *testing.T) {
	for seed := range uint64(2000) {
		request, want := randomRequest(t, rand.New(rand.NewPCG(seed, 0))), new(recorder)
		settings := settingsFor(request.ResourceMetrics().At(0).Resource())
		must(prometheus.NewPrometheusConverter(want).FromMetrics(context.Background(), request, settings))
		text := must(new(pmetric.JSONMarshaler).MarshalMetrics(request))
		for _, message := range [][]byte{must(new(pmetric.ProtoMarshaler).MarshalMetrics(request)), must(FromJSON(text))} {
			if got := decodeAll(t, message); !slices.Equal(got, want.samples) {
				t.Fatalf("seed %d: %s\ngives\n%s\nwant\n%s", seed, text, strings.Join(got, "\n"), strings.Join(want.samples, "\n"))
			}
		}
	}
}

func FuzzDecoder(f *testing.F) {
	for seed := range uint64(8) {
		f.Add(must(new(pmetric.ProtoMarshaler).MarshalMetrics(randomRequest(f, rand.New(rand.NewPCG(seed, 0))))))
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		sent := slices.Clone(message)
		if decodeAll(t, message); !slices.Equal(sent, message) {
			t.Fatal("the decoder has changed its message")
		}
	})
}

func FuzzFromJSON(f *testing.F) {
	for seed := range uint64(8) {
		f.Add(must(new(pmetric.JSONMarshaler).MarshalMetrics(randomRequest(f, rand.New(rand.NewPCG(seed, 0))))))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		message, err := FromJSON(text)
		if err != nil {
			return
		}
		if len(message) > maxGrowth*len(text) {
			t.Fatalf("%d bytes have become %d", len(text), len(message))
		}
		for _, result := range decodeAll(t, message) {
			if strings.HasSuffix(result, ": malformed protobuf") {
				t.Fatal(result)
			}
		}
	})
}

func BenchmarkDecoder(b *testing.B) {
	const meters = 1000
	request := pmetric.NewMetrics()
	resource := request.ResourceMetrics().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", "scada")
	m := resource.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
	m.SetName("grid.power")
	points := m.SetEmptyGauge().DataPoints()
	for n := range meters {
		p := points.AppendEmpty()
		p.SetTimestamp(1767225600e9)
		p.SetDoubleValue(float64(n) / 10)
		for _, key := range []string{"feeder", "meter.id", "phase", "plan", "region", "substation"} {
			p.Attributes().PutStr(key, fmt.Sprint(key[:1], n))
		}
	}
	message, text := must(new(pmetric.ProtoMarshaler).MarshalMetrics(request)), must(new(pmetric.JSONMarshaler).MarshalMetrics(request))
	for name, source := range map[string]func() []byte{"protobuf": func() []byte { return message }, "json": func() []byte { return must(FromJSON(text)) }} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				d := must(NewDecoder(source()))
				for range meters {
					if _, _, err := d.Next(); err != nil {
						b.Fatal(err)
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*meters), "ns/sample")
		})
	}
}
