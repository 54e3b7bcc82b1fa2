package replica

import (
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// dueCutoff returns the retention cutoff that this node's clock and setting call for.
// Either may be wrong, so it deletes nothing until a peer agrees.
func (r *Replica) dueCutoff() int64 {
	retention := r.cfg.Topology.Retention
	if retention == 0 {
		return series.MinTime
	}
	now := time.Now().Add(r.cfg.clockError)
	return chunk.WindowStart(max(now.Add(-retention).UnixMilli(), series.MinTime))
}

// advanceCutoff moves the cutoff as far as both this replica and the peer that has
// just greeted it find due, or to where the peer has moved it with the third replica.
func (r *Replica) advanceCutoff(peer int, g *wire.Greeting) {
	agreed := max(min(r.dueCutoff(), g.Due), g.Horizon)
	if err := r.moveCutoff(r.standing.Load().disk, agreed, r.nodes[peer].Name); err != nil {
		r.cfg.Log.Warn("cannot move the retention cutoff", "error", err)
	}
}

// moveCutoff deletes the days before a cutoff that two replicas have agreed on.
func (r *Replica) moveCutoff(d *disk, cutoff int64, peers string) error {
	if cutoff <= d.Horizon() {
		return nil
	}
	if err := d.Expire(cutoff); err != nil {
		return d.check(err)
	}
	r.cfg.Log.Info("the retention cutoff has moved", "cutoff", time.UnixMilli(cutoff).UTC(), "peers", peers)
	return nil
}
