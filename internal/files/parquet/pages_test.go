package parquet

import (
	"bytes"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go/encoding/delta"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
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

func TestTheLibraryReadsEvenDeltas(t *testing.T) {
	const first, step = -90_000, 60_000
	var want []int64
	for count := 1; count < 400; count++ {
		want = append(want, first+step*int64(len(want)))
		got, err := new(delta.BinaryPackedEncoding).DecodeInt64(nil, appendEvenDeltas(nil, first, step, count))
		if err != nil || !slices.Equal(got, want) {
			t.Fatalf("%d integers come back as %v (%v)", count, got, err)
		}
	}
}
