package arrow

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

func TestALimitedEncoderKeepsToItsBytes(t *testing.T) {
	const rows = 16 << 10
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	piece := chunk.Samples{Times: make([]int64, chunk.MaxSamples), Values: make([]float64, chunk.MaxSamples)}
	for _, count := range []int{0, table.MaxLabelColumns} {
		var columns table.Columns
		for i := range count {
			columns = append(columns, fmt.Sprint("l", i))
		}
		before, e := heap(), NewEncoder(columns)
		e.Limit(rows)
		var block []byte
		// Buffers keep the size of their largest block, so one Encoder gets every kind.
		for _, kind := range []struct{ samples, text int }{{chunk.MaxSamples, 1}, {1, 1}, {100, 200}, {chunk.MaxSamples, series.MaxLabelBytes - 10}} {
			for i := range 4000 / min(kind.samples, 100) {
				key, err := series.KeyFromMap(map[string]string{"l0": fmt.Sprint(i, strings.Repeat("\x01", kind.text))})
				if err != nil {
					t.Fatal(err)
				}
				if e.Add(key, piece.Slice(0, kind.samples)); e.Full() {
					block = e.Flush(block[:0])
				}
			}
		}
		if held, most := heap()-before, EncoderBytes(columns, rows); held > most || held < most/5 {
			t.Errorf("with %d label columns it holds %d bytes, and is given %d", count, held, most)
		}
		runtime.KeepAlive([]any{e, block})
	}
}
