package upgrade_test

import (
	"os/exec"
	"path/filepath"
	"slices"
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

func TestMonthsAndTimeWeightedMeansAreRightInAnyMixOfReleases(t *testing.T) {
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
			if got := c.Sluice("export", append(job, "--format", "none")...).Succeeded().LastLine(); got != want {
				t.Errorf("before the restart of %q, %v gives %s, want %s", next, job, got, want)
			}
		}
		if next != "" {
			c.Restart(next)
		}
	}
}

// A day beside its month would count twice, and the first day would replace the month.
func TestAReleaseWithoutMonthsAddsNoDayToATableOfMonths(t *testing.T) {
	t.Parallel()
	c, dir := e2e.Up(t, "--synthetic-series", "2", "--shards", "1", "--leaves", "0", "--mids", "0"), t.TempDir()
	table := filepath.Join(dir, "table")
	job := []string{"--match", "*", "--step", "1h", "--agg", "max", "--table", table, "--out", filepath.Join(dir, "{day}")}
	c.Sluice("export", append(job, "--month", "2026-03")...).Succeeded()
	for _, flags := range [][]string{{"--day", "2026-03-02"}, {"--day", "2026-03-01", "--overwrite"}} {
		args := slices.Concat([]string{"export", "--server", c.URL}, job, flags)
		e2e.Finish(t, exec.CommandContext(t.Context(), e2e.Release(t, "94bc2de8"), args...)).Exited(1, "Sluice adds only to a table that is all its own")
	}
	c.Sluice("export", append(job, "--month", "2026-04")...).Succeeded()
	c.Sluice("verify", table).Succeeded()
}
