package result

import (
	"bytes"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

func key(value string) series.Key { return series.Key("k\x00" + value + "\x00") }

func piece(value string, times ...int64) []byte {
	samples := chunk.Samples{Times: times, Values: make([]float64, len(times))}
	return stream.AppendPiece(nil, key(value), samples.Summarize(), new(chunk.Encoder).Append(nil, samples))
}

func TestRepeatsAndDisorderAreRefused(t *testing.T) {
	for name, next := range map[string][]byte{
		"an earlier series": piece("a", 9),
		"the same sample":   piece("b", 2, 3),
		"a name":            stream.AppendName(nil, key("c")),
	} {
		var together, apart State
		if together.Add(slices.Concat(piece("b", 1, 2), next)) == nil || apart.Add(piece("b", 1, 2)) == nil && apart.Add(next) == nil {
			t.Errorf("%s passed", name)
		}
	}
}

func TestEachShardKeepsItsEarliestGap(t *testing.T) {
	at := func(value string) series.Cursor { return series.Cursor{Key: key(value), Time: series.EndOfSeries} }
	first := Trailer{Missing: []MissingShard{{2, at("c")}, {7, at("a")}}}
	before := first.Line()
	joined := first
	joined.Join(Trailer{Missing: []MissingShard{{1, at("d")}, {2, at("b")}, {7, at("d")}}})
	want := Trailer{Missing: []MissingShard{{1, at("d")}, {2, at("b")}, {7, at("a")}}}
	if !bytes.Equal(joined.Line(), want.Line()) || !bytes.Equal(first.Line(), before) {
		t.Errorf("got %s from %s", joined.Line(), first.Line())
	}
}

func FuzzEnding(f *testing.F) {
	f.Add(Trailer{series.Totals{Series: 1, Samples: 2, Checksum: 1 << 63}, []MissingShard{{1, series.Cursor{Key: key("<"), Time: 5}}, {Shard: 2}}}.Line())
	f.Add([]byte(`{"error":{"code":"internal","message":"x"}}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		trailer, err := ParseEnding(text)
		if err != nil {
			return
		}
		if again, err := ParseEnding(trailer.Line()); err != nil || !bytes.Equal(again.Line(), trailer.Line()) {
			t.Errorf("%s became %s, %v", trailer.Line(), again.Line(), err)
		}
	})
}

func TestEveryBitOfAChunkIsChecked(t *testing.T) {
	var samples chunk.Samples
	for i := range int64(40) {
		samples.Append(i*60_000, float64(i*i%97)/10)
	}
	encoded := new(chunk.Encoder).Append(nil, samples)
	var d Decoder
	for bit := -1; bit < 8*len(encoded); bit++ {
		damaged := bytes.Clone(encoded)
		if bit >= 0 {
			damaged[bit/8] ^= 1 << (bit % 8)
		}
		record := stream.AppendPiece(nil, key("a"), samples.Summarize(), damaged)
		got, err := new(chunk.Decoder).Decode(damaged)
		sound := err == nil && slices.Equal(got.Times, samples.Times) && slices.Equal(got.Values, samples.Values)
		if _, err := d.Decode(record); (err == nil) != sound || (d.Verify(record) == nil) != sound {
			t.Errorf("bit %d: sound is %v, but Decode gives %v and Verify %v", bit, sound, err, d.Verify(record))
		}
	}
}
