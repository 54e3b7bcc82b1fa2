package writeproto_test

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"

	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

func messageOf(t *testing.T, e *writeproto.Encoder) []byte {
	message, err := s2.Decode(nil, e.AppendBody(nil))
	if err != nil {
		t.Fatal(err)
	}
	return message
}

func TestChunksKeepEverySampleInItsOrder(t *testing.T) {
	var e writeproto.Encoder
	var want []string
	key, values := series.Key("a\x00b\x00"), []float64{1.5, math.Copysign(0, -1), math.Float64frombits(0x7FF0000000000002)}
	for i := range 200 {
		var s chunk.Samples
		first, step := []int64{0, math.MinInt64, series.MaxTime - 20}[i%3], []int64{1, 60_000, 0, -1}[i%4]
		for j := range []int{1, 15, 16, chunk.MaxSamples, chunk.MaxSamples + 1}[i%5] {
			s.Append(first+int64(j)*step, values[j%3])
			want = append(want, line(key, s.Times[j], s.Values[j]))
		}
		e.AddChunk(key, s)
	}
	if got, refusals := decode(t, e.Version(), messageOf(t, &e)); !slices.Equal(got, want) || e.Version() != writeproto.Chunks {
		t.Errorf("version %d has %d samples and %q, want %d", e.Version(), len(got), refusals, len(want))
	}

	var got []string
	parts := 0
	err := e.SendAsV1(func(part *writeproto.Encoder) error {
		samples, _ := referenceDecode(writeproto.V1, messageOf(t, part))
		got, parts = append(got, samples...), parts+1
		return nil
	})
	if err != nil || !slices.Equal(got, want) || parts < 2 {
		t.Errorf("Prometheus reads %d samples of %d in %d parts: %v", len(got), len(want), parts, err)
	}
}

func TestAnEntryWithMoreOrLessThanOneChunkIsRefused(t *testing.T) {
	var e writeproto.Encoder
	var s chunk.Samples
	for i := range int64(20) {
		s.Append(i, 1)
	}
	e.AddChunk(series.Key("a\x00b\x00"), s)
	message := messageOf(t, &e)
	labels, data := message[2:10], message[10:]
	for name, entry := range map[string][]byte{
		"no chunk": labels, "no labels": data, "two chunks": slices.Concat(labels, data, data),
		"samples too": slices.Concat(labels, []byte{0x12, 0}, data), "a cut field": message[2 : len(message)-1],
		"a bad chunk": slices.Concat(labels, data[:2], bytes.Repeat([]byte{0xFF}, len(data)-2)),
	} {
		samples, refusals := decode(t, writeproto.Chunks, slices.Concat([]byte{message[0], byte(len(entry))}, entry, message))
		if len(samples) != s.Len() || len(refusals) != 1 {
			t.Errorf("%s: got %d samples and %q", name, len(samples), refusals)
		}
	}
}
