package retention_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// upWithAHiddenDay starts two shards, of which the first is away. Each meter has a 1 on the hidden day, and on the 3 that are kept.
func upWithAHiddenDay(t *testing.T) *e2e.Cluster {
	t.Parallel()
	c := e2e.Up(t, "--shards", "2", "--leaves", "2", "--mids", "0")
	c.Save(daily(10, 4))
	retain(t, c, 0, 3)
	retain(t, c, 1, 3)
	for _, name := range replicas {
		c.Kill(name)
	}
	return c
}

func TestAGapHidesNoCutoff(t *testing.T) {
	c := upWithAHiddenDay(t)
	today := seconds(daysAgo(0))
	const meters = `{__name__=~"meter.+"}`
	out := c.Sluice("export", "--match", meters, "--all-time", "--step", "1d", "--agg", "sum", "--allow-partial", "--shard-wait", "3s").Exited(3)
	if !strings.Contains(out.Stdout, `"values":[1,1,1]`) {
		t.Errorf("from the beginning, the export is %s", out.Stdout)
	}
	for query, values := range map[string]string{meters + " offset 60h": `"values":[1]`, meters + " offset 84h": "", meters + " offset 9d": ""} {
		plain := e2e.Post(t, c.URL+"/api/v1/export?allow_partial=true&shard_wait=3s&step=1h&start="+today+"&end="+today+
			"&query="+url.QueryEscape(query), nil, nil).Text
		command := c.Sluice("export", "--query", query, "--start", today, "--end", today, "--step", "1h", "--allow-partial", "--shard-wait", "3s")
		for _, got := range []string{plain, command.Stdout} {
			if !strings.Contains(got, values) || values == "" && strings.Contains(got, `"values"`) ||
				!strings.Contains(got, `"missing_shards":[{"shard":0,"after":null}]`) {
				t.Errorf("%s gives %s", query, got)
			}
		}
	}
}

// exportAround runs a partial export through a proxy, and calls meanwhile before the first request that has some text.
func exportAround(t *testing.T, c *e2e.Cluster, text string, meanwhile func(), args ...string) e2e.Outcome {
	t.Helper()
	due := make(chan struct{})
	wait := sync.OnceFunc(func() { due <- struct{}{}; <-due })
	target, err := url.Parse(c.URL)
	must(t, err)
	root := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		if bytes.Contains(body, []byte(text)) {
			wait()
		}
		root.ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)

	done := make(chan e2e.Outcome, 1)
	go func() {
		done <- e2e.Run(t, append([]string{"export", "--server", proxy.URL, "--allow-partial", "--retry-for", "1h"}, args...)...)
	}()
	select {
	case <-due:
	case out := <-done:
		t.Fatalf("no request had %q: %s", text, out.Stderr)
	}
	func() {
		defer close(due)
		meanwhile()
	}()
	return <-done
}

// That shard may have any cutoff. It comes back between the question for that and the export.
func TestAShardThatWasAwayWhenAskedIsMissing(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "2", "--leaves", "0", "--mids", "0")
	c.Save(daily(10, 4))
	retain(t, c, 1, 4)
	retain(t, c, 0, 3)
	export := func(shard string) []string {
		return []string{
			"--match", `{__name__=~"meter.+"}`, "--lookback", "13h", "--step", "1d", "--start", seconds(daysAgo(3)),
			"--end", seconds(daysAgo(0)), "--shard-wait", "1s", "--shards", shard,
		}
	}
	series := func(out e2e.Outcome) string { return strings.TrimSuffix(strings.TrimSpace(out.Stdout), out.LastLine()) }
	for shards, want := range map[string]string{"0": "", "0,1": series(c.Sluice("export", export("1")...).Succeeded())} {
		killShard(c, 0)
		out := exportAround(t, c, "format=native", func() {
			for _, name := range replicas {
				c.Start(name)
			}
			c.AwaitReady()
		}, export(shards)...).Exited(3)
		got := strings.Replace(series(out), `,"missing_shards":[{"shard":0,"after":null}]`, "", 1)
		if got != want || !strings.Contains(out.LastLine(), `"missing_shards":[{"shard":0,"after":null}]`) {
			t.Errorf("on shards %s, the export is %s, want %s", shards, out.Stdout, want)
		}
	}
}

func killShard(c *e2e.Cluster, shard int) {
	for _, replica := range "abc" {
		c.Kill(fmt.Sprintf("storage-%d-%c", shard, replica))
	}
}

// Shard 0 keeps days that shard 1 has let go, so it may deliver nothing from shard 1's cutoff on.
func TestAShardThatMissesTheCheckOfACutoffDeliversNothing(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "2", "--leaves", "0", "--mids", "0")
	c.Save(daily(10, 10))
	retain(t, c, 1, 3)
	export := []string{"--match", `{__name__=~"meter.+"}`, "--all-time", "--shard-wait", "1s"}
	want := c.Sluice("export", append(export, "--shards", "1")...).Succeeded().LastLine()
	want = strings.NewReplacer("complete", "partial", "[]", `[{"shard":0,"after":null}]`).Replace(want)
	out := exportAround(t, c, "skipped_before", func() { killShard(c, 0) }, export...).Exited(3)
	if out.LastLine() != want {
		t.Errorf("the export ends with %s, want %s", out.LastLine(), want)
	}
}

// There is no retention, but the client cannot know that of a shard that was away.
func TestAPartialExportOutlastsAShardThatDiesBeforeItsLastCheck(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "2", "--leaves", "0", "--mids", "0")
	c.Save(daily(10, 4))
	killShard(c, 0)
	target, err := url.Parse(c.URL)
	must(t, err)
	root := httputil.NewSingleHostReverseProxy(target)
	root.ModifyResponse = func(response *http.Response) error {
		if response.Request.URL.Path != "/api/v1/export" {
			return nil
		}
		whole, err := io.ReadAll(response.Body)
		response.Body = io.NopCloser(bytes.NewReader(whole))
		killShard(c, 1)
		return err
	}
	proxy := httptest.NewServer(root)
	defer proxy.Close()
	out := e2e.Run(t, "export", "--server", proxy.URL, "--allow-partial", "--match", `{__name__=~"meter.+"}`, "--shard-wait", "1s",
		"--start", seconds(daysAgo(3)), "--end", "today", "--step", "1d", "--agg", "sum").Exited(3)
	if !strings.Contains(out.Stdout, `"values":[1,1,1]`) || !strings.Contains(out.LastLine(), `[{"shard":0,"after":null}]`) {
		t.Errorf("the export is %s", out.Stdout)
	}
}

func TestAnExportFromTheBeginningNamesItsFirstWholeStep(t *testing.T) {
	c := up(t, "--retention", "4d")
	awaitCutoff(t, c, daysAgo(4))
	c.Save(daily(1, 4))
	c.Sluice("export", "--match", "meter0", "--all-time", "--step", "1d", "--agg", "sum", "--tz", "Etc/GMT-1").
		Exited(0, "the first whole step begins at "+date(daysAgo(4))+"T23:00:00Z")
}
