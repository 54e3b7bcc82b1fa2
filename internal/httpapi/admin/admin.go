// Package admin serves an operator's ways to overrule a shard's replicas, and to change the machines. It runs on query servers.
package admin

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/confirmed"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/httpapi/status"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/heal"
	"kestrelgrid.example/sluice/internal/storage/placer"
)

// The routes take an OverrideRequest, and give JSON.
const (
	OverridePath    = "/api/v1/admin/override"
	AcknowledgePath = "/api/v1/admin/acknowledge"
)

// Config is what the routes need.
type Config struct {
	Topology *topology.Holder
	Network  wire.Network
	Placer   *placer.Placer
	Floors   *confirmed.Keeper
	Spreader heal.Spreader
	Ledger   *flow.Ledger
	Log      *slog.Logger
	// Gather returns the state of the cluster.
	Gather func(context.Context) *status.Cluster
	// Undecided is write.Coordinator.Undecided.
	Undecided func(context.Context, *topology.Node) ([]int, error)
}

// Register adds the routes to mux. The caller keeps all but administrators out.
func Register(mux *http.ServeMux, cfg Config) {
	mux.HandleFunc("GET "+TicketPath, cfg.serveTicket)
	mux.Handle("POST "+OverridePath, handle(cfg, cfg.override))
	mux.Handle("POST "+AcknowledgePath, handle(cfg, cfg.acknowledge))
	mux.Handle("POST "+AddMachinePath, handle(cfg, cfg.addMachine))
	mux.Handle("POST "+JoinPath, handle(cfg, cfg.join))
	mux.Handle("POST "+RemoveMachinePath, handle(cfg, cfg.removeMachine))
	mux.Handle("POST "+GrowPath, handle(cfg, cfg.grow))
	mux.Handle("POST "+GrowPlanPath, handle(cfg, cfg.planGrowth))
	mux.Handle("POST "+HoldPath, handle(cfg, cfg.hold))
	mux.Handle("POST "+DrainPath, handle(cfg, cfg.drain))
	cfg.registerArchive(mux)
	mux.Handle("POST "+AddTokenPath, handle(cfg, cfg.addToken))
	mux.Handle("POST "+LimitTokenPath, handle(cfg, cfg.limitToken))
	mux.Handle("POST "+RevokeTokenPath, handle(cfg, cfg.revokeToken))
	mux.Handle("POST "+ListTokensPath, handle(cfg, cfg.listTokens))
}

func handle[Request, Reply any](cfg Config, do func(context.Context, Request) (Reply, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var request Request
		memory, err := params.ReadJSON(w, r, cfg.Ledger, &request)
		if err != nil {
			respond.Error(w, err)
			return
		}
		defer memory.Release()
		var reply Reply
		ctx, err := withDelivery(r)
		if err == nil {
			reply, err = do(ctx, request)
		}
		if fault.ReasonOf(err) == fault.TicketNeeded {
			w.Header().Set(writeproto.AdminTicketHeader, cfg.issue(r.Context(), r.URL.Path, shardsListedIn(request)).String())
		}
		answer(w, reply, err)
	}
}

func answer(w http.ResponseWriter, reply any, err error) {
	if err != nil {
		respond.Error(w, err)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(reply) // fails only if the client is gone
}
