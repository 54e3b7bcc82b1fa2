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
		"query?query=low&time=600":                      {"match[]=high", "start=1", "shards=0", "allow_partial=true"},
		"query_range?query=low&step=60&" + minutes:      {"agg=max", "time=1", "after={}", "format=native"},
		"export?match[]=low&" + minutes:                 {"limit=1", "timeout=1", "time=1", "lookback=1h", "lookback_delta=1h"},
		"export?match[]=low&step=60&agg=max&" + minutes: {"lookback_delta=1h", "tz=Mars"},
		"count?match[]=low&" + minutes:                  {"step=60", "shards=0", "after={}"},
		"labels?" + minutes:                             {"query=low", "match=low", "shards=0"},
	} {
		expect(t, path, post(t, c, "/api/v1/"+path+"&nocache=1"), 200, "")
		for _, parameter := range refused {
			name, _, _ := strings.Cut(parameter, "=")
			expect(t, path+"&"+parameter, post(t, c, "/api/v1/"+path+"&"+parameter), 400, strings.TrimSuffix(name, "_delta"))
		}
	}
	allTime := post(t, c, "/api/v1/label/__name__/values", "start", "-9223309901257974", "end", "9223309901257974")
	expect(t, "Prometheus's least and greatest times", allTime, 200, `["high","low"]`)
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
