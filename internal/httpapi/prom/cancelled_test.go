package prom

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/httpapi/export"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// A client that was not reading when its list was cancelled finds only a cut connection.
func TestACancelledListIsNotAnsweredAgain(t *testing.T) {
	for id, isThisList := range map[string]bool{new(scriptedResult).ID(): true, "another": false} {
		f := newIdleFixture(t)
		f.cancelled = new(export.Cancellations)
		var isCut atomic.Bool
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if isCut.Swap(true) {
				f.mux.ServeHTTP(w, r)
				return
			}
			answer := httptest.NewRecorder()
			f.mux.ServeHTTP(answer, r)
			f.cancelled.Add(id)
			w.Header().Set(result.QueryHeader, answer.Header().Get(result.QueryHeader))
			_, _ = io.WriteString(w, listOpening)
			_ = http.NewResponseController(w).Flush()
			panic(http.ErrAbortHandler)
		}))
		t.Cleanup(server.Close)
		client, err := fetch.New(fetch.Config{Servers: []string{server.URL}})
		if err != nil {
			t.Fatal(err)
		}
		err = fetch.List(t.Context(), client, fetch.Form("/api/v1/labels", nil), func(string) bool { return true })
		if isThisList && !fault.Is(err, fault.Cancelled) || !isThisList && err != nil {
			t.Errorf("after the cancellation of %q, the list ends with %v", id, err)
		}
	}
}
