package check

import (
	"log/slog"
	"net/http"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/check/record"
)

// A laxServer refuses strangers on all routes but this one.
type laxServer string

func (open laxServer) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == string(open) {
		return &http.Response{StatusCode: http.StatusBadRequest, Body: http.NoBody}, nil
	}
	return &http.Response{StatusCode: http.StatusUnauthorized, Body: http.NoBody}, nil
}

func checkerOf(server http.RoundTripper) *checker {
	silent := slog.New(slog.DiscardHandler)
	return &checker{
		cfg: Config{Patience: time.Minute, Token: "secret"}, servers: []string{"http://root"},
		api: api{&http.Client{Transport: server}, "secret"}, history: silent, tally: record.NewTally(silent),
	}
}

func TestUnguardedRoute(t *testing.T) {
	for _, open := range []laxServer{"", "/api/v1/write"} {
		c := checkerOf(open)
		c.checkTokens(t.Context())
		if v := c.tally.Verdict(record.Guarded); v.Checks == 0 || (v.Violations > 0) != (open != "") {
			t.Errorf("with the open route %q, the verdict is %+v", open, v)
		}
	}
}

func TestMisjudgedToken(t *testing.T) {
	for status, violations := range map[int]int64{http.StatusOK: 0, http.StatusUnauthorized: 1} {
		c := checkerOf(laxServer(""))
		c.requireNone(t.Context(), "named", status)
		if v := c.tally.Verdict(record.Revoked); v.Checks != 1 || v.Violations != violations {
			t.Errorf("for a server that refuses all tokens and may not answer %d, the verdict is %+v", status, v)
		}
	}
}
