// Package admin serves an operator's ways to overrule a shard's replicas, and to change the machines. It runs on query servers.
//
// It also serves growth and named tokens. Every order may be repeated, and needs a ticket that lapses once another
// order about the same machine or token has been recorded. So a copy that a proxy has held up cannot undo a later
// order.
//
// For example, a [Drain] of db7 first gets 428 with a ticket. Sent again with that, it changes the map, and is answered
// with the nodes that may not be switched off yet.
package admin

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/confirmed"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/httpapi/route"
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

// Register adds the routes to mux.
func Register(mux *route.Mux, cfg Config) {
	mux.HandleFunc("GET "+TicketPath, route.Administer, cfg.serveTicket)
	mux.Handle("POST "+OverridePath, route.Administer, handleOrder(cfg, cfg.override))
	mux.Handle("POST "+AcknowledgePath, route.Administer, handleOrder(cfg, cfg.acknowledge))
	mux.Handle("POST "+AddMachinePath, route.Administer, handleOrder(cfg, cfg.addMachine))
	mux.Handle("POST "+JoinPath, route.Administer, handleOrder(cfg, cfg.join))
	mux.Handle("POST "+RemoveMachinePath, route.Administer, handleOrder(cfg, cfg.removeMachine))
	mux.Handle("POST "+GrowPath, route.Administer, handleOrder(cfg, cfg.grow))
	mux.Handle("POST "+GrowPlanPath, route.Administer, handleQuestion(cfg, cfg.planGrowth))
	mux.Handle("POST "+HoldPath, route.Administer, handleOrder(cfg, cfg.hold))
	mux.Handle("POST "+DrainPath, route.Administer, handleOrder(cfg, cfg.drain))
	cfg.registerArchive(mux)
	mux.Handle("POST "+AddTokenPath, route.Administer, handleOrder(cfg, cfg.addToken))
	mux.Handle("POST "+LimitTokenPath, route.Administer, handleOrder(cfg, cfg.limitToken))
	mux.Handle("POST "+RevokeTokenPath, route.Administer, handleOrder(cfg, cfg.revokeToken))
	mux.Handle("POST "+ListTokensPath, route.Administer, handleQuestion(cfg, cfg.listTokens))
}

// handleQuestion serves a route that changes nothing, and so needs no ticket.
func handleQuestion[Request, Reply any](cfg Config, ask func(context.Context, Request) (Reply, error)) http.HandlerFunc {
	return handleJSON(cfg, func(_ http.ResponseWriter, r *http.Request, request Request) (Reply, error) {
		return ask(r.Context(), request)
	})
}

// handleOrder serves a route that changes the cluster. A request without a good ticket gets 428, and a new one.
func handleOrder[Request, Reply any](cfg Config, do func(context.Context, *delivery, Request) (Reply, error)) http.HandlerFunc {
	return handleJSON(cfg, func(w http.ResponseWriter, r *http.Request, request Request) (reply Reply, _ error) {
		d, err := deliveryOf(r)
		if err == nil {
			reply, err = do(r.Context(), d, request)
		}
		if fault.ReasonOf(err) == fault.TicketNeeded {
			w.Header().Set(writeproto.AdminTicketHeader, cfg.issue(r.Context(), r.URL.Path, shardsListedIn(request)).String())
		}
		if errors.Is(err, errOvertaken) {
			w.Header().Set(writeproto.OvertakenHeader, "true")
		}
		return reply, err
	})
}

func handleJSON[Request, Reply any](cfg Config, do func(http.ResponseWriter, *http.Request, Request) (Reply, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var request Request
		memory, err := params.ReadJSON(w, r, cfg.Ledger, &request)
		if err != nil {
			respond.Error(w, err)
			return
		}
		defer memory.Release()
		reply, err := do(w, r, request)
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
