package synthetic_test

import (
	"testing"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/synthetic"
)

// BenchmarkExport measures each stage of an export on one shard's share of a
// plan, about 2,000 series of a day, or of 20 minutes.
func BenchmarkExport(b *testing.B) {
	for _, data := range []string{"mix", "noise", "short"} {
		g := synthetic.New(topology.Synthetic{Series: 80e6, Seed: 1, Noise: data == "noise"}, 800, 3, 0)
		filter := compile(b, `{plan="p07"}`)
		request := func(content stream.Content) stream.Request {
			req := wholeDay(content)
			if data == "short" {
				req.End = req.Start + 20*60_000 - 1
			}
			return req
		}
		pieces, _ := scan(b, g, request(stream.Samples), filter)
		var samples, size float64
		var decoded []chunk.Samples
		for _, r := range pieces {
			s, _ := new(chunk.Decoder).Decode(r.Chunk())
			decoded, samples, size = append(decoded, s), samples+float64(s.Len()), size+float64(len(r.Chunk()))
		}
		run := func(stage string, work func(b *testing.B)) {
			b.Run(data+"/"+stage, func(b *testing.B) {
				for b.Loop() {
					work(b)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N)/samples, "ns/sample")
				b.ReportMetric(size/samples, "B/sample")
			})
		}
		run("pieces", func(*testing.B) { drain(g.Scan(stream.Scan{Request: request(stream.Samples)}, filter)) })
		run("digests", func(*testing.B) { drain(g.Scan(stream.Scan{Request: request(stream.Digests)}, filter)) })
		var decoder chunk.Decoder
		run("verify", func(b *testing.B) {
			for _, r := range pieces {
				if summary, err := decoder.Summarize(r.Chunk()); err != nil || summary != r.Summary() {
					b.Fatal("wrong samples", err)
				}
			}
		})
		var encoder chunk.Encoder
		var encoded []byte
		run("encode", func(*testing.B) {
			for _, s := range decoded {
				encoded = encoder.Append(encoded[:0], s)
			}
		})
	}
}

// BenchmarkSelect measures what a small query costs one of 800 shards.
func BenchmarkSelect(b *testing.B) {
	g := synthetic.New(fullSize, 800, 3, 0)
	for _, c := range [][2]string{
		{"nothing", `up`},
		{"device", `{device="ied-51234567"}`},
		{"feeder", `{feeder="fdr-07654323"}`},
		{"set", `grid_tap_position{device=~"ied-51234567|ied-00000001|ied-70000000"}`},
		{"regexp", `grid_tap_position{device=~"ied-5123456."}`},
		{"suffix", `{device=~".*1234567"}`},
	} {
		b.Run(c[0], func(b *testing.B) {
			filter := compile(b, c[1])
			for b.Loop() {
				drain(g.Scan(stream.Scan{Request: wholeDay(stream.Samples)}, filter))
			}
		})
	}
}

// BenchmarkReopen measures a scan that is opened at a cursor and dropped after one record.
func BenchmarkReopen(b *testing.B) {
	g := synthetic.New(fullSize, 800, 3, 0)
	fleet := synthetic.NewFleet(fullSize)
	req := wholeDay(stream.Keys)
	req.After.Key = fleet.AppendKey(nil, fleet.Series(fullSize.Series/3))
	for name, text := range map[string]string{"plan": `{plan="p07"}`, "everything": everything} {
		b.Run(name, func(b *testing.B) {
			filter := compile(b, text)
			for b.Loop() {
				if _, err := g.Scan(stream.Scan{Request: req}, filter).Next(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func drain(source stream.Source) {
	defer source.Close()
	for {
		if _, err := source.Next(); err != nil {
			return
		}
	}
}
