package bench

import (
	"bytes"
	"encoding/binary"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/reference"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

func testDataset() (*dataset, topology.Synthetic) {
	cfg := topology.Synthetic{Series: 3000, Seed: 5}
	return newDataset(cfg, generatedSource, time.Date(2026, 1, 5, 0, 0, 0, 0, time.UTC), dayMinutes), cfg
}

func TestExpectedAnswersAgreeWithTheReference(t *testing.T) {
	data, cfg := testDataset()
	match, ten := data.cursor().tenSeries(17)
	if ten.Series != 10 {
		t.Errorf("%s has %d series", match, ten.Series)
	}
	if want, err := reference.Totals(t.Context(), cfg, []string{match}, data.start, data.end); err != nil || ten != want {
		t.Errorf("%s: got %+v, want %+v, %v", match, ten, want, err)
	}

	plan := []string{`{plan="p07"}`}
	want, err := reference.Totals(t.Context(), cfg, plan, data.start, data.end)
	if err != nil {
		t.Fatal(err)
	}
	filter, err := compile(plan)
	if err != nil {
		t.Fatal(err)
	}
	data.source = storedSource
	original := want
	if want, err = data.totals(t.Context(), plan); err != nil || want.Samples != original.Samples || want.Checksum == original.Checksum {
		t.Errorf("a written copy has the totals %+v, %v, and the original %+v", want, err, original)
	}
	prefixes := data.prefixes(filter, want.Series)
	if got := prefixes.of(want.Series, dayMinutes); got != want {
		t.Errorf("the longest prefix is %+v, want %+v", got, want)
	}
	if got := prefixes.of(1, 7); got.Series != 1 || got.Samples != 7 {
		t.Errorf("a prefix of seven samples is %+v", got)
	}
}

func TestChurnStartsAndEndsItsShareOfTheSeries(t *testing.T) {
	data, _ := testDataset()
	data = data.withChurn(0.1)
	var sent series.Totals
	born, gone, c := 0, 0, data.cursor()
	for n := range data.size {
		c.add(&sent, n)
		start, end := data.lifetime(n)
		if start > data.start && start <= data.end {
			born++
		}
		if end < data.end {
			gone++
		}
	}
	if born < 250 || born > 350 || gone < 250 || gone > 350 {
		t.Errorf("of %d series, %d begin and %d end; want about a tenth", data.size, born, gone)
	}
	if want, err := data.totals(t.Context(), data.all()); err != nil || sent != want {
		t.Errorf("the senders have %+v, and the reference %+v: %v", sent, want, err)
	}
}

func TestAPauseCountsAgainstEverySpanThatItOverlaps(t *testing.T) {
	at := time.UnixMilli
	line := &timeline{arrivals: []time.Time{at(0), at(10), at(510), at(530), at(560)}}
	for _, c := range []struct{ from, to, want int64 }{{1, 9, 10}, {5, 11, 500}, {200, 300, 500}, {509, 999, 500}, {511, 999, 30}} {
		if got := line.longestPause(at(c.from), at(c.to)).Milliseconds(); got != c.want {
			t.Errorf("from %d to %d: got %d ms, want %d", c.from, c.to, got, c.want)
		}
	}
}

func TestThe99thPercentileOfFiftyIsTheWorst(t *testing.T) {
	values := make([]float64, 50)
	values[7] = 1
	if p50, p99 := quantile(values, 0.5), quantile(values, 0.99); p50 != 0 || p99 != 1 {
		t.Errorf("got %v and %v", p50, p99)
	}
}

// peerResponses returns, for each format, its counter and a response of three samples.
func peerResponses() (counters []func(io.Reader) (int64, error), responses [][]byte) {
	frame, _ := (&prompb.ChunkedReadResponse{ChunkedSeries: []*prompb.ChunkedSeries{
		{Chunks: []prompb.Chunk{{Data: []byte{0, 1, 9}}, {Data: []byte{0, 2, 9}}}},
	}}).Marshal()
	return []func(io.Reader) (int64, error){countLines, countJSONLines, countNativeBlocks, countChunkFrames}, [][]byte{
		[]byte("a,1,2\nb,1,2\nc,1,2\n"),
		[]byte(`{"metric":{"a":"b","c":"d"},"values":[1,2,3],"timestamps":[4,5,6]}` + "\n"),
		[]byte(strings.Repeat("\x00", 16) + "\x00\x00\x00\x02ab" + "\x00\x00\x00\x09\x80\x01\x07\x03\x00\x03\x03\x00\x00"),
		append(append(binary.AppendUvarint(nil, uint64(len(frame))), "crc!"...), frame...),
	}
}

func TestCountingPeerResponses(t *testing.T) {
	counters, responses := peerResponses()
	for i, count := range counters {
		if got, err := count(bytes.NewReader(responses[i])); got != 3 || err != nil {
			t.Errorf("%q: got %d, %v", responses[i], got, err)
		}
	}
}

func FuzzCountingPeerResponses(f *testing.F) {
	counters, responses := peerResponses()
	for _, response := range responses {
		f.Add(response)
	}
	f.Fuzz(func(t *testing.T, response []byte) {
		for i, count := range counters {
			if got, _ := count(bytes.NewReader(response)); got < 0 {
				t.Errorf("counter %d gives %d", i, got)
			}
		}
	})
}

func BenchmarkSenders(b *testing.B) {
	data := newDataset(topology.Synthetic{Series: 1_000_000}, liveSource+"main", time.Unix(1767225600, 0), dayMinutes)
	s, err := newSenders(Traffic{}, data.withChurn(0.03), fetch.Config{}, nil)
	if err != nil {
		b.Fatal(err)
	}
	samples, size := 0, 0
	for i := 0; b.Loop(); i++ {
		g := s.groups[i%len(s.groups)]
		body, count := s.encode(g)
		g.minute++
		samples, size = samples+count, size+len(body)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(samples), "ns/sample")
	b.ReportMetric(float64(size)/float64(samples), "bytes/sample")
}
