package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// RepositoryFile returns the text of a file, given its path from the repository's root.
func RepositoryFile(t testing.TB, path string) string {
	t.Helper()
	root := "."
	for depth := 0; depth < 10; depth, root = depth+1, filepath.Join(root, "..") {
		if text, err := os.ReadFile(filepath.Join(root, path)); err == nil {
			return string(text)
		}
	}
	t.Fatalf("the repository has no %s", path)
	return ""
}

// A Snippet is a fenced block of a page of the manual.
type Snippet struct{ Language, Text string }

var fencedBlock = regexp.MustCompile("(?ms)^ *```(\\w+)\n(.*?)^ *```$")

// Snippets returns a page's blocks in the given languages, in order. It ends the test if there is none.
func Snippets(t testing.TB, page string, languages ...string) (snippets []Snippet) {
	t.Helper()
	for _, match := range fencedBlock.FindAllStringSubmatch(RepositoryFile(t, page), -1) {
		if slices.Contains(languages, match[1]) {
			snippets = append(snippets, Snippet{match[1], match[2]})
		}
	}
	if len(snippets) == 0 {
		t.Fatalf("%s has no block in %q", page, languages)
	}
	return snippets
}

// Recipe returns the first shell block of a page that has the text.
func Recipe(t testing.TB, page, text string) string {
	t.Helper()
	for _, snippet := range Snippets(t, page, "sh", "console") {
		if strings.Contains(snippet.Text, text) {
			return snippet.Text
		}
	}
	t.Fatalf("%s has no block with %q", page, text)
	return ""
}

// Shell runs a script in dir, with sluice on its PATH and more in its environment. It stops at the first failure.
func Shell(t testing.TB, dir, script string, environment ...string) Outcome {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), Tool(t, "bash"), "-eu", "-c", script)
	path := filepath.Dir(Program(t)) + string(filepath.ListSeparator) + os.Getenv("PATH")
	cmd.Dir, cmd.Env = dir, slices.Concat(os.Environ(), []string{"PATH=" + path}, environment)
	return Finish(t, cmd)
}
