package bench

import (
	"math"
	"testing"
	"time"
)

func TestAHistogramsPercentilesAreWithinOnePercent(t *testing.T) {
	h := make(histogram)
	for i := range 1000 {
		h[stepOf(time.Duration(i+1)*time.Millisecond)]++
	}
	for _, q := range []float64{0.5, 0.99, 1} {
		if got := h.quantile(q); math.Abs(got/(1000*q)-1) > 0.01 {
			t.Errorf("quantile %v is %v", q, got)
		}
	}
}
