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

// Whichever node is still of the last release, it refuses months and twa, and computes nothing in their place.
func TestTheLastReleaseRefusesMonthsAndTimeWeightedMeans(t *testing.T) {
	t.Parallel()
	c := e2e.UpRelease(t, e2e.LastRelease,
		"--synthetic-series", "4", "--shards", "2", "--leaves", "1", "--mids", "1", "--storage-memory", "64MiB")
	jobs := [][]string{
		{"--month", "2026-03", "--step", "1mo", "--agg", "max"},
		{"--month", "2026-03", "--step", "1d", "--agg", "twa", "--tz", "Europe/Oslo"},
		{"--year", "2024", "--step", "1y", "--agg", "max"},
	}
	// Roots come last in an upgrade, but an operator may restart them first.
	for _, next := range []string{root, "mid-0", "leaf-0", ""} {
		for _, job := range jobs {
			job = append(job, "--match", "*")
			want := strings.TrimSpace(e2e.Run(t, append([]string{"reference", "--synthetic-series", "4"}, job...)...).Succeeded().Stdout)
			got := c.Sluice("export", append(job, "--format", "none", "--retry-for", "1s")...)
			if isRefused := got.Status == 1 && strings.Contains(got.LastLine(), `"error"`); got.LastLine() != want && (!isRefused || next == "") {
				t.Errorf("before the restart of %q, %v gives %s, want %s", next, job, got.LastLine(), want)
			}
		}
		if next != "" {
			c.Restart(next)
		}
	}
}
