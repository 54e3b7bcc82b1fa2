package planners_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// needPython skips the test unless python3 has the modules. In CI the test goes on, and fails.
func needPython(t *testing.T, modules string) (python string) {
	python = e2e.Tool(t, "python3")
	out, err := exec.CommandContext(t.Context(), python, "-c", "import "+modules).CombinedOutput()
	if err != nil && os.Getenv("CI") == "" {
		t.Skipf("python3 lacks one of %s: %s", modules, out)
	}
	return python
}

func TestThePlannersPageRunsFromTopToBottom(t *testing.T) {
	t.Parallel()
	needPython(t, "duckdb, pandas, polars, pyarrow")
	const border = "=== an answer ==="
	var script strings.Builder
	for _, snippet := range e2e.Snippets(t, "docs/planners.md", "sh", "sql", "python") {
		program := snippet.Text
		switch snippet.Language {
		case "sh":
			script.WriteString(program)
			continue
		case "sql":
			program = fmt.Sprintf("import duckdb\nprint(duckdb.sql(%q))\n", program)
		}
		fmt.Fprintf(&script, "echo '%s'\npython3 - <<'END'\n%sEND\n", border, program)
	}
	dir := t.TempDir()
	check(t, os.Symlink(e2e.New(t).Dir, filepath.Join(dir, "cluster"))) // so that it is stopped after a failure too
	out := e2e.Shell(t, dir, script.String()).Succeeded().Stdout

	var answers []string
	for _, text := range strings.Split(out, border)[1:] {
		var answer []string
		for _, row := range regexp.MustCompile(`(fdr-\d+)\D+(\d+)\.0`).FindAllStringSubmatch(text, -1) {
			answer = append(answer, row[1]+"="+row[2])
		}
		answers = append(answers, strings.Join(answer, " "))
	}
	agree := len(answers) == 3 && len(slices.Compact(answers)) == 1 && strings.Count(answers[0], "=") == 3
	if !agree || !strings.Contains(out, "the highest of") {
		t.Errorf("the page prints:\n%s", out)
	}
}
