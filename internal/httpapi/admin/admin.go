// Package admin serves an operator's way to overrule a shard's replicas. It runs on query servers.
package admin

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// OverridePath takes and gives JSON.
const OverridePath = "/api/v1/admin/override"

const (
	// Replicas are asked maxCalls at a time, and those that are gone must not take long.
	maxCalls    = 256
	callTimeout = 3 * time.Second
)

// Config is what the routes need.
type Config struct {
	Topology *topology.Holder
	Network  wire.Network
	Ledger   *flow.Ledger
	Log      *slog.Logger
}

// Register adds the routes to mux. The caller keeps all but administrators out.
func Register(mux *http.ServeMux, cfg Config) {
	mux.Handle("POST "+OverridePath, handle(cfg.Ledger, cfg.override))
}

func handle[Request, Reply any](ledger *flow.Ledger, do func(context.Context, Request) (Reply, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var request Request
		memory, err := params.ReadJSON(w, r, ledger, &request)
		if err != nil {
			respond.Error(w, err)
			return
		}
		defer memory.Release()
		reply, err := do(r.Context(), request)
		if err != nil {
			respond.Error(w, err)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(reply) // fails only if the client is gone
	}
}

func askEach[Reply any](
	ctx context.Context, network wire.Network, nodes []*topology.Node, method string,
	request func(*topology.Node) any,
) ([]Reply, []error) {
	replies, errs := make([]Reply, len(nodes)), make([]error, len(nodes))
	var calls errgroup.Group
	calls.SetLimit(maxCalls)
	for i, node := range nodes {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			replies[i], errs[i] = wire.CallJSON[Reply](ctx, network, node, method, request(node))
			return nil
		})
	}
	_ = calls.Wait() // each call keeps its own error
	return replies, errs
}

// same returns the request of askEach that is the same for all nodes.
func same(request any) func(*topology.Node) any { return func(*topology.Node) any { return request } }
