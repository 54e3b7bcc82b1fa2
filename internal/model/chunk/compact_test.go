package chunk

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// compact encodes s in parts of a length, checks the chunk that AppendCompact makes of them, and returns its size.
func compact(t testing.TB, e *Encoder, d *Decoder, s Samples, length int) int {
	t.Helper()
	var parts []byte
	for i := 0; i < s.Len(); i += length {
		parts = e.Append(parts, s.Slice(i, min(i+length, s.Len())))
	}
	encoded, err := e.AppendCompact([]byte{0}, parts, d)
	if err != nil {
		t.Fatal(err)
	}
	got, err := d.Decode(encoded[1:])
	if err != nil || d.chunk.Len() != s.Len() || !slices.Equal(got.Times, s.Times) || !slices.EqualFunc(got.Values, s.Values, sameBits) {
		t.Fatalf("from parts of %d, got %v, %v\nwant one chunk of %v", length, got, err, s)
	}
	return len(encoded) - 1
}

func TestCompactChunksAreAsSmallAsOthers(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	var e Encoder
	var d Decoder
	for name, value := range map[string]func(register float64) float64{
		"decimals":     func(n float64) float64 { return n / 100 },
		"products":     func(n float64) float64 { return n * 0.05 },
		"uneven steps": func(n float64) float64 { return math.Round(n*67.31) / 1000 },
		"an outlier":   func(n float64) float64 { return n + float64(r.IntN(500)/499)/64 },
		"floats":       func(n float64) float64 { return n * r.Float64() },
	} {
		x := registers(r, 20000, 1)
		s := build(len(x), everyMinute, func(i int) float64 { return value(x[i]) })
		if got, want := compact(t, &e, &d, s, 48), len(e.Append(nil, s)); got != want {
			t.Errorf("%s take %d bytes, and %d if encoded at once", name, got, want)
		}
	}
}
