package task

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query"
)

type noStore struct{}

func (noStore) RoundTrip(*http.Request) (*http.Response, error) { return nil, errors.ErrUnsupported }

// A task is checked, sized and admitted, and then finds neither a cluster nor a store.
func FuzzMessage(f *testing.F) {
	const parameters = `"parameters":{"match[]":["m"],"start":["0"],"end":["86399"]}`
	const part = `"part":{"remainder":0,"modulus":1,"files":[{"bytes":100,"tail_bytes":50}]},"sources":["http://store.invalid/lake/a"]`
	for _, seed := range []string{
		`{"address":"http://store.invalid/lake/a"}`,
		`{"id":"a","signed":{"1":"http://store.invalid/lake/a"},"list_bytes":-1}`,
		`{` + parameters + `,"label_columns":["a"],"list":true,"shard_count":"1","layout":{"row_group_rows":100000},"state":{"missing":[{}]}}`,
		`{` + parameters + `,"day":{"action":"write","slice_bytes":1,` + part + `}}`,
		`{` + parameters + `,"day":{"action":"check","passes_over":true,` + part + `}}`,
		`{` + parameters + `,"day":{"action":"rewrite",` + part + `}}`,
		`{` + parameters + `,"day":{"action":"count",` + part + `}}`,
	} {
		f.Add([]byte(seed))
	}
	cluster := topology.New(topology.Shape{Shards: 1, Tiers: []int{1}})
	cluster.ExportTo = []string{"http://store.invalid/lake/"}
	f.Fuzz(func(t *testing.T, message []byte) {
		s := newServer(Config{
			Topology: topology.Hold(cluster), Self: cluster.Node("root-0"), Ledger: flow.NewLedger(flow.Capacity(64 << 20)),
			Metrics: prometheus.NewRegistry(), Log: slog.New(slog.DiscardHandler), Store: noStore{},
			Open: func(_ context.Context, _ stream.Query, who query.Client) (backend.Source, error) {
				if who.Overhead < 0 {
					t.Errorf("the task reserves %d bytes", who.Overhead)
				}
				return nil, errors.ErrUnsupported
			},
		})
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		for _, method := range []string{offerCall, pollCall, runCall} {
			if _, err := s.calls[method](ctx, s.Self, message); s.Ledger.Reserved() != 0 {
				t.Fatalf("%s leaves %d bytes reserved, and gives %v", method, s.Ledger.Reserved(), err)
			}
		}
	})
}
