package check

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/check/record"
)

func TestAServerThatSavesNothingIsCaught(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	defer server.Close()
	history := slog.New(slog.DiscardHandler)
	c := &checker{
		cfg: Config{Shards: 1, Patience: time.Millisecond}, history: history, tally: record.NewTally(history),
		api: api{client: server.Client()}, servers: []string{server.URL},
	}
	if c.requireWrites(t.Context()); c.tally.Verdict(record.Writable).Violations != 1 {
		t.Errorf("got %+v, want a violation", c.tally.Verdict(record.Writable))
	}
}
