package planners_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// countingReads runs a recipe twice, and prints what the second run has read. The first loads Python's modules.
const countingReads = `import sys
read = lambda: int(open("/proc/self/io").readline().split()[1])
exec(sys.argv[1])
before = read()
exec(sys.argv[1])
print(read() - before)`

func TestOneFeedersWeekReadsAThirtiethOfTheBytes(t *testing.T) {
	t.Parallel()
	python, dir := needPython(t, "duckdb, pyarrow"), t.TempDir()
	if _, err := os.Stat("/proc/self/io"); err != nil {
		e2e.Lacks(t, "%v", err)
	}
	c, readings := up(t, 2), filepath.Join(dir, "readings.parquet")
	want := e2e.Finish(t, exec.CommandContext(t.Context(), python, "testdata/meters.py", readings)).Succeeded().Stdout
	c.Sluice("import", readings).Succeeded()
	job := strings.Replace(e2e.Recipe(t, "docs/lake.md", "--row-group-rows"), "yesterday", "2027-01-03", 1)
	e2e.Shell(t, dir, job, "SLUICE_SERVER="+c.URL).Succeeded()

	var week int64
	parts, err := filepath.Glob(filepath.Join(dir, "meters/*/*.parquet"))
	check(t, err)
	for _, part := range parts {
		info, err := os.Stat(part)
		check(t, err)
		week += info.Size()
	}
	for _, recipe := range e2e.Snippets(t, "docs/lake.md", "python")[1:3] {
		cmd := exec.CommandContext(t.Context(), python, "-c", countingReads, recipe.Text)
		cmd.Dir = dir
		out := e2e.Finish(t, cmd).Succeeded().Stdout
		var read int64
		rest, isRight := strings.CutPrefix(out, want+want)
		if _, err := fmt.Sscan(rest, &read); !isRight || err != nil || read == 0 || read > week/30 {
			t.Errorf("%s\nprints %q; want %q twice, and at most %d bytes", recipe.Text, out, want, week/30)
		}
		t.Logf("%.30q reads 1/%d of %d bytes", recipe.Text, week/max(read, 1), week)
	}
}
