package fetch

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
)

func TestOnlyAClientThatWaitsForAFastResultIsStarved(t *testing.T) {
	const frame = 1 << 20
	for name, c := range map[string]struct {
		connection, client float64 // MB/s
		want               bool
	}{
		"a slow reader":     {200, 1, false},
		"a busy client":     {200, 150, false},
		"a slow result":     {1, 5000, false},
		"a fast link":       {190, 5000, true},
		"a long, wide link": {10, 5000, true},
	} {
		now, starved := time.Now(), false
		p := pacer{meter: flow.Meter{Began: now}}
		for range 1000 {
			took := time.Duration(frame / min(c.connection, c.client) * 1e3)
			now = now.Add(took)
			starved = p.isStarved(now, frame, took-time.Duration(frame/c.client*1e3)) || starved
		}
		if starved != c.want {
			t.Errorf("%s: starved is %v", name, starved)
		}
	}
}
