package prom

import (
	"cmp"
	"encoding/json"
	"io"
	"net/http"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/common/version"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/httpapi/route"
	"kestrelgrid.example/sluice/internal/promql"
)

// registerConstants adds the endpoints that Grafana and promtool call, and whose answers never change.
func registerConstants(mux *route.Mux, lookback time.Duration) {
	flags := result.Flags{Lookback: model.Duration(cmp.Or(lookback, promql.DefaultLookback*time.Millisecond))}
	// Grafana takes a server that lists "features" here for Mimir.
	build := map[string]string{"application": "Sluice", "version": promql.Version, "goVersion": version.GoVersion}
	for path, data := range map[string]any{
		"/api/v1/status/buildinfo": build,
		result.FlagsPath:           flags,
		"/api/v1/metadata":         struct{}{},
		"/api/v1/rules":            map[string][]any{"groups": {}},
		"/api/v1/alerts":           map[string][]any{"alerts": {}},
		"/api/v1/query_exemplars":  []any{},
	} {
		body, _ := json.Marshal(map[string]any{"status": "success", "data": data}) // it holds only text
		handler := func(w http.ResponseWriter, r *http.Request) {
			// The answer does not depend on the parameters.
			_, _ = io.Copy(io.Discard, http.MaxBytesReader(w, r.Body, params.MaxFormBytes))
			w.Header().Set("Content-Type", "application/json")
			_, _ = w.Write(body) // fails only if the client is gone
		}
		mux.Handle("GET "+path, route.Read, Enveloped(handler))
		mux.Handle("POST "+path, route.Read, Enveloped(handler))
	}
}
