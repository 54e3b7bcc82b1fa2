package result

import "kestrelgrid.example/sluice/internal/base/fault"

const (
	// ShardsPath is where a GET is answered with a View.
	ShardsPath = "/api/v1/export/shards"
	// ShardCountHeader stands in for an export's parameter shard_count. Sluice's own clients send it.
	ShardCountHeader = "Sluice-Shard-Count"
	// SiteHeader is on every response of a node that is in a site. It has the site's name, escaped as in a URL's query.
	SiteHeader = "Sluice-Site"
)

// A View is what a job must know of the cluster, as its client sees it, before it begins.
type View struct {
	ShardCount
	// Scope is the client's selector.Scope as text, if that is limited.
	Scope string `json:"scope,omitempty"`
	// ExtraLabels are those that a proxy sets on every series that the client writes. Release cb4f9845 does not tell.
	ExtraLabels map[string]string `json:"extra_labels,omitempty"`
}

// A ShardCount says how many shards a cluster has, and how many it began with.
type ShardCount struct {
	Now   int `json:"shard_count"`
	First int `json:"first"`
}

// GrownTo returns Now as a MissingShard states it.
func (c ShardCount) GrownTo() int {
	if c.Now == c.First {
		return 0
	}
	return c.Now
}

// CheckUncounted is for a request that names shards without their count, which setting would state.
// It fails once the cluster has grown, since a shard now has only a part of what an earlier gap lacks.
func (c ShardCount) CheckUncounted(setting string) error {
	if c.GrownTo() == 0 {
		return nil
	}
	return fault.New(fault.BadRequest, "the cluster has grown, so numbers of shards need %s: %d for the present ones, "+
		"or for a gap the count that it states, or %d if it states none", setting, c.Now, c.First)
}
