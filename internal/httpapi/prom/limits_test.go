package prom

import (
	"context"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"

	"kestrelgrid.example/sluice/internal/dev/promtest"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/series"
)

func TestOnlyTheSentinelsOfPrometheusOpenARange(t *testing.T) {
	f := newFixture(t)
	deleted := make(chan wire.Deletion, 100)
	f.delete = func(_ context.Context, d wire.Deletion) error {
		deleted <- d
		return nil
	}
	for _, bound := range []string{"end=1798934400000000000", "start=1798934400000000000", "start=-1798934400000000000", "end=inf", "end=1e16"} {
		for _, path := range []string{DeletePath, "/api/v1/series", "/api/v1/labels", "/api/v1/label/a/values"} {
			f.do(http.MethodPost, path+"?match[]=kw&"+bound, nil).Expect(t, 400, "outside the years 1 to 9999")
		}
	}
	if len(deleted) > 0 {
		t.Fatalf("%+v was deleted", <-deleted)
	}
	f.do(http.MethodPost, DeletePath+"?match[]=kw&start=-9223309901257974&end=9223309901257975", nil).Expect(t, 204, "")
	if d := <-deleted; d.Start != series.MinTime || d.End != series.MaxTime {
		t.Errorf("got %+v", d)
	}
}

func TestARequestThatNeverFitsIsNotToldToRetry(t *testing.T) {
	f := newFixture(t)
	pattern := "m" + strings.Repeat(".?", 190_000)
	replies := make(map[string]promtest.Reply)
	for path, name := range map[string]string{"/api/v1/query": "query", "/api/v1/series": "match[]"} {
		form := url.Values{name: {`{meter=~"` + pattern + `"}`}}.Encode()
		replies[path] = f.do(http.MethodPost, path, strings.NewReader(form), "Content-Type", "application/x-www-form-urlencoded")
	}
	read := prompb.ReadRequest{Queries: []*prompb.Query{{Matchers: []*prompb.LabelMatcher{{Type: prompb.LabelMatcher_RE, Name: "meter", Value: pattern}}}}}
	message, err := read.Marshal()
	if err != nil {
		t.Fatal(err)
	}
	replies["/api/v1/read"] = f.do(http.MethodPost, "/api/v1/read", strings.NewReader(string(snappy.Encode(nil, message))))
	for path, r := range replies {
		if r.Expect(t, http.StatusUnprocessableEntity, "ask for less"); r.Header.Get("Retry-After") != "" {
			t.Errorf("%s tells its client to retry", path)
		}
	}
}
