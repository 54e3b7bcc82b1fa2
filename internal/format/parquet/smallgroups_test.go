package parquet

import (
	"testing"

	"github.com/parquet-go/parquet-go/format"
)

func TestShortenedBoundsStillHold(t *testing.T) {
	for _, c := range []struct{ low, high, wantLow, wantHigh string }{
		{"ab0-------tail", "ab1-------tail", "ab0-------", "ab1------."},
		{"ab0------øøtail", "ab1------\x7f\x7f\x7f\x7f\x7ftail", "ab0------øøta", "ab1------\x7f\x7f\x7f\x7f\x7fu"},
		{"same, and rather long", "same, and rather long", "same, and rather long", "same, and rather long"},
		{"a", "b and much more", "a", "b and much more"},
		{"", "", "", ""},
	} {
		columns := make([]format.ColumnChunk, 2)
		columns[0].MetaData.Statistics = format.Statistics{MinValue: []byte(c.low), MaxValue: []byte(c.high)}
		columns[1].MetaData.Statistics = format.Statistics{MinValue: []byte{1}, NullCount: 7}
		keepLabelBounds(columns)
		if got := columns[0].MetaData.Statistics; string(got.MinValue) != c.wantLow || string(got.MaxValue) != c.wantHigh {
			t.Errorf("%q to %q became %q to %q", c.low, c.high, got.MinValue, got.MaxValue)
		}
		if other := columns[1].MetaData.Statistics; other.MinValue != nil || other.NullCount != 7 {
			t.Errorf("another column keeps %+v", other)
		}
	}
}
