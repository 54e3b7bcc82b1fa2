package batch

import (
	"bytes"
	"math"
	"reflect"
	"testing"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

func samples(start, step int64, count int) (s chunk.Samples) {
	for i := range int64(count) {
		s.Append(start+i*step, float64(i)/10)
	}
	return s
}

var (
	key = series.Key("a\x00b\x00")
	id  = series.NewHasher("cluster").ID(key)
)

func TestRoundTrip(t *testing.T) {
	for _, want := range []chunk.Samples{
		samples(series.MinTime, 1, 1), samples(series.MaxTime-14, 1, 15), samples(-5e8, 60_000, 20_000), samples(0, 1, 4000), samples(0, 3*chunk.Window, 20),
	} {
		var (
			got     chunk.Samples
			decoder Decoder
		)
		for data := new(Encoder).Append(nil, id, key, want); len(data) > 0; {
			item, rest, err := Cut(data)
			if err != nil || item.ID != id || bytes.Equal(item.Key, key) != (got.Len() == 0) {
				t.Fatalf("after %d samples comes %+v: %v", got.Len(), item, err)
			}
			part, err := decoder.Decode(item.Run)
			if err != nil {
				t.Fatal(err)
			}
			got.Times, got.Values, data = append(got.Times, part.Times...), append(got.Values, part.Values...), rest
		}
		if !reflect.DeepEqual(got, want) {
			t.Errorf("%d samples from %d came back changed", want.Len(), want.Times[0])
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, count := range []int{1, 3, 100} {
		f.Add(new(Encoder).Append(nil, id, key, samples(1e12, 1000, count)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		item, _, err := Cut(data)
		if err != nil {
			return
		}
		run := item.Run
		s, err := new(Decoder).Decode(run)
		if time, value, ok := Sample(Item{Run: run}.Append(nil)); ok && (err != nil || s.Len() != 1 || s.Times[0] != time || math.Float64bits(s.Values[0]) != math.Float64bits(value)) {
			t.Fatalf("Single and Decode disagree: %v", err)
		}
		if err != nil {
			return
		}
		if _, rest := s.Cut(); rest.Len() > 0 {
			t.Fatal("a run crosses a chunk border")
		}
		for i := 1; i < s.Len(); i++ {
			if s.Times[i] <= s.Times[i-1] {
				t.Fatal("times do not rise")
			}
		}
	})
}
