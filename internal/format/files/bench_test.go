package files_test

import (
	"bytes"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/format/arrow"
	"kestrelgrid.example/sluice/internal/format/csv"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/ndjson"
	"kestrelgrid.example/sluice/internal/format/parquet"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/synthetic"
)

// shapes names the results that nightly can make: the generated day, a day of noise,
// the day's first 24 minutes, and a day of rates at steps of 5 minutes, as PromQL gives them.
func shapes() []string { return []string{"mix", "noise", "short", "rates"} }

// nightly returns stretches of the nightly export, from evenly spaced places in
// it, each of about one row group.
func nightly(tb testing.TB, shape string) (stretches [][]stream.Record) {
	const places = 40
	count, end := 640, int64(midnight+synthetic.DayMillis-1)
	if shape == "short" {
		count, end = 10_000, midnight+24*60_000-1
	}
	cfg := topology.Synthetic{Series: 1_500_000_000, Seed: 1, Noise: shape == "noise"}
	fleet, generator := synthetic.NewFleet(cfg), synthetic.New(cfg, 1, 0, 0)
	selectors, err := selector.Unlimited().Parse(`{plan="p07"}`)
	check(tb, err)
	filter, err := selector.Compile(selectors)
	check(tb, err)
	for place := range int64(places) {
		var after series.Key
		for label := range synthetic.Labels {
			value := fleet.AppendValue(nil, fleet.Series(cfg.Series/places*place+cfg.Series/places/2), label)
			after = series.AppendField(series.AppendField(after, label.String()), value)
		}
		scan := generator.Scan(stream.Scan{Request: stream.Request{
			Selectors: selectors, Start: midnight, End: end,
			After: series.Cursor{Key: after, Time: series.EndOfSeries},
		}}, filter)
		var records []stream.Record
		// Equal numbers of series keep the mix, where equal bytes would not.
		for len(records) < count {
			record, err := scan.Next()
			check(tb, err)
			switch {
			case record.Kind() != stream.Piece:
			case shape == "rates":
				records = append(records, rates(tb, record))
			default:
				records = append(records, bytes.Clone(record))
			}
		}
		scan.Close()
		stretches = append(stretches, records)
	}
	return stretches
}

func rates(tb testing.TB, piece stream.Record) stream.Record {
	raw, err := piece.Samples(new(chunk.Decoder))
	check(tb, err)
	var s chunk.Samples
	for i := 4; i < raw.Len(); i += 5 {
		seconds := float64(raw.Times[i]-raw.Times[i-4]) / 1000
		s.Append(midnight+int64(i+1)*60_000, (raw.Values[i]-raw.Values[i-4])/seconds)
	}
	return stream.AppendPiece(nil, piece.Key(), s.Summarize(), new(chunk.Encoder).Append(nil, s))
}

// encodeAll verifies and encodes each stretch, and returns the number of samples.
func encodeAll(tb testing.TB, e encoder, stretches [][]stream.Record, emit func(block []byte)) (samples int) {
	var decoder result.Decoder
	var block []byte
	scaled, isParquet := e.(viaChunks)
	for _, records := range stretches {
		for i, record := range records {
			if isParquet {
				s, values, err := decoder.DecodeScaled(record)
				check(tb, err)
				scaled.Encoder.Add(record.Key(), s, values)
			} else {
				s, err := decoder.Decode(record)
				check(tb, err)
				e.Add(record.Key(), s)
			}
			samples += record.Summary().Count
			switch {
			case !e.Full() && i < len(records)-1:
			case isParquet:
				emit(scaled.Encoder.Flush())
			default:
				block = e.Flush(block[:0])
				emit(block)
			}
		}
	}
	return samples
}

func TestParquetOfTheNightlyExportIsCompact(t *testing.T) {
	if long.Short() {
		t.Skip("encodes 37 million samples")
	}
	size := 0
	samples := encodeAll(t, viaChunks{parquet.NewEncoder(nil)}, nightly(t, "mix"), func(block []byte) { size += len(block) })
	if perSample := float64(size) / float64(samples); perSample > 1.94 {
		t.Errorf("%.2f bytes a sample, want at most 1.94", perSample)
	}
}

type discard struct{}

func (discard) Add(series.Key, chunk.Samples) {}
func (discard) Full() bool                    { return false }
func (discard) Flush(dst []byte) []byte       { return dst }

// BenchmarkEncode includes decoding and the checksum, which "none" shows alone.
func BenchmarkEncode(b *testing.B) {
	for _, shape := range shapes() {
		b.Run(shape, func(b *testing.B) {
			stretches := nightly(b, shape)
			for _, format := range []struct {
				name string
				encoder
			}{
				{"none", discard{}}, {"parquet", viaChunks{parquet.NewEncoder(nil)}},
				{"plain-parquet", viaChunks{parquet.NewPlainEncoder(nil)}},
				{"arrow", arrow.NewEncoder(nil)}, {"csv", csv.NewEncoder(nil)},
			} {
				b.Run(format.name, func(b *testing.B) {
					var size, samples int
					for b.Loop() {
						samples += encodeAll(b, format.encoder, stretches, func(block []byte) { size += len(block) })
					}
					b.ReportMetric(float64(b.Elapsed())/float64(samples), "ns/sample")
					b.ReportMetric(float64(size)/float64(samples), "B/sample")
				})
			}
		})
	}
}

func BenchmarkNDJSON(b *testing.B) {
	for _, data := range []string{"mix", "noise"} {
		var batch []byte
		var samples, size int
		for _, record := range slices.Concat(nightly(b, data)...) {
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

func BenchmarkVerifyParquet(b *testing.B) {
	for _, shape := range shapes() {
		b.Run(shape, func(b *testing.B) {
			dir, stretches := b.TempDir(), nightly(b, shape)
			folder, err := parquet.OpenFolder(dir, nil, "", nil)
			check(b, err)
			defer folder.Close()
			samples := encodeAll(b, viaChunks{parquet.NewEncoder(nil)}, stretches, func(block []byte) { check(b, folder.Write(block)) })
			part, err := folder.Cut()()
			check(b, err)
			var state result.State
			for _, record := range slices.Concat(stretches...) {
				check(b, state.Add(record))
			}
			m := files.Manifest{Format: "parquet", Trailer: state.Trailer(), Files: []table.File{part}}
			m.Query.End = series.MaxTime
			check(b, m.Save(files.ManifestPath(dir)))
			timeVerify(b, dir, int64(samples))
		})
	}
}

func timeVerify(b *testing.B, path string, samples int64) {
	for b.Loop() {
		_, err := files.VerifyAll(b.Context(), []string{path})
		check(b, err)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(samples), "ns/sample")
}

func BenchmarkVerify(b *testing.B) {
	var f fixture
	var decoder chunk.Decoder
	for _, records := range nightly(b, "mix") {
		for _, record := range records[:10] {
			s, err := decoder.Decode(record.Chunk())
			check(b, err)
			f = append(f, oneSeries{record.Key(), chunk.Samples{Times: slices.Clone(s.Times), Values: slices.Clone(s.Values)}})
		}
	}
	for _, format := range []string{"arrow", "csv"} {
		b.Run(format, func(b *testing.B) {
			timeVerify(b, f.write(b, files.Manifest{Format: format}), f.trailer().Samples)
		})
	}
}
