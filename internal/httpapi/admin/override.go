package admin

import (
	"context"
	"errors"
	"maps"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// An OverrideRequest names the shards whose blocked replicas are to recover from
// the peers that answer.
type OverrideRequest struct {
	Shards []int `json:"shards,omitempty"`
	All    bool  `json:"all,omitempty"`
	// RollCall changes nothing, since the roll is always called. Earlier releases call none, and refuse the field.
	RollCall bool `json:"roll_call,omitempty"`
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
	t := cfg.Topology.Snapshot()
	if i := slices.IndexFunc(req.Shards, func(s int) bool { return s < 0 || s >= t.Shards }); i >= 0 {
		return nil, fault.New(fault.BadRequest, "there is no shard %d; the last is %d",
			req.Shards[i], t.Shards-1)
	}
	var nodes []*topology.Node
	for shard := range t.Shards {
		if replicas := t.Replicas(shard); req.All || slices.Contains(req.Shards, shard) {
			nodes = append(nodes, replicas[:]...)
		}
	}
	requests, waiting := cfg.callRoll(ctx, nodes)
	nodes = slices.DeleteFunc(nodes, func(node *topology.Node) bool {
		_, goesAhead := requests[node.Shard]
		return !goesAhead
	})
	cfg.Log.Warn("an operator overrides the waits of shards", "shards", len(requests))
	replies, errs := askEach[wire.OverrideReply](ctx, cfg.Network, nodes, wire.Override,
		func(node *topology.Node) any { return requests[node.Shard] })
	cfg.spreadLineage(ctx, nodes, replies, errs)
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
	_, errs = askEach[struct{}](ctx, cfg.Network, peers, wire.Lineage, same(struct{}{}))
	if err := errors.Join(errs...); err != nil {
		cfg.Log.Warn("not every replica has recorded the override for backups", "error", err)
	}
}

// callRoll asks which replicas run, so that none of those is given up. nodes lists whole shards.
//
// A replica that runs but does not answer could not take part in the override, and an older release would not follow
// its rules. So that leaves its whole shard alone: callRoll returns no request for it, and says why.
func (cfg Config) callRoll(ctx context.Context, nodes []*topology.Node) (map[int]wire.OverrideRequest, []Overridden) {
	replies, errs := askEach[wire.RollCallReply](ctx, cfg.Network, nodes, wire.RollCall, same(struct{}{}))
	requests := make(map[int]wire.OverrideRequest)
	for i, node := range nodes {
		request := requests[node.Shard]
		replies[i].Running[node.Replica] = wire.IsRunning(errs[i])
		for replica, runs := range replies[i].Running {
			request.Running[replica] = request.Running[replica] || runs
		}
		requests[node.Shard] = request
	}
	refusals, found := []Overridden{}, maps.Clone(requests)
	for i, node := range nodes {
		why := "it is running, but this server cannot reach it; mend that, or stop it"
		switch {
		case fault.ReasonOf(errs[i]) == fault.Unserved, fault.ReasonOf(errs[i]) == fault.Incompatible:
			why = "it is still starting, or runs an older release; start it with this release, or stop it"
		case fault.ReasonOf(errs[i]) == fault.CertificateRefused:
			why = "it is running, but its certificate or this server's is refused; renew that, or stop it"
		}
		if errs[i] != nil && found[node.Shard].Running[node.Replica] {
			refusals = append(refusals, Overridden{node.Name, wire.OverrideReply{Waiting: why}})
			delete(requests, node.Shard)
		}
	}
	return requests, refusals
}
