package ospath_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"kestrelgrid.example/sluice/internal/base/ospath"
)

func TestAbsGoesUpFromWhereALinkLeads(t *testing.T) {
	dir, err := filepath.EvalSymlinks(t.TempDir())
	if err := errors.Join(err, os.MkdirAll(dir+"/data/job", 0o755), os.Symlink("data/job", dir+"/link")); err != nil {
		t.Fatal(err)
	}
	t.Chdir(dir + "/link")
	for path, want := range map[string]string{
		"night":                 "/link/night",
		"./night//":             "/link/night",
		"../night":              "/data/night",
		"../../link/../night":   "/data/night",
		dir + "/link/../night":  "/data/night",
		dir + "/data/../link/.": "/link",
	} {
		if got, err := ospath.Abs(path); got != dir+want || err != nil {
			t.Errorf("Abs(%q) = %q, %v; want %q", path, got, err, dir+want)
		}
	}
	if got, err := ospath.Abs("missing/../night"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a path through a missing folder gives %q, %v", got, err)
	}
	if !ospath.Same(".", "../job") || ospath.Same(".", "..") || ospath.Same("missing", "absent") {
		t.Error("Same does not follow the files")
	}
}
