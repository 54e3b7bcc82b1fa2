package fetch

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/writeproto"
)

func TestAQueuedWriteIsSentAgainLongerThanOneThatFailed(t *testing.T) {
	for retryAfter, want := range map[string]time.Duration{"": DefaultRetryFor, "1": budgetPatience} {
		synctest.Test(t, func(t *testing.T) {
			c := &Client{config: Config{Servers: []string{"a"}, RetryFor: DefaultRetryFor, Notify: func(string) {}}}
			c.answered.Store(true)
			header := http.Header{writeproto.WrittenHeader: {"0"}, "Retry-After": {retryAfter}}
			refusal := &StatusError{fault.New(fault.Unavailable, "send again"), http.StatusServiceUnavailable, header, true}
			began, attempts := time.Now(), c.newAttempts(0)
			for err := error(nil); err == nil; {
				err = attempts.failed(t.Context(), refusal)
			}
			if took := time.Since(began); took < want || took > want+2*budgetPause {
				t.Errorf("with Retry-After %q, it gave up after %v", retryAfter, took)
			}
		})
	}
}
