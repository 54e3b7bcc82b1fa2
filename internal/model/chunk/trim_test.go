package chunk

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// trimEachWay checks the front, the middle and the end of a chunk that holds s, and ranges that begin and end between its samples.
func trimEachWay(t testing.TB, e *Encoder, d *Decoder, encoded []byte, s Samples) {
	t.Helper()
	early, late := s.Times[s.Len()/3], s.Times[s.Len()*7/8]
	for _, r := range [][2]int64{{math.MinInt64, early}, {early, late}, {late, math.MaxInt64}, {early + 1, late - 1}, {late, early}} {
		want, wantSummary := s.Between(r[0], r[1]), Summary{}
		if want.Len() > 0 {
			wantSummary = summarizePlainly(want)
		}
		alone, aloneErr := d.SummarizeBetween(encoded, r[0], r[1])
		trimmed, summary, err := e.AppendBetween([]byte{0}, encoded, r[0], r[1], d)
		if err != nil || aloneErr != nil || summary != wantSummary || alone != wantSummary || (want.Len() == 0) != (len(trimmed) == 1) {
			t.Fatalf("for %v, got %+v, %v and %+v, %v in %d bytes\nwant %+v", r, summary, err, alone, aloneErr, len(trimmed)-1, wantSummary)
		}
		if want.Len() == 0 {
			continue
		}
		got, err := d.Decode(trimmed[1:])
		if err != nil || !slices.Equal(got.Times, want.Times) || !slices.EqualFunc(got.Values, want.Values, sameBits) {
			t.Fatalf("for %v, got %v, %v\nwant %v", r, got, err, want)
		}
	}
}

// BenchmarkLastHour takes the last hour of a day's chunk, as the export of a day in Oslo does.
func BenchmarkLastHour(b *testing.B) {
	r := rand.New(rand.NewPCG(5, 6))
	var e Encoder
	var d Decoder
	day := e.Append(nil, build(1440, everyMinute, func(int) float64 { return float64(23000+r.IntN(200)) / 100 }))
	var out []byte
	b.Run("trimmed", func(b *testing.B) {
		for b.Loop() {
			out, _, _ = e.AppendBetween(out[:0], day, everyMinute(1380), math.MaxInt64, &d)
		}
	})
	b.Run("decoded", func(b *testing.B) {
		for b.Loop() {
			all, _ := d.Decode(day)
			hour := all.Between(everyMinute(1380), math.MaxInt64)
			out, _ = e.Append(out[:0], hour), hour.Summarize()
		}
	})
}
