package prom

import (
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/client"
	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/dev/promtest"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

func (f *fixture) get(path string) promtest.Reply { return f.do(http.MethodGet, path, nil) }

func (f *fixture) client() *client.Client {
	c, err := client.New(client.Config{Servers: []string{f.url}})
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(c.Close)
	return c
}

func TestListEnvelopes(t *testing.T) {
	f := newFixture(t)
	f.get("/api/v1/labels").Expect(t, 200, `{"data":[],"status":"success"}`)
	if req := f.lastRequest(); req.Content != stream.LabelNames || len(req.Selectors) != 1 || len(req.Selectors[0]) != 0 || req.Start != series.MinTime || req.End != series.MaxTime {
		t.Errorf("got %+v", req)
	}

	f.records = []stream.Record{stream.AppendName(nil, series.AppendField(nil, "a\x00\"")), stream.AppendProgress(nil, nil), stream.AppendName(nil, series.AppendField(nil, "b"))}
	f.get("/api/v1/label/x/values?limit=2").Expect(t, 200, `{"data":["a\u0000\"","b"],"status":"success"}`)
	f.get("/api/v1/label/x/values?limit=1").Expect(t, 200, `{"data":["a\u0000\""],"status":"success","warnings":["results truncated due to limit"]}`)

	f.records = []stream.Record{stream.AppendName(nil, promtest.Key(1))}
	form := strings.NewReader("match[]=a&match[]=b&start=1.5&end=" + "292277025-08-18T07:12:54.999999999Z")
	f.do(http.MethodPost, "/api/v1/series", form, "Content-Type", "application/x-www-form-urlencoded").
		Expect(t, 200, `{"data":[{"__name__":"volts","id":"0000001"}],"status":"success"}`)
	if req := f.lastRequest(); req.Content != stream.Keys || len(req.Selectors) != 2 || req.Start != 1500 || req.End != series.MaxTime {
		t.Errorf("got %+v", req)
	}
}

func TestListRefusals(t *testing.T) {
	f := newFixture(t)
	for path, phrase := range map[string]string{
		"series":                        "no match[]",
		`series?match[]={a=""}`:         "selector",
		"labels?match[]={":              "selector",
		"labels?start=yesterday":        "start:",
		"labels?end=1767225600000":      "seconds",
		"labels?start=2&end=1":          "end lies before start",
		"labels?limit=-1":               "limit:",
		"label/%ff/values":              "invalid label name",
		"label/a/values?limit=a+couple": "limit:",
	} {
		r := f.get("/api/v1/" + path)
		r.Expect(t, 400, `{"status":"error","errorType":"bad_data","error":"`)
		r.Expect(t, 400, phrase)
	}
}

func TestAnyLabelNameSurvivesThePath(t *testing.T) {
	f := newFixture(t)
	for _, name := range []string{"a", "__name__", "a/b", "..", "å.ø 😀", "U__a_2e_b", "U__.", "9?#%", "", "a_\U0010ffff_", "\U00100000", "_2e_."} {
		for _, err := range f.client().LabelValues(t.Context(), name, client.Search{}) {
			t.Fatal(err)
		}
		if got := f.lastRequest().Label; got != name {
			t.Errorf("%q arrived as %q", name, got)
		}
	}
}

func TestAFailedListNeverLooksWhole(t *testing.T) {
	f := newFixture(t)
	f.ending = &fault.Error{Code: fault.ShardUnavailable, Message: "shard 7 has no quorum", Shards: []int{7}}
	f.get("/api/v1/labels").Expect(t, 503, `"errorType":"unavailable","error":"shard 7 has no quorum"`)

	for i := range 10000 {
		f.records = append(f.records, stream.AppendName(nil, promtest.Key(i)))
	}
	var envelope struct{ Status string }
	if r := f.get("/api/v1/series?match[]=volts"); json.Unmarshal(r.Body, &envelope) != nil || envelope.Status != "error" || r.Cut == nil {
		t.Errorf("the status is %q, and the transfer's error %v", envelope.Status, r.Cut)
	}

	count, last := 0, error(nil)
	for labels, err := range f.client().FindSeries(t.Context(), client.Search{Match: []string{"volts"}}) {
		if last = err; err == nil && labels["id"] != string(promtest.Key(count).Get("id")) {
			t.Fatalf("series %d is %v", count, labels)
		}
		count++
	}
	if failure, ok := errors.AsType[*client.Error](last); count < 1000 || !ok || failure.Code != "shard_unavailable" || len(failure.Shards) != 1 {
		t.Errorf("after %d series the client reports %v", count, last)
	}
}
