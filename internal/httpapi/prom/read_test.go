package prom

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/dev/promtest"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

const (
	sampled  = prompb.ReadRequest_SAMPLES
	streamed = prompb.ReadRequest_STREAMED_XOR_CHUNKS
)

func readBody(t testing.TB, form prompb.ReadRequest_ResponseType, queries int) io.Reader {
	all := &prompb.Query{StartTimestampMs: math.MinInt64, EndTimestampMs: math.MaxInt64, Matchers: []*prompb.LabelMatcher{{Name: "__name__", Value: "volts"}}}
	return bytes.NewReader(promtest.Pack(t, &prompb.ReadRequest{Queries: slices.Repeat([]*prompb.Query{all}, queries), AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{form}}))
}

func (f *fixture) readAll(form prompb.ReadRequest_ResponseType, queries int) promtest.Reply {
	return f.do(http.MethodPost, "/api/v1/read", readBody(f.t, form, queries))
}

// An entry is a series as a client sees it.
type entry struct {
	query   int
	key     string
	summary chunk.Summary
}

func entryOf(query int, labels []prompb.Label, samples chunk.Samples) entry {
	var key series.Key
	for _, l := range labels {
		key = series.AppendField(series.AppendField(key, l.Name), l.Value)
	}
	return entry{query, string(key), samples.Summarize()}
}

// decodeFrames returns an entry for each frame, and the payload of the first with a wrong checksum.
func decodeFrames(t *testing.T, body []byte) (entries []entry, broken string) {
	for len(body) > 0 {
		size, n := binary.Uvarint(body)
		sum, payload := binary.BigEndian.Uint32(body[n:]), body[n+4:][:size]
		if body = body[n+4+int(size):]; sum != crc32.Checksum(payload, crc32.MakeTable(crc32.Castagnoli)) {
			return entries, string(payload)
		}
		var frame prompb.ChunkedReadResponse
		if err := frame.Unmarshal(payload); err != nil || len(frame.ChunkedSeries) != 1 {
			t.Fatalf("a frame has %d series, error %v", len(frame.ChunkedSeries), err)
		}
		var samples chunk.Samples
		for _, c := range frame.ChunkedSeries[0].Chunks {
			decoded, err := chunkenc.FromData(chunkenc.Encoding(c.Type), c.Data)
			if err != nil {
				t.Fatal(err)
			}
			first := samples.Len()
			for it := decoded.Iterator(nil); it.Next() != chunkenc.ValNone; {
				samples.Append(it.At())
			}
			if c.MinTimeMs != samples.Times[first] || c.MaxTimeMs != samples.Times[samples.Len()-1] || !slices.IsSorted(samples.Times[max(first-1, 0):]) {
				t.Fatalf("the chunk from %d to %d overlaps another, or has other bounds", c.MinTimeMs, c.MaxTimeMs)
			}
		}
		entries = append(entries, entryOf(int(frame.QueryIndex), frame.ChunkedSeries[0].Labels, samples))
	}
	return entries, ""
}

func decodeSamples(t *testing.T, body []byte, queries int) (entries []entry) {
	var response prompb.ReadResponse
	message, err := snappy.DecodeStrict(nil, body)
	if err != nil || response.Unmarshal(message) != nil || len(response.Results) != queries {
		t.Fatalf("%d results, error %v", len(response.Results), err)
	}
	for i, result := range response.Results {
		for _, s := range result.Timeseries {
			var samples chunk.Samples
			for _, sample := range s.Samples {
				samples.Append(sample.Timestamp, sample.Value)
			}
			entries = append(entries, entryOf(i, s.Labels, samples))
		}
	}
	return entries
}

func TestBothFormsCarryEveryBit(t *testing.T) {
	special := chunk.Samples{
		Times:  []int64{series.MinTime, -1, 0, 1, 2, series.MaxTime},
		Values: []float64{math.Copysign(0, -1), math.NaN(), math.Inf(1), math.Inf(-1), math.Float64frombits(series.StaleNaN), 0},
	}
	largest, _ := series.NewKey(series.Label{Name: "z", Value: strings.Repeat("\x00", series.MaxLabelBytes-1)})
	for _, lengths := range [][]int{nil, {1}, {119, 120, 121, 1440, 1, 60000}, slices.Repeat([]int{3}, 20000)} {
		f := newFixture(t)
		var want []entry
		hold := func(key series.Key, samples chunk.Samples) {
			f.hold(key, samples)
			want = append(want, entry{0, string(key), samples.Summarize()})
		}
		for i, n := range lengths {
			hold(promtest.Key(i), promtest.Minutes(n, i))
		}
		if len(lengths) > 1 {
			hold(largest, special)
		}
		for _, e := range want {
			want = append(want, entry{1, e.key, e.summary})
		}

		r := f.readAll(streamed, 2)
		r.Expect(t, 200, "")
		if got, broken := decodeFrames(t, r.Body); !slices.Equal(got, want) || broken != "" || r.Cut != nil {
			t.Errorf("streamed: %d series that differ from the %d held; %q, %v", len(got), len(want), broken, r.Cut)
		}
		if got := r.Header.Get("Content-Type"); got != "application/x-streamed-protobuf; proto=prometheus.ChunkedReadResponse" {
			t.Errorf("Content-Type: %s", got)
		}
		r = f.readAll(sampled, 2)
		r.Expect(t, 200, "")
		if got := decodeSamples(t, r.Body, 2); !slices.Equal(got, want) {
			t.Errorf("samples: %d series that differ from the %d held", len(got), len(want))
		}
	}
}

func TestASeriesBeyondTheFrameLimit(t *testing.T) {
	t.Parallel()
	f, samples := newFixture(t), promtest.Minutes(1_500_000, 0)
	f.hold(promtest.Key(0), samples)
	f.readAll(sampled, 1).Expect(t, 400, "exceeds this server's limit of 6.2 MiB")

	frames, _ := decodeFrames(t, f.readAll(streamed, 1).Body)
	var got series.Tally
	for _, e := range frames {
		got.Add(series.Key(e.key), e.summary.Count, e.summary.Sum)
	}
	if len(frames) < 2 || len(frames) > 5 || got.Count != int64(samples.Len()) || got.Sum != samples.Summarize().Sum {
		t.Errorf("%d frames hold %+v", len(frames), got)
	}
}

func TestAFailedReadNeverLooksWhole(t *testing.T) {
	f := newFixture(t)
	f.ending = fault.New(fault.ShardUnavailable, "shard 7 has no quorum")
	f.hold(promtest.Key(0), promtest.Minutes(10, 0))
	f.readAll(streamed, 1).Expect(t, 503, "shard 7")

	for i := range 100 {
		f.hold(promtest.Key(1+i), promtest.Minutes(3000, i))
	}
	f.readAll(sampled, 1).Expect(t, 503, "shard 7")
	r := f.readAll(streamed, 1)
	if got, broken := decodeFrames(t, r.Body); len(got) == 0 || !strings.Contains(broken, "shard 7") || r.Cut == nil {
		t.Errorf("%d frames, then %q and the error %v", len(got), broken, r.Cut)
	}
}

func TestReadChecksSamplesAgainstTheirSum(t *testing.T) {
	f := newFixture(t)
	f.records = []stream.Record{stream.AppendPiece(nil, promtest.Key(0), promtest.Minutes(5, 1).Summarize(), new(chunk.Encoder).Append(nil, promtest.Minutes(5, 2)))}
	f.readAll(streamed, 1).Expect(t, 500, "checksum")
}

func TestAReaderThatLeavesFreesEverything(t *testing.T) {
	f := newFixture(t)
	f.hold(promtest.Key(0), promtest.Minutes(1440, 0))
	f.records = slices.Repeat(f.records, 100_000)
	response, err := http.Post(f.url+"/api/v1/read", "", readBody(t, streamed, 1))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if _, err := io.CopyN(io.Discard, response.Body, 5<<20); err != nil {
		t.Fatal(err)
	}
}

func TestReadIsClampedToWhatIsKept(t *testing.T) {
	f := newFixture(t)
	f.readAll(streamed, 1).Expect(t, 200, "")
	if req := f.lastRequest(); req.Start != series.MinTime || req.End != series.MaxTime || req.AllowPartial {
		t.Errorf("got %+v", req)
	}
	f.cutoff = 86_400_000
	f.readAll(streamed, 1).Expect(t, 200, "")
	if req := f.lastRequest(); req.Start != f.cutoff {
		t.Errorf("the start is %d, want %d", req.Start, f.cutoff)
	}
}

func BenchmarkStreamedRead(b *testing.B) {
	const count = 5000
	f := newFixture(b)
	for i := range count {
		f.hold(promtest.Key(i), promtest.Minutes(1440, i))
	}
	for b.Loop() {
		response, err := http.Post(f.url+"/api/v1/read", "", readBody(b, streamed, 1))
		if err != nil {
			b.Fatal(err)
		}
		if _, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, response.Body, make([]byte, 1<<20)); err != nil {
			b.Fatal(err)
		}
		response.Body.Close()
	}
	b.ReportMetric(float64(b.N*count*1440)/b.Elapsed().Seconds()/1e6, "Msamples/s")
}
