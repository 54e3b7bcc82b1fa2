package heal

import (
	"encoding/json"
	"testing"
	"time"
)

func TestAnOldReplicasCutoffShowsItsRetention(t *testing.T) {
	const day, untold = 24 * time.Hour, -1
	now := time.Date(2026, 3, 31, 15, 0, 0, 0, time.UTC)
	for node, want := range map[string]time.Duration{
		`{"state": "ready", "disk": {}}`:                                           0,
		`{"state": "ready", "disk": {"retention_cutoff": "2026-03-01T00:00:00Z"}}`: 30 * day,
		`{"state": "ready", "disk": {"retention_cutoff": "2026-03-24T00:00:00Z"}}`: 7*day + time.Hour,
		`{"state": "catching up", "disk": {}}`:                                     untold,
	} {
		var report oldReport
		if err := json.Unmarshal([]byte(`{"node": `+node+`}`), &report); err != nil {
			t.Fatal(err)
		}
		if got := report.amend(settings{Retention: 7*day + time.Hour}, now); (got == nil) != (want == untold) || got != nil && got.Retention != want {
			t.Errorf("%s shows %+v, and not %v", node, got, want)
		}
	}
}
