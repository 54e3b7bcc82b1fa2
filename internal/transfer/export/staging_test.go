package export

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/gofrs/flock"

	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/format/files"
)

func TestReadersOfATreeFindNothingUnfinished(t *testing.T) {
	data := apitest.Generate(1200, 5000)
	job := interrupt(t, apitest.Options{Data: data}, "out.parquet", 1)
	parts := 0
	err := fs.WalkDir(os.DirFS(job.Out+files.UnfinishedSuffix), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		if strings.HasSuffix(path, ".parquet") || !strings.HasPrefix(path, "_") {
			t.Errorf("DuckDB or pyarrow would read %s", path)
		}
		parts += strings.Count(path, "part-")
		return nil
	})
	if err != nil || parts == 0 {
		t.Fatalf("found %d parts: %v", parts, err)
	}
	if _, err := files.Find(t.Context(), []string{filepath.Dir(job.Out)}); err == nil {
		t.Error("import would take the folder")
	}
}

// The run ends as if it had died just before it removed its staging folder, which then holds the earlier export.
func TestAReaderOfATreeCountsNoRowTwiceWhileAFolderIsReplaced(t *testing.T) {
	data := apitest.Generate(5, 10)
	for _, beside := range []string{"", "_SUCCESS"} {
		job := newJob(t, apitest.Serve(t, apitest.Options{Data: data}), "out.parquet")
		requireRun(t, job, data)
		if beside != "" {
			write(t, filepath.Join(job.Out, beside), nil)
		}
		job.Notify = func(string) {}
		r := newRun(job, format{})
		var err error
		if r.format, err = job.check(); err == nil {
			r.destination, err = openStaging(job, r.format, &r.checkpoint)
		}
		if err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(r.produce(t.Context()), r.destination.close(true)); err != nil {
			t.Fatal(err)
		}

		tree := filepath.Dir(job.Out)
		if whole, damaged := countParquet(t, tree, "*/*", "*/*/*", "*/*/*/*"); whole > 1 && damaged == 0 {
			t.Errorf("beside %q, **/*.parquet reads %d copies", beside, whole)
		}
		if whole, damaged := countParquet(t, tree, "*/*"); whole != 1 || damaged > 0 {
			t.Errorf("beside %q, */*.parquet has %d whole files and %d others", beside, whole, damaged)
		}
		if requireRun(t, job, data); exists(job.Out + files.UnfinishedSuffix) {
			t.Error("the next run leaves the staging folder")
		}
	}
}

func countParquet(t *testing.T, dir string, patterns ...string) (whole, damaged int) {
	for _, pattern := range patterns {
		paths, _ := filepath.Glob(filepath.Join(dir, pattern+".parquet")) // the patterns are sound
		for _, path := range paths {
			content, err := os.ReadFile(path)
			switch {
			case errors.Is(err, syscall.EISDIR):
			case err != nil:
				t.Fatal(err)
			case bytes.HasSuffix(content, []byte("PAR1")):
				whole++
			default:
				damaged++
			}
		}
	}
	return whole, damaged
}

func TestTheStagingFolderOfAnEarlierReleaseIsResumed(t *testing.T) {
	data := apitest.Generate(120, 5000)
	job := interrupt(t, apitest.Options{Data: data}, "out.native", 1)
	dir := job.Out + files.UnfinishedSuffix
	for _, name := range []string{"lock", "checkpoint.json", "data"} {
		if err := os.Rename(filepath.Join(dir, "_"+name), filepath.Join(dir, name)); err != nil {
			t.Fatal(err)
		}
	}
	running := flock.New(filepath.Join(dir, "lock"))
	if err := running.Lock(); err != nil {
		t.Fatal(err)
	}
	if _, err := Run(t.Context(), job); err == nil || !strings.Contains(err.Error(), "another export") {
		t.Errorf("beside a run of that release, got %v", err)
	}
	running.Close()

	var notices string
	job.Notify = func(message string) { notices += message }
	if requireRun(t, job, data); !strings.Contains(notices, "going on after") {
		t.Errorf("the notices are %q", notices)
	}
}

func TestASchedulersMarkerStays(t *testing.T) {
	data := apitest.Generate(5, 10)
	job := newJob(t, apitest.Serve(t, apitest.Options{Data: data[1:]}), "out.parquet")
	requireRun(t, job, data[1:])
	marker := filepath.Join(job.Out, "_SUCCESS")
	write(t, marker, nil)
	job.Client = newJob(t, apitest.Serve(t, apitest.Options{Data: data}), "").Client
	if requireRun(t, job, data); !exists(marker) {
		t.Error("the marker is gone")
	}
}
