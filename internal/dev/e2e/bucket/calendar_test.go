package bucket_test

import (
	"net/http"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/native"
)

const zone = "Africa/Casablanca"

// rigOfManyCalendars gives each query server other rules for the zone. Only those of leaf-1 and worker-1 ever change the clocks.
func rigOfManyCalendars(t *testing.T) (r *rig, roots []string) {
	r = newRig(t, "--roots", "2", "--mids", "1", "--synthetic-series", "40")
	for i, name := range []string{"root-0", "root-1", "mid-0", "leaf-0", "worker-0"} {
		r.RestartWith(name, e2e.Program(t), e2e.Tzdata(t, zone, uint32(2+i)))
	}
	r.AwaitReady()
	return r, []string{r.Node("root-0").URL, r.Node("root-1").URL}
}

func TestAnExportFollowsItsClientsCalendarOnEveryServer(t *testing.T) {
	r, roots := rigOfManyCalendars(t)
	r.environment = append(r.environment, "SLUICE_SERVER="+strings.Join(roots, ","))
	days := []string{"--start", "2026-03-20", "--end", "2026-03-24", "--tz", zone} // its clocks change on the 22nd
	const all = `{source="synthetic"}`
	for _, job := range [][]string{
		{"--match", all, "--step", "1d", "--agg", "sum"},
		{"--query", all + " offset 1d", "--step", "6h"},
		{"--query", "sum(sum_over_time(" + all + "[1d]) * (time() + 1))", "--step", "1d"},
		{"--query", "topk(1 + time() % 2, max_over_time(" + all + "[1d:1h]))", "--step", "1d"},
	} {
		job = append(job, days...)
		want := strings.TrimSpace(r.run(append([]string{"reference", "--synthetic-series", "40"}, job...)...).Succeeded().Stdout)
		for _, way := range [][]string{{"--parallel", "4"}, {"--parallel", "4", "--in-cluster"}} {
			r.exports(want, slices.Concat([]string{"export", "--overwrite", "--out", r.url("days")}, job, way)...)
		}
	}
}

func TestThePartsOfAJobFollowOneCalendar(t *testing.T) {
	r, dir := newRig(t, "--synthetic-series", "40"), t.TempDir()
	job := []string{"--match", "*", "--step", "1d", "--agg", "avg", "--tz", zone,
		"--start", "2026-03-20T00:00:00Z", "--end", "2026-03-24T00:00:00Z"}
	want := r.run(append([]string{"export", "--format", "none"}, job...)...).Succeeded().LastLine()
	plan, parts := filepath.Join(dir, "plan.json"), []string{filepath.Join(dir, "0"), filepath.Join(dir, "1")}
	r.run(append([]string{"export", "--plan", plan, "--parts", "2"}, job...)...).Succeeded()
	r.run("export", "--plan", plan, "--part", "0", "--out", parts[0]).Succeeded()
	border := `{"__name__":"h"}`
	byHand := []string{filepath.Join(dir, "first"), filepath.Join(dir, "rest")}
	r.run(append([]string{"export", "--through", border, "--out", byHand[0]}, job...)...).Succeeded()

	r.environment = append(r.environment, e2e.Tzdata(t, zone, 5))
	r.run("export", "--plan", plan, "--part", "1", "--out", parts[1]).Succeeded()
	if got := strings.TrimSpace(r.run("verify", parts[0], parts[1]).Succeeded().Stdout); got != want {
		t.Errorf("the parts hold %s, want %s", got, want)
	}
	r.run(append([]string{"export", "--after", border, "--out", byHand[1]}, job...)...).Succeeded()
	r.run("verify", byHand[0], byHand[1]).Exited(1, "different releases of tzdata")
}

func TestAnHTTPExportFollowsItsRootsCalendarAndResumesOnlyThere(t *testing.T) {
	r, roots := rigOfManyCalendars(t)
	form := url.Values{
		"match[]": {"*"}, "start": {"2026-03-20T00:00:00Z"}, "end": {"2026-03-24T00:00:00Z"},
		"step": {"1d"}, "agg": {"avg"}, "tz": {zone},
	}
	ask := func(root string) e2e.Reply { return e2e.Post(t, root+"/api/v1/export?"+form.Encode(), nil, nil) }
	first := ask(roots[0])
	want := r.run("reference", "--synthetic-series", "40", "--match", "*", "--step", "1d", "--agg", "avg",
		"--start", form.Get("start"), "--end", form.Get("end")).Succeeded().Stdout // root-0's clocks never change
	if !strings.HasSuffix(first.Text, want) {
		t.Errorf("the export ends with %s, want %s", first.Text[max(len(first.Text)-200, 0):], want)
	}
	form.Set("tz_digest", first.Header.Get(native.ZoneHeader))
	if again := ask(roots[0]); again.Text != first.Text {
		t.Errorf("the same root now answers %.200s", again.Text)
	}
	if other := ask(roots[1]); other.Status != http.StatusServiceUnavailable || !strings.Contains(other.Text, "tzdata") {
		t.Errorf("the other root answers %d: %.200s", other.Status, other.Text)
	}
}

// Nothing else in the second request says which root answered the first.
func TestAPlainExportThatResumesWithoutADigestFollowsOneCalendar(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0", "--synthetic-series", "40")
	form := url.Values{
		"match[]": {"*"}, "start": {"2026-03-20T00:00:00Z"}, "end": {"2026-03-24T00:00:00Z"},
		"step": {"1d"}, "agg": {"avg"}, "tz": {zone},
	}
	ask := func() e2e.Reply { return e2e.Post(t, c.URL+"/api/v1/export?"+form.Encode(), nil, nil) }
	first := ask()
	form.Set("after", `{"__name__":"a"}`)
	if rest := ask(); rest.Status != http.StatusBadRequest || !strings.Contains(rest.Text, "add tz_digest") {
		t.Errorf("without the digest, the rest is %d %.300s", rest.Status, rest.Text)
	}
	form.Set("tz_digest", first.Header.Get(native.ZoneHeader))
	if rest := ask(); rest.Status != http.StatusOK || rest.Text != first.Text {
		t.Errorf("with the digest, the rest is %d %.300s", rest.Status, rest.Text)
	}
	form.Del("tz_digest")
	form.Set("tz", "UTC")
	if rest := ask(); rest.Status != http.StatusOK {
		t.Errorf("in UTC, the rest is %d %.300s", rest.Status, rest.Text)
	}
}
