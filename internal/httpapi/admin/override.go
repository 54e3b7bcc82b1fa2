package admin

import (
	"context"
	"math/rand/v2"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/httpapi/status"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/override"
)

// An OverrideRequest names the shards that are to go on from the replicas that answer, if they cannot otherwise.
// For AcknowledgePath it names those whose losses are to be acknowledged.
type OverrideRequest struct {
	Shards []int `json:"shards,omitempty"`
	All    bool  `json:"all,omitempty"`
	// KeepFounding decides for the shards that have had more than one.
	KeepFounding override.Choice `json:"keep_founding,omitempty"`
	// KeepMap names the node whose line of the map goes on, if that has forked.
	KeepMap string `json:"keep_map,omitempty"`
	// KeepSplit gives up the samples that a shard from before a split holds for a new shard which has lost them.
	KeepSplit bool `json:"keep_split,omitempty"`
}

// An Overridden is a replica that was waiting, and whether the override reached it.
type Overridden = override.Verdict

// shards returns those that the request names, in order.
func (req OverrideRequest) shards(t *topology.Topology) ([]int, error) {
	if req.All == (len(req.Shards) > 0) {
		return nil, fault.New(fault.BadRequest, `give either "shards" or "all"`)
	}
	if i := slices.IndexFunc(req.Shards, func(s int) bool { return s < 0 || s >= t.Shards }); i >= 0 {
		return nil, fault.New(fault.BadRequest, "there is no shard %d; the last is %d", req.Shards[i], t.Shards-1)
	}
	if req.All {
		return t.AllShards(), nil
	}
	return slices.Compact(slices.Sorted(slices.Values(req.Shards))), nil
}

func (cfg Config) overriding() override.Config {
	return override.Config{
		Topology: cfg.Topology.Snapshot(), Network: cfg.Network, Placer: cfg.Placer, Log: cfg.Log, Random: rand.Uint64, Memory: cfg.Spreader.Self.Memory,
	}
}

func (cfg Config) override(ctx context.Context, d *delivery, req OverrideRequest) ([]Overridden, error) {
	overriding := cfg.overriding()
	shards, err := req.shards(overriding.Topology)
	if err != nil {
		return nil, err
	}
	if overriding.Keep = req.KeepFounding; !slices.Contains([]override.Choice{"", override.KeepFirst, override.KeepLast}, req.KeepFounding) {
		return nil, fault.New(fault.BadRequest, "--keep-founding takes first or last, not %q", req.KeepFounding)
	}
	if overriding.KeepMap = req.KeepMap; req.KeepMap != "" && overriding.Topology.Node(req.KeepMap) == nil {
		return nil, fault.New(fault.BadRequest, "there is no node %q whose map could be kept", req.KeepMap)
	}
	overriding.KeepSplit = req.KeepSplit
	cfg.Floors.ShowAll(ctx, shards)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	overriding.LongestPause = timing.StartWatch(ctx, 0).LongestPause
	if err := cfg.checkShards(ctx, d.ticket, shards); err != nil {
		return nil, err
	}
	verdicts, err := override.Run(ctx, overriding, shards)
	return append([]Overridden{}, verdicts...), err
}

// acknowledge returns the losses that the shards have named until now.
func (cfg Config) acknowledge(ctx context.Context, d *delivery, req OverrideRequest) ([]status.Loss, error) {
	overriding := cfg.overriding()
	shards, err := req.shards(overriding.Topology)
	if err != nil {
		return nil, err
	}
	cluster := cfg.Gather(ctx)
	if err := cfg.checkShards(ctx, d.ticket, shards); err != nil { // afterwards, so that these losses are from before the ticket
		return nil, err
	}
	for _, shard := range cluster.Degraded {
		if !shard.Quorum && slices.Contains(shards, shard.Shard) { // the replicas that answer may not know of its last loss
			return nil, fault.New(fault.Unavailable, "shard %d has no quorum, so nothing is acknowledged; mend it, or name other shards", shard.Shard)
		}
	}
	losses, times := []status.Loss{}, map[int]int64{}
	for _, loss := range cluster.Losses {
		if slices.Contains(shards, loss.Shard) {
			losses, times[loss.Shard] = append(losses, loss), loss.At
		}
	}
	return losses, override.Acknowledge(ctx, overriding, times)
}
