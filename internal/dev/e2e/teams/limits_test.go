package teams_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/link/auth"
)

func manySeries(prefix string, count int, at int64) e2e.Samples {
	samples := e2e.Samples{}
	for i := range count {
		samples[e2e.Point{Name: fmt.Sprint(prefix, i), Time: at}] = 1
	}
	return samples
}

func TestRightsAndNames(t *testing.T) {
	r := up(t)
	secrets := map[string]string{}
	for _, right := range []string{"read", "write", "correct", "admin"} {
		secrets[right] = r.add("may-"+right, right)
	}
	for _, route := range []struct {
		path, right string
		samples     e2e.Samples
	}{
		{writePath, "write", manySeries("kw", 3, 1000)},
		{"/api/v1/admin/replace", "correct", manySeries("kw", 1, 1000)},
		{"/api/v1/admin/tsdb/delete_series?match[]=none", "admin", e2e.Samples{}},
		{"/api/v1/export?match[]=kw0&start=0&end=2", "read", nil},
		{"/api/v1/status/tsdb", "read", nil},
		{"/api/v1/status", "admin", nil},
	} {
		for _, right := range []string{"read", "write", "correct", "admin"} {
			reply := r.send(secrets[right], r.URL+route.path, route.samples)
			if may := right == route.right || right == "admin"; may && reply.Status/100 != 2 || !may && reply.Status != http.StatusUnauthorized {
				t.Errorf("%s with the right %s: %v", route.path, right, reply)
			}
		}
	}
	r.requireIn(r.as(r.admin, "status").Succeeded().Stdout, "may-write 0 0 3 3", "may-correct 0 1 0 0", "may-read 1 0 0 0")
	r.requireIn(r.send(r.admin, r.URL+"/metrics", nil).Text, `sluice_token_new_series_total{token="may-write"} 3`,
		`sluice_token_edits_total{token="may-admin"} 2`, `sluice_token_exports_total{token="may-read"} 1`)
	for _, line := range []string{`replaces samples.* token=may-correct`, `deletes samples.* token=may-admin`, `msg=export .* token=may-read`} {
		if !regexp.MustCompile(line).MatchString(r.Log("root-0")) {
			t.Errorf("the log has no line with %s", line)
		}
	}

	correction := filepath.Join(t.TempDir(), "correction.ndjson")
	r.must(os.WriteFile(correction, []byte(`{"metric":{"__name__":"kw0"},"timestamps":[1767225600000],"values":[7]}`+"\n"), 0o600))
	r.as(secrets["correct"], "import", "--replace", "--unchecked", correction).Succeeded()
	r.as(secrets["correct"], "token", "add", "more", "--can", "admin").Exited(1, "may-correct can only correct")
	r.as(r.admin, "token", "add", "may-read", "--can", "read").Exited(1, "exists")
	r.revoke("may-reed").Exited(1, "no token")
	r.revoke(secrets["read"]).Exited(1, "not its secret")
	r.requireIn(r.as(secrets["admin"], "token", "list").Succeeded().Stdout, "may-correct correct none none")
	for _, secret := range secrets {
		e2e.Shell(t, r.Dir, `! grep -r "$SECRET" .`, "SECRET="+secret).Succeeded()
	}
}

func TestTheManualsCommands(t *testing.T) {
	r := up(t)
	out := e2e.Shell(t, t.TempDir(), e2e.Recipe(t, "docs/teams.md", "token add"), r.environment(r.admin)...).Succeeded()
	r.requireIn(out.Stdout, "metering correct,write 500000 none", "planning read none 2", "planning is revoked")
}

func TestAFloodOfSeriesIsStoppedAndNamed(t *testing.T) {
	r := up(t, "--shards", "2")
	sender := r.startPrometheus(r.add("prometheus", "write", "--max-new-series", "10000"))
	awaitLoad := r.load(r.add("steady", "read,write"))
	flooder := r.add("flooder", "write,correct", "--max-new-series", "1000")
	flood := func(path string, samples e2e.Samples, status int, phrases ...string) {
		t.Helper()
		reply := r.send(flooder, r.URL+path, samples)
		if r.requireIn(reply.Text, phrases...); reply.Status != status {
			t.Fatalf("got %v, want %d", reply, status)
		}
	}
	flood(writePath, manySeries("known", 100, 0), http.StatusNoContent)
	for round, saved := range []string{"1000", "100", "100"} {
		samples := manySeries("known", 100, int64(1+round)).With(manySeries(fmt.Sprint("flood", round, "_"), 5000, 0))
		flood(writePath, samples, http.StatusBadRequest, saved+" samples were saved", "flooder is at its limit of 1000")
		awaitLoad()
	}
	flood("/api/v1/admin/replace", manySeries("flood", 10, 0), http.StatusBadRequest, "0 samples were saved")
	r.requireIn(r.send(r.admin, r.URL+`/api/v1/count?start=0&end=1&match[]={__name__=~"known.*"}`, nil).Text, `"series":100,"samples":400,`)
	r.requireIn(r.send(r.admin, r.URL+`/api/v1/status/tsdb?match[]={__name__=~"flood.*"}`, nil).Text, `"numSeries":900,`)

	id := r.idOf("flooder") // this Prometheus scrapes without a token
	e2e.Eventually(t, func() error {
		firing := r.result(sender.url, `count by (token) (ALERTS{alertname="SluiceSenderAtLimit",alertstate="firing"})`, time.Now())
		if !strings.Contains(firing, "token:"+id) || strings.Count(firing, "token:") > 1 {
			return fmt.Errorf("the alert fires for %s", firing)
		}
		return nil
	})
	sender.awaitDelivery()
	r.as(r.admin, "token", "limit", "flooder", "--max-new-series", "1010").Succeeded()
	flood(writePath, manySeries("wanted", 10, 0), http.StatusNoContent)
}

func TestLargeQueriesAreLimitedAndEndWithTheirToken(t *testing.T) {
	r := up(t, "--synthetic-series", "20000")
	planner := r.add("planner", "read", "--max-exports", "1")
	const all = `{source="synthetic"}`
	const large = "/api/v1/export?start=2026-01-01T00:00:00Z&end=2026-01-02T00:00:00Z&match[]=" + all
	out := r.as(planner, "export", "--match", all, "--day", "2026-01-01", "--parallel", "4", "--split-after", "0",
		"--out", filepath.Join(t.TempDir(), "day")).Succeeded()
	if r.Metric("root-0", "sluice_token_exports_total") < 4 || r.Metric("root-0", "sluice_token_refused_exports_total") > 0 {
		t.Errorf("the lanes of one export were not run as one query:\n%s", out.Stderr)
	}

	night := *r
	night.job = "night"
	hold := func(secret string) io.ReadCloser {
		response, err := night.open(secret, r.URL+large, nil)
		if r.must(err); response.StatusCode != http.StatusOK {
			t.Fatal(response.Status)
		}
		return response.Body
	}
	running := hold(planner)
	defer running.Close()
	defer hold(planner).Close()
	defer hold(planner).Close()
	fourth, err := night.open(planner, r.URL+large, nil)
	r.must(err)
	if fourth.Body.Close(); fourth.StatusCode != http.StatusTooManyRequests {
		t.Errorf("a job's fourth export of the same series gets %s", fourth.Status)
	}
	defer hold(r.add("other", "read", "--max-exports", "1")).Close()
	for _, path := range []string{large, "/api/v1/query?time=2026-01-01T00:00:00Z&query=" + all} {
		if reply := r.send(planner, r.URL+path, nil); reply.Status != http.StatusTooManyRequests || !strings.Contains(reply.Text, "planner") {
			t.Errorf("%s: got %d %.200s", path, reply.Status, reply.Text)
		}
	}
	r.await(planner, r.URL+smallRead, http.StatusTooManyRequests, http.StatusOK) // on a busy machine, no query is small
	r.requireIn(r.as(r.admin, "status").Succeeded().Stdout, "root-0 planner 127.0.0.1")

	r.revoke("planner").Succeeded()
	if _, err := io.Copy(io.Discard, running); err == nil {
		t.Error("the export of a revoked token has ended well")
	}
	r.requireIn(r.Log("root-0"), "the token planner has been revoked")
}

func TestCardinalityOnASmallServer(t *testing.T) {
	r := up(t, "--memory", "64MiB")
	writer := r.read(auth.TokenFile(auth.Writer))
	for batch := range 20 {
		if reply := r.send(writer, r.URL+writePath, manySeries(fmt.Sprint("m", batch, "_"), 5000, 0)); reply.Status != http.StatusNoContent {
			t.Fatal(reply)
		}
	}
	r.requireIn(r.send(r.admin, r.URL+"/api/v1/status/tsdb", nil).Text, `"headStats":{"numSeries":100000,"numLabelPairs":100000}`,
		`"labelValueCountByLabelName":[{"name":"__name__","value":100000}]`, "the lists may lack")
	r.requireIn(r.send(r.admin, r.URL+"/api/v1/status/tsdb?limit=0", nil).Text, `"errorType":"bad_data"`)
	r.requireIn(r.as(r.admin, "status").Succeeded().Stdout, "grants:write 0 0 100,000")
	r.AwaitIdle("root-0")
	r.RequireAlive()
}
