package cli

import (
	"testing"
	"time"
)

func TestAQueryGetsTheZoneOnlyIfItHasDays(t *testing.T) {
	for _, c := range []struct {
		query, zone, want string
		isRefused         bool
	}{
		{query: "m offset 1d", zone: "Europe/Oslo", want: "Europe/Oslo"},
		{query: "m offset 1d", zone: "UTC"},
		{query: "m offset 1d", zone: "Local", isRefused: true}, // which the servers would take for their own
		{query: "m offset 1h", zone: "Europe/Oslo"},
		{query: "m offset 1h", zone: "Local"},
	} {
		f := selectionFlags{query: c.query, step: "1h"}
		f.times.day, f.times.zone = "2025-10-26", c.zone
		if req, err := f.request(time.Now(), false); req.Zone != c.want || (err != nil) != c.isRefused {
			t.Errorf("%s in %s gets the zone %q, %v", c.query, c.zone, req.Zone, err)
		}
	}
}
