package retention_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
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

// As at midnight, the export meets only the first shard's cutoff. That shard comes back between the question for it and the export.
func TestAShardThatWasAwayWhenAskedStillHasItsCutoff(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "2", "--leaves", "0", "--mids", "0")
	c.Save(daily(10, 4))
	retain(t, c, 1, 4)
	retain(t, c, 0, 3)
	for _, shards := range []string{"0", "0,1"} {
		for _, name := range replicas {
			c.Kill(name)
		}
		file, oldest := filepath.Join(t.TempDir(), "out.ndjson"), daysAgo(3)
		exportAround(t, c, "format=native", func() {
			for _, name := range replicas {
				c.Start(name)
			}
			c.AwaitReady()
		}, "--match", `{__name__=~"meter.+"}`, "--lookback", "13h", "--step", "1d", "--start", seconds(oldest),
			"--end", seconds(daysAgo(0)), "--shards", shards, "--out", file).Succeeded()
		got, err := os.ReadFile(file)
		if err != nil || !bytes.Contains(got, []byte(`"values":[1,1,1]`)) || bytes.Contains(got, []byte(`"values":[1,1,1,1]`)) {
			t.Errorf("on shards %s, the first step has looked back into expired time: %s, %v", shards, got, err)
		}
	}
}

func TestAShardThatHasDeliveredMustAnswerTheLastCheck(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "2", "--leaves", "0", "--mids", "0")
	c.Save(daily(10, 10))
	retain(t, c, 1, 3)
	exportAround(t, c, "skipped_before", func() {
		for _, name := range replicas {
			c.Kill(name)
		}
	}, "--match", `{__name__=~"meter.+"}`, "--all-time", "--shard-wait", "3s").Exited(1, "shard_unavailable")
}

// There is no retention, but the client cannot know that of a shard that was away, so it checks at the end.
func TestAPartialExportOutlastsAShardThatDiesBeforeItsLastCheck(t *testing.T) {
	t.Parallel()
	const failed = "the partial export has failed for want of a shard"
	knownbug.Expect(t, failed, func(t *testing.T) {
		c := e2e.Up(t, "--shards", "2", "--leaves", "0", "--mids", "0")
		c.Save(daily(10, 4))
		kill := func(shard int) {
			for _, replica := range "abc" {
				c.Kill(fmt.Sprintf("storage-%d-%c", shard, replica))
			}
		}
		kill(0)
		const lastCheck = "shard_wait=10.000&skip_shards=0" // the first questions wait less
		out := exportAround(t, c, lastCheck, func() { kill(1) }, "--match", `{__name__=~"meter.+"}`,
			"--start", seconds(daysAgo(3)), "--end", "today", "--step", "1d", "--agg", "sum", "--shard-wait", "10s")
		if out.Status == 1 && strings.Contains(out.Stderr, "shard_unavailable") {
			t.Fatalf("%s: %s", failed, out.Stderr)
		}
		out.Exited(3)
	})
}

func TestAnExportFromTheBeginningNamesItsFirstWholeStep(t *testing.T) {
	c := up(t, "--retention", "4d")
	awaitCutoff(t, c, daysAgo(4))
	c.Save(daily(1, 4))
	c.Sluice("export", "--match", "meter0", "--all-time", "--step", "1d", "--agg", "sum", "--tz", "Etc/GMT-1").
		Exited(0, "the first whole step begins at "+date(daysAgo(4))+"T23:00:00Z")
}
