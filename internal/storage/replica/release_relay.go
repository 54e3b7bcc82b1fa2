package replica

import (
	"context"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// relayReleaseCall takes a relayedRelease, and returns that voter's answer to a releaseCall. A retired node needs
// the word of each voter, but no link to its successor, which the move never had to use.
const relayReleaseCall = "shard.release.relay"

// relayReleaseAfter is how long a node only asks directly. A new voter refuses at first in any case.
const relayReleaseAfter = 10 * time.Second

type relayedRelease struct {
	Voter   string
	Request releaseRequest
}

func (r *Replica) askRelease(ctx context.Context, voter *topology.Node, req releaseRequest) ([raft.Size]raft.NodeID, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return wire.CallJSON[[raft.Size]raft.NodeID](ctx, r.cfg.Network, voter, releaseCall, req)
}

func (r *Replica) askReleaseThrough(ctx context.Context, relay, voter *topology.Node, req releaseRequest) ([raft.Size]raft.NodeID, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return wire.CallJSON[[raft.Size]raft.NodeID](ctx, r.cfg.Network, relay, relayReleaseCall, relayedRelease{voter.Name, req})
}

func (r *Replica) relayRelease(from *topology.Node, req relayedRelease) (voters [raft.Size]raft.NodeID, _ error) {
	voter := r.cfg.Nodes.Snapshot().Node(req.Voter)
	if voter == nil {
		return voters, fault.New(fault.Unavailable, "it knows no node %s", req.Voter)
	}
	req.Request.Leaver = raft.NodeID(from.ID())
	return r.askRelease(r.session.Load().Ctx, voter, req.Request)
}
