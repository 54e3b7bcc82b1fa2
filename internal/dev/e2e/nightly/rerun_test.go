package nightly_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/files"
)

func sample(name string, time int64) e2e.Samples { return e2e.Samples{{Name: name, Time: time}: 1} }

func TestABackupThatIsRunAgainBacksUpAgain(t *testing.T) {
	t.Parallel()
	c, other, out := up(t), up(t), filepath.Join(t.TempDir(), "backup.native")
	flags := []string{
		"--match", "*", "--start", "0", "--end", "2100-01-01T00:00:00Z", "--out", out,
		"--resume", "--retry-for", "100ms",
	}
	holds := func(when string, samples int64) {
		t.Helper()
		if got := verified(t, out).Samples; got != samples {
			t.Fatalf("%s, the backup holds %d samples, want %d", when, got, samples)
		}
	}
	c.Save(sample("a", midnight))
	c.Sluice("export", flags...).Succeeded()
	c.Save(sample("b", midnight))
	c.Sluice("export", flags...).Succeeded()
	holds("after a second write", 2)

	overwrite(t, out, 30, 8)
	c.Sluice("export", flags...).Succeeded()
	holds("after damage", 2)

	c.Down()
	c.Sluice("export", flags...).Exited(1, "unavailable")
	holds("with the cluster down", 2)

	other.Save(sample("c", midnight))
	other.Sluice("export", append(flags, "--overwrite")...).Succeeded()
	holds("from another cluster", 1)
}

func overwrite(t *testing.T, path string, offset int64, size int) {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	must(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte(strings.Repeat("x", size)), offset)
	must(t, err)
}

func TestTheSecondNightReplacesTheFirst(t *testing.T) {
	t.Parallel()
	c, out := up(t), filepath.Join(t.TempDir(), "night")
	c.Save(sample("m", midnight).With(sample("m", midnight+day)).With(sample("m", midnight+day+1)))
	for i, date := range []string{"2027-01-03", "2027-01-04"} {
		c.Sluice("export", "--match", "m", "--day", date, "--out", out, "--resume").Succeeded()
		if got := verified(t, out).Samples; got != int64(i+1) {
			t.Errorf("%s has %d samples", date, got)
		}
	}
}

func TestVerifyTakesAFolderOfPartsByPattern(t *testing.T) {
	t.Parallel()
	c, dir := up(t, "--synthetic-series", "300"), t.TempDir()
	plan := filepath.Join(t.TempDir(), "plan.json")
	c.Sluice("export", generated("--plan", plan, "--parts", "3")...).Succeeded()
	for i, name := range []string{"0.csv", "1.native", "2.arrow"} {
		c.Sluice("export", "--plan", plan, "--part", strconv.Itoa(i), "--out", filepath.Join(dir, name)).Succeeded()
	}
	if got := trailerOf(t, e2e.Shell(t, dir, "sluice verify ./*").Succeeded().Stdout); got.Series != 300 {
		t.Errorf("the parts hold %+v", got)
	}
	must(t, os.Remove(filepath.Join(dir, "1.native")))
	e2e.Shell(t, dir, "sluice verify ./*").Exited(1, "1.native")
}

func TestAnEmptyResultReplacesNoData(t *testing.T) {
	t.Parallel()
	c, dir := up(t), t.TempDir()
	c.Save(sample("grid_volts", midnight))
	for _, name := range []string{"night", "night.csv", "night.native"} {
		out := filepath.Join(dir, name)
		export := func(match string, more ...string) e2e.Outcome {
			return c.Sluice("export", append(more, "--match", match, "--day", "2027-01-03", "--out", out)...)
		}
		export("grid_volts").Succeeded()
		export("grid_vlots").Exited(1, "other series, grid_volts", "--overwrite")
		export("grid_vlots", "--overwrite").Exited(1, "no series matches")
		export("grid_volts", "--min-series", "2").Exited(1, "has 1 series", "nothing is published")
		if verified(t, out).Samples != 1 || exists(out+".partial") {
			t.Errorf("%s is replaced, or its staging folder is left", name)
		}
		export("grid_vlots", "--overwrite", "--min-series", "0").Exited(0, "warning")
		export("grid_vlots").Exited(0, "warning")
		if verified(t, out).Samples != 0 {
			t.Errorf("%s is not replaced", name)
		}
	}
	short := c.Sluice("export", "--match", "grid_volts", "--day", "2027-01-03", "--min-series", "2").Exited(1)
	if strings.Contains(short.Stdout, "trailer") {
		t.Errorf("standard output is %s", short.Stdout)
	}
}

func TestABackupWithRetention(t *testing.T) {
	t.Parallel()
	c, today := up(t, "--retention", "3d"), time.Now().Truncate(24*time.Hour).UnixMilli()
	c.Save(sample("m", today-2*day).With(sample("m", today-day)))
	var earliest string
	e2e.Eventually(t, func() error {
		refusal := c.Sluice("export", "--match", "m", "--start", "1", "--end", "4102444800", "--format", "none")
		_, rest, found := strings.Cut(refusal.LastLine(), "the earliest start is ")
		if !found {
			return fmt.Errorf("an export of expired time ends with %s", refusal.LastLine())
		}
		earliest = rest[:len("2027-01-03T00:00:00Z")]
		return nil
	})
	end := " --end " + strconv.FormatInt(today/1000, 10)
	for flags, samples := range map[string]int64{
		"--start 0 --end 2100-01-01T00:00:00Z":      2,
		"--start 0 --step 1h" + end:                 2,
		"--start " + earliest + " --step 60s" + end: 10,
		"--all-time --parallel 3":                   2,
		"--all-time --step 60s":                     10,
		"--all-time --step 1d --agg max":            2,
	} {
		t.Run(flags, func(t *testing.T) {
			args := append([]string{"export", "--server", c.URL, "--match", "*", "--format", "none"},
				strings.Fields(flags)...)
			if got := trailerOf(t, e2e.Run(t, args...).Succeeded().LastLine()); got.Samples != samples {
				t.Errorf("got %d samples, want %d", got.Samples, samples)
			}
		})
	}
	backup := filepath.Join(t.TempDir(), "backup.native")
	c.Sluice("export", "--match", "*", "--all-time", "--out", backup).Succeeded()
	manifest, err := files.LoadManifest(files.ManifestPath(backup))
	must(t, err)
	if from := time.UnixMilli(*manifest.WholeFrom).UTC().Format(time.RFC3339); from != earliest {
		t.Errorf("the backup is whole from %s, and the cutoff is %s", from, earliest)
	}
	c.Sluice("export", "--match", "*", "--all-time", "--estimate").Exited(0, "have expired, and are skipped")
}

func TestAnExportSaysWhatItIs(t *testing.T) {
	t.Parallel()
	c, dir, before := up(t, "--synthetic-series", "100"), t.TempDir(), time.Now().Add(-time.Second)
	flags := generated("--tz", "Pacific/Kiritimati", "--out", dir+"/{day}",
		"--label-columns", "region,feedr", "--split-after=0", "--parallel", "2")
	out := c.Sluice("export", flags...).Exited(0, `no series has the label "feedr"`)
	if strings.Contains(out.Stderr, "region") {
		t.Errorf("standard error is %s", out.Stderr)
	}
	if quiet := c.Sluice("export", append(flags, "--quiet")...).Succeeded(); quiet.Stderr+quiet.Stdout != "" {
		t.Errorf("--quiet prints %s%s", quiet.Stdout, quiet.Stderr)
	}
	var manifest, topology struct {
		Cluster         string
		Began, Finished time.Time
	}
	for path, into := range map[string]any{dir + "/2027-01-03/_manifest.json": &manifest, c.TopologyFile(): &topology} {
		text, err := os.ReadFile(path)
		must(t, err)
		must(t, json.Unmarshal(text, into))
	}
	inOrder := before.Before(manifest.Began) && !manifest.Finished.Before(manifest.Began) &&
		manifest.Finished.Before(time.Now())
	if manifest.Cluster == "" || manifest.Cluster != topology.Cluster || !inOrder {
		t.Errorf("the manifest says %+v", manifest)
	}
}
