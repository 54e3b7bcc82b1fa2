package ndjson

import (
	"bytes"
	"errors"
	"io"
	"math"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

const goodLine = `{"metric":{"a":"b"},"timestamps":[-1, 2,3,86400000],"values":[-0.0,"NaN", "NaN",1e300],"stale":[3]}` + "\n"

func TestReaderNamesWhatIsWrong(t *testing.T) {
	trailer := string(result.Trailer{}.Line())
	for text, want := range map[string]string{
		goodLine:                      "no trailer after line 1",
		goodLine + trailer + goodLine: "line 3: data follows the trailer",
		goodLine[:40]:                 "line 1: unexpected end",
		`{}`:                          `"metric" is missing`,
		`{"error":{"code":"internal","message":"boom"}}`:                 "the export failed: boom",
		`{"metric":{"a":"b"},"timestamps":[1,2],"values":[1]}`:           "2 timestamps have 1 values",
		`{"metric":{"a":"b"},"timestamps":[2,2],"values":[1,1]}`:         "out of order",
		`{"metric":{"a":"b"},"timestamps":[1],"values":["1"]}`:           "values: element 1",
		`{"metric":{"a":"b"},"timestamps":[],"values":[]}`:               "timestamps: element 1",
		`{"metric":{"a":"b"},"timestamps":[1],"values":[1],"stale":[1]}`: "has no NaN",
		strings.Replace(trailer, "complete", "partial", 1):               "0 shards are missing",
	} {
		var err error
		for reader := NewReader(strings.NewReader(text)); err == nil; {
			_, _, err = reader.Next()
		}
		if errors.Is(err, io.EOF) || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %q, want %q", text, err, want)
		}
	}
}

// encode writes one series through the smallest buffer that an Encoder can use.
func encode(t *testing.T, key series.Key, samples chunk.Samples) []byte {
	var batch, text []byte
	var chunks chunk.Encoder
	for samples.Len() > 0 {
		var first chunk.Samples
		first, samples = samples.Cut()
		batch = stream.AppendPiece(stream.AppendGap(batch, 1, series.Cursor{}), key, first.Summarize(), chunks.Append(nil, first))
	}
	encoder := NewEncoder(nil, func(part []byte) error {
		text = append(text, part...)
		return nil
	})
	rest, err := encoder.Encode(batch)
	if err != nil {
		t.Fatal(err)
	}
	return append(text, rest...)
}

// Whatever line the Reader accepts must come through the Encoder bit for bit.
func FuzzRoundTrip(f *testing.F) {
	f.Add([]byte(goodLine))
	f.Add([]byte(`{"metric":{"\u0000":"\"\ud83d\ude00"},"timestamps":[1,2],"values":["+Inf",0.1234567]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		key, samples, err := NewReader(bytes.NewReader(text)).Next()
		if err != nil || samples.Len() > result.MaxRun {
			return
		}
		text = encode(t, key, samples)
		gotKey, got, err := NewReader(bytes.NewReader(text)).Next()
		sameBits := func(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }
		if err != nil || !bytes.Equal(gotKey, key) || !slices.Equal(got.Times, samples.Times) || !slices.EqualFunc(got.Values, samples.Values, sameBits) {
			t.Errorf("%v %v became %s, %v", key, samples, text, err)
		}
	})
}
