package planners_test

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestImportReadsWhatFastparquetWrites(t *testing.T) {
	t.Parallel()
	python, dir := needPython(t, "fastparquet, pandas, pyarrow"), t.TempDir()
	e2e.Finish(t, exec.CommandContext(t.Context(), python, "testdata/write_fastparquet.py", dir)).Succeeded()

	// A sample that any file gave another time, value or label would be no duplicate.
	out := e2e.Run(t, "import", "--dry-run", filepath.Join(dir, "*")).Succeeded()
	const want = "\n1001 samples would be saved, in 200 series, from 2027-01-03T00:00:00Z to 2027-01-03T16:40:00Z; " +
		"skipped 8008 duplicates\n"
	if !strings.HasSuffix(out.Stdout, want) || out.Stderr != "" {
		t.Errorf("import says:\n%s%s", out.Stdout, out.Stderr)
	}
}
