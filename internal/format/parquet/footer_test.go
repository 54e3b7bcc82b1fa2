package parquet

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// footerOf writes a row group for each series, and returns the footer as the library reads it.
func footerOf(t *testing.T, e *Encoder, groups ...chunk.Samples) *format.FileMetaData {
	var out bytes.Buffer
	w := NewWriter(&out, e.labelColumns, table.Layout{})
	for _, s := range groups {
		add(t, e, series.Key("a\x00b\x00"), s)
		if err := w.Add(e.Flush()); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.Finish(); err != nil {
		t.Fatal(err)
	}
	file, err := parquet.OpenFile(bytes.NewReader(out.Bytes()), w.Size())
	if err != nil {
		t.Fatal(err)
	}
	return file.Metadata()
}

// withNaNs returns samples that take so many values in turn, of which every thousandth is a NaN.
func withNaNs(samples, values uint64) (s chunk.Samples) {
	for i := range samples {
		value := float64(series.Mix(i % values))
		if i%1000 == 999 {
			value = math.NaN()
		}
		s.Append(int64(i), value)
	}
	return s
}

func TestFooterFollowsTheFormat(t *testing.T) {
	footer := footerOf(t, NewEncoder(table.Columns{"a", "absent"}),
		withNaNs(5000, 3), withNaNs(999, 3), withNaNs(200_000, math.MaxInt))
	if footer.Version != 1 {
		t.Errorf("the version is %d, want 1", footer.Version)
	}
	for i, nans := range []int64{5, 0, 200} {
		for j, c := range footer.RowGroups[i].Columns {
			element, statistics := footer.Schema[1+j], c.MetaData.Statistics
			if element.RepetitionType.V == format.Optional && !slices.Contains(c.MetaData.Encoding, format.RLE) {
				t.Errorf("%s lists %v, without the RLE of its levels", element.Name, c.MetaData.Encoding)
			}
			if c.MetaData.Type != format.Double {
				continue
			}
			if statistics.NaNCount != thrift.New(nans) || (statistics.MinValue == nil) != (nans > 0) {
				t.Errorf("row group %d has %d NaNs, and the statistics %+v", i, nans, statistics)
			}
		}
	}
}
