package teams_test

import (
	"net/http"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

func TestMetricsNameNoTokenToAStranger(t *testing.T) {
	const named = "the metrics name a token"
	knownbug.Expect(t, named, func(t *testing.T) {
		r := up(t)
		r.await(r.add("takeover", "read"), r.URL+constant, http.StatusServiceUnavailable, http.StatusOK)
		if strings.Contains(r.send("", r.URL+"/metrics", nil).Text, `"takeover"`) {
			t.Error(named)
		}
	})
}
