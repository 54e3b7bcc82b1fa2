package sites_test

import (
	"fmt"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// meters is 40 series with one sample each, at a time in seconds. Its sum is 40.
func meters(at int64) e2e.Samples {
	samples := e2e.Samples{}
	for i := range 40 {
		samples[e2e.Point{Name: fmt.Sprint("meter_", i), Time: at * 1000}] = 1
	}
	return samples
}

// ask returns the first root's answer to a form.
func ask(t *testing.T, c *e2e.Cluster, path string, parameters ...string) e2e.Reply {
	t.Helper()
	values := url.Values{}
	for _, parameter := range parameters {
		name, value, _ := strings.Cut(parameter, "=")
		values.Add(name, value)
	}
	return e2e.Post(t, c.URL+path, http.Header{"Content-Type": {"application/x-www-form-urlencoded"}}, []byte(values.Encode()))
}

func requireReply(t *testing.T, reply e2e.Reply, status int, missing, unconfirmed string, phrases ...string) {
	t.Helper()
	isRight := reply.Status == status && reply.Header.Get("X-Sluice-Missing-Shards") == missing &&
		reply.Header.Get("X-Sluice-Unconfirmed-Shards") == unconfirmed && strings.Contains(reply.Text, "no quorum") == (missing+unconfirmed != "")
	for _, phrase := range phrases {
		isRight = isRight && strings.Contains(reply.Text, phrase)
	}
	if !isRight {
		t.Fatalf("want %d, shards %q missing and %q unconfirmed, and %q; got %+v", status, missing, unconfirmed, phrases, reply)
	}
}

const allMeters = `{__name__=~"meter_.+"}`

func TestHistoryIsReadFromOneSiteAfterABlackout(t *testing.T) {
	c := e2e.Up(t, "--sites", "a,b,c", "--shards", "2", "--leaves", "3", "--mids", "0")
	saved, dir := meters(1000), t.TempDir()
	c.Save(saved)
	export := func(flags ...string) e2e.Outcome {
		return c.Sluice("export", append([]string{"--match", allMeters, "--start", "1", "--end", "2000", "--shard-wait", "200ms"}, flags...)...)
	}
	whole := filepath.Join(dir, "whole")
	export("--out", whole).Succeeded()
	sum := []string{"query=sum(" + allMeters + ")", "time=1000", "shard_wait=0.2"}
	requireReply(t, ask(t, c, "/api/v1/query", append(sum, "allow_unconfirmed=true")...), 200, "", "", `"40"`)

	var dead []string
	for _, node := range c.State().Nodes {
		c.Kill(node.Name)
	}
	file, err := topology.Load(c.TopologyFile())
	if err != nil {
		t.Fatal(err)
	}
	for _, node := range file.Nodes {
		if node.Rack == "a" {
			c.Start(node.Name)
		} else {
			dead = append(dead, node.Name)
		}
	}

	const named = `"status":"partial","series":40,"samples":40`
	e2e.Eventually(t, func() error { // until both replicas listen
		if o := export("--allow-unconfirmed"); !strings.Contains(o.LastLine(), named) {
			return fmt.Errorf("%+v", o)
		}
		return nil
	})
	export().Exited(1, "shard")
	export("--allow-partial").Exited(3, `"series":0`)
	got, err := e2e.ParseSamples(export("--allow-unconfirmed").Exited(3, `"missing_shards":[],"unconfirmed_shards":[0,1]`).Stdout)
	if err != nil || got.Diff(saved) != nil {
		t.Fatal(err, got.Diff(saved))
	}
	export("--allow-unconfirmed", "--step", "1000s", "--agg", "sum", "--parallel", "2").Exited(3, named, "[0,1]")
	export("--allow-unconfirmed", "--out", whole, "--overwrite").Exited(1, "never replaces a complete one")
	e2e.Run(t, "verify", whole).Succeeded()
	for _, name := range []string{"folder", "file.ndjson", "file.csv", "file.arrow"} {
		out := filepath.Join(dir, name)
		export("--allow-unconfirmed", "--out", out).Exited(3, named)
		e2e.Run(t, "verify", out).Exited(3)
		c.Sluice("import", "--allow-partial", "--dry-run", out).Exited(1, "unconfirmed samples")
	}

	requireReply(t, ask(t, c, "/api/v1/query", sum...), 503, "", "")
	requireReply(t, ask(t, c, "/api/v1/query", append(sum, "allow_partial=true")...), 200, "0,1", "", `"result":[]`)
	requireReply(t, ask(t, c, "/api/v1/query", append(sum, "allow_unconfirmed=true")...), 200, "", "0,1", `"40"`)
	requireReply(t, ask(t, c, "/api/v1/series", "match[]="+allMeters, "allow_unconfirmed=true"), 200, "", "0,1", "meter_39")
	lines := ask(t, c, "/api/v1/export", "match[]="+allMeters, "start=1", "end=2000", "allow_unconfirmed=true").Text
	if first, _, _ := strings.Cut(lines, "\n"); !strings.Contains(first, `"unconfirmed_shards":[0,1]`) {
		t.Errorf("a response that breaks would not name the shards: it begins with %s", first)
	}

	for _, name := range dead {
		c.Start(name)
	}
	c.AwaitReady()
	e2e.Eventually(t, func() error { // a site counts as silent until it has answered the next ping
		if o := export("--allow-unconfirmed"); o.Status != 0 {
			return fmt.Errorf("%+v", o)
		}
		return nil
	})
}

func TestPromQLAndListsAnswerWithoutTheShardsThatHaveNoQuorum(t *testing.T) {
	c := e2e.Up(t, "--shards", "4", "--leaves", "2", "--mids", "0")
	c.Save(meters(1000).With(meters(1000 + 40*86400)))
	kept := 0
	for _, shard := range []string{"0", "2"} {
		samples, err := e2e.ParseSamples(c.Sluice("export", "--match", allMeters, "--start", "1", "--end", "2000", "--shards", shard).Succeeded().Stdout)
		if kept += len(samples); err != nil || len(samples) == 0 {
			t.Fatal(err, samples)
		}
	}
	month := []string{"query=sum(" + allMeters + ")", "start=1000", "end=3457000", "step=86400", "shard_wait=0.2"}
	requireReply(t, ask(t, c, "/api/v1/query_range", month...), 200, "", "", `[1000,"40"]`)
	c.Kill("storage-1-a")
	c.Kill("storage-1-b")
	c.Pause("storage-3-b")
	c.Pause("storage-3-c")

	partial := func(path string, parameters ...string) e2e.Reply {
		return ask(t, c, path, append(parameters, "allow_partial=true", "shard_wait=0.2")...)
	}
	requireReply(t, ask(t, c, "/api/v1/query_range", month...), 503, "", "")
	requireReply(t, partial("/api/v1/query_range", month...), 200, "1,3", "", fmt.Sprintf(`[1000,"%d"]`, kept))
	requireReply(t, partial("/api/v1/query", "query=count("+allMeters+") + scalar(sum("+allMeters+"))", "time=1000"), 200, "1,3", "", fmt.Sprintf(`"%d"`, 2*kept))
	for _, list := range []e2e.Reply{partial("/api/v1/series", "match[]="+allMeters), partial("/api/v1/label/__name__/values")} {
		if requireReply(t, list, 200, "1,3", ""); strings.Count(list.Text, "meter_") != kept {
			t.Errorf("want %d meters, got %s", kept, list.Text)
		}
	}
	requireReply(t, partial("/api/v1/labels"), 200, "1,3", "", "__name__")
	requireReply(t, ask(t, c, "/api/v1/query_range", append(month, "allow_unconfirmed=true")...), 200, "", "1,3", `[1000,"40"]`)
	requireReply(t, ask(t, c, "/api/v1/labels", "allow_partial=perhaps"), 400, "", "", "not true or false")

	c.Start("storage-1-a")
	c.Start("storage-1-b")
	c.Resume("storage-3-b")
	c.Resume("storage-3-c")
	c.AwaitReady()
	requireReply(t, ask(t, c, "/api/v1/query_range", append(month[:4:4], "allow_partial=true")...), 200, "", "", `[1000,"40"]`)
}
