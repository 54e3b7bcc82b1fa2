package export

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/model/series"
)

// refreshing returns job as a refresh from a cluster with the given data, which cannot tell its lineage.
func refreshing(t *testing.T, job Job, data apitest.Data) Job {
	job.Client = newJob(t, apitest.Serve(t, apitest.Options{Data: data}), "").Client
	job.IfChanged, job.Overwrite, job.Query.Start, job.Query.End = true, true, 1, overBy
	return job
}

func filesOf(t *testing.T, job Job) []table.File {
	t.Helper()
	m, err := files.LoadManifest(files.ManifestPath(job.Out))
	if err != nil {
		t.Fatal(err)
	}
	return m.Files
}

func newAmong(now, before []table.File) int {
	return len(slices.DeleteFunc(slices.Clone(now), func(f table.File) bool { return slices.Contains(before, f) }))
}

func TestARefreshWritesOnlyTheStaleFilesOfALane(t *testing.T) {
	long.Only(t)
	t.Parallel()
	data := pastData(1200)
	job := refreshing(t, newJob(t, apitest.Serve(t, apitest.Options{}), "out.parquet"), data)
	job.partInterval = time.Nanosecond
	requireRun(t, job, data)
	if len(filesOf(t, job)) < 4 {
		t.Fatalf("the export has only %v", filesOf(t, job))
	}
	withValue := func(bits uint64) apitest.Data {
		changed := corrected(data, 600, 7)
		changed[600].Values[7] = math.Float64frombits(bits)
		return changed
	}
	job.partInterval = 0
	for _, step := range []struct {
		name    string
		data    apitest.Data
		written int
	}{
		{"nothing", data, 0},
		{"a value", corrected(data, 600, 7), 1},
		{"a NaN", withValue(series.PlainNaN), 1},
		{"a staleness marker in its place", withValue(series.StaleNaN), 1},
		{"nothing again", withValue(series.StaleNaN), 0},
		{"the first and the last series too", data[1:1199], 3},
	} {
		before := filesOf(t, job)
		requireRun(t, refreshing(t, job, step.data), step.data)
		if got := newAmong(filesOf(t, job), before); got != step.written {
			t.Errorf("%s has changed, and %d files are new: %v", step.name, got, filesOf(t, job))
		}
	}
	before := filesOf(t, job)
	if err := os.Remove(filepath.Join(job.Out, before[1].Name)); err != nil {
		t.Fatal(err)
	}
	requireRun(t, refreshing(t, job, data[1:1199]), data[1:1199])
	if got := newAmong(filesOf(t, job), before); got != 1 {
		t.Errorf("one file was missing, and %d are new", got)
	}
}

func TestFilesThatShareASeriesAreRefreshedTogether(t *testing.T) {
	t.Parallel()
	data := apitest.Generate(3, 1_500_000)
	job := newJob(t, apitest.Serve(t, apitest.Options{Data: data}), "out.parquet")
	job.Query.Start, job.partInterval = 1, time.Nanosecond
	requireRun(t, job, data)
	m, err := files.LoadManifest(files.ManifestPath(job.Out))
	if err != nil || len(m.Ranges) >= len(m.Files) {
		t.Fatalf("no series lies in two files: %+v, %v", m, err)
	}
	if isStale, err := IsStale(t.Context(), job.Client, m); isStale || err != nil {
		t.Errorf("a new export is stale: %v, %v", isStale, err)
	}
	data = corrected(data, 1, 1_400_000)
	job = refreshing(t, job, data)
	job.Query.End = series.MaxTime
	requireRun(t, job, data)
}

func TestARefreshThatIsKilledAtAnyCallIsFinishedByTheNext(t *testing.T) {
	long.Only(t)
	eachWayToPublish(t, func(t *testing.T, n night, beside string, cannotSwap bool) {
		n.after = corrected(n.before, 0, 1)
		n.first.Query.Start, n.second = 1, refreshing(t, n.second, n.after)
		for call := 0; ; call++ {
			n.begin(t, beside)
			before := filesOf(t, n.first)
			job, hit := failing(n.second, call, forEver, cannotSwap)
			_, err := Run(t.Context(), job)
			if got := n.holds(t); got != n.before.Totals() && got != n.after.Totals() && got != (series.Totals{}) {
				t.Fatalf("call %d: the run ends with %v, and the output has %+v", call, err, got)
			}
			n.second.Resume = call%2 == 0
			requireRun(t, n.second, n.after)
			if got := newAmong(filesOf(t, n.second), before); got != 1 {
				t.Fatalf("call %d: %d files are new", call, got)
			}
			if !*hit {
				return
			}
		}
	})
}

func TestNoFileOfANewExportHasTheNameOfAnOldOne(t *testing.T) {
	t.Parallel()
	data := pastData(10)
	job, used := newJob(t, apitest.Serve(t, apitest.Options{Data: data}), "out.parquet"), map[string]bool{}
	for range 3 {
		requireRun(t, job, data)
		for _, file := range filesOf(t, job) {
			if used[file.Name] {
				t.Fatalf("a reader of the earlier export would go on in this one's %s", file.Name)
			}
			used[file.Name] = true
		}
	}
}

func TestAnExportOfAnotherEngineIsComputedAgain(t *testing.T) {
	t.Parallel()
	job := refreshing(t, newJob(t, apitest.Serve(t, apitest.Options{}), "out.parquet"), pastData(3))
	job.Query.Start, job.Query.Step = overBy-time.Hour.Milliseconds(), time.Minute.Milliseconds()
	if _, err := Run(t.Context(), job); err != nil {
		t.Fatal(err)
	}
	m, err := files.LoadManifest(files.ManifestPath(job.Out))
	if err != nil || m.Input == nil || m.Input.Engine != 1 {
		t.Fatalf("the manifest is %+v, %v", m, err)
	}
	m.Ranges[0].Trailer.Checksum++ // as if the same input had given other values
	for engine, want := range map[int]bool{0: false, 1: false, 2: true} {
		m.Input.Engine = engine
		if isStale, err := IsStale(t.Context(), job.Client, m); isStale != want || err != nil {
			t.Errorf("engine %d: stale is %v, %v", engine, isStale, err)
		}
	}
}
