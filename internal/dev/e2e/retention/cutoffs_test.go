package retention_test

import (
	"bytes"
	"crypto/sha512"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/client"
	"kestrelgrid.example/sluice/internal/dev/e2e"
)

var secondShard = []string{"storage-1-a", "storage-1-b", "storage-1-c"}

// daily returns some meters with a 1 at each of the past noons.
func daily(meters, days int) e2e.Samples {
	samples := e2e.Samples{}
	for i := range meters {
		for n := range days {
			samples[e2e.Point{Name: fmt.Sprint("meter", i), Time: daysAgo(n+1) + day.Milliseconds()/2}] = 1
		}
	}
	return samples
}

// retain gives one shard's replicas a retention, and waits for its cutoff.
func retain(t *testing.T, c *e2e.Cluster, shard, days int) {
	t.Helper()
	setRetention(t, c, fmt.Sprint(days, "d"))
	restart(c, [][]string{replicas, secondShard}[shard]...)
	e2e.Eventually(t, func() error {
		reply := e2e.Post(t, fmt.Sprintf("%s/api/v1/export?match[]=%s&start=0&end=9999-01-01T00:00:00Z&shards=%d",
			c.URL, url.QueryEscape(`{no="series"}`), shard), nil, nil)
		if !strings.Contains(reply.Text, "the earliest start is "+date(daysAgo(days))) {
			return errors.New(reply.Text)
		}
		return nil
	})
}

func seconds(ms int64) string { return fmt.Sprint(ms / 1000) }

func connect(t *testing.T, server string) *client.Client {
	t.Helper()
	c, err := client.New(client.Config{Servers: []string{server}, RetryFor: time.Hour})
	must(t, err)
	t.Cleanup(c.Close)
	return c
}

// goExport returns the sum of each series that the Go client exports.
func goExport(t *testing.T, server string, query client.Query) (map[string]float64, error) {
	sums := map[string]float64{}
	_, err := connect(t, server).Export(t.Context(), query, func(s client.Series) error {
		for _, v := range s.Values {
			sums[s.Labels["__name__"]] += v
		}
		return nil
	})
	return sums, err
}

func TestNoAnswerLacksWhatAShardStillKeeps(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "2", "--leaves", "0", "--mids", "0", "--synthetic-series", "10")
	c.Save(daily(10, 10))
	const meters = `{__name__=~"meter.+"}`
	today := seconds(daysAgo(0))
	post := func(path, query string) string {
		return e2e.Post(t, c.URL+path+"&query="+url.QueryEscape(query), nil, nil).Text
	}
	export := func(args ...string) string {
		out := c.Sluice("export", args...)
		return out.Stdout + out.Stderr
	}
	viaGo := func(query client.Query) string {
		sums, err := goExport(t, c.URL, query)
		return fmt.Sprint(sums, err)
	}
	var sums []string
	for i := range 10 {
		sums = append(sums, fmt.Sprintf("sum(sum_over_time(meter%d[30d]))", i))
	}
	all, noon := strings.Join(sums, " + "), daysAgo(3)+day.Milliseconds()/2
	firstPoint := fmt.Sprintf(`count(last_over_time(%s[1h] @ %s))`, meters, seconds(noon-day.Milliseconds()))
	answers := []struct {
		ask  func() string
		want string // once the shards are only a day apart
	}{
		{func() string { return post("/api/v1/query?time="+today, all) }, `"30"`},
		{func() string { return post("/api/v1/query?time="+today, firstPoint+" or vector(-1)") }, `"-1"`},
		{func() string { return post("/api/v1/query_range?step=60&start="+today+"&end="+today, all) }, `"30"`},
		{func() string { return post("/api/v1/export?step=60&start="+today+"&end="+today, all) }, `[30]`},
		{func() string { return export("--query", all, "--step", "1d", "--day", "yesterday") }, `[20]`},
		{func() string { return export("--query", meters, "--step", "12h", "--all-time") }, `"samples":30,`},
		{func() string { return export("--match", meters, "--step", "1d", "--agg", "sum", "--all-time") }, `"samples":30,`},
		{func() string { return export("--match", meters, "--all-time") }, `"samples":30,`},
		{func() string {
			return export("--match", meters, "--step", "1d", "--lookback", "13h", "--day", date(daysAgo(3)))
		}, `"samples":0,`},
		{func() string { return viaGo(client.Query{Match: []string{meters}}) }, "meter8:3 meter9:3] <nil>"},
		{func() string {
			return viaGo(client.Query{PromQL: all, Step: time.Hour, Start: time.UnixMilli(daysAgo(0)), End: time.UnixMilli(daysAgo(0))})
		}, ":30] <nil>"},
		{func() string { return fmt.Sprint(remoteRead(t, c, "meter.+")) }, "30 <nil>"},
	}

	retain(t, c, 0, 3)
	for i, answer := range answers {
		if got := answer.ask(); !strings.Contains(got, "others keep samples") || strings.Contains(got, `"complete"`) {
			t.Errorf("answer %d, with a cutoff on one shard: %.600s", i, got)
		}
	}
	for query, want := range map[string]string{
		strings.ReplaceAll(all, "30d", "2d"):                  `"20"`,
		`count(last_over_time({source="synthetic"}[5d])) > 0`: `"success"`, // those never expire
	} {
		if got := post("/api/v1/query?time="+today, query); !strings.Contains(got, want) {
			t.Errorf("%s gives %s", query, got)
		}
	}

	retain(t, c, 1, 4) // as around midnight
	for i, answer := range answers {
		if got := answer.ask(); !strings.Contains(got, answer.want) {
			t.Errorf("answer %d, with cutoffs a day apart: %.600s, want %s", i, got, answer.want)
		}
	}
}

// Each selector reads one shard, and the shards are a day apart, as at midnight.
func TestAllSelectorsOfAQueryCountTheSameDays(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "2", "--leaves", "0", "--mids", "0", "--shard-by", "meter")
	saveMeters(t, c, 8, 10)
	retain(t, c, 0, 3)
	retain(t, c, 1, 4)
	var sums []string
	for i := range 8 {
		sums = append(sums, fmt.Sprintf(`sum(sum_over_time(m{meter=%q}[30d]))`, meterName(i)))
	}
	for i := range sums {
		query := url.QueryEscape(strings.Join(slices.Concat(sums[i:], sums[:i]), " + "))
		reply := e2e.Post(t, c.URL+"/api/v1/query?query="+query, nil, nil).Text
		if !strings.Contains(reply, `"24"`) {
			t.Errorf("8 series do not have 3 days each: %s", reply)
		}
	}
}

func TestCutoffsAreFoundOnShardsThatANamePicks(t *testing.T) {
	t.Parallel()
	const meters = 6
	c := e2e.Up(t, "--shards", "2", "--leaves", "0", "--mids", "0", "--shard-by", "__name__")
	c.Save(daily(meters, 2))
	retain(t, c, 0, 4)
	for i := range meters { // none has a sample before the only cutoff
		for j := range meters {
			query := url.QueryEscape(fmt.Sprintf("sum(sum_over_time(meter%d[30d])) + sum(sum_over_time(meter%d[30d]))", i, j))
			if reply := e2e.Post(t, c.URL+"/api/v1/query?query="+query, nil, nil).Text; !strings.Contains(reply, `"4"`) {
				t.Errorf("meters %d and %d give %s", i, j, reply)
			}
		}
	}
	for shard, days := range []int{4, 3} {
		retain(t, c, shard, days)
	}
	for i := range meters {
		query := fmt.Sprintf("sum_over_time(meter%d[30d])", i)
		c.Sluice("export", "--query", query, "--step", "1d", "--day", "yesterday").Succeeded()
	}
	for shard, days := range []int{2, 1} { // each has the latest in turn
		retain(t, c, shard, days)
		response, err := http.Get(c.URL + "/api/v1/retention")
		must(t, err)
		answer, _ := io.ReadAll(response.Body)
		must(t, response.Body.Close())
		if !bytes.Contains(answer, fmt.Append(nil, daysAgo(days))) {
			t.Errorf("with %d days on shard %d, the cluster's retention is %s", days, shard, answer)
		}
	}
}

func TestAQueryFromTheBeginningCanBeDivided(t *testing.T) {
	c := up(t, "--retention", "4d")
	awaitCutoff(t, c, daysAgo(4))
	c.Save(daily(20, 4))
	job := []string{"--query", `sum_over_time(meter1[30d])`, "--step", "1h", "--start", "0", "--end", "yesterday"}
	for _, way := range [][]string{
		{"--format", "none", "--split-after=0", "--parallel", "2"}, {"--plan", filepath.Join(t.TempDir(), "plan"), "--parts", "2"}, {"--estimate"},
	} {
		c.Sluice("export", slices.Concat(job, way)...).Succeeded()
	}
}

// The proxy notes the requests that would wait for a dead shard which the question for the cutoff has waited for.
func TestAPartialExportWaitsForAShardOnce(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "2", "--leaves", "0", "--mids", "0")
	c.Save(daily(10, 10))
	retain(t, c, 0, 3)
	c.Kill(secondShard[0])
	c.Kill(secondShard[1])
	var waits atomic.Int64
	var isDue, wasAsked atomic.Bool
	due := make(chan struct{})
	target, err := url.Parse(c.URL)
	must(t, err)
	root := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		form, _ := url.ParseQuery(string(body))
		r.Body = io.NopCloser(bytes.NewReader(body))
		if wasAsked.Load() && form.Has("shard_wait") && form.Get("skip_shards") != "1" {
			waits.Add(1)
		}
		switch {
		case strings.HasSuffix(r.URL.Path, "/cutoff"):
			wasAsked.Store(true)
		case strings.HasSuffix(r.URL.Path, "/export") && isDue.CompareAndSwap(true, false):
			due <- struct{}{}
			<-due
		}
		root.ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	export := func(more ...string) e2e.Outcome {
		wasAsked.Store(false)
		return e2e.Run(t, append([]string{
			"export", "--server", proxy.URL, "--match", `{__name__=~"meter.+"}`, "--all-time", "--allow-partial", "--shard-wait", "3s",
		}, more...)...)
	}
	steps := []string{"--step", "1d", "--agg", "sum"}
	for _, out := range []e2e.Outcome{export(), export(steps...)} {
		if !strings.Contains(out.Stdout, `"missing_shards":[{"shard":1`) || waits.Load() > 0 {
			t.Errorf("after %d more waits, the export is %s%s", waits.Load(), out.Stdout, out.Stderr)
		}
	}
	today := seconds(daysAgo(0))
	plain := e2e.Post(t, c.URL+"/api/v1/export?allow_partial=true&shard_wait=1s&step=1h&lookback_delta=30d&start="+today+"&end="+today+
		"&match[]="+url.QueryEscape(`{__name__=~"meter.+"}`), nil, nil).Text
	if !strings.Contains(plain, `"values":[1]`) || !strings.Contains(plain, `"missing_shards":[{"shard":1,"after":null}]`) {
		t.Errorf("a plain export is %s", plain)
	}

	without := export(steps...).Stdout
	isDue.Store(true)
	done := make(chan e2e.Outcome, 1)
	go func() { done <- export(steps...) }()
	<-due
	setRetention(t, c, "30d")
	c.Start(secondShard[0])
	c.Start(secondShard[1])
	c.AwaitReady()
	close(due)
	if out := (<-done).Exited(3); out.Stdout != without {
		t.Errorf("a shard that has come back with another cutoff gives %s, want %s", out.Stdout, without)
	}
}

// saveMeters saves series of one name, with a 1 at each of the past midnights.
func saveMeters(t *testing.T, c *e2e.Cluster, meters, days int) {
	t.Helper()
	all := make([]client.Series, meters)
	for i := range all {
		s := &all[i]
		s.Labels = map[string]string{"__name__": "m", "meter": meterName(i)}
		for n := days; n > 0; n-- {
			s.Timestamps, s.Values = append(s.Timestamps, daysAgo(n)), append(s.Values, 1)
		}
	}
	must(t, connect(t, c.URL).Write(t.Context(), all...))
}

// meterName is long, to fill frames.
func meterName(i int) string { return fmt.Sprintf("%x", sha512.Sum512(fmt.Append(nil, i))) }

// The dead shard has no retention. A result's gaps come in the order of the shards, so each is the dead one in turn.
func TestAPartialExportThatLooksIntoExpiredTimeNamesTheDeadShard(t *testing.T) {
	for dead, nodes := range [][]string{replicas, secondShard} {
		t.Run(fmt.Sprint("shard ", dead), func(t *testing.T) {
			t.Parallel()
			c := e2e.Up(t, "--shards", "2", "--leaves", "0", "--mids", "0")
			saveMeters(t, c, 20, 10)
			retain(t, c, 1-dead, 3)
			for _, name := range nodes {
				c.Kill(name)
			}
			want, today := fmt.Sprintf(`"missing_shards":[{"shard":%d,"after":null}]`, dead), seconds(daysAgo(0))
			for _, query := range []string{"m offset 8d", "sum_over_time(m[30d])"} {
				c.Sluice("export", "--query", query, "--step", "1h", "--start", today, "--end", today,
					"--allow-partial", "--shard-wait", "3s").Exited(3, want)
				form := url.Values{
					"query": {query}, "step": {"1h"}, "start": {today}, "end": {today}, "allow_partial": {"true"}, "shard_wait": {"3s"},
				}
				if plain := e2e.Post(t, c.URL+"/api/v1/export?"+form.Encode(), nil, nil).Text; !strings.Contains(plain, want) {
					t.Errorf("a plain export of %s is %s", query, plain)
				}
			}
		})
	}
}
