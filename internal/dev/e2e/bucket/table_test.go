package bucket_test

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/s3test"
)

const dayMillis = 24 * 60 * 60 * 1000

// A tableReader is a Python process with pyiceberg and Polars, which reaches the store directly.
type tableReader struct {
	t      *testing.T
	asking io.Writer
	rows   *json.Decoder
	stop   func() (stderr string)
}

func (r *rig) icebergPython(args ...string) *exec.Cmd {
	python := e2e.Tool(r.t, cmp.Or(os.Getenv("SLUICE_TEST_ICEBERG_PYTHON"), "python3"))
	if out, err := exec.CommandContext(r.t.Context(), python, "-c", "import pyiceberg, polars").CombinedOutput(); err != nil {
		e2e.Lacks(r.t, "%s, or $SLUICE_TEST_ICEBERG_PYTHON: %s", python, out)
	}
	cmd := exec.CommandContext(r.t.Context(), python, args...)
	cmd.Env = append(s3test.Environment(r.store.URL), "PYTHONDONTWRITEBYTECODE=1", "POLARS_MAX_THREADS=2")
	return cmd
}

func (r *rig) newTableReader() *tableReader {
	cmd := r.icebergPython("testdata/tables.py")
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	in, err := cmd.StdinPipe()
	must(r.t, err)
	out, err := cmd.StdoutPipe()
	must(r.t, err)
	must(r.t, cmd.Start())
	reader := &tableReader{t: r.t, asking: in, rows: json.NewDecoder(out), stop: func() string {
		_ = cmd.Wait() // its standard error says more
		return stderr.String()
	}}
	r.t.Cleanup(func() { reader.stop() })
	return reader
}

type tableRow struct {
	e2e.Point
	Night string
	ID    int64
	Value float64
}

func (r *tableReader) read(path string) (rows []tableRow) {
	r.t.Helper()
	fmt.Fprintln(r.asking, path)
	if err := r.rows.Decode(&rows); err != nil {
		r.t.Fatalf("reading %s: %v\n%s", path, err, r.stop())
	}
	return rows
}

// samples also checks that no sample comes twice, and that each has its own night in UTC.
func (r *tableReader) samples(path string) e2e.Samples {
	r.t.Helper()
	all := e2e.Samples{}
	for _, row := range r.read(path) {
		if _, twice := all[row.Point]; twice || row.Night != time.UnixMilli(row.Time).UTC().Format(time.DateOnly) {
			r.t.Fatalf("%s has %+v twice, or in the wrong night", path, row)
		}
		all[row.Point] = row.Value
	}
	return all
}

// requireHolds checks a table of samples, and that the table of series has each night's series of it once.
func (r *tableReader) requireHolds(samples, series string, want e2e.Samples) {
	r.t.Helper()
	must(r.t, r.samples(samples).Diff(want))
	listed := make(map[tableRow]int)
	for _, row := range r.read(samples) {
		row.Time, row.Value = 0, 0
		listed[row] = 0
	}
	rows := r.read(series)
	for _, row := range rows {
		listed[row]++
	}
	if len(rows) != len(listed) || slices.Contains(slices.Collect(maps.Values(listed)), 0) {
		r.t.Fatalf("%s lists the series so often: %v", series, listed)
	}
}

// twoDays returns uneven readings of 2027-01-02 and 2027-01-03.
func twoDays() e2e.Samples {
	all := e2e.Samples{}
	for meter := range 6 {
		for i := range int64(20) {
			all[e2e.Point{Name: fmt.Sprint("kw", meter), Time: midnight - dayMillis + i*dayMillis/10 + i*i}] = float64(meter) + float64(i)/8
		}
	}
	return all
}

func tableJob(out, samples, series string, more ...string) []string {
	return append([]string{
		"export", "--match", "*", "--day", "2027-01-03", "--if-changed", "--label-columns", "__name__",
		"--out", out + "/{day}", "--table", samples, "--series-out", series,
	}, more...)
}

func TestTablesFollowTheClusterWhereverTheyLie(t *testing.T) {
	r := newRig(t)
	reader, dir, held := r.newTableReader(), t.TempDir(), twoDays()
	r.Save(held)
	local := func(name string) string { return filepath.Join(dir, name) }
	jobs := []struct {
		out, table string
		more       []string
	}{
		{local("a"), local("a table"), nil},
		{local("b"), r.url("b-table"), []string{"--split-after=0", "--parallel", "3"}},
		{r.url("c"), local("c-table"), nil},
		{r.url("d +ø"), r.url("d-table"), []string{"--in-cluster"}},
	}
	for round := range 3 {
		switch round {
		case 1:
			late := e2e.Samples{{Name: "kw2", Time: midnight - 1}: -1, {Name: "new", Time: midnight}: 7}
			r.Save(late)
			held = held.With(late)
		case 2:
			r.Sluice("delete", "--match", "kw4", "--day", "2027-01-03", "--yes").Succeeded()
			held = held.Only(func(p e2e.Point) bool { return p.Name != "kw4" || p.Time < midnight })
		}
		for _, job := range jobs {
			// The third day is empty.
			r.run(tableJob(job.out, job.table, job.table+"-series", append(job.more, "--last", "3")...)...).Succeeded()
			reader.requireHolds(job.table, job.table+"-series", held)
		}
	}

	// Nights that are fresh go into a table that lacks them, and are not written again.
	before, err := os.ReadFile(local("a/2027-01-03/_manifest.json"))
	must(t, err)
	r.run(tableJob(local("a"), local("again"), local("again-series"), "--last", "2")...).Exited(0, "is fresh")
	reader.requireHolds(local("again"), local("again-series"), held)
	if after, _ := os.ReadFile(local("a/2027-01-03/_manifest.json")); !bytes.Equal(before, after) {
		t.Error("a fresh night was written again")
	}

	dataFiles := func() int {
		paths, err := filepath.Glob(local("a table/data/*/*"))
		must(t, err)
		return len(paths)
	}
	kept := dataFiles()
	r.run(tableJob(local("a"), local("a table"), local("a table-series"), "--table-keep", "0")...).Succeeded()
	reader.requireHolds(local("a table"), local("a table-series"), held)
	if current, _ := filepath.Glob(local("a/2027-01-0[23]/*.parquet")); kept <= len(current) || dataFiles() != len(current) {
		t.Errorf("the table had %d files, and after the expiry %d; its nights have %d", kept, dataFiles(), len(current))
	}
}

func TestAJobThatIsKilledAtAnyStepLeavesWholeNights(t *testing.T) {
	r := newRig(t)
	reader, held, samples, series := r.newTableReader(), twoDays(), r.url("table"), r.url("table-series")
	r.Save(held)
	job := tableJob(r.url("nights"), samples, series, "--in-cluster", "--table-keep", "0")
	r.run(append(job, "--last", "2")...).Succeeded()
	changesTable := func(request *http.Request) bool {
		return strings.Contains(request.URL.Path, "/table") && request.Method != http.MethodGet && request.Method != http.MethodHead
	}
	for step := 0; ; step++ {
		old, late := held, e2e.Samples{{Name: fmt.Sprint("late", step), Time: midnight + 5}: 1, {Name: "kw0", Time: midnight + 1000 + int64(step)}: 2}
		r.Save(late)
		held = held.With(late)
		trap := r.trap(step, changesTable)
		running := r.start(job...)
		if !trap.catches(running) {
			if status, stderr := running.finish(); status != 0 || step < 15 {
				t.Fatalf("a job of %d steps exits with %d:\n%s", step, status, stderr)
			}
			break
		}
		must(t, running.Process.Kill())
		running.finish()
		if found := reader.samples(samples); found.Diff(old) != nil && found.Diff(held) != nil {
			t.Fatalf("step %d leaves neither night: %v", step, found.Diff(held))
		}
		if step%2 == 0 { // or else the request arrives only after the next run
			trap.release()
			<-trap.released
		}
		r.stopIntercepting()
		r.run(job...).Succeeded()
		trap.release()
		<-trap.released
		reader.requireHolds(samples, series, held)
	}
	reader.requireHolds(samples, series, held)
}

func TestJobsAtOnceAllCommit(t *testing.T) {
	r := newRig(t)
	reader, held := r.newTableReader(), e2e.Samples{}
	for day := range int64(6) {
		held[e2e.Point{Name: "kw", Time: midnight - day*dayMillis}] = float64(day)
	}
	r.Save(held)
	for _, table := range []string{r.url("table"), filepath.Join(t.TempDir(), "table")} {
		var jobs []*background
		for range 3 { // each has its own --out, and so all run to the end
			jobs = append(jobs, r.start(tableJob(t.TempDir(), table, table+"-series", "--last", "6")...))
		}
		for _, job := range jobs {
			if status, stderr := job.finish(); status != 0 || strings.Contains(stderr, "warning") {
				t.Fatalf("a job exits with %d:\n%s", status, stderr)
			}
		}
		reader.requireHolds(table, table+"-series", held)
	}
}

func TestTheManualsTable(t *testing.T) {
	r := newRig(t)
	r.Save(e2e.Samples{{Name: "kw", Time: midnight - 1}: 3, {Name: "kw", Time: midnight}: 5, {Name: "kw", Time: midnight + 1}: 4})
	job := strings.Replace(e2e.Recipe(t, "docs/lake.md", "--table"), "yesterday", "2027-01-03", 1)
	for _, lake := range []string{"LAKE=" + r.url("lake"), "LAKE=" + t.TempDir()} {
		e2e.Shell(t, t.TempDir(), job, append(r.environment, lake)...).Succeeded()
		r.run("verify", strings.TrimPrefix(lake, "LAKE=")).Succeeded()
		recipe := r.icebergPython("-c", e2e.Snippets(t, "docs/lake.md", "python")[0].Text)
		recipe.Env = append(recipe.Env, lake)
		const want = "2 [(datetime.date(2027, 1, 2), 3.0), (datetime.date(2027, 1, 3), 5.0)]\n"
		if got := e2e.Finish(t, recipe).Succeeded().Stdout; got != want {
			t.Errorf("with %s the recipe prints %q, want %q", lake, got, want)
		}
	}
}

func TestTheStoreCopiesALargeFileIntoTheTable(t *testing.T) {
	r := newRig(t)
	reader, held := r.newTableReader(), e2e.Samples{}
	for i := range int64(900) { // their random names make the file larger than the least part
		var name strings.Builder
		for range 300 {
			name.WriteString(rand.Text())
		}
		held[e2e.Point{Name: "kw" + name.String(), Time: midnight + i}] = 1
	}
	for part := range int64(9) {
		r.Save(held.Only(func(p e2e.Point) bool { return p.Time%9 == part }))
	}
	var copies atomic.Int64
	r.intercept(func(_ http.ResponseWriter, request *http.Request, pass func()) {
		if request.Header.Get("X-Amz-Copy-Source") != "" {
			copies.Add(1)
		}
		pass()
	})
	r.run(tableJob(r.url("nights +ø"), r.url("table"), r.url("series"))...).Succeeded()
	if must(t, reader.samples(r.url("table")).Diff(held)); copies.Load() == 0 {
		t.Error("the file has passed through the client")
	}
}
