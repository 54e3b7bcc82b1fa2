package nightly_test

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestVerifyTakesAFolderOfSeveralJobs(t *testing.T) {
	t.Parallel()
	c, folder, plan := upNoisy(t, "20"), t.TempDir(), filepath.Join(t.TempDir(), "plan.json")
	split := func(folder, name, ending string) {
		c.Sluice("export", generated("--plan", plan, "--parts", "2")...).Succeeded()
		for i := range 2 {
			out := filepath.Join(folder, name+strconv.Itoa(i)+ending)
			c.Sluice("export", "--plan", plan, "--part", strconv.Itoa(i), "--out", out).Succeeded()
		}
	}
	split(folder, "first", ".native")
	split(folder, "second", ".native")
	e2e.Run(t, "verify", "--min-series", "1000000", folder).Exited(1, "--min-series")
	whole := c.Sluice("export", generated("--out", filepath.Join(folder, "whole.native"))...).Succeeded().LastLine()
	verified := e2e.Run(t, "verify", folder).Exited(0, "first0.native and 1 other part:", "second0.native and", "whole.native:")
	if got := verified.Stdout; got != strings.Repeat(whole+"\n", 3) {
		t.Errorf("got %s, want three of %s", got, whole)
	}
	for _, name := range []string{"first1.native", "first1.native.manifest.json"} {
		must(t, os.Remove(filepath.Join(folder, name)))
	}
	e2e.Run(t, "verify", folder).Exited(1, "gap", "first0.native")

	// Those who read a folder of tables would count these rows twice.
	tables := t.TempDir()
	split(tables, "first", ".parquet")
	split(tables, "second", ".parquet")
	e2e.Run(t, "verify", tables).Exited(1, "older than the plan")
}
