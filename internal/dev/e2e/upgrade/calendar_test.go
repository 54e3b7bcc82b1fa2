package upgrade_test

import (
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestDaysFollowTheCalendarThroughAnUpgrade(t *testing.T) {
	t.Parallel()
	c := e2e.UpRelease(t, e2e.LastRelease,
		"--synthetic-series", "20", "--shards", "2", "--leaves", "2", "--mids", "1", "--storage-memory", "64MiB")
	job := []string{"--match", "*", "--step", "1d", "--agg", "sum", "--start", "2026-03-27", "--end", "2026-03-31", "--tz", "Europe/Oslo"}
	want := strings.TrimSpace(e2e.Run(t, append([]string{"reference", "--synthetic-series", "20"}, job...)...).Succeeded().Stdout)
	check := func() {
		t.Helper()
		if got := c.Sluice("export", append(job, "--format", "none")...).Succeeded().LastLine(); got != want {
			t.Errorf("the days give %s, want %s", got, want)
		}
	}
	check()
	c.RestartWith("leaf-0", e2e.Release(t, e2e.LastRelease), e2e.Tzdata(t, "Europe/Oslo", 1))
	for _, name := range []string{root, "mid-0", "leaf-1", "leaf-0"} {
		c.Restart(name)
		check()
	}
}
