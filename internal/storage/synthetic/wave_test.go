package synthetic

import (
	"slices"
	"testing"
)

func FuzzAssemblyMatchesPlainWave(f *testing.F) {
	f.Add(uint8(180), int64(23000), int64(0), int64(300), uint64(181), uint64(1))
	f.Add(uint8(7), int64(1)<<62, int64(-450), int64(1)<<50, uint64(1)<<51-1, uint64(2))
	f.Add(uint8(1), int64(-1), int64(1)<<61, int64(-1)<<60, ^uint64(0), uint64(3))
	load := newLoadCurve()
	f.Fuzz(func(t *testing.T, batches uint8, line, slope, swing int64, base, noise uint64) {
		n := min(batch*int(batches), dayMinutes)
		got, want := make([]int64, n), make([]int64, n)
		fastestFill(got, load.level[:], line, slope, swing, base, dice(noise))
		fillBatches(want, load.level[:], line, slope, swing, base, dice(noise))
		if !slices.Equal(got, want) {
			t.Errorf("got %v\nwant %v", got, want)
		}
	})
}
