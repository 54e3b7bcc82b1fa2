package query

import (
	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/query/quorum"
)

// A shard without a quorum is read from one replica, if the query has AllowUnconfirmed. The server that does so names
// the shard in its stream's notes, which pass every tier and every PromQL operator ahead of the records that they concern.
// The root turns the notes into Unconfirmed records, so that a client which resumes a result keeps them with its state.

// errNoQuorumInSight ends the wait for a shard that has shared the fate of another.
var errNoQuorumInSight = fault.New(fault.ShardUnavailable, "two replicas are down, and the query has waited for another shard's already")

// isHopeless reports whether a shard may be read unconfirmed without a wait of its own. After a blackout every shard
// lacks a quorum, and giving each of its silent replicas a turn would take half a second for each.
func (in *input) isHopeless() bool {
	r, route := in.run, in.hedge.Route
	return r.missedShard && r.req.AllowUnconfirmed && route.Tier == 0 && in.role != quorum.Lookup &&
		r.usableReplicas(r.cfg.Topology.Snapshot(), route.Shard) < quorum.Size
}

// readSurvivor makes survivor the source.
func (s *residueSource) readSurvivor(survivor *quorum.Survivor) {
	survivor.OnUse = func() { s.run.out.Unconfirmed([]int{s.shard}) }
	s.Source, s.survivor = survivor, survivor
}

// leaveSurvivor returns the request for what the survivor has not delivered.
func (s *residueSource) leaveSurvivor() stream.Request {
	s.survivor.Close()
	rest := s.survivor.Rest()
	rest.Shards, rest.KnownEdit, s.survivor = []int{s.shard}, 0, nil
	return rest
}

// Unconfirmed implements feed.Outlet.
func (d *delivery) Unconfirmed(shards []int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, shard := range shards {
		if !d.isUnconfirmed[shard] {
			if d.isUnconfirmed == nil {
				d.isUnconfirmed = make(map[int]bool)
			}
			d.isUnconfirmed[shard], d.unannounced = true, append(d.unannounced, shard)
		}
	}
}

// announce returns a frame with Unconfirmed records for some of the shards that the client has not been told of.
// Such a frame is outside the window. It needs d.mu.
func (d *delivery) announce() *flow.Buffer {
	const atOnce = 64
	shards := d.unannounced[:min(len(d.unannounced), atOnce)]
	d.unannounced = d.unannounced[len(shards):]
	frame := flow.NewBuffer(len(shards) * len(stream.AppendUnconfirmed(nil, 0)))
	for _, shard := range shards {
		frame.Bytes = stream.AppendUnconfirmed(frame.Bytes, shard)
	}
	return frame
}

func isAnnouncement(frame *flow.Buffer) bool {
	return len(frame.Bytes) > 0 && stream.Record(frame.Bytes).Kind() == stream.Unconfirmed
}
