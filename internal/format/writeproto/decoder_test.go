package writeproto_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"

	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

func marshal(t testing.TB, m interface{ Marshal() ([]byte, error) }) []byte {
	t.Helper()
	message, err := m.Marshal()
	if err != nil {
		t.Fatal(err)
	}
	return message
}

func entry(samples []prompb.Sample, pairs ...string) prompb.TimeSeries {
	s := prompb.TimeSeries{Samples: samples}
	for pair := range slices.Chunk(pairs, 2) {
		s.Labels = append(s.Labels, prompb.Label{Name: pair[0], Value: pair[1]})
	}
	return s
}

// encode gives entries in both versions, by Prometheus's own encoders.
func encode(t testing.TB, entries ...prompb.TimeSeries) map[writeproto.Version][]byte {
	symbols := writev2.NewSymbolTable()
	var v2 writev2.Request
	for _, e := range entries {
		s := writev2.TimeSeries{Histograms: make([]writev2.Histogram, len(e.Histograms))}
		for _, l := range e.Labels {
			s.LabelsRefs = append(s.LabelsRefs, symbols.Symbolize(l.Name), symbols.Symbolize(l.Value))
		}
		for _, sample := range e.Samples {
			s.Samples = append(s.Samples, writev2.Sample{Timestamp: sample.Timestamp, Value: sample.Value})
		}
		v2.Timeseries = append(v2.Timeseries, s)
	}
	v2.Symbols = symbols.Symbols()
	return map[writeproto.Version][]byte{writeproto.V1: marshal(t, &prompb.WriteRequest{Timeseries: entries}), writeproto.V2: marshal(t, &v2)}
}

// decode returns a line for each sample and each refusal. The decoder's short cut needs room after an
// entry, so the message is read both with that and without, and what lies there must change nothing.
func decode(t testing.TB, version writeproto.Version, message []byte) (samples, refusals []string) {
	samples, refusals = decodeOnce(t, version, slices.Clip(message))
	padded := slices.Concat(message, bytes.Repeat([]byte("\x0a\x06\x0a\x01z\x12\x01z"), 64))[:len(message)]
	if s, r := decodeOnce(t, version, padded); !slices.Equal(s, samples) || !slices.Equal(r, refusals) {
		t.Errorf("with room to spare it reads %.200q and %q, and without %.200q and %q", s, r, samples, refusals)
	}
	return samples, refusals
}

func decodeOnce(t testing.TB, version writeproto.Version, message []byte) (samples, refusals []string) {
	request, err := writeproto.Survey(version, message)
	if err != nil {
		return nil, []string{err.Error()}
	}
	for decoder := writeproto.NewDecoder(request); ; {
		key, s, err := decoder.Next()
		switch {
		case errors.Is(err, io.EOF):
			return samples, refusals
		case err != nil:
			refusals = append(refusals, err.Error())
			continue
		case key.Validate() != nil || s.Len() == 0:
			t.Fatalf("got %d samples with the key %q", s.Len(), []byte(key))
		}
		for i, at := range s.Times {
			samples = append(samples, line(key, at, s.Values[i]))
		}
	}
}

func line(key series.Key, t int64, v float64) string {
	return fmt.Sprintf("%s %d %x", key, t, math.Float64bits(v))
}

func TestOddEntries(t *testing.T) {
	one := []prompb.Sample{{Timestamp: 1767225600000, Value: 2}}
	var tooMany []string
	for i := range series.MaxLabels + 1 {
		tooMany = append(tooMany, fmt.Sprint("l", i), "v")
	}
	for name, c := range map[string]struct {
		entry        prompb.TimeSeries
		key, refusal string
	}{
		"unsorted":       {entry(one, "b", "2", "__name__", "m", "A", "1"), `{A="1",__name__="m",b="2"}`, ""},
		"empty value":    {entry(one, "a", "", "b", "2"), `{b="2"}`, ""},
		"any UTF-8":      {entry(one, "å.b", "\x00\x01ø"), `{"å.b"="\x00\x01ø"}`, ""},
		"largest":        {entry(one, "a", strings.Repeat("\x00", series.MaxLabelBytes-1)), `{a="\x00`, ""},
		"too large":      {entry(one, "a", strings.Repeat("x", series.MaxLabelBytes)), "", "limit of 30720 bytes"},
		"too many":       {entry(one, tooMany...), "", "limit of 256 labels"},
		"twice":          {entry(one, "a", "1", "b", "1", "a", "2"), "", `"a" appears twice`},
		"no name":        {entry(one, "", "1"), "", "name is empty"},
		"no labels":      {entry(one, "a", ""), "", "at least one label"},
		"not UTF-8":      {entry(one, "a", "\xc3", "\xa5", "b"), "", "UTF-8"},
		"histogram":      {prompb.TimeSeries{Labels: entry(nil, "a", "1").Labels, Histograms: make([]prompb.Histogram, 1)}, "", `series 2 {"a"="1"}: native histograms`},
		"with histogram": {prompb.TimeSeries{Labels: entry(nil, "a", "1").Labels, Samples: one, Histograms: make([]prompb.Histogram, 1)}, `{a="1"}`, "native histograms"},
	} {
		for version, message := range encode(t, entry(one, "first", "x"), c.entry, entry(one, "last", "x")) {
			samples, refusals := decode(t, version, message)
			want := slices.DeleteFunc([]string{`{first="x"} 1767225600000 4000000000000000`, c.key, `{last="x"}`}, func(s string) bool { return s == "" })
			if !slices.EqualFunc(samples, want, strings.HasPrefix) {
				t.Errorf("%s, version %d: got %.100q", name, version, samples)
			}
			if all := strings.Join(refusals, "\n"); !strings.Contains(all, c.refusal) || (all == "") != (c.refusal == "") || len(all) > 2000 {
				t.Errorf("%s, version %d: refusals %q, want %q", name, version, refusals, c.refusal)
			}
		}
	}
}

func TestLongSeriesAndLabelsOfEveryLength(t *testing.T) {
	var entries []prompb.TimeSeries
	for i := range 600 {
		samples := make([]prompb.Sample, 1+i%100/99*20_000)
		for j := range samples {
			samples[j] = prompb.Sample{Timestamp: 1767225600000 + int64(j), Value: float64(i)}
		}
		entries = append(entries, entry(samples, "a", strings.Repeat("x", 1+i%150), "b", fmt.Sprint(i)))
	}
	for version, message := range encode(t, entries...) {
		got, refusals := decode(t, version, message)
		if want, _ := referenceDecode(version, message); !slices.Equal(got, want) || refusals != nil {
			t.Errorf("version %d: got %d samples and %q, want %d", version, len(got), refusals, len(want))
		}
	}
}

func TestFaultsOfVersion2(t *testing.T) {
	one, symbols := []writev2.Sample{{Timestamp: 1, Value: 1}}, []string{"", "a", "b"}
	for want, request := range map[string]writev2.Request{
		"first symbol":   {Symbols: []string{"a", "b"}},
		"beyond the 3":   {Symbols: symbols, Timeseries: []writev2.TimeSeries{{LabelsRefs: []uint32{1, 3}, Samples: one}}},
		"is odd":         {Symbols: symbols, Timeseries: []writev2.TimeSeries{{LabelsRefs: []uint32{1, 2, 1}, Samples: one}}},
		"has no samples": {Symbols: symbols, Timeseries: []writev2.TimeSeries{{LabelsRefs: []uint32{1, 2}}}},
		"exemplars":      {Symbols: symbols, Timeseries: []writev2.TimeSeries{{LabelsRefs: []uint32{1, 2}, Exemplars: make([]writev2.Exemplar, 1)}}},
	} {
		if samples, refusals := decode(t, writeproto.V2, marshal(t, &request)); len(samples) > 0 || len(refusals) != 1 || !strings.Contains(refusals[0], want) {
			t.Errorf("got %q and refusals %q, want only %q", samples, refusals, want)
		}
	}
}

func TestTheWrongVersionIsNotAnEmptyRequest(t *testing.T) {
	for version, message := range encode(t, entry([]prompb.Sample{{}}, "a", "b")) {
		if _, err := writeproto.Survey(writeproto.V1+writeproto.V2-version, message); err == nil {
			t.Errorf("version %d passed as the other", version)
		}
	}
}

func TestEncoderKeepsEveryBit(t *testing.T) {
	key, _ := series.NewKey(series.Label{Name: "a", Value: strings.Repeat("\x00é", 100)})
	var samples chunk.Samples
	var want []string
	for _, at := range []int64{0, -1, 1 << 35, 1<<42 - 1, 1 << 42, math.MinInt64, math.MaxInt64} {
		for _, bits := range []uint64{0, 1 << 63, series.StaleNaN, series.PlainNaN, 0xFFF8000000000123, 1} {
			samples.Append(at, math.Float64frombits(bits))
			want = append(want, line(key, at, math.Float64frombits(bits)))
		}
	}
	var encoder writeproto.Encoder
	encoder.Add(key, samples)
	message, err := snappy.DecodeStrict(nil, encoder.AppendBody([]byte("x"))[1:])
	if err != nil || len(message) != encoder.Size() || encoder.Samples() != len(want) {
		t.Fatalf("%d bytes, %d samples, error %v", len(message), encoder.Samples(), err)
	}
	if got, refusals := decode(t, writeproto.V1, message); !slices.Equal(got, want) || refusals != nil {
		t.Errorf("our decoder read %q, %q", got, refusals)
	}
	if got, ok := referenceDecode(writeproto.V1, message); !ok || !slices.Equal(got, want) {
		t.Errorf("Prometheus read %q", got)
	}
}

// referenceDecode reads a message with Prometheus's decoders.
func referenceDecode(version writeproto.Version, message []byte) (samples []string, ok bool) {
	var v1 prompb.WriteRequest
	var v2 writev2.Request
	if version == writeproto.V1 && v1.Unmarshal(message) != nil || version == writeproto.V2 && v2.Unmarshal(message) != nil {
		return nil, false
	}
	for _, s := range v2.Timeseries {
		var pairs []string
		for _, reference := range s.LabelsRefs {
			if int(reference) < len(v2.Symbols) {
				pairs = append(pairs, v2.Symbols[reference])
			}
		}
		e := entry(nil, pairs[:len(pairs)&^1]...)
		for _, sample := range s.Samples {
			e.Samples = append(e.Samples, prompb.Sample{Timestamp: sample.Timestamp, Value: sample.Value})
		}
		v1.Timeseries = append(v1.Timeseries, e)
	}
	for _, s := range v1.Timeseries {
		var labels []series.Label
		for _, l := range s.Labels {
			labels = append(labels, series.Label{Name: l.Name, Value: l.Value})
		}
		key, _ := series.NewKey(labels...)
		for _, sample := range s.Samples {
			samples = append(samples, line(key, sample.Timestamp, sample.Value))
		}
	}
	return samples, true
}

func FuzzDecoder(f *testing.F) {
	samples := []prompb.Sample{{Timestamp: 1767225600000, Value: 1.5}, {}, {Timestamp: -1, Value: math.NaN()}, {Timestamp: 7}}
	for version, message := range encode(f, entry(samples, "b", "\x00", "a", "1"), entry(samples[:1], "a", "2")) {
		f.Add(version == writeproto.V2, message)
	}
	f.Fuzz(func(t *testing.T, v2 bool, message []byte) {
		version := map[bool]writeproto.Version{false: writeproto.V1, true: writeproto.V2}[v2]
		decode(t, writeproto.Chunks, bytes.Clone(message))
		got, refusals := decode(t, version, bytes.Clone(message))
		if want, ok := referenceDecode(version, message); ok && refusals == nil && !slices.Equal(got, want) {
			t.Fatalf("got %q, but Prometheus reads %q", got, want)
		}
	})
}

func BenchmarkDecoder(b *testing.B) {
	for _, shape := range []struct{ series, samples int }{{2000, 1}, {40, 1440}} {
		var entries []prompb.TimeSeries
		for i := range shape.series {
			samples := slices.Repeat([]prompb.Sample{{Timestamp: 1767225600000, Value: 230.4}}, shape.samples)
			entries = append(entries, entry(samples, "__name__", "grid_voltage_volts", "device", fmt.Sprint("meter-", 100000+i), "feeder", fmt.Sprint("f", i/10),
				"job", "telemetry", "phase", "L1", "plan", "p07", "region", "north-east", "substation", fmt.Sprint("sub-", i/100)))
		}
		for version, message := range encode(b, entries...) {
			b.Run(fmt.Sprintf("version=%d/samples=%d", version, shape.samples), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					request, err := writeproto.Survey(version, message)
					for decoder := writeproto.NewDecoder(request); err == nil; {
						_, _, err = decoder.Next()
					}
					if !errors.Is(err, io.EOF) {
						b.Fatal(err)
					}
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*shape.series*shape.samples), "ns/sample")
			})
		}
	}
}
