package operations

import (
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestDownWaitsForADrain(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0", "--synthetic-series", "2000", "--", "--drain-timeout=11s")
	finish := openExport(t, c) // which is not read, and so takes all of the drain
	c.Down()
	if last, err := finish(); !strings.Contains(c.Log("root-0"), "msg=stopped") {
		t.Errorf("the root was killed in its drain, and its export ended with %.200s, %v", last, err)
	}
}
