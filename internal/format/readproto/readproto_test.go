package readproto

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

func libraryXOR(s chunk.Samples) []byte {
	c := chunkenc.NewXORChunk()
	appender, _ := c.Appender() // it cannot fail on an empty chunk
	for i, t := range s.Times {
		appender.Append(0, t, s.Values[i])
	}
	return c.Bytes()
}

func checkXOR(t *testing.T, s chunk.Samples) {
	t.Helper()
	// The library may leave an unused zero byte at the end.
	got, want := appendXOR([]byte{7}, s)[1:], libraryXOR(s)
	if !bytes.Equal(got, want) && !bytes.Equal(append(got, 0), want) {
		t.Fatalf("%v\ngot  %x\nwant %x", s, got, want)
	}
	if size := len(StreamedChunks.AppendData(nil, s)); size > MaxDataBytes(s.Len()) {
		t.Fatalf("%d samples take %d bytes", s.Len(), size)
	}
}

func TestXOREqualsPrometheus(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 20000 {
		var s chunk.Samples
		at, bits, base := series.MinTime+r.Int64N(1<<47), r.Uint64(), int64(1<<21)
		for range 1 + r.IntN(1<<r.IntN(8)) {
			s.Append(at, math.Float64frombits(bits))
			edge := []int64{0, 0, 1 << 13, 1 << 16, 1 << 19, 1 << 20}[r.IntN(6)]
			at += base + edge + int64(r.IntN(2)*r.IntN(2))
			bits ^= r.Uint64() >> r.IntN(70) << r.IntN(40)
		}
		checkXOR(t, s)
	}
}

func FuzzXOR(f *testing.F) {
	f.Add(bytes.Repeat([]byte("an odd pattern"), 9))
	f.Fuzz(func(t *testing.T, data []byte) {
		var s chunk.Samples
		for at := series.MinTime; len(data) >= 12 && s.Len() < samplesPerChunk; data = data[12:] {
			at += 1 + int64(binary.LittleEndian.Uint32(data))
			s.Append(at, math.Float64frombits(binary.LittleEndian.Uint64(data[4:])))
		}
		if s.Len() > 0 {
			checkXOR(t, s)
		}
	})
}

func TestDecodeRefusals(t *testing.T) {
	query := &prompb.Query{Matchers: []*prompb.LabelMatcher{{Name: "a", Value: "b"}}}
	many := func(n int) (r prompb.ReadRequest) {
		for range n {
			r.Queries = append(r.Queries, query)
		}
		return r
	}
	for want, request := range map[string]prompb.ReadRequest{
		"none of the accepted": {AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{7}},
		"at least one matcher": {Queries: []*prompb.Query{{}}},
		"matcher type 4":       {Queries: []*prompb.Query{{Matchers: []*prompb.LabelMatcher{{Type: 4}}}}},
		"256 queries":          many(MaxQueries + 1),
	} {
		message, _ := request.Marshal()
		if _, err := Decode(message); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func FuzzDecode(f *testing.F) {
	seed, _ := (&prompb.ReadRequest{
		AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{9, 1, 0},
		Queries: []*prompb.Query{{StartTimestampMs: -5, EndTimestampMs: math.MaxInt64, Hints: &prompb.ReadHints{Func: "rate"}, Matchers: []*prompb.LabelMatcher{
			{Type: 0, Name: "a"}, {Type: 1, Name: "b", Value: "x"}, {Type: 2, Name: "c", Value: ".*"}, {Type: 3, Name: "d", Value: "y"},
		}}},
	}).Marshal()
	if r, err := Decode(seed); err != nil || r.Response != StreamedChunks {
		f.Fatalf("got %+v, %v", r, err)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, message []byte) {
		var want prompb.ReadRequest
		got, err := Decode(message)
		if err != nil || want.Unmarshal(message) != nil {
			return
		}
		var again prompb.ReadRequest
		for _, q := range got.Queries {
			query := &prompb.Query{StartTimestampMs: q.Start, EndTimestampMs: q.End}
			for _, m := range q.Selector {
				kind := map[string]prompb.LabelMatcher_Type{"=": prompb.LabelMatcher_EQ, "!=": prompb.LabelMatcher_NEQ, "=~": prompb.LabelMatcher_RE, "!~": prompb.LabelMatcher_NRE}
				query.Matchers = append(query.Matchers, &prompb.LabelMatcher{Type: kind[m.Type.String()], Name: m.Name, Value: m.Value})
			}
			again.Queries = append(again.Queries, query)
		}
		want.AcceptedResponseTypes, want.XXX_unrecognized = nil, nil
		for _, q := range want.Queries {
			q.Hints, q.XXX_unrecognized = nil, nil
			for _, m := range q.Matchers {
				m.XXX_unrecognized = nil
			}
		}
		if again.String() != want.String() {
			t.Fatalf("got %v, but Prometheus reads %v", &again, &want)
		}
	})
}

func BenchmarkXOR(b *testing.B) {
	var s chunk.Samples
	r := rand.New(rand.NewPCG(1, 2))
	for i := range samplesPerChunk {
		s.Append(1767225600000+60000*int64(i), float64(23000+r.IntN(200))/100)
	}
	var buffer []byte
	for name, encode := range map[string]func(){"own": func() { buffer = appendXOR(buffer[:0], s) }, "chunkenc": func() { buffer = libraryXOR(s) }} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				encode()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*s.Len()), "ns/sample")
		})
	}
}
