package knownbug

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestTheREADMENamesEveryKnownBugAndNoOther(t *testing.T) {
	project, testName := os.DirFS("../../.."), regexp.MustCompile(`\bTest[A-Z]\w+`)
	var marked []string
	err := fs.WalkDir(project, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") || strings.Contains(path, "knownbug/") {
			return err
		}
		source, err := fs.ReadFile(project, path)
		for function := range strings.SplitSeq(string(source), "\nfunc ") {
			if strings.Contains(function, "knownbug.Expect(") {
				marked = append(marked, testName.FindString(function))
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	readme, err := fs.ReadFile(project, "README.md")
	if err != nil {
		t.Fatal(err)
	}
	named := testName.FindAllString(string(readme), -1)
	for _, test := range marked {
		if !slices.Contains(named, test) {
			t.Errorf("%q is expected to fail, but is not among the README's known issues", test)
		}
	}
	for _, test := range named {
		if !slices.Contains(marked, test) {
			t.Errorf("the README has %s as a known issue, but it is not expected to fail", test)
		}
	}
}
