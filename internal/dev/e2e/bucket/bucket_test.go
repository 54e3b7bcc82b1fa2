package bucket_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestEveryFormatGoesToABucketAndBack(t *testing.T) {
	r := newRig(t)
	saved := e2e.Samples{}
	for i := range 3000 {
		saved[e2e.Point{Name: fmt.Sprint("m", i%30), Time: midnight + int64(i)*1000}] = float64(i) / 4
	}
	r.Save(saved)
	want := r.run("export", "--match", "*", "--day", "2027-01-03", "--format", "none").Succeeded().LastLine()
	for _, name := range []string{"a b+c/night", "n.arrow", "n.csv.gz", "n.ndjson", "n.native"} {
		r.exports(want, r.night("2027-01-03", name, "--split-after=0", "--parallel", "3")...)
		r.exports(want, r.night("2027-01-03", name, "--resume")...)
		r.run(r.night("2027-01-02", name)...).Exited(1, "holds data")
		r.run(r.night("2027-01-03", name, "--min-samples", "3001")...).Exited(1, "nothing is published")
		r.requireHolds(name, want)
	}
	r.run(r.night("2027-01-03", "{day}", "--in-cluster", "--parallel", "2")...).Succeeded()
	r.run(r.night("2027-01-03", "2027-01-03", "--in-cluster", "--min-series", "31")...).Exited(1, "nothing is published")
	r.run(r.night("2027-01-03", "")...).Exited(1, "no part of an export")
	r.run(r.night("2027-01-02", "empty", "--in-cluster")...).Exited(0, "the export is empty")
	r.run("verify", r.url("empty")).Succeeded()

	other := e2e.Up(t, "--shards", "1", "--leaves", "1", "--mids", "0")
	r.run("import", "--server", other.URL, r.url("2027-01-03")).Succeeded()
	other.RequireHolds(0, saved)
	for _, name := range []string{"a b+c/night", "n.arrow", "n.csv.gz", "n.ndjson", "n.native"} {
		if said := r.run("import", "--dry-run", r.url(name)).Succeeded().Stdout; !strings.Contains(said, "3000 samples") {
			t.Errorf("a dry run of %s says %s", name, said)
		}
	}
	r.run(r.night("2027-01-03", "n.native", "--server", other.URL)...).Exited(1, "another cluster")
	r.exports(want, r.night("2027-01-03", "n.native", "--server", other.URL, "--overwrite")...)
	r.run(r.night("2027-01-03", "x", "--server", other.URL, "--in-cluster")...).Exited(1, "export_to", r.endpoint+"/"+r.folder+"x/")
}

// The readings are made up here, and their sums worked out beside them.
func TestDuckDBReadsWhatTheClusterWrote(t *testing.T) {
	r := newRig(t)
	type total struct{ Rows, Sum, LastMinute float64 }
	saved, want, hourly := e2e.Samples{}, map[string]total{}, map[string]total{}
	for meter := range 40 {
		name := fmt.Sprint("kilowatts_", meter)
		for minute := range 1440 {
			value := float64(meter*minute%97) / 8
			saved[e2e.Point{Name: name, Time: midnight + int64(minute)*60_000}] = value
			want[name] = total{want[name].Rows + 1, want[name].Sum + value, float64(minute)}
			if minute%60 == 0 {
				hourly[""] = total{24, hourly[""].Sum + value, float64(minute)}
			}
		}
	}
	r.Save(saved)
	read := func(out string) (got map[string]total) {
		cmd := exec.CommandContext(t.Context(), e2e.Tool(t, "python3"), "testdata/read.py", r.store.URL, r.folder+out)
		cmd.Env = r.command().Env
		must(t, json.Unmarshal([]byte(e2e.Finish(t, cmd).Succeeded().Stdout), &got))
		return got
	}
	r.run(r.night("2027-01-03", "raw", "--in-cluster", "--parallel", "3", "--label-columns", "__name__")...).Succeeded()
	if got := read("raw"); !maps.Equal(got, want) {
		t.Errorf("DuckDB reads %v, want %v", got, want)
	}
	query := []string{"export", "--day", "2027-01-03", "--step", "1h", "--label-columns", "__name__", "--query"}
	r.run(append(query, `sum({__name__=~"kilowatts_.*"})`, "--in-cluster", "--out", r.url("sum"))...).Succeeded()
	if got := read("sum"); !maps.Equal(got, hourly) {
		t.Errorf("DuckDB reads %v, want %v", got, hourly)
	}
}

func TestPromQLInTheClusterEqualsTheReference(t *testing.T) {
	r := newRig(t, "--synthetic-series", "2000")
	tasks := func() (n float64) {
		for _, name := range []string{"root-0", "worker-0", "worker-1"} {
			n += r.Metric(name, "sluice_export_tasks_total")
		}
		return n
	}
	for query, isSplit := range map[string]bool{
		`avg_over_time(grid_active_power_kilowatts[1h]) * 2`: true, `max by (region) (grid_active_power_kilowatts)`: false,
	} {
		flags, before := []string{"--query", query, "--day", "2027-01-03", "--step", "1h"}, tasks()
		want := r.run(append([]string{"reference", "--synthetic-series", "2000"}, flags...)...).Succeeded().Stdout
		r.exports(strings.TrimSpace(want),
			append([]string{"export", "--in-cluster", "--parallel", "2", "--overwrite", "--out", r.url("q")}, flags...)...)
		if ran := tasks() - before; ran >= 8 != isSplit {
			t.Errorf("%s took %v tasks", query, ran)
		}
	}
}

func TestAMissingShardIsNamedOrFailsTheJob(t *testing.T) {
	r := newRig(t, "--synthetic-series", "500")
	r.Kill("storage-1-a")
	r.Kill("storage-1-b")
	flags := r.night("2027-01-03", "night", "--in-cluster", "--parallel", "2", "--shard-wait", "200ms")
	r.run(flags...).Exited(1, "shard_unavailable")
	r.run("verify", r.url("night")).Exited(1)
	got := r.run(append(flags, "--allow-partial")...).Exited(3, `"missing_shards":[{"shard":1,`).LastLine()
	want := r.run("export", "--match", "*", "--day", "2027-01-03", "--format", "none", "--allow-partial", "--shard-wait", "200ms")
	if verified := r.run("verify", r.url("night")).Exited(3); got != want.LastLine() || strings.TrimSpace(verified.Stdout) != got {
		t.Errorf("the trailer is %s, and the files have %s; want %s", got, verified.Stdout, want.LastLine())
	}
}

func TestServersWriteOnlyBelowTheirAddresses(t *testing.T) {
	r := newRig(t, "--secure", "--synthetic-series", "100")
	var reached atomic.Int64
	elsewhere := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { reached.Add(1) }))
	defer elsewhere.Close()
	flags := []string{"export", "--match", "*", "--day", "2027-01-03", "--in-cluster", "--out"}
	for _, out := range []string{strings.TrimSuffix(r.url(""), "/") + "-too", "s3://lake", strings.Replace(r.url("n"), "lake", "pond", 1)} {
		r.run(append(flags, out)...).Exited(1, "may not write", "export_to")
	}
	cmd := r.command(append(flags, r.url("night"))...)
	cmd.Env = append(cmd.Env, "AWS_ENDPOINT_URL_S3="+elsewhere.URL)
	e2e.Finish(t, cmd).Exited(1, "may not write")
	cmd = r.command(append(flags, r.url("night"))...)
	cmd.Env = append(cmd.Env, r.token("write"))
	e2e.Finish(t, cmd).Exited(1, "unauthorized")

	r.intercept(func(w http.ResponseWriter, request *http.Request, pass func()) {
		if isPart(request) {
			http.Redirect(w, request, elsewhere.URL+request.RequestURI, http.StatusTemporaryRedirect)
		} else {
			pass()
		}
	})
	said := r.run(append(flags, r.url("night"))...).Exited(1, "redirects are not followed").Stderr
	for _, name := range []string{"root-0", "worker-0", "worker-1"} {
		said += r.Log(name)
	}
	if reached.Load() != 0 || strings.Contains(said, "X-Amz") || !strings.Contains(said, "export task") {
		t.Errorf("%d requests went elsewhere, and the logs say:\n%s", reached.Load(), said)
	}
	r.stopIntercepting()
	r.exports(r.reference("100"), r.night("2027-01-03", "night", "--in-cluster")...)
}

// Each part is large enough to be sent in full, and the cluster's every server is a worker.
func TestTasksFitIn64MiB(t *testing.T) {
	r := newRig(t, "--secure", "--synthetic-series", "24000", "--synthetic-values", "noise", "--memory", "64MiB")
	peaks := r.WatchMemory()
	want := r.reference("24000", "--synthetic-values", "noise")
	flags := []string{"--in-cluster", "--parallel", "3", "--label-columns", "feeder,device,region"}
	rival := r.start(r.night("2027-01-03", "rival", flags...)...)
	r.exports(want, r.night("2027-01-03", "night", flags...)...)
	if status, said := rival.finish(); status != 0 {
		t.Errorf("the second job exits with %d:\n%s", status, said)
	}
	r.RequireAlive()
	r.AwaitIdle()
	for role, usage := range peaks() {
		t.Logf("a %s held %d MiB", role, usage.Held()>>20)
	}
}

func TestATasksWarningIsSaidOnceEvenWhenQuiet(t *testing.T) {
	r := newRig(t)
	quarterHours := e2e.Samples{}
	for i := range int64(20 * 96) {
		quarterHours[e2e.Point{Name: fmt.Sprint("m", i%20), Time: midnight + 400_000 + i/20*900_000}] = 1
	}
	r.Save(quarterHours)
	out := r.run(r.night("2027-01-03", "night", "--in-cluster", "--parallel", "2", "--step", "5m", "--quiet")...)
	if strings.Count(out.Succeeded().Stderr, "\n") != 1 || !strings.Contains(out.Stderr, "--lookback") {
		t.Errorf("the job says %s", out.Stderr)
	}
}
