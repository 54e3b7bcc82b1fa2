package retention_test

import (
	"bytes"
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

// The proxy brings the shard back between the question for the cutoff and the export.
func TestAShardThatWasAwayWhenAskedStillHasItsCutoff(t *testing.T) {
	c := upWithAHiddenDay(t)
	due := make(chan struct{})
	wait := sync.OnceFunc(func() { due <- struct{}{}; <-due })
	target, err := url.Parse(c.URL)
	must(t, err)
	root := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		if r.URL.Path == "/api/v1/export" {
			wait()
		}
		root.ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)

	today, done := seconds(daysAgo(0)), make(chan e2e.Outcome, 1)
	go func() {
		done <- e2e.Run(t, "export", "--server", proxy.URL, "--match", `{__name__=~"meter.+"}`, "--lookback", "30d", "--step", "1d",
			"--start", seconds(daysAgo(3)), "--end", today, "--shards", "0", "--allow-partial", "--retry-for", "1h")
	}()
	<-due
	for _, name := range replicas {
		c.Start(name)
	}
	c.AwaitReady()
	close(due)
	if got := (<-done).Succeeded().Stdout; !strings.Contains(got, `"values":[1,1,1]`) {
		t.Errorf("the first step has looked back into expired time: %s", got)
	}
}

func TestAnExportFromTheBeginningNamesItsFirstWholeStep(t *testing.T) {
	c := up(t, "--retention", "4d")
	awaitCutoff(t, c, daysAgo(4))
	c.Save(daily(1, 4))
	c.Sluice("export", "--match", "meter0", "--all-time", "--step", "1d", "--agg", "sum", "--tz", "Etc/GMT-1").
		Exited(0, "the first whole step begins at "+date(daysAgo(4))+"T23:00:00Z")
}
