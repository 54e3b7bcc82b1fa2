package check

import (
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/check/record"
	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

func TestLateDeliveriesAreJudged(t *testing.T) {
	for status, broken := range map[int]bool{statusWithdrawn: false, http.StatusServiceUnavailable: false, http.StatusNoContent: true, http.StatusBadRequest: true} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }))
		defer server.Close()
		history := slog.New(slog.DiscardHandler)
		c := &checker{tally: record.NewTally(history), history: history, api: api{client: server.Client()}, servers: []string{server.URL}}
		w := &withdrawer{checker: c, withdrawn: []request{deletion(wire.Query{})}}
		for c.tally.Verdict(record.Withdrawn).Checks == 0 { // a delivery without an answer is not judged
			w.deliverLate(t.Context(), rand.New(rand.NewPCG(1, 1)))
		}
		if got := c.tally.Verdict(record.Withdrawn).Violations > 0; got != broken {
			t.Errorf("status %d: broken is %t", status, got)
		}
	}
}
