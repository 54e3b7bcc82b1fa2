package planners_test

import (
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/client"
	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/s3test"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A day of two meters at 100 kW is 4,800 kWh, or 5,000 when the clocks go back. Each odd reading lasts a quarter of an hour.
func TestTheNightlyJobLeadsToKnownPeaksAndEnergies(t *testing.T) {
	t.Parallel()
	python := needPython(t, "duckdb, pyarrow")
	store, err := s3test.Start(e2e.Tool(t, s3test.MinIO))
	check(t, err)
	t.Cleanup(func() { check(t, store.Close()) })
	c := up(t, 1, "--export-to", store.URL+"/lake/")
	saveKnownPeaks(t, c)
	run := func(program, script string) string {
		cmd := exec.CommandContext(t.Context(), program, "-c", script)
		cmd.Env = s3test.Environment(store.URL)
		return e2e.Finish(t, cmd).Succeeded().Stdout
	}

	settings := filepath.Join(t.TempDir(), "env")
	check(t, os.WriteFile(settings, []byte("SLUICE_SERVER="+c.URL), 0o600))
	job := strings.SplitN(e2e.Snippets(t, "docs/nightly.md", "crontab")[1].Text, " ", 6)[5]
	job = regexp.MustCompile(`(--min-\w+) \d+`).ReplaceAllString(job, "$1 6")
	run("/bin/sh", strings.NewReplacer("/etc/sluice-export.env", settings, "/usr/local/bin/sluice", e2e.Program(t),
		"yesterday --last 14", "2025-10-28 --last 4").Replace(job))
	// The last night looks as if it were being published.
	run(python, fmt.Sprintf(`from pyarrow import fs
fs.S3FileSystem(endpoint_override=%q).delete_file("lake/minutes/2025-10-28/_manifest.json")`, store.URL))

	out := run(python, e2e.Snippets(t, "docs/nightly.md", "python")[0].Text)
	var got []string
	for _, row := range regexp.MustCompile(`(fdr-\d)\W+2025-10-(\d\d)\W+([\d.]+)\W+([\d.]+)`).FindAllStringSubmatch(out, -1) {
		got = append(got, strings.Join(row[1:], " "))
	}
	want := []string{
		"fdr-0 25 200.0 4800.0", "fdr-0 26 900.0 5325.0", "fdr-0 27 1050.0 5012.5",
		"fdr-1 25 600.0 4900.0", "fdr-1 26 751.0 5112.75", "fdr-1 27 200.0 4800.0",
		"fdr-2 25 200.0 4800.0", "fdr-2 26 500.0 5137.5", "fdr-2 27 200.0 4800.0",
	}
	if !slices.Equal(got, want) {
		t.Errorf("the answer is\n%s\nwant %q", out, want)
	}
}

// A meter draws 1 kW and reports every 15 minutes. On the day of 25 hours it is off for two, and once reads NaN.
func TestTheManualsEnergyAddsUpFromHoursToDays(t *testing.T) {
	t.Parallel()
	c, meter := up(t, 1), client.Series{Labels: map[string]string{"__name__": "kw"}}
	off, on := utc(26, 10, 0), utc(26, 12, 0)
	for at := utc(24, 0, 0); at.Before(utc(28, 0, 0)); at = at.Add(15 * time.Minute) {
		value := 1.0
		switch {
		case at.Equal(off):
			value = math.Float64frombits(series.StaleNaN)
		case at.After(off) && at.Before(on):
			continue
		case at.Equal(on):
			value = math.NaN()
		}
		meter.Timestamps, meter.Values = append(meter.Timestamps, at.UnixMilli()), append(meter.Values, value)
	}
	check(t, connect(t, c).Write(t.Context(), meter))

	query := e2e.Snippets(t, "docs/promql.md", "promql")[0].Text
	energies := func(day, step string) (kwh []float64) {
		out := c.Sluice("export", "--query", query, "--day", day, "--tz", "Europe/Oslo", "--step", step, "--lookback", "16m",
			"--format", "csv").Succeeded().Stdout
		for _, row := range regexp.MustCompile(`(?m)Z,([\d.]+)`).FindAllStringSubmatch(out, -1) {
			var value float64
			_, err := fmt.Sscan(row[1], &value)
			check(t, err)
			kwh = append(kwh, value)
		}
		return kwh
	}
	for day, hours := range map[string][]float64{
		"2025-10-25": slices.Repeat([]float64{1}, 24),
		"2025-10-26": slices.Concat(slices.Repeat([]float64{1}, 12), []float64{0.75}, slices.Repeat([]float64{1}, 10)),
	} {
		total := 0.0
		for _, kwh := range hours {
			total += kwh
		}
		if hourly, daily := energies(day, "1h"), energies(day, "1d"); !slices.Equal(hourly, hours) || !slices.Equal(daily, []float64{total}) {
			t.Errorf("%s has %v by the hour, and %v in all; want %v and %v", day, hourly, daily, hours, total)
		}
	}
}
