package placer

import (
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/placer/register"
)

// A Request reads a shard's row, and may change it first. Repeating one is harmless.
type Request struct {
	Shard int
	// Voids raises the row's revision.
	Voids bool `json:",omitzero"`
	// Starts, with Voids, is the seat of a voter that is starting on a disk with data.
	Starts *int               `json:",omitzero"`
	Report *clustermap.Report `json:",omitzero"`
	Record *clustermap.Record `json:",omitzero"`
	Cut    *clustermap.Cut    `json:",omitzero"`
	// Appoints is about the asker's notaries.
	Appoints *clustermap.Appointing `json:",omitzero"`
	// Upgrades asks whether the shard may go on to version 5. It may as soon as the map exists.
	Upgrades bool `json:",omitzero"`
	// Spare is one that may be new to the cluster.
	Spare *topology.Node `json:",omitzero"`
	// Layout is the revision that the asker has, and Epoch and AddedSum are that layout's. The Client sets them.
	Layout, Epoch, AddedSum uint64 `json:",omitzero"`
	// Offer is all of that layout, after a Refusal.
	Offer *topology.Layout `json:",omitzero"`
	// Lineage raises the row's.
	Lineage clustermap.Lineage `json:",omitzero"`
	// Tokens are those that the map lacks, if any. The Client sets it.
	Tokens TokenExchange `json:",omitzero"`
	// MayForward lets a placer pass the request on to the first. The Client sets it.
	MayForward bool `json:",omitzero"`
	// Detours says that one of the shard's machines may be slow or absent, so that the client asks those last.
	Detours bool `json:"-"`
	// Absent is a replica of the shard that does not answer, if one is known. With sites, its whole site may be dark.
	Absent *topology.Node `json:"-"`
	// InCrowd says that every storage node may be asking the same now, so that a placer's silence means little at first.
	InCrowd bool `json:"-"`
}

// A Reply answers a Request.
type Reply struct {
	Origin  uint64
	Row     clustermap.Row
	Placers []string
	// Former are the placers from which the map is still moving.
	Former []string `json:",omitempty"`
	// Round is the one that has served the request.
	Round register.Ballot `json:",omitzero"`
	// MayUpgrade repeats Upgrades, since any reply shows that the map exists.
	MayUpgrade bool `json:",omitzero"`
	// Layout is set if it is later than the asker's.
	Layout *topology.Layout `json:",omitzero"`
	Tokens TokenExchange    `json:",omitzero"`
	// With a Refusal, the request has had no effect. The Client then asks again, or fails.
	Refusal *Refusal `json:",omitzero"`
}

// isOfOtherLine reports whether a map must refuse the request.
func (req Request) isOfOtherLine(m *clustermap.Map) bool {
	return m.Layout.Excludes(topology.Stamp{Epoch: req.Epoch, Revision: req.Layout})
}

// applyTo makes the request's changes.
func (req Request) applyTo(m *clustermap.Map) {
	if len(req.Tokens.Tokens) > 0 {
		m.Tokens = m.Tokens.Union(req.Tokens.Tokens)
	}
	m.Apply(clustermap.Update{
		Shard: req.Shard, Voids: req.Voids, Report: req.Report, Record: req.Record, Lineage: req.Lineage, Cut: req.Cut, Spare: req.Spare,
		Appoints: req.Appoints, Starts: req.Starts,
	})
}
