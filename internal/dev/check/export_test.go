package check

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/check/record"
	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

func TestEndings(t *testing.T) {
	const (
		series  = `{"metric":{"a":"b"},"timestamps":[1],"values":[1]}` + "\n"
		trailer = `{"trailer":{"status":"complete"}}` + "\n"
		failure = `{"error":{"code":"internal"}}` + "\n"
	)
	for _, tc := range []struct {
		name, body string
		status     int
		cut, wrong bool
	}{
		{name: "trailer", body: series + trailer, status: 200},
		{name: "early failure", body: failure, status: 500},
		{name: "late failure", body: series + failure, status: 200, cut: true},
		{name: "death in a line", body: series[:20], status: 200, cut: true},
		{name: "clean end without a trailer", body: series, status: 200, wrong: true},
		{name: "clean end in a line", body: series[:20], status: 200, wrong: true},
		{name: "clean end after a failure", body: series + failure, status: 200, wrong: true},
		{name: "samples after the trailer", body: trailer + series, status: 200, wrong: true},
		{name: "loose JSON", body: `{"metric":{"a":"b"},"timestamps":[1],"values":[NaN]}` + "\n" + trailer, status: 200, wrong: true},
		{name: "status that belies the code", body: failure, status: 503, wrong: true},
	} {
		t.Run(tc.name, func(t *testing.T) {
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				w.WriteHeader(tc.status)
				_, _ = io.WriteString(w, tc.body)
				if w.(http.Flusher).Flush(); tc.cut {
					panic(http.ErrAbortHandler)
				}
			}))
			defer server.Close()
			c := &checker{api: api{client: server.Client()}, tally: record.NewTally(slog.New(slog.DiscardHandler))}
			c.fetch(t.Context(), "test", server.URL, wire.Query{}, 0, func(wire.Series) {})
			if v := c.tally.Verdict(record.Explicit); (v.Violations > 0) != tc.wrong {
				t.Errorf("got the violations %q, want any: %t", v.Examples, tc.wrong)
			}
		})
	}
}

func TestAnIdleRunIsNoPass(t *testing.T) {
	if (Report{Tally: record.NewTally(slog.New(slog.DiscardHandler))}).Err() == nil {
		t.Error("a run in which nothing happened has passed")
	}
}
