package bench

import (
	"io"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/merge"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/transfer/encode"
)

// shortRecords returns 11 minutes of neighbouring series, as each of so many shards has them.
func shortRecords(count int64, shards int) [][]byte {
	data := Remote{Traffic: Traffic{Series: 1e8}, Data: Data{Day: time.Date(2026, 1, 5, 0, 0, 0, 0, time.UTC), Minutes: wholeMinutes}}.dataset()
	var encoder chunk.Encoder
	records, c := make([][]byte, shards), data.cursor()
	for n := data.size / 5; n < data.size/5+count; n++ {
		if key, samples := c.key(n), c.samples(n, data.start, data.end); samples.Len() > 0 {
			shard := key.Shard(shards)
			records[shard] = stream.AppendPiece(records[shard], key, samples.Summarize(), encoder.Append(nil, samples))
		}
	}
	return records
}

type recordSource struct{ rest []byte }

func (s *recordSource) Next() (record stream.Record, err error) {
	if len(s.rest) == 0 {
		return nil, io.EOF
	}
	record, s.rest, err = stream.Cut(s.rest)
	stream.PrefetchHead(s.rest)
	return record, err
}

func (*recordSource) Close() {}

// BenchmarkShortSeries times each stage of an export whose cost is by the series, and not by the sample.
func BenchmarkShortSeries(b *testing.B) {
	const count, shards = 1700, 800
	byShard, merged := shortRecords(count*shards, shards), shortRecords(count, 1)[0]
	space, packed := slices.Clone(byShard[0]), stream.Pack(slices.Clone(byShard[0]))
	verify, parquet := encode.Nothing().NewEncoder(nil), encode.Parquet(nil, false, table.Layout{}).NewEncoder(nil)
	for _, stage := range []struct {
		name   string
		series int
		run    func() error
	}{
		{"pack", count, func() error { copy(space, byShard[0]); stream.Pack(space); return nil }},
		{"unpack", count, func() error { stream.Unpack(space, packed); return nil }},
		{"merge", count * shards, func() error {
			var inputs []stream.Source
			for _, records := range byShard {
				inputs = append(inputs, &recordSource{records})
			}
			for tree := merge.New(inputs...); ; {
				if record, _ := tree.Next(); record == nil {
					return nil
				}
			}
		}},
		{"tally", count, func() error { return new(result.Span).AddRecords(merged) }},
		{"verify", count, func() error { _, err := verify(merged); return err }},
		{"parquet", count, func() error { _, err := parquet(merged); return err }},
	} {
		b.Run(stage.name, func(b *testing.B) {
			for b.Loop() {
				if err := stage.run(); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*stage.series), "ns/series")
		})
	}
}
