package admin

import (
	"context"
	"math/rand/v2"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/storage/override"
)

// An OverrideRequest names the shards that are to go on from the replicas that answer, if they cannot otherwise.
type OverrideRequest struct {
	Shards []int `json:"shards,omitempty"`
	All    bool  `json:"all,omitempty"`
	// RollCall changes nothing. The client of release fd531f7c sends it.
	RollCall bool `json:"roll_call,omitempty"`
}

// An Overridden is a replica that was waiting, and whether the override reached it.
type Overridden = override.Verdict

func (cfg Config) override(ctx context.Context, req OverrideRequest) ([]Overridden, error) {
	t := cfg.Topology.Snapshot()
	if req.All == (len(req.Shards) > 0) {
		return nil, fault.New(fault.BadRequest, `give either "shards" or "all"`)
	}
	if i := slices.IndexFunc(req.Shards, func(s int) bool { return s < 0 || s >= t.Shards }); i >= 0 {
		return nil, fault.New(fault.BadRequest, "there is no shard %d; the last is %d", req.Shards[i], t.Shards-1)
	}
	shards := slices.Compact(slices.Sorted(slices.Values(req.Shards)))
	if req.All {
		shards = t.AllShards()
	}
	verdicts, err := override.Run(ctx, override.Config{
		Topology: t, Network: cfg.Network, Placer: cfg.Placer, Log: cfg.Log, Random: rand.Uint64,
	}, shards)
	return append([]Overridden{}, verdicts...), err
}
