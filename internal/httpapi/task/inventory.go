package task

import (
	"cmp"
	"context"
	"net/http"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/httpapi/export"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/httpapi/route"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query"
)

func (s *server) registerInventory(mux *route.Mux) {
	mux.HandleFunc("POST "+task.ShapePath, route.ReadAll, s.serveInventory(s.shape))
	mux.HandleFunc("POST "+task.OccupiedPath, route.ReadAll, s.serveInventory(s.occupied))
	mux.HandleFunc("POST "+task.TalliesPath, route.ReadAll, s.serveInventory(s.tallies))
}

func (s *server) serveInventory(answer func(context.Context, stream.Query, query.Client) (any, error)) http.HandlerFunc {
	return respond.OrError(func(w http.ResponseWriter, r *http.Request) error {
		form, err := params.Read(w, r, s.Ledger)
		if err != nil {
			return err
		}
		req, plan, err := form.ExportPlan(s.Topology, "")
		if err := cmp.Or(err, form.RefuseScope(), form.RefuseUnread()); err != nil {
			return err
		}
		if plan != nil || req.AllowPartial || !req.After.IsZero() || len(req.Through) > 0 {
			return fault.New(fault.BadRequest, "%s takes no step, no range of keys and no allow_partial", r.URL.Path)
		}
		who := query.Client{Address: r.RemoteAddr, Scope: selector.Unlimited(), Purpose: "backup"} // the route refuses any other
		return export.AnswerJSON(w, r, func() (any, error) { return answer(r.Context(), req, who) })
	})
}

func (s *server) shape(context.Context, stream.Query, query.Client) (any, error) {
	t := s.Topology.Snapshot()
	hosts := make(map[string]string)
	for _, node := range t.Nodes {
		if node.Role == topology.Storage {
			hosts[node.Name] = node.Host()
		}
	}
	return task.Shape{Cluster: t.Cluster, Copy: t.Copy, Shards: t.Shards, FirstShards: t.FirstShards(), ShardBy: t.ShardBy, Hosts: hosts}, nil
}

func (s *server) occupied(ctx context.Context, req stream.Query, who query.Client) (any, error) {
	req.Content = stream.Keys
	for record, err := range s.scan(ctx, req, who) {
		if err != nil || record.Kind() == stream.Name {
			return task.Occupied{Any: true}, err
		}
	}
	return task.Occupied{}, nil
}

func (s *server) tallies(ctx context.Context, req stream.Query, who query.Client) (any, error) {
	req.Tally = &stream.Bounds{Unhurried: true}
	var all task.Tallies
	for record, err := range s.scan(ctx, req, who) {
		switch {
		case fault.ReasonOf(err) == fault.TooNew:
			return nil, fault.New(fault.BadRequest, "a backup needs every node to be upgraded: %v", err)
		case err != nil:
			return nil, err
		case record.Kind() != stream.Tallied:
		case record.Tallied().Unconfirmed:
			all.Shards = append(all.Shards, nil)
		default:
			all.Shards = append(all.Shards, new(record.Tallied().Tally))
		}
	}
	return all, nil
}
