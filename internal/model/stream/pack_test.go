package stream_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// mixed returns records of which some are packed, and some are not.
func mixed(seed uint64) (records []byte) {
	random := rand.New(rand.NewPCG(seed, 0))
	for i := range random.IntN(40) {
		key := fmt.Appendf(nil, "__name__\x00volts\x00device\x00ied-%d\x00plan\x00p07\x00", i*i*i)
		summary := chunk.Summary{Count: random.IntN(2000), Sum: random.Uint64(), NaNSum: random.Uint64N(2), Contested: random.IntN(5) == 0}
		switch random.IntN(4) {
		case 0:
			records = stream.AppendPiece(records, key, summary, bytes.Repeat([]byte{byte(i)}, random.IntN(300)))
		case 1:
			records = stream.AppendDigest(records, key, summary)
		case 2:
			records = stream.AppendName(records, key)
		default:
			records = stream.AppendProgress(records, key)
		}
	}
	return records
}

func atTheEnd(packed []byte, size int) (buffer, end []byte) {
	buffer = append(make([]byte, size-len(packed)), packed...)
	return buffer, buffer[size-len(packed):]
}

func TestRecordsUnpackInTheirOwnBuffer(t *testing.T) {
	var before, after int
	for seed := range uint64(500) {
		want := mixed(seed)
		pack := []func([]byte) []byte{stream.Pack, stream.PackWithNames}[seed%2]
		packed := pack(slices.Clone(want))
		if got, end := atTheEnd(packed, len(want)); !stream.Unpack(got, end) || !bytes.Equal(got, want) {
			t.Fatalf("seed %d: the records differ after unpacking", seed)
		}
		before, after = before+len(want), after+len(packed)
	}
	if after > before*8/10 {
		t.Errorf("%d bytes were packed into %d", before, after)
	}
}

func TestSortedNamesPackToAFraction(t *testing.T) {
	var names []byte
	for i := range 100 {
		names = stream.AppendName(names, fmt.Appendf(nil, "__name__\x00volts\x00device\x00ied-%05d\x00plan\x00p07\x00", i))
	}
	if packed := stream.PackWithNames(slices.Clone(names)); len(packed) > len(names)/8 {
		t.Errorf("%d bytes were packed into %d", len(names), len(packed))
	}
	if !bytes.Equal(stream.Pack(slices.Clone(names)), names) {
		t.Error("names are packed for a reader that does not know that form")
	}
}

func FuzzUnpackInPlace(f *testing.F) {
	f.Add(stream.Pack(mixed(1)), uint16(1000))
	f.Add(stream.PackWithNames(mixed(1)), uint16(1000))
	f.Fuzz(func(t *testing.T, packed []byte, more uint16) {
		size := len(packed) + int(more)
		apart := make([]byte, size)
		buffer, end := atTheEnd(packed, size)
		// What Pack has made never overtakes its own input. Anything else may come out damaged, but must not crash.
		inPlace := stream.Unpack(buffer, end)
		if stream.Unpack(apart, packed) && bytes.Equal(stream.Pack(slices.Clone(apart)), packed) && (!inPlace || !bytes.Equal(buffer, apart)) {
			t.Error("unpacking in place gives other records")
		}
	})
}
