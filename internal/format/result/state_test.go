package result

import (
	"bytes"
	"errors"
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

func at(value string) series.Cursor { return series.Cursor{Key: key(value), Time: series.EndOfSeries} }

func TestEachShardKeepsItsEarliestGap(t *testing.T) {
	gap := func(shard int, after string) []byte { return stream.AppendGap(nil, shard, at(after)) }
	var state State
	if err := state.Add(slices.Concat(gap(7, "a"), gap(2, "c"))); err != nil {
		t.Fatal(err)
	}
	first := state.Trailer()
	before := first.Line()
	if err := state.Add(slices.Concat(gap(1, "d"), gap(2, "b"), gap(7, "d"))); err != nil {
		t.Fatal(err)
	}
	want := Trailer{Missing: []MissingShard{{1, 0, at("d"), nil}, {2, 0, at("b"), nil}, {7, 0, at("a"), nil}}}
	if !bytes.Equal(state.Trailer().Line(), want.Line()) || !bytes.Equal(first.Line(), before) {
		t.Errorf("got %s from %s", state.Trailer().Line(), first.Line())
	}
}

func TestGapsJoinOnlyWhereTheyMeet(t *testing.T) {
	first := Trailer{Missing: []MissingShard{{2, 0, at("b"), nil}, {5, 0, at("a"), nil}, {7, 0, at("a"), nil}}}.Through(key("c"))
	before := first.Line()
	joined := first
	joined.Join(Trailer{Missing: []MissingShard{{1, 0, at("c"), nil}, {2, 0, at("c"), nil}, {7, 0, at("d"), nil}}})
	want := Trailer{Missing: []MissingShard{
		{1, 0, at("c"), nil}, {2, 0, at("b"), nil}, {5, 0, at("a"), key("c")}, {7, 0, at("a"), key("c")}, {7, 0, at("d"), nil},
	}}
	if !bytes.Equal(joined.Line(), want.Line()) || !bytes.Equal(first.Line(), before) {
		t.Errorf("got %s from %s", joined.Line(), first.Line())
	}
}

func TestSpansJoinWhereverTheyAreCut(t *testing.T) {
	records := [][]byte{
		piece("a", 1), piece("a", 2, 3), piece("b", 1), stream.AppendGap(nil, 3, at("a")), piece("c", 5),
		stream.AppendProgress(nil, key("c")), piece("d", 1), piece("d", 2), piece("d", 3), piece("e", 0),
	}
	var tally series.Tally
	for _, record := range records {
		if r := stream.Record(record); r.Kind() == stream.Piece {
			tally.Add(r.Key(), r.Summary().Count, r.Summary().Sum)
		}
	}
	want := Trailer{Totals: tally.Totals(), Missing: []MissingShard{{Shard: 3, After: series.Cursor{Key: key("b"), Time: 1}}}}
	for cuts := range 1 << len(records) {
		var state State
		var span Span
		for i, record := range records {
			err := span.AddRecords(record)
			if cuts>>i&1 == 1 || i == len(records)-1 {
				err = errors.Join(err, state.Append(&span))
				span.Reset()
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		if got := state.Trailer().Line(); !bytes.Equal(got, want.Line()) {
			t.Fatalf("cuts %b give %s, want %s", cuts, got, want.Line())
		}
	}
}

func FuzzEnding(f *testing.F) {
	f.Add(Trailer{Totals: series.Totals{Series: 1, Samples: 2, Checksum: 1 << 63}, Missing: []MissingShard{{1, 0, series.Cursor{Key: key("<"), Time: 5}, key("z")}, {Shard: 2}}}.Line())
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
