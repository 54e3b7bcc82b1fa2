package planners_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestImportReadsWhatPlannersToolsWrite(t *testing.T) {
	t.Parallel()
	python, dir := e2e.Tool(t, "python3"), t.TempDir()
	out, err := exec.CommandContext(t.Context(), python, "-c", "import duckdb, pandas, polars, pyarrow").CombinedOutput()
	if err != nil && os.Getenv("CI") == "" {
		t.Skipf("python3 lacks duckdb, pandas, polars or pyarrow: %s", out)
	}
	e2e.Finish(t, exec.CommandContext(t.Context(), python, "testdata/write.py", dir)).Succeeded()
	tables, err := os.ReadDir(dir)
	if err != nil || len(tables) < 20 {
		t.Fatalf("%d tables: %v", len(tables), err)
	}
	c := up(t, 1)
	for _, table := range tables {
		label := fmt.Sprintf("file=%q", table.Name())
		args := []string{filepath.Join(dir, table.Name()), "--tz", "Europe/Oslo", "--label", "file=" + table.Name()}
		if strings.HasPrefix(table.Name(), "date-time") { // no reserved name says that the column at is the time of day
			args = append(args, "--time-column", "day", "--time-column", "at")
		}
		if strings.HasPrefix(table.Name(), "nested") {
			c.Sluice("import", args...).Exited(1, "--drop-label tags")
			args = append(args, "--drop-label", "tags")
		}
		saved := c.Sluice("import", args...).Succeeded()
		if saved.Stdout != "3 samples saved; skipped 1 empty cell\n" {
			t.Errorf("%s: %s", table.Name(), saved.Stdout)
		}
		got := c.Sluice("export", "--match", "{"+label+"}", "--day", "2027-01-03", "--format", "ndjson").Succeeded().Stdout
		want := fmt.Sprintf(`{"metric":{"__name__":"kw","file":%[1]q,"meter":"7"},"timestamps":[1798966800000,1798970400000],"values":[1.5,-2.25]}
{"metric":{"__name__":"kw","file":%[1]q,"meter":"8"},"timestamps":[1798966800000],"values":[3]}
{"trailer"`, table.Name())
		if !strings.HasPrefix(got, want) {
			t.Errorf("%s gives\n%s", table.Name(), got)
		}
	}
}

func TestDryRunNeedsNoClusterAndShowsTheResult(t *testing.T) {
	t.Parallel()
	cmd := e2e.Command(t, "import", "--dry-run", "-")
	cmd.Stdin = strings.NewReader("time,meter,kw,amps\n2027-01-03T10:00:00Z,m1,1.5,\n2027-01-03T11:00:00Z,m1,2.5,7\n")
	const want = `values from "kw", "amps"; labels from "meter"
{__name__="amps",meter="m1"} starts at 2027-01-03T11:00:00Z with 7
{__name__="kw",meter="m1"} starts at 2027-01-03T10:00:00Z with 1.5
3 samples would be saved, in 2 series, from 2027-01-03T10:00:00Z to 2027-01-03T11:00:00Z; skipped 1 empty cell
`
	if got := e2e.Finish(t, cmd).Succeeded().Stdout; !strings.HasSuffix(got, want) {
		t.Errorf("got\n%swant\n%s", got, want)
	}
}

func TestACSVExportCutInAPipeIsRefused(t *testing.T) {
	t.Parallel()
	c := up(t, 1)
	fill(t, c)
	whole := c.Sluice("export", "--match", "m00", "--day", "2027-01-03", "--format", "csv").Succeeded().Stdout
	cmd := e2e.Command(t, "import", "--server", c.URL, "-")
	cmd.Stdin = strings.NewReader(strings.Join(strings.SplitAfter(whole, "\n")[:100], ""))
	e2e.Finish(t, cmd).Exited(1, "without its manifest", "--format native", "\n0 samples saved")
}

func TestARestoreSkipsAndCountsWhatHasExpired(t *testing.T) {
	t.Parallel()
	const day, meters = 24 * 60 * 60, 40_000 // enough for many requests
	now, dir := time.Now().Unix(), t.TempDir()
	table := []byte("meter,timestamp,value\n")
	for meter := range meters {
		table = fmt.Appendf(table, "%0100[1]d,%[2]d,1\n%0100[1]d,%[3]d,2\n", meter, now-40*day, now-day)
	}
	path, backup := filepath.Join(dir, "meters.csv"), filepath.Join(dir, "backup.native")
	check(t, os.WriteFile(path, table, 0o666))
	between := func(from int64) []string {
		return []string{"--match", "*", "--start", time.Unix(from, 0).Format(time.RFC3339), "--end", time.Unix(now, 0).Format(time.RFC3339)}
	}
	old := up(t, 1)
	old.Sluice("import", path).Succeeded()
	old.Sluice("export", append(between(now-50*day), "--format", "native", "--out", backup)...).Succeeded()
	want := old.Sluice("export", append(between(now-20*day), "--format", "none")...).Succeeded().LastLine()

	restored := up(t, 1, "--retention", "30d")
	outcome := restored.Sluice("import", backup, "--parallel", "1").Succeeded().Stdout
	if !strings.HasPrefix(outcome, "40000 samples saved; skipped 40000 expired samples (the cluster keeps nothing before ") {
		t.Errorf("the restore says: %s", outcome)
	}
	if got := restored.Sluice("export", append(between(now-20*day), "--format", "none")...).Succeeded().LastLine(); got != want {
		t.Errorf("the restored cluster holds %s, want %s", got, want)
	}
}
