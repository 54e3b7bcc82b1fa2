package parquet

import (
	"io"
	"testing"

	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/model/chunk"
)

func TestASeriesIsListedWhereItBegins(t *testing.T) {
	key := func(name rune) []byte { return []byte("n\x00" + string(name) + "\x00") }
	e, w, list := NewEncoder(nil), NewWriter(io.Discard, nil, table.Layout{}), NewSeriesWriter(io.Discard, nil)
	w.Lister = NewLister(nil, key('a'), list.Add)
	for time, group := range []string{"a", "ab", "b", "bcd", "e"} {
		for _, name := range group {
			add(t, e, key(name), chunk.Samples{Times: []int64{int64(time)}, Values: []float64{1}})
		}
		if err := w.Add(e.Flush()); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.Lister.Flush(); err != nil || list.Rows() != 4 {
		t.Errorf("%d series are listed, want b to e (%v)", list.Rows(), err)
	}
}
