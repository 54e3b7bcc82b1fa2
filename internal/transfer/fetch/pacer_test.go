package fetch

import (
	"testing"
	"time"
)

func TestPacerFindsTheFewestStripesThatFillTheLink(t *testing.T) {
	const frame = 1 << 20
	for name, c := range map[string]struct {
		connection, link, client float64 // MB/s
		want                     int
	}{
		"a slow reader":          {200, 500, 1, 1},
		"a busy client":          {200, 500, 150, 1},
		"a link that four fill":  {190, 310, 5000, 4},
		"a link that eight fill": {80, 540, 5000, 8},
		"a long, wide link":      {10, 1000, 5000, 12},
	} {
		now := time.Now()
		p := pacer{stripes: 1, began: now}
		spent := map[int]time.Duration{}
		for end := now.Add(5 * time.Minute); now.Before(end); {
			rate := min(c.connection*float64(p.stripes), c.link, c.client)
			took := time.Duration(frame / rate * 1e3)
			now, spent[p.stripes] = now.Add(took), spent[p.stripes]+took
			p.observe(now, frame, took-time.Duration(frame/c.client*1e3))
		}
		if spent[c.want] < 290*time.Second {
			t.Errorf("%s: the time by number of stripes is %v, want %d", name, spent, c.want)
		}
	}
}
