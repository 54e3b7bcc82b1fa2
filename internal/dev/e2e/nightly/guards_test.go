package nightly_test

import (
	"encoding/json"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestAnotherClustersExportIsKept(t *testing.T) {
	t.Parallel()
	c, other, dir := up(t), up(t), t.TempDir()
	c.Save(sample("a", midnight).With(sample("b", midnight)))
	other.Save(sample("c", midnight))
	for _, name := range []string{"backup.native", "night"} {
		out := filepath.Join(dir, name)
		flags := []string{"--match", "*", "--all-time", "--out", out, "--resume"}
		c.Sluice("export", flags...).Succeeded()
		other.Sluice("export", flags...).Exited(1, "another cluster", "--overwrite")
		other.Sluice("export", append(flags, "--min-series", "0")...).Exited(1, "another cluster")
		if verified(t, out).Samples != 2 || exists(out+".partial") {
			t.Errorf("%s is replaced, or its staging folder is left", name)
		}
		other.Sluice("export", append(flags, "--overwrite")...).Succeeded()
		if verified(t, out).Samples != 1 {
			t.Errorf("%s is not replaced", name)
		}
	}
}

func TestANightWhoseSendersDiedIsNotPublished(t *testing.T) {
	t.Parallel()
	c, dir := up(t), t.TempDir()
	firstHour := e2e.Samples{}
	for minute := range int64(60) {
		firstHour = firstHour.With(sample("m", midnight+minute*60_000)).With(sample("n", midnight+minute*60_000))
	}
	c.Save(firstHour)
	night, out := []string{"--match", "*", "--day", "2027-01-03"}, filepath.Join(dir, "night")
	c.Sluice("export", append(night, "--out", out, "--min-series", "2", "--min-samples", "121")...).
		Exited(1, "has 120 samples", "nothing is published")
	if exists(out) {
		t.Error("the export is published")
	}
	c.Sluice("export", append(night, "--out", out, "--min-samples", "120")...).Succeeded()

	e2e.Run(t, append([]string{"verify"}, split(t, c, append(night, "--min-samples", "121"), nil)...)...).
		Exited(1, "has 120 samples")
	parts := split(t, c, append(night, "--min-samples", "120"), nil)
	e2e.Run(t, append([]string{"verify"}, parts...)...).Succeeded()
	e2e.Run(t, append([]string{"verify", "--min-samples", "121"}, parts...)...).Exited(1, "has 120 samples")
	e2e.Run(t, "verify", "--min-series", "3", out).Exited(1, "has 2 series")
}

// split exports a job in two parts, the second with more flags, and returns their paths.
func split(t *testing.T, c *e2e.Cluster, job, second []string) (paths []string) {
	t.Helper()
	dir := t.TempDir()
	plan := filepath.Join(dir, "plan.json")
	c.Sluice("export", append(job, "--plan", plan, "--parts", "2")...).Succeeded()
	for i, more := range [][]string{nil, second} {
		paths = append(paths, filepath.Join(dir, strconv.Itoa(i)))
		c.Sluice("export", append(more, "--plan", plan, "--part", strconv.Itoa(i), "--out", paths[i])...).Succeeded()
	}
	return paths
}

func TestASplitJobThatIsEmptyOrMixedDoesNotVerify(t *testing.T) {
	t.Parallel()
	c := up(t, "--synthetic-series", "100")
	empty := split(t, c, []string{"--match", "grid_vlots", "--day", "2027-01-03"}, nil)
	e2e.Run(t, append([]string{"verify"}, empty...)...).Exited(1, "empty")
	e2e.Run(t, append([]string{"verify", "--min-samples", "0"}, empty...)...).Succeeded()

	mixed := split(t, c, generated(), []string{"--label-columns", "region"})
	e2e.Run(t, append([]string{"verify"}, mixed...)...).Exited(1, "different label columns")
}

func TestADayThatHasNotEndedIsRefused(t *testing.T) {
	t.Parallel()
	c := up(t)
	tomorrow := time.Now().UTC().AddDate(0, 0, 1).Format(time.DateOnly)
	c.Sluice("export", "--match", "m", "--day", tomorrow).Exited(2, "has not ended")
	c.Sluice("export", "--match", "m", "--day", "today").Succeeded()
}

func TestAnEstimateOfEndlessSeriesReadsLittleOfThem(t *testing.T) {
	t.Parallel()
	c := up(t, "--synthetic-series", "100")
	estimate := func(flags ...string) (samples float64) {
		var printed struct{ Estimate struct{ Samples float64 } }
		out := c.Sluice("export", append(flags, "--match", "*", "--estimate")...).Succeeded()
		must(t, json.Unmarshal([]byte(out.Stdout), &printed))
		return printed.Estimate.Samples
	}
	const daysOfAllTime = 9999 * 365.2425
	if ratio := estimate("--all-time") / estimate("--day", "2027-01-03") / daysOfAllTime; ratio < 0.5 || ratio > 2 {
		t.Errorf("the estimate is %.2g times what one day suggests", ratio)
	}
	if read := c.Metric("root-0", "sluice_export_samples_total"); read == 0 || read > 1e9 {
		t.Errorf("the estimates have read %g samples", read)
	}
}

func TestNativeFilesAreInTheSmallerVersion(t *testing.T) {
	t.Parallel()
	c := up(t, "--synthetic-series", "10")
	for version, flags := range map[byte][]string{2: nil, 1: {"--native-version", "1"}} {
		file := c.Sluice("export", generated(append(flags, "--format", "native")...)...).Succeeded().Stdout
		if got := file[len("\x89SLUICE")]; got != version {
			t.Errorf("with %q, the version is %d", flags, got)
		}
	}
}
