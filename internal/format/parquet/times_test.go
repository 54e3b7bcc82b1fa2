package parquet

import (
	"testing"

	"kestrelgrid.example/sluice/internal/model/chunk"
)

func TestAGapInMicrosecondsCostsLittle(t *testing.T) {
	var day chunk.Samples
	for minute := range int64(1400) {
		day.Append((minute+minute/700*40)*60_000, 1)
	}
	e := NewEncoder(nil)
	e.UseMicros()
	add(t, e, []byte("n\x00a\x00"), day)
	if size := len(e.Flush()); size > 1000 {
		t.Errorf("a day with one gap takes %d bytes", size)
	}
}
