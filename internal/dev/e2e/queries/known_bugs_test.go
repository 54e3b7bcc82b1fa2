package queries_test

import (
	"fmt"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

func TestAnHourBetweenTwoReadingsOfAMeterHasItsLookBackWarning(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "neither the meter nor a warning", func(t *testing.T) {
		const first, hour = 1767225600, 60 * 60
		c, samples := e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0"), e2e.Samples{}
		for at := int64(0); at < 24*hour; at += 3 * hour {
			samples[e2e.Point{Name: "kw", Time: (first + at) * 1000}] = 1
		}
		c.Save(samples)
		path := fmt.Sprintf("/api/v1/query_range?query=kw&step=1m&start=%d&end=%d", first+13*hour, first+14*hour)
		if text := e2e.Post(t, c.URL+path, nil, nil).Text; !strings.Contains(text, `"kw"`) && !strings.Contains(text, `"warnings"`) {
			t.Errorf("the answer has neither the meter nor a warning: %s", text)
		}
	})
}
