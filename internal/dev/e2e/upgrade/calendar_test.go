package upgrade_test

import (
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

// upForDays starts the last release, and returns a check of daily sums across a change of the clocks.
func upForDays(t *testing.T) (c *e2e.Cluster, check func()) {
	old, c := e2e.Release(t, lastRelease), e2e.New(t)
	e2e.Finish(t, exec.Command(old, "up", "--dir", c.Dir, "--wait", e2e.Patience.String(), "--synthetic-series", "20",
		"--shards", "2", "--leaves", "2", "--mids", "1", "--storage-memory", "64MiB")).Succeeded()
	c.URL, c.HTTP = c.State().URL, http.DefaultClient
	job := []string{"--match", "*", "--step", "1d", "--agg", "sum", "--start", "2026-03-27", "--end", "2026-03-31", "--tz", "Europe/Oslo"}
	want := strings.TrimSpace(e2e.Run(t, append([]string{"reference", "--synthetic-series", "20"}, job...)...).Succeeded().Stdout)
	return c, func() {
		t.Helper()
		if got := c.Sluice("export", append(job, "--format", "none")...).Succeeded().LastLine(); got != want {
			t.Errorf("the days give %s, want %s", got, want)
		}
	}
}

func TestDaysFollowTheCalendarThroughAnUpgrade(t *testing.T) {
	t.Parallel()
	c, check := upForDays(t)
	for _, name := range []string{"leaf-0", root, "mid-0", "leaf-1"} {
		check()
		c.Restart(name)
	}
	check()
}

func TestALeafOfTheLastReleaseFollowsTheClientsCalendar(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the days give", func(t *testing.T) {
		c, check := upForDays(t)
		c.Restart(root)
		c.RestartWith("leaf-0", e2e.Release(t, lastRelease), e2e.Tzdata(t, "Europe/Oslo", 1))
		check()
	})
}
