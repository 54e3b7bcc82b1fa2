package prom

import (
	"net/http"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/promtest"
)

func TestPrometheusNeverGetsASeriesInTwoFrames(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.hold(promtest.Key(0), promtest.Minutes(1_500_000, 0))
	f.do(http.MethodPost, "/api/v1/read", readBody(t, streamed, 1), "User-Agent", "Prometheus/3.16.0").
		Expect(t, 400, "limit of 3.1 MiB for one frame")
}
