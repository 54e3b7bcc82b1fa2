// Package queries_test asks a running cluster in PromQL, as its clients do.
package queries_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"kestrelgrid.example/sluice/internal/dev/browser"
	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }

// meters returns a cluster in which low is 1, 2, 3 and high is 10, 20, 30, at the minutes from the given time.
func meters(t *testing.T, from time.Time) *e2e.Cluster {
	c := e2e.Up(t, "--shards", "3", "--leaves", "2", "--mids", "1")
	samples := e2e.Samples{}
	for i := range 3 {
		at := from.Add(time.Duration(i) * time.Minute).UnixMilli()
		samples[e2e.Point{Name: "low", Time: at}] = float64(1 + i)
		samples[e2e.Point{Name: "high", Time: at}] = float64(10 + 10*i)
	}
	c.Save(samples)
	return c
}

var formHeader = http.Header{"Content-Type": {"application/x-www-form-urlencoded"}}

func post(t *testing.T, c *e2e.Cluster, path string, pairs ...string) e2e.Reply {
	form := url.Values{}
	for i := 0; i < len(pairs); i += 2 {
		form.Add(pairs[i], pairs[i+1])
	}
	return e2e.Post(t, c.URL+path, formHeader, []byte(form.Encode()))
}

// These are the calls of Grafana's Prometheus data source, and mistakes that its users make.
func TestGrafanasCalls(t *testing.T) {
	t.Parallel()
	c := meters(t, time.Unix(600, 0))
	const instant, ranged, both = "/api/v1/query", "/api/v1/query_range", `{__name__=~"low|high"}`
	for _, call := range []struct {
		path   string
		form   []string
		status int
		want   string
	}{
		{instant, []string{"query", "1+1", "time", "4"}, 200, `{"data":{"resultType":"scalar","result":[4,"2"]},"status":"success"}`},
		{instant, []string{"query", `"a\"b"`, "time", "4"}, 200, `"resultType":"string","result":[4,"a\"b"]`},
		{instant, []string{"query", "sum(" + both + ")", "time", "1970-01-01T00:11:30Z", "step", "300s", "stats", "all"}, 200,
			`"result":[{"metric":{},"value":[690,"22"]}]`},
		{instant, []string{"query", "sort(" + both + ")", "time", "720", "limit", "1"}, 200,
			`[{"metric":{"__name__":"low"},"value":[720,"3"]}]},"status":"success","warnings":["results truncated due to limit"]`},
		{instant, []string{"query", "low[90s]", "time", "720"}, 200, `"matrix","result":[{"metric":{"__name__":"low"},"values":[[660,"2"],[720,"3"]]}]`},
		{instant, []string{"query", "low", "time", "800", "lookback_delta", "1m"}, 200, `"resultType":"vector","result":[]`},
		{instant, []string{"query", "quantile(2, low)", "time", "720"}, 200, `"+Inf"]}]},"status":"success","warnings":["PromQL warning: quantile`},
		{ranged, []string{"query", "high / low", "start", "599.5", "end", "661", "step", "30.25"}, 200,
			`"result":[{"metric":{},"values":[[629.75,"10"],[660,"10"]]}]`},
		{ranged, []string{"query", both, "start", "600", "end", "660", "step", "1m", "limit", "1"}, 200,
			`[{"metric":{"__name__":"high"},"values":[[600,"10"],[660,"20"]]}]},"status":"success","warnings"`},
		{ranged, []string{"query", "time()", "start", "1", "end", "2", "step", "1"}, 200, `"matrix","result":[{"metric":{},"values":[[1,"1"],[2,"2"]]}]`},
		{instant, []string{"query", "sum("}, 400, `"errorType":"bad_data","error":"1:5: parse error`},
		{instant, []string{"query", strings.Repeat("(", 100_000)}, 400, "more than 4000"},
		{instant, []string{"query", `label_replace(low, "a", "", "b", "((x{1000}){1000})")`}, 400, `"errorType":"bad_data"`},
		{ranged, []string{"query", "low", "start", "0", "end", "20000", "step", "1"}, 400, "11,000 points"},
		{ranged, []string{"query", "low[5m]", "start", "0", "end", "1", "step", "1"}, 400, "invalid expression type"},
		{instant, []string{"query", both + " * 2", "time", "720"}, 422, `"errorType":"execution","error":"`},
		{ranged, []string{"query", "max_over_time(vector(time())[20h:1ms])", "start", "0", "end", "1", "step", "1", "timeout", "1ms"}, 503, `"errorType":"timeout"`},
		{"/api/v1/status/buildinfo", nil, 200, `"version":"3.16.0"`},
		{"/api/v1/metadata", []string{"limit", "40000"}, 200, `"data":{}`},
		{"/api/v1/rules", nil, 200, `"data":{"groups":[]}`},
		{"/api/v1/query_exemplars", []string{"query", "test"}, 200, `"data":[]`},
		{"/api/v1/label/__name__/values", []string{"match[]", `{__name__!=""}`, "limit", "40000"}, 200, `["high","low"]`},
	} {
		reply := post(t, c, call.path, call.form...)
		if reply.Status != call.status || !strings.Contains(reply.Text, call.want) || !json.Valid([]byte(reply.Text)) {
			t.Errorf("%s %.100q: got %d %.300s, want %d with %s", call.path, call.form, reply.Status, reply.Text, call.status, call.want)
		}
	}
}

func TestPromtool(t *testing.T) {
	t.Parallel()
	promtool := e2e.Tool(t, "promtool")
	c := meters(t, time.Unix(600, 0))
	for want, args := range map[string][]string{
		"{} => 33 @[720]":             {"instant", "--time=720", c.URL, "sum(high) + sum(low)"},
		"{} =>\n10 @[660]\n10 @[720]": {"range", "--start=600", "--end=720", "--step=1m", c.URL, "high - high offset 1m"},
		`{__name__="low"}`:            {"series", "--start=0", "--match=low", c.URL},
		"high\nlow":                   {"labels", "--start=0", c.URL, "__name__"},
		"high => 30 @[720]":           {"instant", "--time=720", c.URL, `topk(1, {__name__=~".+"})`},
	} {
		out := e2e.Finish(t, exec.Command(promtool, append([]string{"query"}, args...)...)).Succeeded()
		if !strings.Contains(out.Stdout, want) {
			t.Errorf("promtool query %q printed %q, want %q", args, out.Stdout, want)
		}
	}
}

func TestVmalertRecordsAndAlerts(t *testing.T) {
	t.Parallel()
	vmalert := e2e.Tool(t, "vmalert")
	c := meters(t, time.Now().Add(-4*time.Minute))
	rules := filepath.Join(t.TempDir(), "rules.yml")
	err := os.WriteFile(rules, []byte(`groups:
- name: grid
  interval: 1s
  rules:
  - {record: "grid:total", expr: "sum(low) + sum(high)"}
  - {alert: TooHigh, expr: "high > 25"}
  - {alert: TooLow, expr: "low < 1"}
`), 0o600)
	if err != nil {
		t.Fatal(err)
	}
	// The cluster stands in for the notifier too, and answers it with what it does not understand.
	cmd := exec.CommandContext(t.Context(), vmalert, "-rule", rules, "-datasource.url", c.URL, "-remoteWrite.url", c.URL,
		"-remoteWrite.flushInterval", "200ms", "-notifier.url", c.URL, "-httpListenAddr", e2e.FreeAddress(t))
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cmd.Wait() }) // the test's context kills it
	for query, want := range map[string]string{"grid:total": `"33"]`, `count by (alertname) (ALERTS)`: `[{"metric":{"alertname":"TooHigh"}`} {
		e2e.Eventually(t, func() error {
			if reply := post(t, c, "/api/v1/query", "query", query); !strings.Contains(reply.Text, want) || strings.Contains(reply.Text, "TooLow") {
				return fmt.Errorf("%s gives %s", query, reply.Text)
			}
			return nil
		})
	}
}

func TestTheQueryBoxPlots(t *testing.T) {
	t.Parallel()
	tab := browser.Open(t)
	c := e2e.Up(t, "--synthetic-series", "20000")
	ask := func(query string) {
		t.Helper()
		tab.Do(chromedp.Evaluate[chromedp.Void](`document.querySelector("[name=query]").value = ""`),
			chromedp.SendKeys("[name=query]", query+"\r"))
	}
	tab.Do(chromedp.Navigate(c.URL))
	tab.Shows("Every shard has a quorum")

	ask("sum by (phase) (grid_current_amperes)")
	tab.Shows("4 series in")
	tab.Shows(`{phase="n"} = `)
	tab.Has("#query svg path", 4)
	tab.Await(`[...document.querySelectorAll("#query path")].every((p) => p.getBBox().width > 1000)`)
	tab.Screenshot("query")

	ask(`label_replace(vector(1), "a", "<img src=x>", "", "")`)
	tab.Shows(`{a="<img src=x>"} = 1`)
	tab.Has("img", 0)

	ask("grid_voltage_volts")
	tab.Shows("results truncated due to limit")
	tab.Has("#query svg path", 50)

	seldom := e2e.Samples{}
	for ago := time.Minute; ago < 25*time.Hour; ago += 15 * time.Minute {
		seldom[e2e.Point{Name: "seldom", Time: time.Now().Add(-ago).Truncate(time.Second).UnixMilli()}] = 10
	}
	c.Save(seldom)
	ask("count(seldom) or vector(0)")
	tab.Shows("Each point looks back 16m")
	tab.Await(`document.querySelector("#query path").getBBox().height === 0`)

	ask("sum(")
	tab.Shows("unclosed left parenthesis")
	tab.Has("#query figure:not([hidden])", 0)
}

func TestTheReadTokenPlotsAndSeesNoStatus(t *testing.T) {
	t.Parallel()
	tab := browser.Open(t)
	c := e2e.Up(t, "--secure", "--shards", "1", "--leaves", "1", "--mids", "0", "--synthetic-series", "2000")
	target, err := url.Parse(c.URL)
	if err != nil {
		t.Fatal(err)
	}
	proxy := httputil.NewSingleHostReverseProxy(target) // since the browser does not know the cluster's authority
	proxy.Transport = c.HTTP.Transport
	front := httptest.NewServer(proxy)
	t.Cleanup(front.Close)
	signIn := func(role, says string, sections int) {
		t.Helper()
		token, err := os.ReadFile(filepath.Join(c.Dir, "credentials", role+".token"))
		if err != nil {
			t.Fatal(err)
		}
		tab.Do(chromedp.SendKeys("#token", strings.TrimSpace(string(token))+"\r"))
		tab.Shows(says)
		tab.Await(`[...document.querySelectorAll("h2")].filter((h) => h.checkVisibility()).length === %d`, sections)
	}
	tab.Do(chromedp.Navigate(front.URL))

	signIn("read", "Signed in to read", 1)
	tab.Do(chromedp.SendKeys("[name=query]", "sum by (phase) (grid_current_amperes)\r"))
	tab.Has("#query svg path", 4)
	tab.Screenshot("reader")
	signIn("write", "Not signed in: this request needs the read token", 0)
	signIn("admin", "Every shard has a quorum", 4)
}
