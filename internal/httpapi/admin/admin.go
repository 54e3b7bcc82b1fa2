// Package admin serves an operator's two ways to overrule a shard's replicas:
// ending a wait for a peer, and settling a sample. It runs on query servers.
package admin

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/write"
)

// The routes. Each takes and gives JSON.
const (
	OverridePath = "/api/v1/admin/override"
	SettlePath   = "/api/v1/admin/settle"
)

const (
	// Replicas are asked maxCalls at a time, and those that are gone must not take long.
	maxCalls    = 256
	callTimeout = 3 * time.Second
)

// Config is what the routes need.
type Config struct {
	Topology    *topology.Topology
	Network     wire.Network
	Coordinator *write.Coordinator
	Ledger      *flow.Ledger
	Log         *slog.Logger
}

// Register adds the routes to mux. The caller keeps all but administrators out.
func Register(mux *http.ServeMux, cfg Config) {
	mux.Handle("POST "+OverridePath, handle(cfg.Ledger, cfg.override))
	mux.Handle("POST "+SettlePath, handle(cfg.Ledger, cfg.settle))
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

// An OverrideRequest names the shards whose blocked replicas are to recover from
// the peers that answer.
type OverrideRequest struct {
	Shards []int `json:"shards,omitempty"`
	All    bool  `json:"all,omitempty"`
}

// An Overridden is a replica that was waiting, and whether the override reached it.
type Overridden struct {
	Node string `json:"node"`
	wire.OverrideReply
}

func (cfg Config) override(ctx context.Context, req OverrideRequest) ([]Overridden, error) {
	if req.All == (len(req.Shards) > 0) {
		return nil, fault.New(fault.BadRequest, `give either "shards" or "all"`)
	}
	if i := slices.IndexFunc(req.Shards, func(s int) bool { return s < 0 || s >= cfg.Topology.Shards }); i >= 0 {
		return nil, fault.New(fault.BadRequest, "there is no shard %d; the last is %d",
			req.Shards[i], cfg.Topology.Shards-1)
	}
	var nodes []*topology.Node
	for shard := range cfg.Topology.Shards {
		if replicas := cfg.Topology.Replicas(shard); req.All || slices.Contains(req.Shards, shard) {
			nodes = append(nodes, replicas[:]...)
		}
	}
	cfg.Log.Warn("an operator overrides the waits of shards", "shards", len(nodes)/topology.Replicas)
	replies, errs := askEach[wire.OverrideReply](ctx, cfg.Network, nodes, wire.Override, struct{}{})
	cfg.spreadLineage(ctx, nodes, replies, errs)
	waiting := []Overridden{}
	for i, reply := range replies {
		if errs[i] != nil {
			reply.Waiting = fault.From(errs[i]).Message
		}
		if reply.Waiting != "" {
			waiting = append(waiting, Overridden{nodes[i].Name, reply})
		}
	}
	return waiting, nil
}

// spreadLineage has the peers of a replica that took an override begin a lineage too, if they have answered.
// Otherwise a backup would miss the loss while that one replica is away. nodes lists whole shards.
func (cfg Config) spreadLineage(ctx context.Context, nodes []*topology.Node, replies []wire.OverrideReply, errs []error) {
	overridden := make(map[int]bool)
	for i, reply := range replies {
		overridden[nodes[i].Shard] = overridden[nodes[i].Shard] || reply.Taken
	}
	var peers []*topology.Node
	for i, node := range nodes {
		if overridden[node.Shard] && !replies[i].Taken && errs[i] == nil {
			peers = append(peers, node)
		}
	}
	_, errs = askEach[struct{}](ctx, cfg.Network, peers, wire.Lineage, struct{}{})
	if err := errors.Join(errs...); err != nil {
		cfg.Log.Warn("not every replica has recorded the override for backups", "error", err)
	}
}

func askEach[Reply any](
	ctx context.Context, network wire.Network, nodes []*topology.Node, method string, request any,
) ([]Reply, []error) {
	replies, errs := make([]Reply, len(nodes)), make([]error, len(nodes))
	var calls errgroup.Group
	calls.SetLimit(maxCalls)
	for i, node := range nodes {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			replies[i], errs[i] = wire.CallJSON[Reply](ctx, network, node, method, request)
			return nil
		})
	}
	_ = calls.Wait() // each call keeps its own error
	return replies, errs
}
