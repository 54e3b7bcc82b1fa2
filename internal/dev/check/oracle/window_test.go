package oracle

import (
	"math"
	"testing"
)

func TestSumsRoundAsInPrometheus(t *testing.T) {
	for _, tc := range []struct {
		values    []float64
		sum, mean float64
	}{
		{[]float64{1, 1e100, 1, -1e100}, 2, 0.5}, // plain addition gives 0
		{[]float64{math.MaxFloat64, math.MaxFloat64}, math.Inf(1), math.MaxFloat64},
		{[]float64{1, math.Inf(-1), 1}, math.Inf(-1), math.Inf(-1)},
	} {
		if gotSum, gotMean := sum(tc.values), mean(tc.values); gotSum != tc.sum || gotMean != tc.mean {
			t.Errorf("%v have the sum %v and the mean %v, want %v and %v", tc.values, gotSum, gotMean, tc.sum, tc.mean)
		}
	}
}
