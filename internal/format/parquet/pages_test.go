package parquet

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go/encoding/delta"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"kestrelgrid.example/sluice/internal/model/chunk"
)

func TestPageHeadersAreTheLibrarys(t *testing.T) {
	for ours, theirs := range map[pageHeader]*format.PageHeader{
		{format.DataPage, format.DeltaBinaryPacked, 1440, 7, 100_000, 90, 0xFFFFFFFE}: {
			Type: format.DataPage, UncompressedPageSize: 100_000, CompressedPageSize: 90, CRC: -2,
			DataPageHeader: thrift.New(format.DataPageHeader{
				NumValues: 1440, Encoding: format.DeltaBinaryPacked, DefinitionLevelEncoding: format.RLE, RepetitionLevelEncoding: format.RLE,
				Statistics: format.Statistics{NullCount: 7},
			}),
		},
		{format.DictionaryPage, format.Plain, 0, 0, 0, 1, 5}: {
			Type: format.DictionaryPage, CompressedPageSize: 1, CRC: 5,
			DictionaryPageHeader: thrift.New(format.DictionaryPageHeader{Encoding: format.Plain}),
		},
	} {
		want, err := thrift.Marshal(new(thrift.CompactProtocol), theirs)
		if got := ours.append(nil); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%+v gives %x, want %x (%v)", ours, got, want, err)
		}
	}
}

func TestTheLibraryReadsDeltas(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for name, step := range map[string]func() int64{
		"even":     func() int64 { return 60_000 },
		"jittered": func() int64 { return 60_000 + r.Int64N(100) },
		"gaps":     func() int64 { return 60_000 * (1 + r.Int64N(100)/99*77) },
		"any":      func() int64 { return int64(r.Uint64()) >> r.IntN(64) },
	} {
		var page deltaPage
		for want := []int64{-90_000}; len(want) < 5*blockDeltas; want = append(want, want[len(want)-1]+step()) {
			for run := range slices.Chunk(want, 1+r.IntN(len(want))) {
				s := chunk.Scaled{Times: run, Integers: run}
				if name == "even" {
					s.Times, s.First, s.Step = nil, run[0], step()
				}
				page.add(&s)
			}
			encoded, _ := page.finish(nil)
			got, err := new(delta.BinaryPackedEncoding).DecodeInt64(nil, encoded)
			if err != nil || !slices.Equal(got, want) {
				t.Fatalf("%s: %d integers come back as %v (%v)", name, len(want), got, err)
			}
		}
	}
}
