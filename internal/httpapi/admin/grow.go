package admin

import (
	"context"
	"fmt"
	"strings"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/httpapi/status"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/heal"
)

// The routes that split shards. Each may be repeated.
const (
	GrowPath     = "/api/v1/admin/grow"      // Growth → Awaited
	GrowPlanPath = "/api/v1/admin/grow/plan" // Growth → GrowthPlan; it refuses as GrowPath would, and changes nothing
)

// maxGrowthLines is how many nodes the progress of a growth names.
const maxGrowthLines = 6

// A Growth says how many shards there are to be.
type Growth struct {
	Shards int `json:"shards"`
}

// A GrowthPlan is what a Growth would take.
type GrowthPlan struct {
	// From is how many shards there are.
	From int `json:"from"`
	// CopyBytes is what the spares would fetch in all, and SpareBytes the most that one would hold meanwhile.
	CopyBytes  int64 `json:"copy_bytes"`
	SpareBytes int64 `json:"spare_bytes"`
	// LargerShards would end with twice the series of each of the others.
	LargerShards int `json:"larger_shards"`
}

// giveGrowth tries twice, since a spare may just be starting, or the map.
func (cfg Config) giveGrowth(ctx context.Context, req Growth, give func(heal.Order) (*topology.Topology, error)) (*topology.Topology, error) {
	t, err := give(heal.Grow(cfg.unusable(ctx), req.Shards))
	if fault.Is(err, fault.BadRequest) && timing.Sleep(ctx, reopenTime) {
		return give(heal.Grow(cfg.unusable(ctx), req.Shards))
	}
	return t, err
}

func (cfg Config) planGrowth(ctx context.Context, req Growth) (GrowthPlan, error) {
	t, err := cfg.giveGrowth(ctx, req, func(order heal.Order) (*topology.Topology, error) {
		return cfg.round(ctx, func(t *topology.Topology, m *clustermap.Map) error { return order(t, new(*m)) })
	})
	if err != nil {
		return GrowthPlan{}, err
	}
	bytes := map[int]int64{}
	for _, n := range cfg.Gather(ctx).Nodes {
		if n.Shard != nil && n.Disk != nil {
			bytes[*n.Shard] = max(bytes[*n.Shard], n.Disk.UsedBytes)
		}
	}
	plan, now, then := GrowthPlan{From: t.Shards}, t.Placement(), t.Placement()
	then.Shards = req.Shards
	for shard := range req.Shards {
		if then.Residue(shard).Modulus < then.Residue(0).Modulus {
			plan.LargerShards++
		}
		if shard >= t.Shards {
			ancestor := now.ShardOfHash(uint64(shard)) // which may be split again before this one's turn
			copied := bytes[ancestor] / int64(t.FirstResidue(shard).Modulus/2/now.Residue(ancestor).Modulus)
			plan.CopyBytes, plan.SpareBytes = plan.CopyBytes+topology.Replicas*copied, max(plan.SpareBytes, copied)
		}
	}
	return plan, nil
}

func (cfg Config) grow(ctx context.Context, d *delivery, req Growth) (Awaited, error) {
	if t := cfg.Topology.Snapshot(); req.Shards != max(t.Shards, t.Layout().Goal) {
		give := func(order heal.Order) (*topology.Topology, error) { return cfg.give(ctx, d, aboutGrowth, order) }
		if _, err := cfg.giveGrowth(ctx, req, give); err != nil {
			return Awaited{}, err
		}
	}
	return awaitedShards(cfg.Gather(ctx), req.Shards), nil
}

// awaitedShards says what keeps a cluster from having so many shards that are ready, and rid of each other's series.
// It does not wait for one replica of a shard that is down. That is healing's to replace.
// Nor does it wait for one that has done its part, and is blocked for another reason.
func awaitedShards(c *status.Cluster, shards int) Awaited {
	var waits []string
	for _, copying := range c.Copies {
		if copying.Shard >= c.Shards && copying.Shard < shards {
			waits = append(waits, progressLine(copying.Learner, copying.Progress))
		}
	}
	if c.Shards < shards && len(waits) == 0 {
		waits = append(waits, fmt.Sprintf("shard %d has yet to be given three spares", c.Shards))
	}
	lacksQuorum := map[int]bool{}
	for _, s := range c.Degraded {
		lacksQuorum[s.Shard] = !s.Quorum
	}
	for _, n := range c.Nodes {
		switch {
		case n.Shard == nil, n.State == status.Unreachable && !lacksQuorum[*n.Shard]:
		case n.State != status.Ready && n.State != status.Blocked, n.Disk == nil, n.Disk.IsSplitting:
			waits = append(waits, progressLine(n.Name, n.Describe()))
		}
	}
	if len(waits) == 0 {
		return Awaited{}
	}
	if len(waits) > maxGrowthLines {
		waits = append(waits[:maxGrowthLines], fmt.Sprintf("and %d more nodes", len(waits)-maxGrowthLines))
	}
	return Awaited{append([]string{fmt.Sprintf("%d of %d shards:", c.Shards, shards)}, waits...)}
}

// progressLine leaves out that a node is ready, since that is not what is awaited.
func progressLine(node, state string) string {
	return "  " + node + ": " + strings.TrimPrefix(state, string(status.Ready)+": ")
}
