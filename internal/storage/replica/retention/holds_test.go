package retention

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/model/series"
)

func TestEachStepIsHeldForItsOwnDay(t *testing.T) {
	var h holds
	start := time.Now()
	for _, c := range []struct {
		after                 time.Duration
		cutoff, oldest, final int64
	}{
		{0, 10, 0, series.MinTime},
		{23 * time.Hour, 11, 0, series.MinTime},
		{24 * time.Hour, 11, 0, 10},
		{46 * time.Hour, 11, 10, series.MinTime},
		{47 * time.Hour, 12, 10, 11},
	} {
		if h.count(start.Add(c.after), c.cutoff, 0, c.oldest); h.final(0) != c.final {
			t.Errorf("after %v, the steps up to %d are final, want %d", c.after, h.final(0), c.final)
		}
	}
}
