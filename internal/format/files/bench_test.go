package files_test

import (
	"bytes"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/format/arrow"
	"kestrelgrid.example/sluice/internal/format/csv"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/ndjson"
	"kestrelgrid.example/sluice/internal/format/parquet"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/synthetic"
)

// nightly returns stretches of the nightly export, from evenly spaced places in
// it, each of about one frame.
func nightly(tb testing.TB, noise bool) (stretches [][]stream.Record) {
	const places, frameBytes = 40, 1 << 20
	cfg := topology.Synthetic{Series: 1_500_000_000, Seed: 1, Noise: noise}
	fleet, generator := synthetic.NewFleet(cfg), synthetic.New(cfg, 1, 0, 0)
	selectors, err := selector.Parse(`{plan="p07"}`)
	check(tb, err)
	filter, err := selector.Compile(selectors)
	check(tb, err)
	for place := range int64(places) {
		var after series.Key
		for label := range synthetic.Labels {
			value := fleet.AppendValue(nil, fleet.Series(cfg.Series/places*place+cfg.Series/places/2), label)
			after = series.AppendField(series.AppendField(after, label.String()), value)
		}
		scan := generator.Scan(stream.Request{
			Selectors: selectors, Start: midnight, End: midnight + synthetic.DayMillis - 1,
			After: series.Cursor{Key: after, Time: series.EndOfSeries},
		}, filter)
		var records []stream.Record
		// Equal numbers of series keep the mix, where equal bytes would not.
		for len(records) < frameBytes/2400 {
			record, err := scan.Next()
			if check(tb, err); record.Kind() == stream.Piece {
				records = append(records, bytes.Clone(record))
			}
		}
		scan.Close()
		stretches = append(stretches, records)
	}
	return stretches
}

// encodeAll returns the numbers of bytes and of samples.
func encodeAll(tb testing.TB, e encoder, stretches [][]stream.Record, block *[]byte) (size, samples int) {
	var decoder chunk.Decoder
	for _, records := range stretches {
		for i, record := range records {
			s, err := decoder.Decode(record.Chunk())
			check(tb, err)
			samples += s.Len()
			if e.Add(record.Key(), s); e.Full() || i == len(records)-1 {
				*block = e.Flush((*block)[:0])
				size += len(*block)
			}
		}
	}
	return size, samples
}

func TestParquetOfTheNightlyExportIsCompact(t *testing.T) {
	if testing.Short() {
		t.Skip("encodes 25 million samples")
	}
	size, samples := encodeAll(t, parquet.NewEncoder(nil), nightly(t, false), new([]byte))
	if perSample := float64(size) / float64(samples); perSample > 3.2 {
		t.Errorf("%.2f bytes a sample, want at most 3.2", perSample)
	}
}

type discard struct{}

func (discard) Add(series.Key, chunk.Samples) {}
func (discard) Full() bool                    { return false }
func (discard) Flush(dst []byte) []byte       { return dst }

// BenchmarkEncode includes decoding, which "none" shows alone.
func BenchmarkEncode(b *testing.B) {
	for _, data := range []string{"mix", "noise"} {
		stretches := nightly(b, data == "noise")
		for _, format := range []struct {
			name string
			encoder
		}{{"none", discard{}}, {"parquet", parquet.NewEncoder(nil)}, {"plain-parquet", parquet.NewPlainEncoder(nil)}, {"arrow", arrow.NewEncoder(nil)}, {"csv", csv.NewEncoder(nil)}} {
			b.Run(data+"/"+format.name, func(b *testing.B) {
				var block []byte
				var size, samples int
				for b.Loop() {
					size, samples = encodeAll(b, format.encoder, stretches, &block)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*samples), "ns/sample")
				b.ReportMetric(float64(size)/float64(samples), "B/sample")
			})
		}
	}
}

func BenchmarkNDJSON(b *testing.B) {
	for _, data := range []string{"mix", "noise"} {
		var batch []byte
		var samples, size int
		for _, record := range slices.Concat(nightly(b, data == "noise")...) {
			batch, samples = append(batch, record...), samples+record.Summary().Count
		}
		e := ndjson.NewEncoder(make([]byte, 1<<20), func(text []byte) error { size += len(text); return nil })
		b.Run(data, func(b *testing.B) {
			for size = 0; b.Loop(); {
				_, err := e.Encode(batch)
				check(b, err)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*samples), "ns/sample")
			b.ReportMetric(float64(size)/float64(b.N*samples), "B/sample")
		})
	}
}

func BenchmarkVerify(b *testing.B) {
	var f fixture
	var decoder chunk.Decoder
	for _, records := range nightly(b, false) {
		for _, record := range records[:10] {
			s, err := decoder.Decode(record.Chunk())
			check(b, err)
			f = append(f, oneSeries{record.Key(), chunk.Samples{Times: slices.Clone(s.Times), Values: slices.Clone(s.Values)}})
		}
	}
	for _, format := range tableFormats() {
		b.Run(format, func(b *testing.B) {
			path := f.write(b, files.Manifest{Format: format})
			for b.Loop() {
				_, err := files.VerifyAll(b.Context(), []string{path})
				check(b, err)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(f.trailer().Samples), "ns/sample")
		})
	}
}
