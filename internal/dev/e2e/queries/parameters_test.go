package queries_test

import (
	"bytes"
	"mime/multipart"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/writeproto"
)

// importCSV saves a table.
func importCSV(t *testing.T, c *e2e.Cluster, text string) {
	path := filepath.Join(t.TempDir(), "table.csv")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	c.Sluice("import", path).Succeeded()
}

func postParts(t *testing.T, url string, pairs ...string) e2e.Reply {
	var body bytes.Buffer
	parts := multipart.NewWriter(&body)
	for i := 0; i < len(pairs); i += 2 {
		_ = parts.WriteField(pairs[i], pairs[i+1])
	}
	_ = parts.Close()
	return e2e.Post(t, url, http.Header{"Content-Type": {parts.FormDataContentType()}}, body.Bytes())
}

func expect(t *testing.T, what string, got e2e.Reply, status int, phrase string) {
	t.Helper()
	if got.Status != status || !strings.Contains(got.Text, phrase) {
		t.Errorf("%s: got %d %.400s, want %d with %s", what, got.Status, got.Text, status, phrase)
	}
}

func TestADeletionTakesItsRangeOrNothing(t *testing.T) {
	t.Parallel()
	c := meters(t, time.Unix(600, 0))
	deleteLow := c.URL + "/api/v1/admin/tsdb/delete_series?match[]=low"
	count := func() e2e.Reply { return post(t, c, "/api/v1/count", "match[]", "low", "start", "0", "end", "9999") }
	const bounds = `{"start":"600","end":"610"}`
	for _, request := range []struct{ inURL, contentType, body, want string }{
		{"", "application/json", bounds, "application/json"},
		{"", "application/x-www-form-urlencoded", bounds, "JSON"},
		{"", "text/plain", "start=600&end=610", "text/plain"},
		{"", "multipart/form-data; boundary=x", "start=600&end=610", "multipart"},
		{"&start=&end=", "", "", "is empty"},
		{"&start=600&end=", "", "", "end is empty"},
		{"&start=600&end=610&end=9999", "", "", "more than once"},
	} {
		reply := e2e.Post(t, deleteLow+request.inURL, http.Header{"Content-Type": {request.contentType}}, []byte(request.body))
		expect(t, request.inURL+request.body, reply, 400, request.want)
		expect(t, "what is left", count(), 200, `"samples":3,`)
	}
	expect(t, "bounds in parts", postParts(t, deleteLow, "start", "600", "end", "610"), 204, "")
	expect(t, "what is left", count(), 200, `"samples":2,`)
}

func TestNoParameterThatCouldChangeAnAnswerIsIgnored(t *testing.T) {
	t.Parallel()
	c := meters(t, time.Unix(600, 0))
	expect(t, "a query in parts", postParts(t, c.URL+"/api/v1/query", "query", "sum(high)", "time", "660"), 200, `[660,"20"]`)
	const minutes = "start=600&end=720"
	for path, refused := range map[string][]string{
		"query?query=low&time=600":                      {"match[]=high", "start=1", "shards=0", "skip_shards=0"},
		"query_range?query=low&step=60&" + minutes:      {"agg=max", "time=1", "after={}", "format=native"},
		"export?match[]=low&" + minutes:                 {"limit=1", "timeout=1", "time=1", "lookback=1h", "lookback_delta=1h"},
		"export?match[]=low&step=60&agg=max&" + minutes: {"lookback_delta=1h", "tz=Mars"},
		"count?match[]=low&" + minutes:                  {"step=60", "shards=0", "after={}"},
		"labels?" + minutes:                             {"query=low", "match=low", "shards=0"},
	} {
		expect(t, path, post(t, c, "/api/v1/"+path), 200, "")
		for _, parameter := range refused {
			name, _, _ := strings.Cut(parameter, "=")
			expect(t, path+"&"+parameter, post(t, c, "/api/v1/"+path+"&"+parameter), 400, strings.TrimSuffix(name, "_delta"))
		}
	}
	allTime := post(t, c, "/api/v1/label/__name__/values", "start", "-9223309901257974", "end", "9223309901257974")
	expect(t, "Prometheus's least and greatest times", allTime, 200, `["high","low"]`)
}

func TestOnlyPrometheussEndpointsLetAnUnknownParameterPass(t *testing.T) {
	t.Parallel()
	c := meters(t, time.Unix(600, 0))
	const low = "?match[]=low&start=600&end=720&"
	for _, path := range []string{"query?query=low&", "query_range?query=low&start=600&end=720&step=60&", "series" + low, "labels?"} {
		expect(t, path, post(t, c, "/api/v1/"+path+"aggregate=sum"), 200, `parameters [\"aggregate\"], and has ignored them`)
		expect(t, path, post(t, c, "/api/v1/"+path+"as_of=600"), 400, "would ignore as_of")
		for range 3 { // an answer that is remembered must keep neither the warning, nor its lack
			expect(t, path, post(t, c, "/api/v1/"+path+"dedup=true"), 200, "select one replica")
			if reply := post(t, c, "/api/v1/"+path+"dedup=false&nocache=1"); strings.Contains(reply.Text, "warnings") {
				t.Errorf("%s warns of harmless parameters: %s", path, reply.Text)
			}
		}
	}
	const refusal = "would ignore aggregate"
	for _, path := range []string{
		"export" + low, "export/survey" + low, "export/trailer" + low, "export/cutoff" + low, "count" + low,
		"export/stripe?id=1&", "export/job?job={}&", "admin/tsdb/delete_series" + low, "admin/cancel?id=1&", "admin/override?",
	} {
		expect(t, path, post(t, c, "/api/v1/"+path+"aggregate=sum"), 400, refusal)
	}
	for _, path := range []string{writeproto.ReplacePath, writeproto.WithdrawPath} {
		expect(t, path, post(t, c, path+"?aggregate=sum"), 400, refusal)
	}
}

func TestASumOrACountNeedsWholeSteps(t *testing.T) {
	t.Parallel()
	c := meters(t, time.Unix(600, 0))
	const fits = "1970-01-01T00:11:59.999Z"
	export := func(agg, end string) e2e.Reply {
		return post(t, c, "/api/v1/export", "match[]", "low", "start", "600", "end", end, "step", "2m", "agg", agg)
	}
	for _, agg := range []string{"sum", "count"} {
		expect(t, agg, export(agg, "720"), 400, "only 1ms of its 2m")
		expect(t, agg, export(agg, "720"), 400, fits+" or 1970-01-01T00:13:59.999Z")
		expect(t, agg, export(agg, "718"), 400, "to "+fits)
		expect(t, agg, export(agg, "719"), 200, `"samples":1,`)
		expect(t, agg, export(agg, fits), 200, `"samples":1,`)
	}
	expect(t, "an average", export("avg", "720"), 200, `"samples":2,`)

	sum := func(flags ...string) e2e.Outcome {
		return c.Sluice("export", append(flags, "--match", "low", "--agg", "sum", "--tz", "Europe/Oslo")...)
	}
	sum("--step", "6h", "--day", "2026-10-25").Exited(2, "only 1h of its 6h", "--end", "2026-10-25T21:59:59.999Z")
	sum("--step", "1h", "--day", "2026-10-25").Succeeded()
	sum("--step", "1d", "--day", "2026-10-25").Succeeded()
	sum("--step", "1d", "--day", "today").Succeeded()
	sum("--step", "7d", "--all-time").Succeeded()
}

func TestARenamedMetricIsNotSilentlyCountedTwice(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "3", "--leaves", "2", "--mids", "0")
	importCSV(t, c, "timestamp,__name__,meter,value\n2027-01-02T10:00:00Z,old,m1,1.5\n2027-01-02T10:01:00Z,new,m1,1.5\n")
	at := func(query, time string) e2e.Reply {
		return post(t, c, "/api/v1/query", "query", query, "time", "2027-01-02T10:"+time+"Z")
	}
	const both = `sum(abs({__name__=~"old|new"}))`
	expect(t, "while both have a point", at(both, "02:00"), 422, "same labelset")
	expect(t, "once the old one is gone", at(both, "05:30"), 200, `"1.5"]}]},"status":"success"}`)
	expect(t, "without names", at(`sum(abs({meter="m1"}))`, "02:00"), 422, "same labelset")
}
