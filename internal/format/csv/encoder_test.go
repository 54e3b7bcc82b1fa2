package csv

import (
	"bytes"
	"encoding/csv"
	"math"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

func TestNoTextStartsAFormula(t *testing.T) {
	for _, text := range []string{"=1+1", "+1", "-1", "@a", "\t=1", "\r=1", "'=1", "'"} {
		key, err := series.NewKey(series.Label{Name: text, Value: text})
		if err != nil {
			t.Fatal(err)
		}
		e := NewEncoder(table.Columns{text})
		e.Add(key, chunk.Samples{Times: []int64{-1}, Values: []float64{math.Inf(1)}})
		rows, err := csv.NewReader(bytes.NewReader(e.Flush(Header(table.Columns{text})))).ReadAll()
		if err != nil || len(rows) != 2 || rows[0][5] != "'"+text || rows[1][5] != "'"+text || clean(rows[1][5]) != text ||
			!slices.Equal(rows[1][1:4], []string{"1969-12-31T23:59:59.999Z", "Inf", "false"}) {
			t.Errorf("%q gives %q, %v", text, rows, err)
		}
	}
}
